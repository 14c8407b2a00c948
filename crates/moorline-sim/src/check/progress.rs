//! P5: once a path works again, every stream that is owed something moves within 2 s plus three round trips.
//!
//! It is judged at the receiver, by the path's true round trip. So neither a sender that only probes, nor one
//! whose estimate has been stretched, can excuse itself.

use super::deadlines::Deadline;
use super::ledger::Flow;
use super::{Checker, End, HEAVY_WAIT_MAX, Verdict, demand};
use crate::world::SECOND;
use moorline_core::wire::DATAGRAM_SIZE_MIN;
use moorline_core::{Instant, Micros, StreamId};
use std::collections::BTreeMap;

const BOUND: Micros = 2 * SECOND;
const BOUND_ROUND_TRIPS: u64 = 3;

/// What the receiver's transport has of one stream.
#[derive(Debug, Default)]
pub(super) struct Arrivals {
    /// Everything before this offset.
    pub until: u64,
    /// The end of each piece behind a gap, by its start.
    beyond: BTreeMap<u64, u64>,
    pub has_fin: bool,
    pub has_reset: bool,
    /// Since when it has been owed something and has not moved, and its connection's `arrived_bytes` then.
    waiting_since: Option<(Instant, u64)>,
    is_watched: bool,
}

impl Arrivals {
    pub fn has_gap(&self) -> bool {
        !self.beyond.is_empty()
    }

    pub fn highest(&self) -> u64 {
        self.beyond.values().copied().max().unwrap_or(self.until)
    }
}

impl Flow {
    fn is_owed_something(&self) -> bool {
        let Arrivals { until, has_fin, has_reset, .. } = self.arrivals;
        if has_reset || has_fin && until == self.accepted {
            return false;
        }
        if self.is_cancelled() {
            return true;
        }
        // A reader that has taken everything owes more credit, unless it returns credit itself.
        let has_credit = until < self.granted || self.read == until && !self.is_credit_deferred;
        let has_data = until < self.accepted || self.is_writer_waiting;
        self.stop_codes.is_empty() && if has_data { has_credit } else { self.is_finished }
    }
}

impl Checker {
    pub(super) fn on_data_arrived(&mut self, sender: End, stream: StreamId, offset: u64, length: u64, fin: bool) {
        let arrivals = &mut self.flow(sender, stream).arrivals;
        let (before, end) = (arrivals.until, arrivals.beyond.entry(offset).or_default());
        *end = (offset + length).max(*end);
        while let Some(piece) = arrivals.beyond.first_entry().filter(|piece| *piece.key() <= arrivals.until) {
            arrivals.until = arrivals.until.max(piece.remove());
        }
        arrivals.has_fin |= fin;
        let gain = arrivals.until - before;
        arrivals.waiting_since.take_if(|_| gain > 0);
        self.party_mut(sender).arrived_bytes += gain;
        self.watch_stream(sender, stream);
    }

    pub(super) fn on_reset_arrived(&mut self, sender: End, stream: StreamId) {
        self.flow(sender, stream).arrivals.has_reset = true;
        self.watch_stream(sender, stream);
    }

    /// Follows anything that may change what the stream is owed.
    pub(super) fn watch_stream(&mut self, sender: End, stream: StreamId) {
        let start = (self.now, self.party(sender).arrived_bytes);
        let flow = self.flow(sender, stream);
        let is_owed = flow.is_owed_something();
        flow.arrivals.waiting_since = is_owed.then(|| flow.arrivals.waiting_since.unwrap_or(start));
        if is_owed && !std::mem::replace(&mut flow.arrivals.is_watched, true) {
            self.expect(sender, BOUND, Deadline::Moves(stream));
        }
    }

    pub(super) fn judge_movement(&mut self, sender: End, stream: StreamId) -> Verdict {
        self.watch_stream(sender, stream);
        let (party, peer) = (self.party(sender), self.party(sender.peer()));
        let is_held_by_sibling = self.terms.of(sender.peer()).receive_limit.is_some() && party.has_reader_lagged;
        let may_move = !is_held_by_sibling && party.is_open() && !peer.is_over() && peer.close_codes.is_empty();
        let Some((owed_since, arrived_then)) = party.flows[&stream].arrivals.waiting_since.filter(|_| may_move) else {
            self.flow(sender, stream).arrivals.is_watched = false;
            self.reach("judged: a stream against the bound on progress");
            return Ok(());
        };
        // A handshake has a rule of its own.
        let born_at = if peer.was_established { peer.established_at } else { self.now };
        let since =
            owed_since.max(born_at).max(self.harmed_until(sender)).max(self.pair(sender).cut_until).min(self.now);
        let round_trip = self.pair(sender).round_trip_since(since);
        // Overload adds the wait for one turn.
        let overload = (self.works_since(sender).min(self.now).max(since) - since).min(HEAVY_WAIT_MAX);
        let due = since + overload + BOUND + BOUND_ROUND_TRIPS * round_trip;
        if due > self.now {
            self.expect(sender, due - self.now, Deadline::Moves(stream));
            return Ok(());
        }
        // The least window carries two datagrams in a round trip, and the connection's streams take turns in it.
        let ack_delay = self.terms.of(sender.peer()).max_ack_delay.as_micros() as Micros;
        let turns = ((self.now - since) / (round_trip + ack_delay) / 4).max(1);
        let turn_bytes = (self.terms.connection_window(sender.peer()) / 4).clamp(1, DATAGRAM_SIZE_MIN as u64);
        let is_path_busy = party.arrived_bytes - arrived_then >= turns * turn_bytes;
        let flow = &party.flows[&stream];
        demand!(is_path_busy, "P5 progress", "stream {stream} from {sender} has not moved since {since:?}: {flow:?}");
        self.reach("a stream waited while its siblings filled the path");
        self.flow(sender, stream).arrivals.waiting_since = Some((self.now, self.party(sender).arrived_bytes));
        self.expect(sender, BOUND, Deadline::Moves(stream));
        Ok(())
    }

    /// Since when nothing has been lost on the path, and every host on it has run.
    pub(super) fn works_since(&self, end: End) -> Instant {
        self.dropped_until(end).max(self.pair(end).harmed_at).max(self.pair(end).cut_until)
    }
}
