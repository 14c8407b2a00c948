//! Raw members through faults that last for many seconds. They cannot resume, so no reset may be needless.

use crate::slow_members::Speaker;
use crate::stage::{Player, Stage};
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
    stage.run(SECOND);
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

/// The percentage of each budget that others hold, and what the room says in a second. Its 20 s are more than history may take,
/// and less than half of what the others leave.
const SHORTAGES: [(usize, usize); 2] = [(0, 600_000), (55, 300_000)];

fn stage_with_others_holding(percent: usize) -> (Stage, [Player; 2]) {
    let mut stage = Stage::new();
    let players = [stage.member(1), stage.member(0)];
    (0..3).for_each(|gateway| stage.occupy(gateway, percent));
    (stage, players)
}

#[test]
fn a_paused_gateways_listener_misses_nothing_of_a_loud_room_while_the_copies_are_short_of_memory() {
    for (percent, rate) in SHORTAGES {
        let (mut stage, [_, listener]) = stage_with_others_holding(percent);
        stage.pause_leader(true);
        let mut speaker = Speaker::default();
        speaker.speak(&mut stage, rate, 20 * SECOND);
        stage.pause_leader(false);
        stage.run(10 * SECOND);
        assert_eq!((listener.heard().len(), listener.ending()), (20 * rate, None), "beside {percent}%");
    }
}

#[test]
fn nor_does_a_member_whose_move_is_slow() {
    let (mut stage, [mover, _]) = stage_with_others_holding(52);
    let other = stage.endpoint(0).cluster_group(stage.room + 1);
    stage.connect(0).join(other.clone());
    crate::moved_members::pause_target_of(&mut stage, &mover);
    for _ in 0..18 {
        other.publish(&[b'.'; 400_000]).unwrap();
        stage.group(0).publish(&[b'.'; 200_000]).unwrap();
        stage.run(SECOND);
    }
    stage.site.world[stage.gateways[2]].paused = false;
    stage.run(20 * SECOND);
    assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
    assert_eq!((mover.heard().len(), mover.ending()), (18 * 200_000, None));
}

#[test]
fn what_a_paused_gateway_has_missed_never_passes_a_copys_budget() {
    let (mut stage, [speaker, _]) = stage_with_others_holding(50);
    stage.pause_leader(true);
    let mut loud = Speaker::default();
    for _ in 0..100 {
        loud.speak(&mut stage, 2_000_000, 250 * MS);
        (1..3).for_each(|it| assert!(stage.endpoint(it).total(Metric::HeldBytes) < Stage::BUDGET as u64));
    }
    assert!(speaker.heard().len() > 45_000_000, "the room has waited");
}
