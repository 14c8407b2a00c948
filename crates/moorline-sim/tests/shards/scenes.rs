//! Scripted scenes of members on the shards.

mod outages;

use crate::long_messages::hear_beside_a_long_message;
use crate::moved_members::come_back_from_a_paused_target;
use crate::one_queue::{join_after_a_confirmation, move_from_a_gateway_that_goes_out};
use crate::slow_members::{Speaker, TOO_SLOW, reader};
use crate::stage::Stage;
use moorline_core::{Metric, ReadError};
use moorline_sim::world::{MS, SECOND};

#[test]
fn a_member_gets_nothing_that_another_gateway_had_confirmed_before_it_joined() {
    join_after_a_confirmation();
}

#[test]
fn a_member_that_moves_passes_no_backlog_of_its_gateway() {
    move_from_a_gateway_that_goes_out(&"1".repeat(20_000));
}

/// The first message takes a second to reach its log, and another gateway's would take none.
#[test]
fn nor_does_it_pass_a_message_in_a_group_that_it_has_not_joined() {
    let mut stage = Stage::new();
    let (listener, mover) = (stage.member(0), stage.connect(1));
    stage.cut(1);
    stage.group(1).publish(b"1").unwrap();
    mover.cue(|turn, _| turn.move_to_gateway(2));
    assert!(
        stage.site.run_until(4 * SECOND, |site| site.world[stage.gateways[2]].endpoint.connections() == 1).unwrap()
    );
    stage.group(2).publish(b"2").unwrap();
    stage.heal();
    stage.run(3 * SECOND);
    assert_eq!(listener.heard(), "12");
}

#[test]
fn a_connection_whose_record_has_waited_in_vain_is_served_where_it_was() {
    let mut stage = Stage::new();
    let (mover, local) = (stage.connect(1), stage.endpoint(1).local_group(7));
    stage.run(SECOND);
    stage.pause_leader(true);
    stage.group(1).publish(b"stuck").unwrap();
    mover.cue(|turn, _| turn.move_to_gateway(2));
    let source = stage.gateways[1];
    assert!(stage.site.run_to_event(SECOND, |world| world[source].count(Metric::ClusterMovesSent) > 0).unwrap());
    stage.run(150 * MS);
    mover.join(local.clone());
    stage.run(20 * MS);
    local.publish(b"here").unwrap();
    stage.run(20 * MS);
    assert_eq!((&*mover.heard(), stage.count(Metric::ClusterMovesSent)), ("here", 1));
}

#[test]
fn a_member_whose_move_has_no_answer_keeps_its_place_in_a_loud_room() {
    assert_eq!(come_back_from_a_paused_target(60_000), (480_000, None));
}

/// Each of its four hops takes 200 ms and more.
#[test]
fn another_room_goes_on_beside_a_long_message() {
    hear_beside_a_long_message(3 * SECOND);
}

#[test]
fn a_member_that_is_alone_on_its_gateway_holds_no_other_up_and_is_reset_before_it_fills_the_budget() {
    let (mut stage, mut speaker) = (Stage::new(), Speaker::default());
    let (slow, quick) = (reader(&mut stage, 1, 200_000), stage.member(0));
    for _ in 0..14 {
        speaker.speak(&mut stage, 5_000_000, SECOND);
        assert!(stage.endpoint(1).total(Metric::HeldBytes) < Stage::BUDGET as u64);
    }
    assert_eq!((slow.ending(), quick.ending()), (TOO_SLOW, None));
    assert!(quick.heard().len() > 65_000_000, "the room has waited");
}

#[test]
fn a_member_may_withhold_credit_for_three_seconds() {
    for (span, ending) in [(2200 * MS, None), (4500 * MS, TOO_SLOW)] {
        let (mut stage, mut speaker) = (Stage::new(), Speaker::default());
        let (_other, member) = (stage.member(0), reader(&mut stage, 1, 0));
        speaker.speak(&mut stage, 500_000, span);
        member.ends().pace = None;
        speaker.speak(&mut stage, 500_000, 500 * MS);
        assert_eq!(member.ending(), ending);
    }
}

#[test]
fn a_member_of_a_silent_room_gets_code_3_within_seven_seconds_of_a_cut_and_never_without_one() {
    for phase in 0..5 {
        let mut stage = Stage::new();
        let (member, other) = (stage.member(1), stage.member(2));
        stage.run(20 * SECOND + phase * 450 * MS);
        stage.isolate(1);
        stage.run(3500 * MS);
        assert_eq!(member.ending(), None);
        stage.run(3500 * MS);
        assert_eq!((member.ending(), other.ending()), (Some(Err(ReadError::Reset(3))), None));
    }
}

#[test]
fn members_notice_nothing_when_the_other_gateways_restart_in_turn() {
    let mut stage = Stage::new();
    let (talker, listener) = (stage.member(1), stage.member(1));
    for gateway in [0, 2, 0] {
        assert!(talker.say(b"a"));
        stage.restart(gateway);
        assert!(talker.say(b"b"));
        stage.run(2 * SECOND);
    }
    assert_eq!((&*listener.heard(), listener.ending(), talker.ending()), ("ababab", None, None));
}

#[test]
fn a_gateway_gets_one_copy_however_many_members_it_has() {
    let [one, many] = [1, 12].map(|count| {
        let mut stage = Stage::new();
        let members = Vec::from_iter((0..count).map(|_| stage.member(1)));
        let before = stage.count(Metric::ClusterLinkBytesSent);
        stage.group(0).publish(&[b'.'; 50_000]).unwrap();
        stage.run(500 * MS);
        assert!(members.iter().all(|member| member.heard().len() == 50_000));
        stage.count(Metric::ClusterLinkBytesSent) - before
    });
    assert!(many < one + 10_000, "{one} and {many} bytes");
}

/// A congestion window that opens at that pace holds a burst up for many round trips.
#[test]
fn links_that_are_a_second_behind_reset_nobody() {
    let mut stage = Stage::new();
    let (talker, listener) = (stage.member(1), stage.member(2));
    for backlog in (0..=SECOND).step_by(100 * MS as usize) {
        stage.site.wires.borrow_mut().backlog = backlog;
        assert!(talker.say(b"."));
        stage.run(500 * MS);
    }
    stage.group(1).publish(&[b'.'; 1_000_000]).unwrap();
    assert!(stage.site.run_until(90 * SECOND, |_| listener.heard().len() > 1_000_000).unwrap());
    assert_eq!((talker.ending(), listener.ending()), (None, None));
}

#[test]
fn no_room_is_starved_of_a_link_that_other_rooms_keep_full() {
    let mut stage = Stage::new();
    let rooms = Vec::from_iter((0..).filter(|&room| Stage::leader(&stage.site, room) == 0).take(24));
    let mut servers = Vec::from_iter(rooms.iter().map(|&room| (stage.endpoint(1).cluster_group(room).publisher(), 0)));
    stage.site.world[stage.gateways[1]].send_interval = 100;
    for _ in 0..400 {
        servers.iter_mut().for_each(|(server, count)| *count += u32::from(server.publish(&[0; 30_000]).is_ok()));
        stage.run(10 * MS);
    }
    let counts = Vec::from_iter(servers.iter().map(|(_, count)| *count));
    assert!(counts.iter().all(|&count| 8 * count > *counts.iter().max().unwrap()), "{counts:?}");
}
