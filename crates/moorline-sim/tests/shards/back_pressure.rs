//! Publishers wait for members on other gateways, but not for one that is slower than the rest.

use crate::slow_members::{Speaker, TOO_SLOW, reader};
use crate::stage::Stage;
use moorline_sim::world::{MS, SECOND};

const MIB: usize = 1 << 20;

/// Publishes on gateway 2 as fast as it may, and returns how much that was.
fn flood(stage: &mut Stage, len_max: usize, steps: usize) -> usize {
    let mut said = 0;
    for _ in 0..steps {
        while said < len_max && stage.group(2).publish(&[b'.'; 8192]).is_ok() {
            said += 8192;
        }
        stage.run(MS);
    }
    said
}

#[test]
fn a_publisher_waits_for_steady_readers_on_other_gateways() {
    for gateways in [&[1][..], &[0, 1]] {
        let mut stage = Stage::new();
        let readers = Vec::from_iter(gateways.iter().map(|&gateway| reader(&mut stage, gateway, 8 * MIB)));
        assert_eq!(flood(&mut stage, 80 * MIB, 12_000), 80 * MIB);
        readers.iter().for_each(|it| assert_eq!((it.ending(), it.ends().heard.len()), (None, 80 * MIB)));
    }
}

#[test]
fn a_slow_member_that_is_alone_on_its_gateway_is_reset_and_holds_nobody_up() {
    let (mut stage, mut speaker) = (Stage::new(), Speaker::default());
    let (slow, quick) = (reader(&mut stage, 0, 400_000), stage.member(1));
    speaker.speak(&mut stage, 1_000_000, 8 * SECOND);
    stage.run(100 * MS);
    assert_eq!((slow.ending(), quick.ending(), quick.ends().heard.len()), (TOO_SLOW, None, 8_000_000));
}

#[test]
fn nor_does_it_hold_up_a_flood_for_over_two_seconds() {
    let mut stage = Stage::new();
    let (slow, quick) = (reader(&mut stage, 0, MIB), reader(&mut stage, 1, 32 * MIB));
    assert_eq!(flood(&mut stage, 64 * MIB, 4000), 64 * MIB);
    stage.run(SECOND);
    assert_eq!((slow.ending(), quick.ending(), quick.ends().heard.len()), (TOO_SLOW, None, 64 * MIB));
}

#[test]
fn a_full_gateway_that_is_cut_off_holds_publishers_up_for_under_two_seconds() {
    let mut stage = Stage::new();
    let _member = reader(&mut stage, 1, MIB);
    assert!(flood(&mut stage, 64 * MIB, 3000) < 24 * MIB);
    assert!(stage.group(2).publish(b"early").is_err());
    stage.isolate(1);
    stage.run(2 * SECOND);
    assert!(stage.group(2).publish(b"again").is_ok());
}

/// As the last calls of closing connections do.
#[test]
fn what_many_gateways_have_accepted_waits_there_for_a_reader_that_is_short_of_memory() {
    let mut stage = Stage::new();
    let member = reader(&mut stage, 1, 8 * MIB);
    stage.occupy(1, 80);
    let mut publishers = Vec::from_iter((0..400).map(|number| stage.group(number % 2 * 2).publisher()));
    publishers.iter_mut().for_each(|it| it.publish(&[b'.'; 60 << 10]).unwrap());
    stage.run(10 * SECOND);
    assert_eq!((member.ending(), member.heard().len()), (None, 400 * (60 << 10)));
}

#[test]
fn a_steady_reader_does_not_trail_the_members_of_a_gateway_that_is_cut_off() {
    for steps_before_the_cut in [0, 3000] {
        let mut stage = Stage::new();
        let (steady, _other) = (reader(&mut stage, 0, 2 * MIB), reader(&mut stage, 1, 2 * MIB));
        flood(&mut stage, usize::MAX, steps_before_the_cut);
        stage.isolate(1);
        assert!(flood(&mut stage, usize::MAX, 10_000) > 12 * MIB);
        assert_eq!(steady.ending(), None);
    }
}

/// A known issue: a move waits for all that its gateway has accepted.
#[test]
#[should_panic(expected = "the stranger has not moved")]
fn a_backlog_keeps_no_stranger_from_moving() {
    let moves = [0, 400].map(|count| {
        let mut stage = Stage::new();
        let (_slow, stranger) = (reader(&mut stage, 1, 200_000), stage.connect(2));
        let mut publishers = Vec::from_iter((0..count).map(|number| stage.group(number % 2 * 2).publisher()));
        publishers.iter_mut().for_each(|it| it.publish(&[b'.'; 60 << 10]).unwrap());
        stage.run(3 * SECOND);
        stranger.cue(|turn, _| turn.move_to_gateway(0));
        stage.run(10 * SECOND);
        stage.count(moorline_core::Metric::ClusterMovesAdopted)
    });
    assert_eq!(moves[0], 1);
    assert_eq!(moves[1], 1, "the stranger has not moved");
}
