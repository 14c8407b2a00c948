//! Serving the connections that wait for memory, and ending a wait that nothing else would end.

use super::slow_peers::{SlowPeers, UNREAD_PATIENCE};
use crate::connection::{Connection, Held};
use crate::memory::loans::SMALL_NEED_MAX;
use crate::{Instant, Partition};

impl Partition {
    pub(super) fn lend_memory(&mut self) {
        let cx = &mut self.cx;
        let served: Vec<_> = if cx.windows_may_grow {
            std::mem::take(&mut cx.loans).waiting_since(cx.now).map(|(key, _)| key).collect()
        } else {
            let others = (0..cx.partitions).filter(|&partition| partition != cx.partition);
            cx.loans.lend(others.map(|it| self.endpoint.usage(it).lent.get()).sum(), cx.now, &cx.level)
        };
        cx.usage().lent.set(cx.loans.unused());
        for &key in &served {
            // Each use of a connection ends with a look at its credit.
            if self.connections.holds(key) {
                self.connections.with(&mut self.cx, key.slot, |_, _| {});
            }
        }
    }

    /// Whether its peer has long left messages unfinished, and not for want of a turn to finish them.
    pub(super) fn is_hoarder(&self, connection: &Connection, slow_peers: &SlowPeers) -> bool {
        [Held::Unread, Held::BehindGaps].into_iter().any(|why| slow_peers.has_stopped(connection, why))
            && !connection.streams.awaits_memory()
            && !connection.streams.kept_for_application().awaits_us
            // What a relay has left unread for want of room waits for us.
            && !self.endpoint.is_held_by_group(connection.key)
    }

    /// Peers that never finish their messages would keep the line waiting for good, so the largest end. They look like the
    /// peers of a paused application, and so end only for a connection that is unlike them.
    pub(super) fn end_hoarders_in_the_way(&mut self, holders: &[u32], slow_peers: &SlowPeers) {
        let long_ago = Instant(self.cx.now.0.saturating_sub(UNREAD_PATIENCE));
        if self.cx.resumed_at > long_ago || self.cx.loans.waiting_since(long_ago).next().is_none() {
            return;
        }
        for key in self.cx.loans.hopeless_since(long_ago) {
            self.connections.with(&mut self.cx, key.slot, |connection, cx| {
                connection.evict(cx, Held::Received);
                connection.tell_end(cx);
            });
        }
        let (mut hoarders, mut ours) = (Vec::new(), 0);
        for connection in holders.iter().filter_map(|&slot| self.connections.get(slot)) {
            let kept = connection.streams.kept_for_application();
            if self.is_hoarder(connection, slow_peers) {
                hoarders.push((kept.all, connection.key.slot));
            } else if kept.awaits_us || self.endpoint.is_held_by_group(connection.key) {
                ours += kept.all;
            }
        }
        // The application can free most of the memory by reading.
        if hoarders.iter().map(|&(held, _)| held).sum::<u64>() <= ours {
            return;
        }
        hoarders.sort_unstable();
        let in_the_way = self.cx.loans.waiting_since(long_ago).filter_map(|(key, need)| {
            let has_read = self.connections.get(key.slot).is_some_and(|it| it.streams.moved() > it.streams.sent());
            let signs = |held: u64| [has_read, need <= SMALL_NEED_MAX, need <= held / 2].into_iter().filter(|&it| it);
            hoarders.pop_if(|(held, slot)| *slot != key.slot && signs(*held).count() >= 2)
        });
        for (_, slot) in in_the_way.collect::<Vec<_>>() {
            self.connections.with(&mut self.cx, slot, |connection, cx| {
                let has_gaps = slow_peers.has_stopped(connection, Held::BehindGaps);
                connection.evict(cx, if has_gaps { Held::BehindGaps } else { Held::Unread });
                connection.tell_end(cx);
            });
        }
    }
}
