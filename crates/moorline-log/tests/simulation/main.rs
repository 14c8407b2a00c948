//! Seeded runs of nodes and the planner through faults, on a virtual clock.
//!
//! `SEEDS=0..10000 cargo test -p moorline-log --test simulation MODE -- --nocapture` sweeps more, and prints the waits.

mod checker;
#[path = "../common/mod.rs"]
mod common;
mod control;
mod gateway;
mod modes;
mod network;
mod world;

use moorline_log::Micros;
use std::collections::BTreeMap;
use std::ops::Range;

const MS: Micros = 1000;

/// SplitMix64, so that seeds outlive any library's version.
struct Random(u64);

impl Random {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let value = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ value >> 31
    }

    fn below(&mut self, end: u64) -> u64 {
        self.next() % end
    }

    fn between(&mut self, start: u64, end: u64) -> u64 {
        start + self.below(end - start)
    }

    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.below(from.len() as u64) as usize]
    }
}

fn sweep(name: &str, seeds: Range<u64>) {
    let seeds = std::env::var("SEEDS").map_or(seeds, |text| {
        let (start, end) = text.split_once("..").expect("SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let mut waits = BTreeMap::<_, Vec<_>>::new();
    for seed in seeds {
        match std::panic::catch_unwind(|| play(name, seed)).unwrap_or(Err(("panic", "see above".into()))) {
            Ok((faults, wait)) => waits.entry(faults).or_default().push(wait / MS),
            Err((rule, why)) => panic!("seed {seed} of {name} failed: {rule}: {why:.3000}"),
        }
    }
    for (faults, mut waits) in waits {
        waits.sort_unstable();
        let (count, median, worst) = (waits.len(), waits[waits.len() / 2], waits[waits.len() - 1]);
        println!("{faults}: {count} seeds; others waited {median} ms at the median, and {worst} ms at worst");
    }
}

macro_rules! sweeps {
    ($($name:ident: $seeds:expr,)*) => {
        $(#[test] fn $name() { sweep(stringify!($name), $seeds) })*
    };
}

sweeps! {
    one: 0..40,
    two: 0..20,
    hiccup: 0..20,
    late: 0..10,
zone: 0..10,
    split: 0..5,
    rolling: 0..5,
    overload: 0..10,
    stalls: 0..5,
pair: 0..10,
    power: 0..10,
    abandoned: 0..5,
    chaos: 0..20,
    large: 0..1,
}

fn play(name: &str, seed: u64) -> Result<modes::Wait, checker::Failure> {
    modes::MODES.iter().find(|mode| mode.0 == name).unwrap().1(seed)
}

#[test]
fn seeds_that_once_failed() {
    for (name, seed) in [("chaos", 23), ("late", 148), ("late", 1244), ("stalls", 82), ("stalls", 5059)] {
        play(name, seed).unwrap();
    }
}

/// A queue is bounded in bytes and not in time. So when links carry less than is offered, waits grow past the mode's limit
/// before any publisher is held back.
#[test]
#[should_panic(expected = "overload made others wait")]
fn known_issue_saturated_links_make_long_waits() {
    play("overload", 1118).unwrap();
}

/// Stalls that follow each other along one command's way add up, as none of them lasts long enough for a bench.
#[test]
#[should_panic(expected = "stalls made others wait")]
fn known_issue_stalls_in_turn_add_up() {
    play("stalls", 202).unwrap();
}
