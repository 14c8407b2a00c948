//! Turns ahead of a long queue, for a peer that has moved (P5).
//!
//! A new path takes two turns to validate, and in long rounds the peer may have left it by then. So a new address gets
//! one at once, and so does the answer to a challenge. A turn earns at most one of the second kind.

use super::{ConnectionTable, Deferred, Entry, Position, Scheduler};
use crate::Route;
use crate::connection::Context;
use crate::partition::tuning::{HEAVY_ROUND, HURRY_INTERVAL};

/// Whether a connection's next turn, or its last, came early for the answer to a challenge.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Answered {
    #[default]
    Neither,
    Next,
    Last,
}

impl Entry {
    /// Called before a datagram is set aside.
    #[inline]
    pub(super) fn note_route(&mut self, scheduler: &Scheduler, route: Route) {
        if scheduler.wait(self.queued.map_or(self.flow.class, |ticket| ticket.class)) > HEAVY_ROUND / 2 {
            let last = self.deferred.last_origin().map(|last| last.route);
            let last = last.or_else(|| Some(self.connection.as_ref()?.route()));
            self.has_moved |= last.is_some_and(|last| last.remote != route.remote);
        }
    }

    pub(super) fn hurry_for_answer(&mut self, scheduler: &mut Scheduler, position: Position) {
        if self.answered == Answered::Neither {
            self.answered = Answered::Next;
            self.hurry(scheduler, position);
        }
    }

    #[inline]
    pub(super) fn after_turn(&mut self) {
        self.has_moved &= !self.deferred.is_empty();
        self.answered = if self.answered == Answered::Next { Answered::Last } else { Answered::Neither };
        self.is_heard = false;
    }

    fn hurry(&mut self, scheduler: &mut Scheduler, position: Position) {
        if self.queued.is_some() {
            self.queued = Some(scheduler.push_hurried(position));
        }
    }
}

impl ConnectionTable {
    /// Returns how many datagrams were dropped. The turn might not get past the older ones, and would then answer to the
    /// old address.
    #[cold]
    pub(super) fn hurry_if_due(&mut self, cx: &Context, position: Position) -> u64 {
        let (entry, now) = (&mut self.entries[position as usize], cx.now);
        if now - entry.hurried_at <= HEAVY_ROUND || now - self.last_hurry < HURRY_INTERVAL {
            return 0;
        }
        (entry.hurried_at, self.last_hurry) = (now, now);
        entry.hurry(&mut self.scheduler, position);
        self.change_deferred(cx, position, Deferred::keep_newest)
    }
}
