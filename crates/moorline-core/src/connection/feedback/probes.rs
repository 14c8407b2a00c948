//! When to probe apart from a PTO, and which frames a probe repeats (RFC 9002 6.2).

use super::Retransmission;
use crate::connection::recovery::Space;
use crate::wire::Level;
use crate::{Instant, MILLISECOND, Micros};

/// Initials that come sooner than this after the flight were sent before it could arrive.
const EARLY_REPEAT_GAP: Micros = 25 * MILLISECOND;

impl Retransmission<'_> {
    pub(super) fn probe(&mut self, now: Instant, level: Level, count: u8) {
        // The ACKs may only be late. Repeats in every probe would then take the window from accepted bytes (P1).
        // So the lone probe of the first PTO carries those, and later ones repeat one packet.
        let is_first = level == Level::OneRtt && count == 1 && self.recovery.is_in_first_short_backoff();
        let repeats = if self.streams.unsent() > 0 { u8::from(!is_first) } else { count };
        if let Some((recovery, space)) = self.recovery_of(level) {
            let probe = recovery.probe(now, &mut space.sent, level, count, repeats);
            self.give_up_on(level, &probe.abandoned);
            self.repeat(level, &probe.repeats);
        }
    }

    /// Asks the peer for an answer between PTOs, and leaves their backoff alone.
    pub fn probe_within_window(&mut self, now: Instant, count: u8) {
        let ack_time = self.recovery.rtt.smoothed() + self.recovery.ack_frequency.peer_delay();
        let is_all_fresh = self.space.sent.iter().next().is_some_and(|oldest| now - oldest.time < ack_time);
        if is_all_fresh && self.handshake.is_none() && !self.recovery.is_backed_off() {
            // No ACK is due yet, so nothing is worth repeating.
            self.space.sent.probes = self.space.sent.probes.max(self.recovery.window_is_open().into());
        } else if self.recovery.may_probe_within_window() {
            self.probe_in_place_of_overdue(now, if self.recovery.is_backed_off() { count } else { 1 });
        }
    }

    /// The window must have room, or a PTO must have found its packets overdue.
    fn probe_in_place_of_overdue(&mut self, now: Instant, count: u8) {
        // The server reads no 1-RTT packet before it has the client's Finished.
        let has_finished = self.recovery_of(Level::Handshake).is_some();
        let abandoned = self.recovery.make_room(now, &mut self.space.sent, count + u8::from(has_finished));
        self.give_up_on(Level::OneRtt, &abandoned);
        self.probe(now, Level::Handshake, 1);
        self.probe(now, Level::OneRtt, count);
    }

    /// A silent path is back, so unacknowledged packets need not wait for the next probe. If an ACK has ended the
    /// backoff they may only be queued, and are given up only if that ACK was seconds late.
    pub fn probe_returned_path(&mut self, now: Instant) {
        let may_probe = self.recovery.may_probe_within_window() || self.recovery.is_pto_capped();
        if may_probe && !self.space.sent.is_empty() {
            self.probe_in_place_of_overdue(now, 1);
        }
    }

    /// For a server. A client that still sends Initials which need an answer has probably missed its flight. With no
    /// round trip measured yet, the probe timeout would take a second or more (RFC 9002 6.2.3).
    pub fn repeat_first_flight(&mut self, now: Instant) {
        let is_overdue = |space: &Space| !space.sent.is_empty() && now - space.sent.last_eliciting >= EARLY_REPEAT_GAP;
        if self.recovery_of(Level::Initial).is_some_and(|(_, space)| is_overdue(space)) && self.take_early_repeat() {
            [Level::Initial, Level::Handshake].into_iter().for_each(|level| self.probe(now, level, 1));
        }
    }

    /// For a server. A client whose bare ACK follows a gap has probably lost its Finished, and may have backed off
    /// beyond our deadline. An ACK shows it the gap, and needs a PING beside it (RFC 9000 13.2.1).
    pub fn report_missing_finished(&mut self, now: Instant) {
        if !self.is_established && self.take_early_repeat() {
            self.probe(now, Level::Handshake, 1);
        }
    }

    fn take_early_repeat(&mut self) -> bool {
        self.handshake.as_mut().is_some_and(|handshake| handshake.take_early_repeat())
    }
}
