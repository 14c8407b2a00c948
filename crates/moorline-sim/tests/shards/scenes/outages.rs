//! Raw members through faults that last for many seconds. They cannot resume, so no reset may be needless.

use crate::stage::Stage;
use moorline_core::Metric;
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
