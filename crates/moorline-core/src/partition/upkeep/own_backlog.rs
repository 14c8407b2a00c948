//! Memory that waits for this endpoint, and not for a peer or for the application (P5).
//!
//! It counts when newcomers are refused, and not when streams are ended. Nothing is made to wait for that, so nothing can
//! deadlock. `journal/our-own-backlog.md` has the argument.

use super::slow_peers::patience;
use crate::connection::{Connection, OwnLag};
use crate::memory::budget::{FLOOR, Mark};
use crate::partition::schedule::Class;
use crate::partition::tuning::LATE;
use crate::{Instant, Partition};

/// One partition's.
#[derive(Clone, Copy, Default)]
pub(super) struct OwnBacklog {
    /// When the partition was last seen to be late, or to have dropped datagrams.
    behind_at: Instant,
    drops: u64,
    /// It is past its bound, so its largest holders go as any others do.
    pub is_too_large: bool,
}

impl OwnBacklog {
    /// A peer needs some round trips to make up for our lateness.
    pub fn lag_of(&self, connection: &Connection, now: Instant) -> OwnLag {
        let is_behind = self.behind_at > Instant::default() && now - self.behind_at < patience(connection);
        OwnLag { in_offers: !connection.is_held_by_rate(now), in_turns: is_behind }
    }
}

impl Partition {
    pub(super) fn note_lateness(&self, backlog: &mut OwnBacklog) {
        let scheduler = &self.connections.scheduler;
        let is_late = Class::ALL.into_iter().any(|class| scheduler.wait(class).max(scheduler.socket_wait) > LATE);
        let has_dropped = std::mem::replace(&mut backlog.drops, self.connections.dropped) != backlog.drops;
        let last = backlog.behind_at.max(self.cx.was_late.end).max(self.cx.resumed_at);
        backlog.behind_at = if is_late || has_dropped { self.cx.now } else { last };
    }

    /// Credit alone is no bound on memory, since a peer can cause an overload and has megabytes of it. So beyond each
    /// connection's floor, all partitions together excuse half of the budget.
    pub(super) fn measure_own_backlog(&self, backlog: &mut OwnBacklog, slots: &[u32]) {
        let (usage, connections) = (self.cx.usage(), slots.iter().filter_map(|&slot| self.connections.get(slot)));
        let parts: Vec<_> = connections.map(|it| it.streams.held_for_us(backlog.lag_of(it, self.cx.now))).collect();
        // Only bytes that are sent can be shared.
        let received: u64 = parts.iter().map(|&(_, received)| received).sum();
        let distinct = usage.distinct().saturating_sub(received) as f64;
        let scale = distinct / usage.held.get().saturating_sub(received).max(1) as f64;
        let sizes = || parts.iter().map(|&(sent, received)| (sent as f64 * scale).round() as u64 + received);
        let (all, beyond) = (sizes().sum::<u64>(), sizes().map(|size| size.saturating_sub(FLOOR)).sum::<u64>());
        let too_much =
            beyond.saturating_sub(Mark::Pressure.of(self.cx.config.memory_budget) / self.cx.partitions as u64);
        backlog.is_too_large = too_much > 0;
        usage.own_backlog.set(all - too_much + self.connections.held_by_deferred(&self.cx));
    }
}
