//! P5: stream bytes are sent again only for a reason, and no more of them than that reason covers.
//!
//! Needless copies break no other rule until they choke a path, because the peer discards them.

use super::packets::frames;
use super::{Checker, End, Verdict, demand};
use crate::world::{MS, SECOND};
use moorline_core::wire::{Ack, Frame, Level};
use moorline_core::{Instant, Micros, Side, TapEvent};
use std::collections::BTreeMap;

/// With this few packets in flight, one with new data may be repeated once.
const THIN_PACKETS_MAX: usize = 8;
/// The packet threshold of RFC 9002 6.1.1, and a number that the sender has skipped.
const PASSED_MAX: u64 = 4;
/// Two full datagrams (RFC 9002 6.2.4), and the rest of the packet whose frames fill the second.
const PROBE_DATAGRAMS: u64 = 3;
const ETHERNET_SIZE: u64 = 1500;
const SMALLEST_SIZE: usize = 1200;

/// A smaller packet had room for another STREAM frame.
const ROOMY_SIZE_MAX: usize = 1100;

/// One sender's account of 1-RTT stream bytes.
#[derive(Default)]
pub(super) struct Resends {
    /// The stream bytes in each packet that has any, and is neither acknowledged nor given up.
    in_flight: BTreeMap<u64, u64>,
    /// The same for those left far behind, which a sender that has seen reordering may still wait for.
    passed: BTreeMap<u64, u64>,
    acknowledged_until: u64,
    /// The first packet since the path last changed.
    path_began: u64,
    route_changed_at: Instant,
    /// When a server heard its client from another address, if it has sent nothing but probes since.
    called_away_at: Option<Instant>,
    /// The packet at hand elicits an ACK only by the warnings ahead of its own, which no probe timer waits for.
    is_only_warning: bool,
    has_room_left: bool,
    /// The size of each packet above the smallest that is neither acknowledged nor given up.
    large: BTreeMap<u64, usize>,
    /// The smallest of those that were lost, if none as large has arrived since.
    suspect_size: Option<usize>,
    /// The most stream bytes that one packet has held.
    largest_packet: u64,
    eliciting_at: Instant,
    probed_at: Instant,
    /// What has been warranted for the probe that was due then.
    probe_bytes: u64,
    /// The bytes of lost packets, less those sent again since.
    unrepaired: u64,
    warranted: u64,
    resent: u64,
}

impl Resends {
    fn bytes_to_probe_with(&self) -> u64 {
        let most = PROBE_DATAGRAMS * self.largest_packet.max(ETHERNET_SIZE);
        let add = |sum: u64, bytes| Some(sum + bytes).filter(|&sum| sum < most);
        self.in_flight.values().try_fold(0, add).unwrap_or(most)
    }

    fn is_thin(&self) -> bool {
        self.in_flight.range(self.path_began..).nth(THIN_PACKETS_MAX).is_none()
    }

    pub fn on_ack(&mut self, ack: &Ack<'_>) {
        let largest_in = |range| self.large.extract_if(range, |_, _| true).map(|(_, size)| size).max();
        let largest = ack.ranges().filter_map(largest_in).max();
        self.suspect_size.take_if(|size| Some(*size) <= largest);
        // What the last ACK left far behind is no reason for a probe, but may still be declared lost.
        let near = self.in_flight.split_off(&self.acknowledged_until.saturating_sub(PASSED_MAX));
        self.passed.extend(std::mem::replace(&mut self.in_flight, near));
        self.acknowledged_until = self.acknowledged_until.max(ack.largest + 1);
        // By range, since packets that a probe gave up stay here for good, and a day of probing leaves 100,000.
        for range in ack.ranges() {
            self.passed.extract_if(range.clone(), |_, _| true).for_each(drop);
            self.in_flight.extract_if(range, |_, _| true).for_each(drop);
        }
    }

    /// Only a packet that a later one has passed can be lost (RFC 9002 6.1).
    pub fn on_lost(&mut self, number: u64) {
        if number < self.acknowledged_until {
            let bytes = self.in_flight.remove(&number).or(self.passed.remove(&number)).unwrap_or(0);
            (self.warranted, self.unrepaired) = (self.warranted + bytes, self.unrepaired + bytes);
            self.suspect_size = self.large.remove(&number).into_iter().chain(self.suspect_size).min();
        }
    }

    /// A change alone is no reason: a copied packet can cause one. But a server that has waited in vain
    /// for a new address to answer goes back to the old one.
    pub fn on_route_changed(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.route_changed_at, now) >= SECOND {
            self.on_path_left();
        }
    }

    /// What is in flight may have gone where nobody listens any more.
    pub fn on_path_left(&mut self) {
        self.warranted += self.in_flight.values().chain(self.passed.values()).sum::<u64>();
        self.path_began = self.in_flight.last_key_value().map_or(0, |(&number, _)| number + 1);
    }
}

