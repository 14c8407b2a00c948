//! What a member finds at its next gateway.

use crate::stage::Stage;
use moorline_core::Metric;
use moorline_sim::world::{MS, SECOND};

#[test]
fn a_member_that_moves_after_it_has_finished_gets_its_rest_and_its_fin_and_nothing_of_a_local_group() {
    for is_dropped in [false, true] {
        let mut stage = Stage::new();
        let player = stage.member(1);
        stage.group(2).publish(b"last").unwrap();
        stage.run(100 * MS);
        stage.pause_home(true);
        player.finish();
        player.cue(|turn, _| turn.move_to_gateway(2));
        stage.run(300 * MS);
        assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
        stage.endpoint(2).group(stage.room).publish(b"local").unwrap();
        player.ends().member.take_if(|_| is_dropped);
        stage.run(50 * MS);
        stage.pause_home(false);
        stage.run(SECOND);
        assert_eq!((&*player.heard(), player.ending()), ("last", Some(Ok(()))));
    }
}

#[test]
fn a_member_that_moves_to_a_newcomers_gateway_goes_on_hearing_its_rooms_backlog() {
    let mut stage = Stage::new();
    let (mover, _far) = (stage.member(0), stage.member(2));
    assert!(stage.site.cluster(stage.gateways[2]).logs_kept().is_empty(), "a keeper would hold up the first too");
    // The room goes at the pace of gateway 2, whose acks are late, and one message at a time.
    stage.occupy(0, 55);
    stage.site.wires.borrow_mut().faults.insert((stage.gateways[2], stage.gateways[0]), Some(600 * MS));
    (0..10).for_each(|_| stage.group(0).publisher().publish(&[b'.'; 60_000]).unwrap());
    stage.run(10 * MS);
    (0..5).for_each(|_| stage.group(1).publisher().publish(&[b'.'; 60_000]).unwrap());
    stage.run(50 * MS);
    mover.cue(|turn, _| turn.move_to_gateway(1));
    stage.run(100 * MS);
    let before = mover.heard().len();
    assert_eq!((stage.count(Metric::ClusterMovesAdopted), before), (1, 60_000));
    assert!(stage.site.run_until(10 * SECOND, |_| mover.heard().len() > before).unwrap());
    stage.run(100 * MS);
    assert_eq!(mover.heard().len(), 2 * 60_000, "it heard nothing until the whole backlog had passed");
    stage.run(10 * SECOND);
    assert_eq!(mover.heard().len(), 15 * 60_000);
}
