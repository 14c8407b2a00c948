//! The end of a run. First phones fall silent and wait for what they are owed. Only after that has
//! been judged do they send FINs, which might otherwise shake a wedged stream loose.

use super::{EARLY, Phone};
use crate::phones::clock::{MS, Micros, NEVER, SECOND, to_secs};
use crate::phones::dial::HANG_LIMIT;
use crate::phones::results::stats::Group;
use crate::phones::workload::Kind;
use moorline::Turn;
use std::sync::atomic::Ordering::SeqCst;

/// A download that moved this recently is slow, and a stream opened during the drain this recently
/// has not had its chance. Neither is stalled.
const RECENT: Micros = 5 * SECOND;
/// Other phones' ends can cancel what a room owes, so a phone that is owed something keeps looking.
const REVIEW_EVERY: Micros = 200 * MS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// Counted in `World::undrained`.
    Playing,
    Paid,
    /// What it was owed has been counted against the gateway.
    Unpaid,
    /// It has sent FIN on every stream.
    Parting,
}

impl Phone {
    pub(super) fn mark_drained(&mut self) {
        if self.standing == Standing::Playing {
            self.standing = Standing::Paid;
            self.world.undrained.fetch_sub(1, SeqCst);
        }
    }

    /// Takes the next step of the drain or the teardown, if either has begun.
    pub(super) fn review(&mut self, connection: &mut Turn<'_>) {
        let (now, world, last) = (connection.now().0, self.world, self.due.len() - 1);
        let Some(&deadline) = world.drain_deadline.get() else { return };
        self.due[last] = match (self.standing, world.teardown_limit.get()) {
            (Standing::Parting, _) if now + EARLY < self.due[last] => return,
            (Standing::Parting, _) => {
                self.judge_debts(connection);
                return self.close(connection);
            }
            (Standing::Paid | Standing::Playing, Some(limit)) if self.reads() && self.is_confirmed() => {
                self.mark_drained();
                self.standing = Standing::Parting;
                self.finish_streams(connection, |_| true);
                now + limit
            }
            (_, Some(_)) => return self.close(connection),
            (Standing::Paid | Standing::Unpaid, None) => NEVER,
            (Standing::Playing, None) if self.is_paid(connection) => {
                self.mark_drained();
                NEVER
            }
            (Standing::Playing, None) if now < deadline => now + REVIEW_EVERY,
            (Standing::Playing, None) => {
                self.judge_debts(connection);
                self.mark_drained();
                self.standing = Standing::Unpaid;
                NEVER
            }
        };
        self.arm_timer(connection);
        self.close_if_teardown_is_answered(connection);
    }

    fn is_paid(&self, connection: &Turn<'_>) -> bool {
        let cutoff = self.world.cutoff();
        let is_owed = self.reads() && self.streams.iter().any(|stream| stream.owed(cutoff).is_some());
        self.is_confirmed() && !is_owed && self.orphaned(connection).is_none()
    }

    fn judge_debts(&self, connection: &Turn<'_>) {
        let (now, cutoff) = (connection.now().0, self.world.cutoff());
        if !self.is_confirmed() {
            return;
        }
        if let Some(killed) = self.orphaned(connection) {
            if now > killed + HANG_LIMIT {
                self.report(connection, Group::Hung, "after_kill".into(), "got neither a reset nor a timeout");
            }
            return;
        }
        for (stream, place) in self.streams.iter().zip(&self.places).filter(|_| self.reads()) {
            let Some(owed) = stream.owed(cutoff) else { continue };
            let is_young = stream.opened >= cutoff && stream.opened + RECENT > now;
            let is_moving =
                stream.kind() == Kind::Download && stream.heard > stream.opened && stream.heard + RECENT > now;
            if is_young || is_moving {
                self.count(connection, Group::Activity, "streams_still_moving_at_end");
            } else {
                let cause = if place.id.is_some() || stream.seat.is_some() { owed } else { "stream_credit" };
                self.world.stats(connection).waited(self.part.population_index, stream.kind(), stream.heard..now);
                let silence = to_secs(now.saturating_sub(stream.heard));
                self.report(connection, Group::Stalled, cause.into(), format_args!("silent for {silence:.1} s"));
            }
        }
    }

    pub(super) fn close_if_teardown_is_answered(&mut self, connection: &mut Turn<'_>) {
        if self.standing == Standing::Parting && self.streams.is_empty() {
            self.close(connection);
        }
    }

    fn close(&mut self, connection: &mut Turn<'_>) {
        self.retire();
        connection.abort(0, "");
    }
}
