//! One message that takes seconds to cross its link.

use crate::stage::Stage;
use moorline_core::Metric;
use moorline_sim::cluster::Site;
use moorline_sim::world::{MS, SECOND};

const LEN: u64 = 24 << 20;

/// It goes to another room of the same home, and so much of it has been sent.
fn begin_long_message(stage: &mut Stage, sent: u64) {
    let view = stage.site.view(stage.gateways[0]).unwrap();
    let other = (stage.room + 1..).find(|&room| view.home(room) == 0).unwrap();
    stage.site.wires.borrow_mut().backlog = 200 * MS;
    stage.endpoint(1).cluster_group(other).publish(&vec![0; LEN as usize]).unwrap();
    let sender = stage.gateways[1];
    let has_begun = |site: &Site| site.world[sender].count(Metric::ClusterLinkBytesSent) > sent;
    assert!(stage.site.run_until(30 * SECOND, has_begun).unwrap());
}

#[test]
#[should_panic(expected = "the other room stood still")]
fn another_room_on_its_link_goes_on() {
    let mut stage = Stage::new();
    let (talker, listener) = (stage.member(1), stage.member(0));
    begin_long_message(&mut stage, 100_000);
    assert!(talker.say(b"hello"));
    stage.run(2 * SECOND);
    assert_eq!(listener.heard(), "hello", "the other room stood still");
}

#[test]
fn its_home_counts_the_part_that_has_arrived() {
    let mut stage = Stage::new();
    begin_long_message(&mut stage, LEN / 4);
    stage.run(300 * MS);
    assert!(stage.endpoint(0).total(Metric::HeldBytes) > LEN / 8, "it is outside the budget");
}

/// A sibling was cut off from the old process. If it told the new one so, the correction would wait behind the message.
#[test]
fn a_member_of_a_gateway_that_has_just_restarted_waits_behind_it() {
    for phase in 0..5 {
        let mut stage = Stage::new();
        let (view, restarted) = (stage.site.view(stage.gateways[0]).unwrap(), stage.gateways[2]);
        let new_room = (0..).find(|&room| view.home(room) == 2).unwrap();
        stage.member(2);
        stage.run(phase * 200 * MS);
        stage.endpoint(2).shut_down();
        stage.run(5 * MS);
        stage.restart(2);
        assert!(stage.site.run_until(3 * SECOND, |site| site.view(restarted).is_some()).unwrap());
        stage.member(2);
        stage.site.wires.borrow_mut().faults.insert((stage.gateways[0], restarted), Some(400 * MS));
        stage.group(0).publish(&vec![0; LEN as usize]).unwrap();
        let has_begun = |site: &Site| site.world[restarted].count(Metric::BytesReceived) > 100_000;
        assert!(stage.site.run_until(10 * SECOND, has_begun).unwrap());
        let [talker, listener] = [(); 2].map(|()| stage.connect(2));
        [&talker, &listener].into_iter().for_each(|it| it.join(stage.endpoint(2).cluster_group(new_room)));
        stage.run(10 * MS);
        assert!(talker.say(b"hello"));
        stage.run(4 * SECOND);
        assert_eq!((listener.heard().as_str(), listener.ending()), ("", None), "in phase {phase}");
        stage.heal();
        assert!(stage.site.run_until(30 * SECOND, |_| listener.heard() == "hello").unwrap());
    }
}
