//! Connections whose queues begin with a post, and whose turns can wait while there is other work.
//!
//! A packet costs far more than a message does. So when a thread falls behind, this is the best place for
//! its backlog: the longer a message waits here, the more others come to share its packet. A backlog in
//! the socket would instead delay acknowledgements, and draw retransmissions that deepen it.

use crate::{Instant, MILLISECOND, Micros};
use smallvec::SmallVec;
use std::collections::VecDeque;

/// A post that has waited this long should go next, to arrive within the 10 ms that a game allows.
const URGENT: Micros = 6 * MILLISECOND;
/// Past this it cannot. It then steps aside, or every post behind it would be late too.
const LATE: Micros = 8 * MILLISECOND;
/// After this long a post is as pressing as anything else, which leaves it within P1's 50 ms.
const WAIT_MAX: Micros = 40 * MILLISECOND;

/// Each slot with the time since when it has waited, oldest first.
type Queue = VecDeque<(Instant, u32)>;

#[derive(Default)]
pub(crate) struct Posts {
    late: Queue,
    timely: Queue,
}

fn count_older(queue: &Queue, now: Instant, wait: Micros) -> usize {
    queue.partition_point(|&(since, _)| since + wait <= now)
}

impl Posts {
    pub fn push(&mut self, now: Instant, slot: u32) {
        self.timely.push_back((now, slot));
    }

    pub fn holds(&self, slot: u32) -> bool {
        self.late.iter().chain(&self.timely).any(|&(_, waiting)| waiting == slot)
    }

    pub fn is_empty(&self) -> bool {
        self.oldest().is_none()
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.late.front().or(self.timely.front()).map(|&(since, _)| since)
    }

    pub fn longest_wait(&self, now: Instant) -> Micros {
        self.oldest().map_or(0, |since| now - since)
    }

    /// Takes all that are overdue, and up to `count` in all: the urgent, then the late, then the rest.
    pub fn take(&mut self, now: Instant, count: usize) -> SmallVec<[u32; 64]> {
        self.late.extend(self.timely.drain(..count_older(&self.timely, now, LATE)));
        let overdue = count_older(&self.late, now, WAIT_MAX);
        let urgent = count_older(&self.timely, now, URGENT).min(count.saturating_sub(overdue));
        let late = (count - urgent).clamp(overdue, self.late.len());
        let timely = count.saturating_sub(late).min(self.timely.len());
        self.timely.drain(..timely).chain(self.late.drain(..late)).map(|(_, slot)| slot).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_posts_give_way_to_urgent_ones_until_they_are_overdue() {
        let now = Instant(WAIT_MAX);
        let mut posts = Posts::default();
        for (wait, slot) in [WAIT_MAX, WAIT_MAX - 1, LATE, LATE - 1, URGENT, URGENT - 1].into_iter().zip(0..) {
            posts.push(Instant(now.0 - wait), slot);
        }
        let taken = [0, 1, 2, 9].map(|count| posts.take(now, count).to_vec());
        assert_eq!(taken, [&[0][..], &[3], &[4, 1], &[5, 2]]);
        assert!(posts.is_empty());
    }
}
