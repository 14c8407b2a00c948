//! When a node looks after each shard, and how much history its memory allows.

use crate::{Ages, Micros, Millis};
use std::ops::Range;

/// How often links are pinged and memory is checked, while there is traffic.
const TICK: Micros = 100_000;

/// Each shard is looked after once in this time. Flushes share that work evenly, so that none of them is long.
const CYCLE: Micros = 1_000_000;

/// Above this, memory sets no limit on the age of history.
const AGE_MAX: Millis = 128_000;
/// History this young is probably needed: by a move whose `Hold` is on its way, or by players who resume at once.
const RECENT: Millis = 5000;

pub(crate) const PATIENCE_MAX: Micros = 60 * CYCLE;
const PATIENCE_MIN: Micros = 2 * CYCLE;
/// A node may always owe this much. Dropping it would free little, and reset raw members.
const OWED_MIN: usize = 64 << 10;

/// A node's memory, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Memory {
    /// Its rooms, queues, logs, feeds and links, beyond what each shard keeps however little is said. Nothing could free that.
    pub all: usize,
    /// The part of that which somebody waits for: feeds, and history that is held for a move.
    pub owed: usize,
}

/// The bytes past which a node drops the oldest of each thing. Seats and unanswered commands are never dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// History that is over 5 s old, by [`Memory::all`].
    pub old: usize,
    /// Any history that is not owed, by the same.
    pub recent: usize,
    /// What is owed, down to feeds that are 2 s behind, by [`Memory::owed`]. It counts as at least 64 KiB.
    pub owed: usize,
}

impl Budget {
    /// The same for everything.
    pub const fn of(bytes: usize) -> Self {
        Self { old: bytes, recent: bytes, owed: bytes }
    }
}

/// The age at which bytes are dropped. It falls quickly while they are over their budget, and grows back as time passes.
struct Ration {
    age_max: Millis,
    is_short: bool,
}

impl Ration {
    const AMPLE: Self = Self { age_max: AGE_MAX, is_short: false };

    fn review(&mut self, is_short: bool, quarters_kept: u64, passed: Millis) {
        let age_max = if is_short { self.age_max * quarters_kept / 4 } else { AGE_MAX.min(self.age_max + passed) };
        *self = Self { age_max, is_short };
    }

    fn limit(&self) -> Millis {
        if self.age_max == AGE_MAX { Millis::MAX } else { self.age_max }
    }
}

pub(crate) struct Upkeep {
    /// How many shards' turns have passed since the clock's zero.
    turns: u64,
    ticks: u64,
    /// Until then it wakes for each tick, and until the other for each cycle.
    busy_until: Micros,
    awake_until: Micros,
    pub deadline: Option<Micros>,
    pub budget: Budget,
    spare: Ration,
    owed: Ration,
}

impl Upkeep {
    pub fn new() -> Self {
        let (budget, spare, owed) = (Budget::of(usize::MAX), Ration::AMPLE, Ration::AMPLE);
        Self { turns: 0, ticks: 0, busy_until: 0, awake_until: 0, deadline: None, budget, spare, owed }
    }

    /// Whether a tick has passed, and the places of the shards that are due, to be taken modulo their count.
    pub fn due(&mut self, shards: usize, held: Memory, now: Micros) -> (bool, Range<u64>) {
        let passed = (now / TICK).saturating_sub(std::mem::replace(&mut self.ticks, now / TICK));
        if passed > 0 {
            let budget = if self.spare.age_max > RECENT { self.budget.old } else { self.budget.recent };
            self.spare.review(held.all > budget, 3, passed * TICK / 1000);
            // Nothing is left to yield after what is owed, so its age must fall before that has grown much more.
            self.owed.review(held.owed > self.budget.owed.max(OWED_MIN), 2, passed * TICK / 1000);
        }
        let (count, hurries) = (shards as u64, (self.spare.is_short || self.owed.is_short) && passed > 0);
        let turns = count + now / CYCLE * count + now % CYCLE * count / CYCLE;
        let first = std::mem::replace(&mut self.turns, turns).max(turns - count);
        (passed > 0, if hurries { turns - count..turns } else { first..turns })
    }

    pub fn ages(&self) -> Ages {
        Ages { spare: self.spare.limit(), owed: self.owed.limit() }
    }

    /// How long a feed may wait for a reader that has not ended. It is long, so that an overload ends nobody's feed.
    pub fn patience(&self) -> Micros {
        (self.owed.age_max * 1000).clamp(PATIENCE_MIN, PATIENCE_MAX)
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
        let is_falling = [&self.spare, &self.owed].iter().any(|it| it.is_short && it.age_max > 0);
        let period = if now < self.busy_until || is_falling { TICK } else { CYCLE };
        self.deadline = (now < self.awake_until).then_some((now / period + 1) * period);
    }
}
