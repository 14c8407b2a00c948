//! Turns ahead of a long queue, for a peer that has moved (P5).
//!
//! A new path takes several turns to validate, and in long rounds the peer may have left it by then. A peer also probes
//! for as long as it waits, so a move that drags on costs several times one that does not. So a new address gets a turn
//! at once, if few others do, and a move that has begun is finished ahead of the queue.

use super::{ConnectionTable, Deferred, Entry, Position, Scheduler};
use crate::Route;
use crate::connection::Context;
use crate::partition::tuning::{HEAVY_ROUND, HURRY_INTERVAL};

static FOLLOW: std::sync::LazyLock<u8> =
    std::sync::LazyLock::new(|| std::env::var("FOLLOW").map_or(3, |it| it.parse().unwrap()));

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

    /// Has a move that has begun go on at once.
    #[inline]
    pub(super) fn follow_up(&mut self, scheduler: &mut Scheduler, position: Position) {
        if self.follow_ups > 0 && !self.is_following_up {
            (self.follow_ups, self.is_following_up) = (self.follow_ups - 1, true);
            self.hurry(scheduler, position);
        }
    }

    /// A follow-up earns no more of them, or a peer that kept moving would never wait.
    #[inline]
    pub(super) fn after_turn(&mut self, is_moving: bool) {
        self.has_moved &= !self.deferred.is_empty();
        if !std::mem::take(&mut self.is_following_up) {
            self.follow_ups = if is_moving { *FOLLOW } else { 0 };
        }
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
