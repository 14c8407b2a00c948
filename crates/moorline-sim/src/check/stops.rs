//! P1 for a reader that has gone: only an application or the budget stops a stream, a dropped reader never does while
//! the other half is on its way, and nothing that comes after a stop is confirmed.

use super::ledger::{Flow, Gone};
use super::{Checker, End, Verdict, demand};
use crate::world::{MS, SECOND};
use moorline_core::StreamId;

impl Checker {
    /// The reader's transport has just applied the stop or the drop.
    pub(super) fn on_reader_gone(&mut self, reader: End, stream: StreamId, is_dropped: bool) {
        let at = self.now;
        let flow = self.flow(reader.peer(), stream);
        flow.gone = Some(Gone { at, arrived: flow.arrivals.until, is_dropped });
        self.note_if_withheld(reader);
    }

    pub(super) fn on_stop_sent(&mut self, reader: End, stream: StreamId, code: u64) -> Verdict {
        let is_evicted = code == self.terms.of(reader).overflow_code && self.may_evict(reader);
        let (now, may_have_overflowed) = (self.now, self.may_overflow(reader, stream));
        let own = self.party(reader).flows.get(&stream);
        let (own_is_over, own_waits) = own
            .map_or((true, false), |own| (own.has_arrived_for_close() || own.is_cancelled(), own.left < own.accepted));
        // A close that waits for credit stops a stream that the peer has finished, once its own half is over.
        let may_unblock = own_is_over && self.may_stop_in_close(reader, code);
        let flow = self.flow(reader.peer(), stream);
        if std::mem::replace(&mut flow.has_stop_left, true) || (may_unblock && flow.arrivals.has_fin) {
            return Ok(());
        }
        demand!(
            flow.stop_codes.contains(&code) || is_evicted,
            "P1 given up",
            "{reader} stopped stream {stream} unasked"
        );
        // The peer may be waiting for its FIN's ACK, or for the end of its own sending, before it reads.
        let has_waited = |span| flow.gone.is_some_and(|gone| now >= gone.at + (span - MS));
        let has_waited = (flow.arrivals.has_fin && has_waited(SECOND)) || (own_waits && has_waited(2 * SECOND));
        if flow.was_dropped_behind_fin && !is_evicted && !has_waited {
            let own = self.flow(reader, stream);
            let is_over = own.has_arrived() || own.is_cancelled() || own.is_discarded || may_have_overflowed;
            demand!(is_over, "P1 given up", "{reader} stopped stream {stream} with its own half on the way: {own:?}");
            self.reach("judged: a dropped reader's stop");
        }
        Ok(())
    }

    pub(super) fn may_stop_in_close(&self, reader: End, code: u64) -> bool {
        self.party(reader).close_codes.iter().any(|&code| code != super::DRAIN_CODE)
            && code == self.terms.of(reader).dropped_code
    }

    /// Whether the reader may leave this stream's packets unacknowledged, since they could complete it while its stop waits.
    pub(super) fn may_withhold_ack(&mut self, reader: End, stream: StreamId) -> bool {
        let flow = self.flow(reader.peer(), stream);
        flow.gone.is_some_and(|gone| gone.is_dropped)
            && flow.has_fin_left
            && !flow.has_stop_left
            && !flow.arrivals.has_reset
    }
}

impl Flow {
    /// Whether what was confirmed had arrived before the reader went.
    pub fn had_arrived_when_reader_went(&self) -> bool {
        self.gone.is_none_or(|Gone { at, arrived, .. }| self.confirmed_at < at || self.confirmed.0 <= arrived)
    }

    /// What was queued behind the close is not owed.
    fn has_arrived_for_close(&self) -> bool {
        let (bytes, fin) = self.owed_at_close;
        self.arrivals.until >= bytes.max(self.left) && (self.arrivals.has_fin || !(fin || self.has_fin_left))
    }

    /// All that has been accepted, and the FIN if there is one.
    fn has_arrived(&self) -> bool {
        self.arrivals.until == self.accepted && (self.arrivals.has_fin || !self.is_finished)
    }
}
