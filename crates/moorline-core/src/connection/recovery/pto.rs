//! The probe timeout (PTO), and the probes that fill the time between PTOs (RFC 9002 6.2).

use super::{HandshakeStatus, MAX_ACK_DELAY, Recovery, SentFrame, SentFrames, SentPacket, SentPackets};
use crate::cpu::usual::specialised;
use crate::wire::{DATAGRAM_SIZE_MIN, Level};
use crate::{Instant, MILLISECOND, Micros};

/// While packets are unanswered, no longer passes without a probe. With a round trip to find a loss and one to repair
/// it, streams then move within 2 s and three round trips of the path's return.
pub(crate) const PROBE_INTERVAL_MAX: Micros = 1500 * MILLISECOND;
/// What unanswered probes may add to the bytes in flight.
const PROBE_BYTES_MAX: u64 = 64 << 10;

/// What a probe leaves for the owners of frames to do.
#[derive(Default)]
pub(crate) struct Probe {
    /// These packets have left flight to make room for it, and count as lost.
    pub abandoned: Vec<SentPacket>,
    /// These frames are still in flight, and should be sent again.
    pub repeats: SentFrames,
}

impl Recovery {
    /// Only a peer that claims to hold its ACKs for over a second lengthens it.
    fn probe_interval_max(&self) -> Micros {
        PROBE_INTERVAL_MAX.max(self.ack_frequency.peer_delay() * 3 / 2)
    }

    /// With its backoff. The first is capped, so that no estimate can put off every probe.
    pub(super) fn pto_period(&self, is_confirmed: bool) -> Micros {
        let ack_delay = if is_confirmed { self.ack_frequency.delay_for(self.in_flight) } else { 0 };
        // A black hole takes two PTOs to find, and both must fit into the promise of progress.
        let ack_delay = if self.mtu.suspects_black_hole() { ack_delay.min(MAX_ACK_DELAY) } else { ack_delay };
        let period = self.rtt.pto() + ack_delay;
        period.min(self.probe_interval_max()) << self.pto_count.min(20)
    }

    /// Whether the estimate is so long that the first PTO comes before it.
    pub fn is_pto_capped(&self) -> bool {
        self.pto() > self.probe_interval_max()
    }

    /// Whether the timer that has fired is only for a probe between two PTOs. Streams may be waiting for one.
    pub fn is_between_ptos(&self, handshake: HandshakeStatus) -> bool {
        handshake.is_established && self.pto_period(handshake.is_confirmed) > self.probe_interval_max()
    }

    /// When the loss timer or the probe timer of a confirmed connection fires (RFC 9002 A.8).
    #[inline]
    pub fn deadline(&self, sent: &SentPackets) -> Instant {
        if sent.is_empty() || sent.probes > 0 {
            return sent.loss_time;
        }
        let is_usual = sent.loss_time == Instant::NEVER && !self.is_backed_off() && !self.mtu.suspects_black_hole();
        specialised!(is_usual, self.deadline_in_flight(sent))
    }

    #[inline(always)]
    fn deadline_in_flight(&self, sent: &SentPackets) -> Instant {
        // The loss timer replaces the PTO (RFC 9002 6.2.1), unless a wrong estimate has put it far off.
        let period = if sent.loss_time == Instant::NEVER { self.pto_period(true) } else { Micros::MAX };
        let cap = self.probe_interval_max();
        let is_uncapped = period >= cap && self.awaits_only_pings(sent);
        sent.loss_time.min(sent.last_eliciting + if is_uncapped { self.pto().max(cap) } else { period.min(cap) })
    }

    /// Nothing in flight would be repaired, and an ACK has come since the last of it left. On a round trip beyond the cap,
    /// each probe would otherwise draw the next.
    #[cold]
    fn awaits_only_pings(&self, sent: &SentPackets) -> bool {
        self.unacknowledged_ms.is_none() && sent.iter().all(|packet| packet.frames.is_empty())
    }

    /// The same during the handshake, and for which space. `active_at` is when a datagram last came or left.
    pub fn handshake_deadline<'a>(
        &self,
        spaces: impl DoubleEndedIterator<Item = (&'a SentPackets, Level)> + Clone,
        handshake: HandshakeStatus,
        active_at: Instant,
    ) -> (Instant, Level) {
        let never = (Instant::NEVER, Level::Initial);
        let loss = spaces.clone().map(|(sent, level)| (sent.loss_time, level)).min().unwrap_or(never);
        // Probes that wait for the amplification limit leave as soon as it lifts.
        if spaces.clone().any(|(sent, _)| sent.probes > 0) {
            return loss;
        }
        let interval_max = self.probe_interval_max();
        let period = if self.is_between_ptos(handshake) { interval_max } else { self.pto_period(false) };
        let period = if loss.0 == Instant::NEVER { period } else { period.max(interval_max) };
        let mut early = spaces.filter(|&(_, level)| level != Level::OneRtt);
        let in_flight = early.clone().filter(|(sent, _)| !sent.is_empty());
        let probe = match in_flight.map(|(sent, level)| (sent.last_eliciting + period, level)).min() {
            Some(probe) => probe,
            // The ClientHello is still with the TLS pool, and nothing may go ahead of it.
            None if !handshake.is_established && early.clone().all(|(sent, _)| sent.next_number() == 0) => never,
            // The server may be stuck at its amplification limit (RFC 9002 6.2.2.1).
            None if !handshake.peer_has_validated_us || handshake.is_established => {
                early.next_back().map_or(never, |(_, level)| (active_at + period, level))
            }
            None => never,
        };
        probe.min(loss)
    }

