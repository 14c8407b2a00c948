//! How long a turn's handler may take, so that a round of turns stays short however many flows wait (P5).
//!
//! Without this a long round gathers more for each turn, which makes a longer round. The pace is kept by the clock, so
//! it allows for whatever else takes the time: reading, sending, other classes or a CPU quota.

use crate::Micros;
use crate::cpu::usual::rare;
use crate::partition::tuning::{HEAVY_ROUND, OVERDUE, ROUND_MAX, SLICE};

/// The lag that halves a turn.
const HALVING: Micros = OVERDUE;

/// Of one class's queue.
#[derive(Default)]
pub(super) struct Pace {
    /// How far its turns are behind those of a round of [`ROUND_MAX`], in nanoseconds.
    lag_ns: u64,
}

impl Pace {
    /// `wait` is that of the first flow in the queue.
    pub fn observe(&mut self, elapsed: Micros, wait: Micros) {
        // Beyond what makes turns shortest it has room for a quota's pause, which the turns that follow make up for.
        let lag_ns = (self.lag_ns + elapsed * 1000).min((HEAVY_ROUND + 2 * OVERDUE) * 1000);
        self.lag_ns = if wait > HEAVY_ROUND / 2 { lag_ns } else { 0 };
    }

    #[inline]
    pub fn on_turn(&mut self, waiting: usize) {
        if rare!(self.lag_ns > 0) {
            self.lag_ns = self.lag_ns.saturating_sub(ROUND_MAX * 1000 / (waiting as u64 + 1));
        }
    }

    /// `None` if a turn may have a whole slice.
    #[inline]
    pub fn short_turn(&self) -> Option<Micros> {
        (self.lag_ns >= HALVING * 1000).then(|| SLICE >> (self.lag_ns / (HALVING * 1000)))
    }
}
