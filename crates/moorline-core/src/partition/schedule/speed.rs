//! How much priced work a worker really does in a microsecond.
//!
//! The prices are those of one machine and of handlers that cost nothing. Like a habit, the speed is learnt while the
//! worker copes, so that a flow which makes it slower cannot pass that off as normal.

use super::flow::Pressure;
use crate::Instant;
use crate::partition::tuning::{HABIT_TIME, SLICE};

pub(super) struct Speed {
    /// Sums in which the past fades.
    work: f32,
    time: f32,
    period_start: Instant,
    done_before: u64,
    /// Until then any period is a better guide than none.
    has_coped: bool,
    /// The worst of this period.
    pub pressure: Pressure,
}

impl Default for Speed {
    fn default() -> Self {
        let (work, time) = (SLICE as f32, SLICE as f32);
        Self { work, time, period_start: Instant::NEVER, done_before: 0, has_coped: false, pressure: Pressure::Calm }
    }
}

impl Speed {
    pub fn get(&self) -> f32 {
        (self.work / self.time).min(1.0)
    }

    /// `done` is all the work that the worker has ever done.
    pub fn end_period(&mut self, now: Instant, busy_permille: u32, done: u64) {
        // A worker reports once before its scheduler has seen the clock, whose zero may be days ago.
        if now == Instant::default() {
            return;
        }
        let elapsed = (now - std::mem::replace(&mut self.period_start, now)) as f32;
        let work = (done - std::mem::replace(&mut self.done_before, done)) as f32;
        let kept = HABIT_TIME as f32 / (HABIT_TIME as f32 + elapsed);
        let copes = std::mem::take(&mut self.pressure) < Pressure::Pressed;
        if (copes || !self.has_coped) && work > 0.0 {
            self.has_coped = copes;
            self.work = self.work * kept + work;
            self.time = self.time * kept + elapsed * busy_permille as f32 / 1000.0;
        }
    }
}
