//! Lets a packet in now and then while others are refused. Only an ACK has a peer repair its losses, and keeps its probes
//! from backing off.

use crate::{Instant, Micros};

/// The interval doubles for each this much that the backlog has grown, so memory grows only with the logarithm of time.
const BYTES_PER_DOUBLING: u64 = 4 << 10;

#[derive(Debug)]
pub(super) struct Trickle {
    last: Instant,
    /// The least backlog since refusals began.
    least: u64,
}

impl Trickle {
    pub fn new(now: Instant, backlog: u64) -> Self {
        Self { last: now, least: backlog }
    }

    pub fn takes(&mut self, now: Instant, backlog: u64, pto: Micros) -> bool {
        self.least = self.least.min(backlog);
        let is_due = now - self.last >= pto << ((backlog - self.least) / BYTES_PER_DOUBLING).min(20);
        if is_due {
            self.last = now;
        }
        is_due
    }
}