/// An ack-eliciting 1-RTT packet's stream bytes.
#[derive(Default)]
pub(super) struct Cargo {
    pub fresh: u64,
    pub resent: u64,
}

impl Checker {
    /// Sees each 1-RTT packet before its frames are judged.
    pub(super) fn preview_for_resends(&mut self, tap: usize, event: &TapEvent<'_>) {
        let (TapEvent::Sent(packet) | TapEvent::Received(packet)) = event else { return };
        let (now, wire) = (self.now, &mut self.wires[tap]);
        let is_sent = matches!(event, TapEvent::Sent(_));
        if is_sent {
            let is_warning = |frame: &Frame<'_>| {
                matches!(frame, Frame::MaxData(0) | Frame::StopSending { .. } | Frame::MaxStreamData { limit: 0, .. })
            };
            let has_data = frames(packet).any(|frame| matches!(frame, Frame::Stream { .. } | Frame::Datagram(_)));
            wire.resends
                .large
                .extend((has_data && packet.size > SMALLEST_SIZE).then_some((packet.number, packet.size)));
            wire.resends.has_room_left = packet.size < ROOMY_SIZE_MAX;
            let mut rest = frames(packet).skip_while(is_warning);
            wire.resends.is_only_warning =
                matches!(rest.next(), Some(Frame::Ack(_))) && !rest.any(|frame| frame.is_ack_eliciting());
        }
        let is_server = wire.end.is_some_and(|end| end.side == Side::Server);
        if !is_server || packet.level != Level::OneRtt || frames(packet).all(|frame| frame.is_probing()) {
            return;
        }
        // The limit on amplification may leave it room for nothing but challenges, until it gives up and goes back.
        let is_old_route = wire.route == Some(packet.route);
        if !is_sent && !is_old_route {
            wire.resends.called_away_at.get_or_insert(now);
        } else if wire.resends.called_away_at.take().is_some_and(|at| is_sent && is_old_route && now - at >= SECOND) {
            wire.resends.on_path_left();
        }
    }

    /// `now` is the sender's own reading. A pause can come between that and the send, and then it seems long ago.
    pub(super) fn judge_resends(&mut self, tap: usize, end: End, now: Instant, number: u64, cargo: Cargo) -> Verdict {
        let wire = &mut self.wires[tap];
        let account = &mut wire.resends;
        if account.is_only_warning {
            return Ok(());
        }
        // After the handshake a probe timeout includes the peer's ACK delay (RFC 9002 6.2.1).
        let ack_delay = self.terms.of(end.peer()).max_ack_delay.as_micros() as Micros;
        // A black hole takes two to find, so they then allow only the default delay.
        let ack_delay = if account.suspect_size.is_some() { ack_delay.min(25 * MS) } else { ack_delay };
        let timeout = if wire.is_confirmed { ack_delay * 4 / 5 } else { MS };
        let timeout =
            self.terms.of(end).keep_alive.map_or(timeout, |interval| timeout.min(interval.as_micros() as Micros));
        // A repair would have filled the packet, so no earlier warrant is still needed.
        let is_settled = account.in_flight.is_empty() && account.passed.is_empty() && account.unrepaired == 0;
        if is_settled && account.has_room_left && cargo.fresh > 0 && cargo.resent == 0 {
            account.warranted = account.resent;
        }
        account.unrepaired = account.unrepaired.saturating_sub(cargo.resent);
        let is_unanswered = now - wire.last_received_at.max(account.probed_at) >= timeout;
        let is_probe_due = is_unanswered || now - account.eliciting_at >= timeout;
        if is_probe_due {
            (account.probed_at, account.probe_bytes) = (now, 0);
        }
        // The probe may leave later in the same silence, and then carries what is in flight by then.
        if is_probe_due || (cargo.resent > 0 && wire.last_received_at < account.probed_at) {
            let more = account.bytes_to_probe_with().saturating_sub(account.probe_bytes);
            (account.warranted, account.probe_bytes) = (account.warranted + more, account.probe_bytes + more);
        }
        account.eliciting_at = now;
        if cargo.fresh > 0 && account.is_thin() {
            account.warranted += cargo.fresh + cargo.resent;
        }
        account.in_flight.extend(Some((number, cargo.fresh + cargo.resent)).filter(|&(_, bytes)| bytes > 0));
        account.resent += cargo.resent;
        account.largest_packet = account.largest_packet.max(cargo.fresh + cargo.resent);
        let Resends { resent, warranted, .. } = *account;
        demand!(resent <= warranted, "P5 waste", "{end} has sent {resent} bytes again, with reason for {warranted}");
        if cargo.resent > 0 {
            self.reach("judged: stream bytes sent again");
        }
        Ok(())
    }
}
