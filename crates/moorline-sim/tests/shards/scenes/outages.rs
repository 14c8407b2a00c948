//! Raw members through faults that last for many seconds. They cannot resume, so no reset may be needless.

use crate::stage::Stage;
use moorline_core::Metric;
use moorline_core::rooms::ledger::Command;
use moorline_sim::world::{MS, SECOND};

#[test]
fn a_listener_whose_gateway_is_paused_for_less_than_its_idle_timeout_hears_all_that_it_missed() {
    for span in [14, 25] {
        let mut stage = Stage::new();
        let (speaker, listener) = (stage.member(1), stage.member(0));
        stage.pause_leader(true);
        for _ in 0..span {
            assert!(speaker.say(b"1"));
            stage.run(SECOND);
        }
        stage.pause_leader(false);
        stage.run(4 * SECOND);
        assert_eq!((listener.heard(), listener.ending()), ("1".repeat(span), None), "after {span} s");
    }
}

/// The record waits in the paused target's socket.
#[test]
fn a_move_may_take_longer_than_a_room_keeps_its_history() {
    let mut stage = Stage::new();
    let (mover, _listener) = (stage.member(1), stage.member(0));
    crate::moved_members::pause_target_of(&mut stage, &mover);
    for _ in 0..18 {
        stage.group(0).publish(&[b'.'; 30_000]).unwrap();
        stage.run(SECOND);
    }
    stage.site.world[stage.gateways[2]].paused = false;
    stage.run(5 * SECOND);
    assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
    assert_eq!((mover.heard().len(), mover.ending()), (18 * 30_000, None));
}

/// Its position is older than the history until its gateway has caught up.
#[test]
fn a_member_may_be_told_to_move_as_its_gateway_returns_from_a_long_pause() {
    let mut stage = Stage::new();
    let (speaker, mover) = (stage.member(1), stage.member(0));
    stage.pause_leader(true);
    for _ in 0..20 {
        assert!(speaker.say(&[b'.'; 30_000]));
        stage.run(SECOND);
    }
    stage.pause_leader(false);
    for _ in 0..200 {
        _ = mover.server().run(|turn| turn.move_to_gateway(2));
        stage.run(10 * MS);
    }
    stage.run(3 * SECOND);
    assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
    assert_eq!((mover.heard().len(), mover.ending()), (20 * 30_000, None));
}

#[test]
fn a_stalled_room_of_players_keeps_no_connection_from_moving() {
    let mut stage = Stage::new();
    let mover = stage.connect(1);
    let room = stage.endpoint(1).room(stage.room, &crate::seats::Text);
    // No row can change, and the copy on gateway 0 answers nothing.
    stage.site.raft_mut().is_down = true;
    stage.pause_leader(true);
    room.submit(Command::Post(b"stuck"), None, |is_logged| assert!(!is_logged)).unwrap();
    stage.run(300 * MS);
    mover.cue(|turn, _| turn.move_to_gateway(2));
    stage.run(500 * MS);
    assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
}

#[test]
fn what_waits_in_a_link_counts_against_the_budget() {
    let mut stage = Stage::new();
    stage.site.raft_mut().is_down = true;
    stage.group(1).publish(b"dials").unwrap();
    stage.run(SECOND);
    stage.pause_leader(true);
    stage.group(1).publish(&[0; 1_000_000]).unwrap();
    stage.run(1500 * MS);
    let in_logs = stage.site.cluster(stage.gateways[1]).bytes_in_logs();
    assert!(stage.endpoint(1).total(Metric::HeldBytes) > in_logs + 250_000);
}
