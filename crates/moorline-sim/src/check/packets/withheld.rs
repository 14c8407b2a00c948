//! The packets that a reader may leave unacknowledged until its stop has arrived, and when that excuse ends.

use super::{ACK_SLACK, REORDERING_MAX};
use crate::check::deadlines::Deadline;
use crate::check::{Checker, End, SLACK, Verdict, demand};
use moorline_core::wire::Ack;
use moorline_core::{Instant, StreamId};

impl Checker {
    /// Whether `reader` may leave the packet at hand unacknowledged. A handler can stop a stream in the middle of one.
    pub(in crate::check) fn note_if_withheld(&mut self, reader: End) -> bool {
        let Some(tap) = self.party(reader).tap else { return false };
        let (at, number, data) = self.wires[tap].at_hand.clone();
        let streams = if at == self.now { self.withheld_for(reader, number, &data) } else { Vec::new() };
        let is_withheld = !streams.is_empty();
        if is_withheld {
            self.wires[tap].unreleased.insert(number, streams);
            self.note_withheld(tap, reader, number);
        }
        is_withheld
    }

    /// A handler can close ahead of the rest of the packet at hand.
    pub(in crate::check) fn note_close_in_mid_packet(&mut self, reader: End) {
        let at_hand = self.wire(reader).filter(|wire| wire.at_hand.0 == self.now).map(|wire| wire.at_hand.2.clone());
        for (stream, _) in at_hand.unwrap_or_default() {
            let flow = self.flow(reader.peer(), stream);
            flow.has_come_in_close |= !flow.is_read_to_nowhere;
        }
    }

    /// The excuse for a stream's packets ends with its stop's ACK.
    pub(super) fn on_stops_acknowledged(&mut self, tap: usize, reader: End, ack: &Ack<'_>) {
        let troubled_until = self.troubled_until(reader);
        let is_covered = |(number, ..): &mut (u64, StreamId, _)| ack.ranges().any(|range| range.contains(number));
        for (_, stream, sent_at) in Vec::from_iter(self.wires[tap].stops.extract_if(.., is_covered)) {
            // A probe may have given the packet up, which no tap shows.
            if sent_at.is_some_and(|it| it <= troubled_until) {
                self.wires[tap].stops_in_doubt.entry(stream).or_insert(self.now);
            } else {
                self.end_excuse(tap, reader, stream);
            }
        }
        self.wires[tap].stops.retain(|&(number, _, sent_at)| sent_at.is_some() || number > ack.largest);
    }

    /// A reader that had given a stop's packet up sends the stop again. One that has had time to, and has no copy on
    /// its way, has taken the ACK.
    pub(super) fn settle_stops_in_doubt(&mut self, tap: usize, reader: End) {
        let (wire, troubled_until) = (&self.wires[tap], self.troubled_until(reader));
        if wire.stops_in_doubt.is_empty() || !wire.has_recovered_from(troubled_until) || wire.awaits_refused() {
            return;
        }
        let calm_since = troubled_until.max(wire.last_refusal_at);
        let is_on_its_way =
            |stream| wire.stops.iter().any(|it| it.1 == stream && it.2.is_none_or(|at| at > troubled_until));
        let is_settled = |&(&stream, &acked_at): &(&StreamId, &Instant)| {
            self.now > calm_since.max(acked_at) + wire.round_trip() + SLACK && !is_on_its_way(stream)
        };
        for stream in Vec::from_iter(wire.stops_in_doubt.iter().filter(is_settled).map(|it| *it.0)) {
            self.reach("a stop whose ACK came after trouble");
            self.end_excuse(tap, reader, stream);
        }
    }

    fn end_excuse(&mut self, tap: usize, reader: End, stream: StreamId) {
        self.flow(reader.peer(), stream).is_stop_acknowledged = true;
        let (wire, mut free) = (&mut self.wires[tap], Vec::new());
        wire.stops.retain(|it| it.1 != stream);
        wire.stops_in_doubt.remove(&stream);
        for (&number, streams) in wire.unreleased.iter_mut().filter(|(_, streams)| streams.contains(&stream)) {
            streams.retain(|&it| it != stream);
            free.extend(streams.is_empty().then_some(number));
        }
        let within = wire.max_ack_delay + ACK_SLACK;
        free.into_iter().for_each(|number| self.expect(reader, within, Deadline::Releases(number)));
    }

    pub(in crate::check) fn judge_release(&mut self, reader: End, since: Instant, number: u64) -> Verdict {
        let Some(wire) = self.wire(reader).filter(|wire| wire.unreleased.contains_key(&number)) else {
            self.reach("judged: a packet that had waited for a stop's ACK");
            return Ok(());
        };
        // Like any other ACK, it waits for the amplification limit, of which challenges have the first share.
        if wire.is_validating() && !self.is_ack_excused(reader, since) {
            self.expect(reader, wire.max_ack_delay + ACK_SLACK, Deadline::Releases(number));
            return Ok(());
        }
        let is_behind_another = wire.acknowledged_until <= number && wire.unreleased.range(..number).next().is_some();
        let is_passed = wire.received.last().is_some_and(|&last| last > number + REORDERING_MAX);
        let is_excused = is_behind_another || is_passed || self.is_ack_excused(reader, since);
        demand!(is_excused, "P5 late ACK", "{reader} still withholds packet {number}, after its stop's ACK");
        Ok(())
    }

    fn note_withheld(&mut self, tap: usize, reader: End, number: u64) {
        self.wires[tap].withheld.insert(number, self.now);
        self.note_unacknowledged(reader, number);
    }

    pub(super) fn note_unacknowledged(&mut self, reader: End, number: u64) {
        if let Some(sender) = self.wires.iter_mut().rfind(|wire| wire.end == Some(reader.peer())) {
            sender.refused.insert(number);
            // Until it is released, it takes room in the window as a lost one does.
            sender.last_refusal_at = self.now;
        }
    }
}
