//! Connections whose queues begin with a post, and whose turns can wait while there is other work.
//!
//! A packet costs far more than a message does. So when a thread falls behind, this is the best place for
//! its backlog: the longer a message waits here, the more others come to share its packet. A backlog in
//! the socket would instead delay acknowledgements, and draw retransmissions that deepen it.

use crate::{Instant, MILLISECOND, Micros};
use std::collections::VecDeque;

/// After this long a post is as pressing as anything else, which leaves it within P1's 50 ms.
const WAIT_MAX: Micros = 40 * MILLISECOND;

/// Each slot with the time since when it has waited, oldest first.
#[derive(Default)]
pub(crate) struct Posts(VecDeque<(Instant, u32)>);

impl Posts {
    pub fn push(&mut self, now: Instant, slot: u32) {
        self.0.push_back((now, slot));
    }

    pub fn holds(&self, slot: u32) -> bool {
        self.0.iter().any(|&(_, waiting)| waiting == slot)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.0.front().map(|&(since, _)| since)
    }

    pub fn longest_wait(&self, now: Instant) -> Micros {
        self.oldest().map_or(0, |since| now - since)
    }

    pub fn next(&self, count: usize) -> impl Iterator<Item = u32> {
        self.0.iter().take(count).map(|&(_, slot)| slot)
    }

    /// Takes the oldest `count`, and any more that are overdue.
    pub fn take(&mut self, now: Instant, count: usize) -> impl Iterator<Item = u32> {
        let overdue = self.0.iter().take_while(|&&(since, _)| since + WAIT_MAX <= now).count();
        self.0.drain(..overdue.max(count.min(self.0.len()))).map(|(_, slot)| slot)
    }
}
