//! When a node looks after each shard, and how much history its memory allows.

use crate::{Micros, Millis};
use std::ops::Range;

/// How often links are pinged and memory is checked, while there is traffic.
const TICK: Micros = 100_000;

/// Each shard is looked after once in this time. Flushes share that work evenly, so that none of them is long.
const CYCLE: Micros = 1_000_000;

/// Above this, memory sets no limit on the age of history.
const AGE_MAX: Millis = 128_000;

pub(crate) const PATIENCE_MAX: Micros = 60 * CYCLE;

pub(crate) struct Upkeep {
    /// How many shards' turns have passed since the clock's zero.
    turns: u64,
    ticks: u64,
    /// Until then it wakes for each tick, and until the other for each cycle.
    busy_until: Micros,
    awake_until: Micros,
    pub deadline: Option<Micros>,
    pub budget: usize,
    age_max: Millis,
    is_short: bool,
}

impl Upkeep {
    pub fn new() -> Self {
        let (budget, age_max) = (usize::MAX, AGE_MAX);
        Self { turns: 0, ticks: 0, busy_until: 0, awake_until: 0, deadline: None, budget, age_max, is_short: false }
    }

    /// Whether a tick has passed, and the places of the shards that are due, to be taken modulo their count.
    pub fn due(&mut self, shards: usize, bytes_held: usize, now: Micros) -> (bool, Range<u64>) {
        let passed = (now / TICK).saturating_sub(std::mem::replace(&mut self.ticks, now / TICK));
        // History gives way quickly, and then grows back as time passes.
        if passed > 0 {
            self.is_short = bytes_held > self.budget;
            self.age_max =
                if self.is_short { self.age_max * 3 / 4 } else { AGE_MAX.min(self.age_max + passed * TICK / 1000) };
        }
        let (count, hurries) = (shards as u64, self.is_short && passed > 0);
        let turns = count + now / CYCLE * count + now % CYCLE * count / CYCLE;
        let first = std::mem::replace(&mut self.turns, turns).max(turns - count);
        (passed > 0, if hurries { turns - count..turns } else { first..turns })
    }

    pub fn age_max(&self) -> Millis {
        if self.age_max == AGE_MAX { Millis::MAX } else { self.age_max }
    }

    /// How long a feed may wait for a reader that has not ended. It is long, so that an overload ends nobody's feed.
    pub fn patience(&self) -> Micros {
        match (self.is_short, self.age_max) {
            (false, _) => PATIENCE_MAX,
            (true, 1..) => 10 * CYCLE,
            (true, 0) => 2 * CYCLE,
        }
    }

    /// After the last traffic, cursors go round and tapes give back their memory, which takes a few cycles.
    pub fn note_traffic(&mut self, now: Micros) {
        self.busy_until = now + CYCLE;
        self.awake_until = now + 4 * CYCLE;
    }

    pub fn note_rooms(&mut self, now: Micros) {
        self.awake_until = self.awake_until.max(now + 2 * CYCLE);
    }

    /// Times are whole ticks of the clock, so that a gateway's nodes wake together.
    pub fn sleep(&mut self, now: Micros) {
        let period = if now < self.busy_until || self.is_short && self.age_max > 0 { TICK } else { CYCLE };
        self.deadline = (now < self.awake_until).then_some((now / period + 1) * period);
    }
}
