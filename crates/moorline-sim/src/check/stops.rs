//! P1 for a reader that has gone: only an application or the budget stops a stream, a dropped reader never does while
//! the other half is on its way, and nothing that comes after a stop is confirmed.

use super::ledger::{Flow, Gone};
use super::{Checker, End, Verdict, demand};
use crate::world::MS;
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
        let may_have_overflowed = self.may_overflow(reader, stream);
        let flow = self.flow(reader.peer(), stream);
        flow.has_stop_left = true;
        demand!(
            flow.stop_codes.contains(&code) || is_evicted,
            "P1 given up",
            "{reader} stopped stream {stream} unasked"
        );
        if flow.was_dropped_behind_fin && !is_evicted {
            let own = self.flow(reader, stream);
            let has_arrived = own.arrivals.has_fin && own.arrivals.until == own.accepted;
            let is_over = has_arrived || own.is_cancelled() || own.is_discarded || may_have_overflowed;
            demand!(is_over, "P1 given up", "{reader} stopped stream {stream} with its own half on the way: {own:?}");
            self.reach("judged: a dropped reader's stop");
        }
        Ok(())
    }

    /// Whether the reader may leave this stream's packets unacknowledged, since the sender may not know of its stop.
    pub(super) fn may_withhold_ack(&mut self, reader: End, stream: StreamId) -> bool {
        let flow = self.flow(reader.peer(), stream);
        (!flow.stop_codes.is_empty() || flow.has_stop_left || flow.has_reader_overflowed) && !flow.arrivals.has_reset
    }
}

impl Flow {
    /// Whether what was confirmed had arrived before the reader went. A stop that waits withholds for only a while.
    pub fn had_arrived_when_reader_went(&self) -> bool {
        self.gone.is_none_or(|Gone { at, arrived, is_dropped }| {
            self.confirmed.0 <= arrived || (is_dropped && self.confirmed_at >= at + 199 * MS)
        })
    }
}
