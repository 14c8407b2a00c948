//! Keeping to the endpoint's memory budget (Rule 3).
//!
//! First windows stop growing, then newcomers are refused, then the largest holders go. Peers that hold
//! memory up go before newcomers are refused, or they could keep everybody out for good.

use super::slow_peers::Offence::{Dawdling, Hoarding};
use super::slow_peers::SlowPeers;
use crate::Partition;
use crate::connection::Connection;
use crate::{Instant, MILLISECOND, Micros};
use std::collections::BinaryHeap;

const CHECK_EVERY: Micros = 10 * MILLISECOND;
/// A search for peers that pin memory reads every connection, and may find none.
pub(super) const SEARCH_EVERY: Micros = 200 * MILLISECOND;

/// What happens once more than this many eighths of the budget are held.
#[derive(Clone, Copy)]
enum Mark {
    StopGrowth = 4,
    EvictHoarders = 5,
    RefuseNewcomers = 6,
    EvictAnyone = 8,
}

#[derive(Default)]
pub(super) struct Budget {
    next_check: Instant,
    next_search: Instant,
    slow_peers: SlowPeers,
}

impl Partition {
    fn level(&self, mark: Mark) -> u64 {
        self.cx.endpoint.config().memory_budget / 8 * mark as u64
    }

    fn excess_over(&self, mark: Mark) -> u64 {
        self.cx.endpoint.held().saturating_sub(self.level(mark))
    }

    /// What this partition may hold whatever the others do. Charges cannot be evicted, so they come off the top.
    fn share(&self, mark: Mark) -> u64 {
        self.level(mark).saturating_sub(self.cx.endpoint.charged()) / self.cx.endpoint.partitions() as u64
    }

    fn held_here(&self) -> u64 {
        self.cx.usage().held.get()
    }

    /// It is read afresh, since memory may have been freed elsewhere while this partition slept.
    pub(in crate::partition) fn memory_is_short(&self) -> bool {
        self.excess_over(Mark::RefuseNewcomers) > 0
    }

    pub(in crate::partition) fn keep_to_budget(&mut self) {
        let now = self.cx.now;
        if now < self.upkeep.budget.next_check {
            return;
        }
        self.upkeep.budget.next_check = now + CHECK_EVERY;
        self.cx.windows_may_grow = self.excess_over(Mark::StopGrowth) == 0;
        if self.cx.windows_may_grow && self.upkeep.budget.slow_peers.is_empty() {
            return;
        }
        // Whoever holds under half of an even share is not what fills the budget, and may be in a tunnel.
        let even_share = self.share(Mark::EvictHoarders) / self.connections.len().max(1) as u64;
        let floor = if self.cx.windows_may_grow { u64::MAX } else { even_share / 2 };
        let (mut slow_peers, all) =
            (std::mem::take(&mut self.upkeep.budget.slow_peers), self.connections.slots().into_iter());
        if now >= self.upkeep.budget.next_search {
            self.upkeep.budget.next_search = now + SEARCH_EVERY;
            slow_peers = slow_peers.review(self.connections.iter(), floor);
            let is_hoarder = |it: &Connection| slow_peers.includes(it, Hoarding, floor) || it.is_held_up_by_peer(now);
            self.evict_above(Mark::EvictHoarders, all.clone(), is_hoarder);
        } else {
            self.evict_above(Mark::EvictHoarders, slow_peers.slots(Hoarding), |it| {
                slow_peers.includes(it, Hoarding, floor)
            });
        }
        self.evict_above(Mark::RefuseNewcomers, slow_peers.slots(Dawdling), |it| {
            slow_peers.includes(it, Dawdling, floor)
        });
        self.upkeep.budget.slow_peers = slow_peers;
        self.evict_above(Mark::EvictAnyone, all, |_| true);
    }

    /// A partition that holds more than its share stays awake, or its hoarders could have newcomers
    /// refused on the others.
    pub(super) fn budget_deadline(&self) -> Instant {
        if self.held_here() > self.share(Mark::EvictHoarders) { self.upkeep.budget.next_check } else { Instant::NEVER }
    }

    /// Ends the largest streams of the `eligible` connections in `slots`, if the endpoint is past `mark`.
    fn evict_above(&mut self, mark: Mark, slots: impl Iterator<Item = u32>, eligible: impl Fn(&Connection) -> bool) {
        let (excess, share) = (self.excess_over(mark), self.share(mark));
        // Only a partition that holds more than its share gives any up, and enough to last a while.
        if excess == 0 || self.held_here() <= share {
            return;
        }
        let target = self.held_here().saturating_sub(excess).max(share) / 16 * 15;
        let holding = |partition: &Self, slot| {
            let connection = partition.connections.get(slot).filter(|it| it.held() > 0 && eligible(it))?;
            Some((connection.held(), slot))
        };
        let mut largest: BinaryHeap<_> = slots.filter_map(|slot| holding(self, slot)).collect();
        while let Some((before, slot)) = largest.pop().filter(|_| self.held_here() > target) {
            self.connections.with(&mut self.cx, slot, |connection, cx| {
                connection.evict(cx);
                connection.tell_end(cx);
            });
            largest.extend(holding(self, slot).filter(|&(left, _)| left < before));
        }
    }
}
