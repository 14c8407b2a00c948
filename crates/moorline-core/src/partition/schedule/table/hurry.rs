//! Turns ahead of a long queue, for a peer that has moved (P5).
//!
//! A new path takes two turns to validate, and in long rounds the peer may have left it by then. So a new address gets
//! one at once, and another when the answer is due.

use super::{ConnectionTable, Entry, Position, Scheduler};
use crate::connection::{Connection, Context};
use crate::cpu::usual::rare;
use crate::partition::tuning::{HEAVY_ROUND, HURRY_INTERVAL, LATE};
use crate::{Instant, Micros, Route};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Default)]
pub(super) struct Hurries {
    last: Instant,
    answers_due: BinaryHeap<Reverse<(Instant, Position)>>,
}

impl Hurries {
    #[inline]
    pub fn after_turn(&mut self, now: Instant, entry: &Entry, position: Position) {
        if entry.was_hurried_within(now, HEAVY_ROUND / 2)
            && let Some(rtt) = entry.connection.as_deref().and_then(Connection::awaited_path_rtt)
        {
            self.answers_due.push(Reverse((now + rtt + 2 * LATE, position)));
        }
    }
}

impl Entry {
    #[inline]
    pub(super) fn was_hurried_within(&self, now: Instant, span: Micros) -> bool {
        rare!(self.hurried_at > Instant::default()) && now - self.hurried_at < span
    }

    /// Called before a datagram is set aside.
    #[inline]
    pub(super) fn note_route(&mut self, scheduler: &Scheduler, route: Route) {
        if scheduler.has_long_rounds(self.queued.map_or(self.flow.class, |ticket| ticket.class)) {
            let last = self.deferred.last_origin().map(|last| last.route);
            let last = last.or_else(|| Some(self.connection.as_ref()?.route()));
            self.has_moved |= last.is_some_and(|last| last.remote != route.remote);
        }
    }

    fn hurry(&mut self, scheduler: &mut Scheduler, position: Position) {
        if self.queued.is_some() {
            self.queued = Some(scheduler.push_hurried(position));
        }
    }
}

impl ConnectionTable {
    #[cold]
    pub(super) fn hurry_if_due(&mut self, cx: &Context, position: Position) {
        let (entry, now) = (&mut self.entries[position as usize], cx.now);
        if now - entry.hurried_at <= HEAVY_ROUND || now - self.hurries.last < HURRY_INTERVAL {
            return;
        }
        (entry.hurried_at, self.hurries.last) = (now, now);
        entry.hurry(&mut self.scheduler, position);
    }

    pub(super) fn schedule_answers(&mut self, now: Instant) {
        while let Some(&Reverse((_, position))) = self.hurries.answers_due.peek().filter(|it| it.0.0 <= now) {
            self.hurries.answers_due.pop();
            self.entries[position as usize].hurry(&mut self.scheduler, position);
        }
    }
}