    /// Backs off, and returns how many probes each space should send.
    pub fn on_pto(&mut self) -> u8 {
        self.pto_count = self.pto_count.saturating_add(1);
        if let Some(ecn) = self.ecn.as_mut().filter(|_| self.pto_count > 1) {
            ecn.on_silence();
        }
        self.pto_count.min(2)
    }

    /// Whether one probe can repeat all that is in flight, and the connection has never lost a packet.
    pub fn is_one_probe_enough(&self) -> bool {
        self.in_flight <= DATAGRAM_SIZE_MIN as u64 && self.packets_lost == 0
    }

    /// Whether a PTO has passed with no acknowledgement since.
    pub fn is_backed_off(&self) -> bool {
        self.pto_count > 0
    }

    /// The same, and it was only one, and so short that a repair may wait for the next.
    pub fn is_in_first_short_backoff(&self) -> bool {
        self.pto_count == 1 && self.rtt.pto() <= PROBE_INTERVAL_MAX / 4
    }

    /// Whether a PTO's time has passed since anything left that elicits an acknowledgement.
    pub fn is_overdue(&self, now: Instant, sent: &SentPackets) -> bool {
        sent.last_eliciting + self.pto() <= now
    }

    /// Only a PTO's own probes may pass the window (RFC 9002 7). Others need room, or take the place of packets that
    /// a PTO has found overdue, which may count as lost (6.2.4).
    pub fn may_probe_within_window(&self) -> bool {
        self.window_is_open() || (self.is_backed_off() && !self.has_window_shrunk_under_flight())
    }

    /// More is beyond the window than the PTOs can have added. To make room would give up a flight that may only be late.
    pub fn has_window_shrunk_under_flight(&self) -> bool {
        self.in_flight > self.window() + 2 * (u64::from(self.pto_count) + 1) * u64::from(self.mtu.size)
    }

    /// Abandons the newest packets until the window has room for `datagrams` more.
    pub fn make_room(&mut self, now: Instant, sent: &mut SentPackets, datagrams: u8) -> Vec<SentPacket> {
        self.abandon_newest(now, sent, self.window().saturating_sub(u64::from(datagrams) * u64::from(self.mtu.size)))
    }

    fn abandon_newest(&mut self, now: Instant, sent: &mut SentPackets, in_flight_max: u64) -> Vec<SentPacket> {
        let mut abandoned = Vec::new();
        while self.in_flight > in_flight_max
            && let Some(newest) = sent.take_newest()
        {
            self.abandon(now, &newest);
            abandoned.push(newest);
        }
        abandoned
    }

    /// Lets `count` packets past the congestion window, and finds the oldest unacknowledged frames for `repeats` of them.
    pub fn probe(&mut self, now: Instant, sent: &mut SentPackets, level: Level, count: u8, repeats: u8) -> Probe {
        let [budget, repeat_budget] = [count, repeats].map(|packets| match level {
            Level::OneRtt => u64::from(packets) * u64::from(self.mtu.size),
            _ => u64::MAX,
        });
        // A peer that talks but never acknowledges would make probes pile up for ever. So far beyond the
        // window, each takes the place of the last (RFC 9002 6.2.4). The oldest stay, to be timed if they
        // are only late.
        let in_flight_max = self.in_flight.saturating_sub(budget).max(self.window() + PROBE_BYTES_MAX);
        let abandoned = self.abandon_newest(now, sent, in_flight_max);
        // A probe on another space's timer must not repeat data that cannot have been answered yet.
        let age_min = if level == Level::OneRtt { self.rtt.smoothed() } else { 0 };
        sent.probes = count;
        if level != Level::OneRtt {
            self.mtu.gso.on_handshake_probe();
        }
        // The probe takes the place of any early repeat.
        sent.take_repeats(Instant::NEVER);
        let mut size = 0;
        // After a migration the oldest packet is a challenge, and the server may need the IDs behind it to answer.
        let is_repeatable = |frame: &SentFrame| !matches!(frame, SentFrame::Datagram(_) | SentFrame::PathProbe);
        let oldest = sent.iter().filter(|packet| packet.frames.iter().any(is_repeatable)).take_while(|packet| {
            let fits = size < repeat_budget;
            size += u64::from(packet.size);
            fits && now - packet.time >= age_min
        });
        Probe { abandoned, repeats: oldest.flat_map(|packet| packet.frames.iter().copied()).collect() }
    }
}
