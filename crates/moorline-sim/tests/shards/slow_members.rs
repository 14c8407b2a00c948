//! A member is slow only beside a real member, on any gateway, and only while it is not catching up.

use crate::stage::{Player, Stage};
use moorline_core::{Micros, ReadError};
use moorline_sim::world::{Costs, MS, SECOND};
use rayon::prelude::*;

pub const TOO_SLOW: Option<Result<(), ReadError>> = Some(Err(ReadError::Reset(1)));

pub fn reader(stage: &mut Stage, gateway: usize, pace: usize) -> Player {
    let player = stage.member(gateway);
    player.ends().pace = Some(pace);
    player
}

/// A game server on gateway 2, which makes up for what it was refused.
#[derive(Default)]
pub struct Speaker {
    due: usize,
    said: usize,
}

impl Speaker {
    pub fn speak(&mut self, stage: &mut Stage, per_second: usize, span: Micros) {
        for _ in 0..span / (5 * MS) {
            self.due += per_second / 200;
            while self.said < self.due && stage.group(2).publish(&[b'.'; 2500]).is_ok() {
                self.said += 2500;
            }
            stage.run(5 * MS);
        }
    }
}

#[test]
fn a_burst_resets_no_member_that_is_as_far_as_any_other() {
    for gateways in [&[1][..], &[0, 1]] {
        let mut stage = Stage::new();
        let readers = Vec::from_iter(gateways.iter().map(|&gateway| reader(&mut stage, gateway, 2_000_000)));
        stage.group(2).publish(&vec![b'.'; 8 << 20]).unwrap();
        stage.run(6 * SECOND);
        readers.iter().for_each(|it| assert_eq!((it.ending(), it.heard().len()), (None, 8 << 20)));
    }
}

#[test]
fn a_member_that_catches_up_on_what_a_paused_leader_kept_back_is_not_reset() {
    for (pace, ending) in [(2_150_000, None), (2_000_000, TOO_SLOW)] {
        let (mut stage, mut speaker) = (Stage::new(), Speaker::default());
        let (member, _quick) = (reader(&mut stage, 1, pace), stage.member(1));
        speaker.speak(&mut stage, 2_000_000, SECOND);
        stage.pause_leader(true);
        speaker.speak(&mut stage, 2_000_000, 600 * MS);
        stage.pause_leader(false);
        speaker.speak(&mut stage, 2_000_000, 12 * SECOND);
        assert_eq!(member.ending(), ending);
    }
}

/// Its probe timer has doubled throughout the pause, and behind a full congestion window quinn sends nothing else.
#[test]
#[should_panic(expected = "after 4600000 µs")]
fn a_member_may_stay_silent_after_its_gateways_pause_for_as_long_as_that_lasted() {
    const BURST: usize = 2_000_000;
    let scenes = [(4600 * MS, None), (7500 * MS, None), (20 * SECOND, TOO_SLOW)];
    // With that share of the budget held, peers that have stopped reading lose their streams sooner.
    for (percent, (silence, ending)) in [0, 66].into_iter().flat_map(|percent| scenes.clone().map(|it| (percent, it))) {
        let (mut stage, mut speaker) = (Stage::with_budget(16 << 20), Speaker::default());
        let (silent, _quick) = (stage.member(1), stage.member(1));
        // It widens our congestion window, so that the member's credit runs out first.
        stage.group(2).publish(&vec![b'.'; BURST]).unwrap();
        speaker.speak(&mut stage, 200_000, SECOND);
        stage.mute(&silent);
        // The member then holds more than its floor.
        speaker.speak(&mut stage, 200_000, 200 * MS);
        stage.occupy(1, percent);
        stage.site.world[stage.gateways[1]].paused = true;
        speaker.speak(&mut stage, 200_000, 8 * SECOND);
        stage.site.world[stage.gateways[1]].paused = false;
        speaker.speak(&mut stage, 200_000, silence);
        stage.heal();
        stage.run(10 * SECOND);
        assert_eq!(silent.ending(), ending, "after {silence} µs beside {percent}%");
        assert!(ending.is_some() || silent.heard().len() == BURST + speaker.said);
    }
}

