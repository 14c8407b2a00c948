//! When a node looks after each shard, and how much history its memory allows.

use crate::{Fraction, Kept, Micros, Millis, Rations};
use std::ops::Range;

/// How often links are pinged and memory is checked, while there is traffic.
const TICK: Micros = 100_000;

/// Each shard is looked after once in this time. Flushes share that work evenly, so that none of them is long.
const CYCLE: Micros = 1_000_000;

/// Above this, memory sets no limit on the age of what is owed.
const AGE_MAX: Millis = 128_000;
/// This is two minutes of a chat. A room keeps it until loud rooms' recent history is down to `RECENT_PER_OLD` times as much.
const OLD_LEN_MIN: usize = 8 << 10;
/// As between the default limits of a history's two parts.
pub(crate) const RECENT_PER_OLD: usize = 16;

/// Gateways probe a shard that has been quiet for 2 s, and a follower learns of that up to two cycles later.
const STALL_MIN: Millis = 4500;
const STALLS_KEPT: usize = 8;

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

/// The bytes past which a node drops the oldest of each thing. Present seats and unanswered commands are never dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// History that is no longer recent, by [`Memory::all`]. Seats whose members are not present may take a quarter of it.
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

/// The age at which what is owed is dropped. It grows back as time passes.
struct AgeRation {
    age_max: Millis,
    is_short: bool,
}

impl AgeRation {
    /// Nothing is left to yield after what is owed, so its age must fall before that has grown much more.
    fn review(&mut self, is_short: bool, passed: Millis) {
        let age_max = if is_short { self.age_max / 2 } else { AGE_MAX.min(self.age_max + passed) };
        *self = Self { age_max, is_short };
    }

    fn limit(&self) -> Millis {
        if self.age_max == AGE_MAX { Millis::MAX } else { self.age_max }
    }
}

/// The length to which histories are cut. What is cut cannot come back, so it falls only by as much as the budget is passed.
struct LenRation {
    len_max: usize,
    /// Of all rooms, in the last cycle and in this one.
    longest: [usize; 2],
    is_short: bool,
}

impl LenRation {
    const AMPLE: Self = Self { len_max: usize::MAX, longest: [0; 2], is_short: false };

    fn review(&mut self, held: usize, budget: usize, ticks: u64) {
        self.is_short = held > budget;
        self.len_max = if self.is_short {
            let len = self.len_max.min(self.longest[0].max(self.longest[1]));
            (len as f64 * (budget as f64 / held as f64).clamp(0.5, 0.97)) as usize
        } else {
            self.len_max.saturating_add((self.len_max / 32 + 64).saturating_mul(ticks as usize))
        };
    }

    fn note(&mut self, len: usize) {
        self.longest[1] = self.longest[1].max(len);
    }

    fn begin_cycle(&mut self) {
        self.longest = [self.longest[1], 0];
    }
}

/// For how long vacant seats are kept. A change shows only after a sweep, a commit and another sweep.
struct SeatRation {
    time: Fraction,
    held: usize,
}

impl SeatRation {
    fn review(&mut self, budget: usize) {
        let Fraction(time) = self.time;
        self.time = Fraction(match self.held > budget {
            true => (f64::from(time) * (budget as f64 / self.held as f64).clamp(0.25, 0.9)) as u16,
            false => time.saturating_add(time / 32 + 16),
        });
    }
}

/// The latest times in which a shard has committed nothing, on its log's clock.
#[derive(Default)]
pub(crate) struct Stalls {
    pub latest: Vec<Range<Millis>>,
    /// When it was last seen to work.
    live_at: Option<Millis>,
}

impl Stalls {
    /// A stall is counted up to the call that sees its end, which also covers a pause of this process.
    pub fn note(&mut self, now: Millis, live_at: Millis) {
        let Some(since) = self.live_at.replace(live_at).filter(|&since| now > since + STALL_MIN) else { return };
        match self.latest.last_mut() {
            Some(last) if last.end >= since => last.end = now,
            _ => self.latest.push(since..now),
        }
        self.latest.drain(..self.latest.len().saturating_sub(STALLS_KEPT));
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
    old: LenRation,
    recent: LenRation,
    owed: AgeRation,
    seats: SeatRation,
}

impl Upkeep {
    pub fn new() -> Self {
        let (budget, old, recent) = (Budget::of(usize::MAX), LenRation::AMPLE, LenRation::AMPLE);
        let owed = AgeRation { age_max: AGE_MAX, is_short: false };
        let seats = SeatRation { time: Fraction::ALL, held: 0 };
        Self { turns: 0, ticks: 0, busy_until: 0, awake_until: 0, deadline: None, budget, old, recent, owed, seats }
    }

    /// Whether a tick has passed, and the places of the shards that are due, to be taken modulo their count.
    pub fn due(&mut self, shards: usize, held: Memory, now: Micros) -> (bool, Range<u64>) {
        let last_tick = std::mem::replace(&mut self.ticks, now / TICK);
        let passed = self.ticks.saturating_sub(last_tick);
        if passed > 0 {
            self.old.review(held.all, self.budget.old, passed);
            self.recent.review(held.all, self.budget.recent, passed);
            self.owed.review(held.owed > self.budget.owed.max(OWED_MIN), passed * TICK / 1000);
        }
        if last_tick * TICK / CYCLE < now / CYCLE {
            [&mut self.old, &mut self.recent].into_iter().for_each(LenRation::begin_cycle);
            self.seats.review(self.budget.old / 4);
        }
        let is_short = self.is_falling() || self.recent.is_short || self.owed.is_short;
        let (count, hurries) = (shards as u64, is_short && passed > 0);
        let turns = count + now / CYCLE * count + now % CYCLE * count / CYCLE;
        let first = std::mem::replace(&mut self.turns, turns).max(turns - count);
        (passed > 0, if hurries { turns - count..turns } else { first..turns })
    }

    pub fn rations(&self) -> Rations {
        let recent_len = self.recent.len_max;
        let old_len = self.old.len_max.max(OLD_LEN_MIN).min(recent_len / RECENT_PER_OLD);
        Rations { old_len, recent_len, owed: self.owed.limit(), seat_time: self.seats.time }
    }

    pub fn note_kept(&mut self, kept: Kept) {
        self.old.note(kept.old_len);
        self.recent.note(kept.recent_len);
    }

    /// A shard's sweep has found `new` bytes of vacant seats, where its last found `last`.
    pub fn note_vacant(&mut self, last: usize, new: usize) {
        self.seats.held = self.seats.held - last + new;
    }

    fn is_falling(&self) -> bool {
        self.old.is_short && self.old.len_max > OLD_LEN_MIN / 2
            || self.recent.is_short && self.recent.len_max > 0
            || self.owed.is_short && self.owed.age_max > 0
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
        let period = if now < self.busy_until || self.is_falling() { TICK } else { CYCLE };
        self.deadline = (now < self.awake_until).then_some((now / period + 1) * period);
    }
}
