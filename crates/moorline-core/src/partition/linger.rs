//! Near saturation, a posted message waits a few milliseconds for others to share its packet.
//!
//! A packet costs far more than a message does, so this trades a bounded delay for the queue that would
//! otherwise build. The message waits in its connection's queue, and any turn takes it along earlier.

use super::Load;
use crate::{Instant, Micros};
use std::collections::VecDeque;

const WAIT_MAX: Micros = 5_000;
const STEP: Micros = 500;
/// The wait grows above the one load and shrinks below the other.
const GROW_ABOVE_PERMILLE: u32 = 880;
const SHRINK_BELOW_PERMILLE: u32 = 800;

#[derive(Default)]
pub(super) struct Linger {
    wait: Micros,
    /// Slots whose queues begin with a post, and since when.
    waiting: VecDeque<(Instant, u32)>,
}

impl Linger {
    /// New handshakes use all spare time, so a load that includes many says nothing about messages.
    pub fn adapt(&mut self, load: Load, handshakes_fill_spare_time: bool) {
        if load.overloaded || (load.busy_permille > GROW_ABOVE_PERMILLE && !handshakes_fill_spare_time) {
            self.wait = WAIT_MAX.min(self.wait + STEP);
        } else if load.busy_permille < SHRINK_BELOW_PERMILLE || handshakes_fill_spare_time {
            // A worker that falls idle stops reporting, so the wait must be gone by then.
            self.wait = if load.busy_permille < SHRINK_BELOW_PERMILLE / 2 { 0 } else { self.wait.saturating_sub(STEP) };
        }
    }

    pub fn push(&mut self, now: Instant, slot: u32) {
        self.waiting.push_back((now, slot));
    }

    pub fn holds(&self, slot: u32) -> bool {
        self.waiting.iter().any(|&(_, waiting)| waiting == slot)
    }

    pub fn deadline(&self) -> Instant {
        self.waiting.front().map_or(Instant::NEVER, |&(since, _)| since + self.wait)
    }

    pub fn take_due(&mut self, now: Instant) -> impl Iterator<Item = u32> {
        let due = self.waiting.partition_point(|&(since, _)| since + self.wait <= now);
        self.waiting.drain(..due).map(|(_, slot)| slot)
    }
}