/// The room must go on. Returns how many members were reset as too slow.
fn shrink_a_log_on_a_slow_gateway(start: Micros) -> usize {
    let mut stage = Stage::new();
    stage.run(start);
    let behind = [(); 8].map(|()| reader(&mut stage, 1, 100_000));
    stage.group(2).publish(&vec![b'.'; 4_000_000]).unwrap();
    stage.run(2 * SECOND);
    stage.occupy(1, 55);
    let gateway = &mut stage.site.world[stage.gateways[1]];
    (gateway.costs, gateway.slowdown) = (Costs::GATEWAY, 300);
    behind.iter().for_each(|it| it.ends().pace = None);
    let (ahead, mut speaker) = (stage.member(0), Speaker::default());
    for _ in 0..2 {
        let heard = ahead.heard().len();
        speaker.speak(&mut stage, 500_000, 2500 * MS);
        assert!(ahead.heard().len() > heard, "the room stood still");
    }
    assert!(behind.iter().all(|it| [None, TOO_SLOW].contains(&it.ending())), "a member has ended otherwise");
    behind.iter().filter(|it| it.ending() == TOO_SLOW).count()
}

#[test]
fn a_room_goes_on_while_one_gateways_log_shrinks_to_a_bound_that_was_cut() {
    let lost = (0..24u64).into_par_iter().map(|start| shrink_a_log_on_a_slow_gateway(start * 37 * MS));
    assert_eq!(lost.sum::<usize>(), 0);
}

#[test]
fn a_member_that_trails_one_on_another_gateway_is_reset_but_not_for_a_game_server() {
    for (has_company, ending) in [(false, None), (true, TOO_SLOW)] {
        let mut stage = Stage::new();
        let (slow, _quick) = (reader(&mut stage, 1, 200_000), has_company.then(|| stage.member(0)));
        Speaker::default().speak(&mut stage, 500_000, 8 * SECOND);
        assert_eq!(slow.ending(), ending);
    }
}

/// The default `backlog_max`.
const BOUND: usize = 256 << 10;

/// Gateway 1 misses a flood, and has `held` bytes of its own for the room. A phone that reads nothing joins on `gateway`
/// so long after it is back, beside one that reads at once. Returns whether the first was reset.
fn join_after_a_fault(is_cut: bool, span: Micros, held: usize, gateway: usize, delay: Micros) -> bool {
    let (mut stage, mut speaker) = (Stage::new(), Speaker::default());
    let _old = [stage.member(0), stage.member(1)];
    let (slow, quick) = (stage.connect(gateway), stage.connect(gateway));
    slow.ends().pace = Some(0);
    if is_cut {
        stage.isolate(1);
    }
    stage.site.world[stage.gateways[1]].paused = !is_cut;
    stage.group(1).publish(&vec![b'h'; held]).unwrap();
    speaker.speak(&mut stage, 500_000, span);
    stage.heal();
    stage.site.world[stage.gateways[1]].paused = false;
    stage.run(delay);
    [&quick, &slow].iter().for_each(|it| it.join(stage.group(gateway)));
    stage.run(MS);
    // It is owed all of this, and stays within its bound for longer than its strikes would last.
    for _ in 0..5 * SECOND / (50 * MS) {
        stage.group(2).publish(&[b'+'; 2000]).unwrap();
        stage.run(50 * MS);
    }
    slow.ends().pace = None;
    stage.run(SECOND);
    let (scene, heard) = (format!("{:?}", (is_cut, span, held, gateway, delay)), quick.heard());
    assert!(heard.ends_with('+') && quick.ending().is_none(), "{scene}: {:?}", quick.ending());
    assert!(!heard.contains('.'), "{scene}: it was owed what came before it joined");
    match slow.ending() {
        None => assert!(slow.heard() == heard, "{scene}: it heard {} of {}", slow.heard().len(), heard.len()),
        ending => assert!(ending == TOO_SLOW && heard.len() > BOUND, "{scene}: {ending:?} for {}", heard.len()),
    }
    slow.ending().is_some()
}

#[test]
fn a_member_that_joins_just_after_a_pause_or_a_cut_is_reset_only_past_its_bound() {
    let faults = [(true, 1200 * MS), (true, 8500 * MS), (false, 1200 * MS), (false, 8500 * MS)];
    let joins = [(0, 10 * MS), (0, 54 * MS), (1, 10 * MS), (1, 54 * MS), (1, 500 * MS)];
    let scenes = Vec::from_iter(faults.into_iter().flat_map(|fault| joins.map(|join| (fault, join))));
    for (held, are_any_reset) in [(50_000, false), (600_000, true)] {
        let play = |&((is_cut, span), (gateway, delay)): &_| join_after_a_fault(is_cut, span, held, gateway, delay);
        assert_eq!(scenes.par_iter().filter(|scene| play(scene)).count() > 0, are_any_reset, "{held}");
    }
}
