//! What a member finds at its next gateway.

use crate::stage::{Player, Stage};
use moorline_core::{Metric, ReadError};
use moorline_sim::world::{MS, SECOND};

#[test]
fn a_member_that_moves_after_it_has_finished_gets_its_rest_and_its_fin_and_nothing_of_a_local_group() {
    for is_dropped in [false, true] {
        let mut stage = Stage::new();
        let player = stage.member(1);
        stage.group(2).publish(b"last").unwrap();
        stage.run(100 * MS);
        stage.pause_leader(true);
        player.finish();
        player.cue(|turn, _| turn.move_to_gateway(2));
        stage.run(300 * MS);
        stage.check_move_behind_unconfirmed();
        stage.endpoint(2).local_group(stage.room).publish(b"local").unwrap();
        player.ends().member.take_if(|_| is_dropped);
        stage.run(50 * MS);
        stage.pause_leader(false);
        stage.run(SECOND);
        assert_eq!((&*player.heard(), player.ending()), ("last", Some(Ok(()))));
    }
}

#[test]
fn a_newcomer_hears_nothing_old_although_a_member_that_is_behind_has_just_moved_to_its_gateway() {
    let mut stage = Stage::new();
    let (mover, newcomer, mut publisher) = (stage.member(1), stage.connect(2), stage.group(2).publisher());
    assert!(stage.site.cluster(stage.gateways[2]).logs_kept().is_empty());
    // Gateway 1 has a copy of the log, so its cut begins once it has the entry.
    stage.site.wires.borrow_mut().faults.insert((stage.gateways[1], stage.gateways[0]), Some(50 * MS));
    publisher.publish(b"old").unwrap();
    stage.run(30 * MS);
    stage.cut(1);
    drop(publisher);
    stage.run(300 * MS);
    stage.cut(2);
    mover.cue(|turn, _| turn.move_to_gateway(2));
    newcomer.join(stage.group(2));
    stage.run(100 * MS);
    assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
    stage.heal();
    stage.run(SECOND);
    stage.group(0).publish(b"new").unwrap();
    stage.run(SECOND);
    assert_eq!([mover.heard(), newcomer.heard()], ["oldnew", "new"]);
}

pub fn pause_target_of(stage: &mut Stage, mover: &Player) {
    stage.site.wires.borrow_mut().faults.insert((stage.gateways[1], stage.gateways[2]), Some(50 * MS));
    mover.cue(|turn, _| turn.move_to_gateway(2));
    let source = stage.gateways[1];
    assert!(stage.site.run_until(SECOND, |site| site.world[source].endpoint.owed().moves == 1).unwrap());
    stage.site.world[stage.gateways[2]].paused = true;
}

/// Returns what it has heard of so many bytes each second, and how its stream has ended.
pub fn come_back_from_a_paused_target(len: usize) -> (usize, Option<Result<(), ReadError>>) {
    let mut stage = Stage::new();
    let (mover, listener) = (stage.member(1), stage.member(0));
    pause_target_of(&mut stage, &mover);
    for _ in 0..8 {
        stage.group(0).publish(&vec![b'.'; len]).unwrap();
        stage.run(SECOND);
    }
    assert_eq!(listener.heard().len(), 8 * len, "the room has waited");
    stage.site.world[stage.gateways[2]].paused = false;
    stage.run(5 * SECOND);
    assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
    (mover.heard().len(), mover.ending())
}

#[test]
fn a_member_keeps_its_place_while_the_target_of_its_move_is_paused() {
    assert_eq!(come_back_from_a_paused_target(20_000), (160_000, None));
}

#[test]
fn nor_does_it_while_other_rooms_fill_the_link_to_that_members_source() {
    let mut stage = Stage::new();
    let (mover, listener) = (stage.member(1), stage.member(0));
    pause_target_of(&mut stage, &mover);
    stage.run(3 * SECOND);
    let others = Vec::from_iter((stage.room + 1..).filter(|&room| Stage::leader(&stage.site, room) == 0).take(16));
    let _readers = Vec::from_iter(others.iter().map(|&room| stage.endpoint(1).cluster_group(room).publisher()));
    stage.site.world[stage.gateways[0]].send_interval = 500;
    for step in 0..300 {
        others.iter().for_each(|&room| _ = stage.endpoint(0).cluster_group(room).publish(&[0; 60_000]));
        _ = stage.group(0).publish(&vec![b'.'; if step < 40 { 1 } else { 10_000 }]);
        stage.run(50 * MS);
    }
    assert!(listener.heard().len() > 400_000, "the room has stood still at {}", listener.heard().len());
}

#[test]
fn a_member_that_is_told_to_move_again_and_again_does_not_multiply_its_unconfirmed_messages() {
    let mut stage = Stage::new();
    let (mover, listener) = (stage.member(1), stage.member(2));
    stage.pause_leader(true);
    assert!(mover.say(&[b'.'; 50_000]));
    for target in [2, 1].repeat(2) {
        mover.cue(move |turn, _| turn.move_to_gateway(target));
        // Until its record has been taken back.
        stage.run(150 * MS);
    }
    let held = stage.count(Metric::ClusterUnconfirmedBytes);
    assert!(stage.count(Metric::ClusterMovesSent) > 0 && held < 4 * 50_000, "{held}");
    stage.pause_leader(false);
    stage.run(SECOND);
    assert_eq!((listener.heard().len(), mover.ending()), (50_000, None));
}
