//! What acknowledgements, losses and probe timeouts do to a connection (RFC 9002 6).

use super::congestion::Controller;
use super::{SentFrame, SentFrames, SentPacket, Space};
use crate::connection::{Connection, Context, LEVELS};
use crate::wire::{Ack, Level};
use crate::{Instant, MILLISECOND, Metric, Micros, Side, TapEvent, TransportError};

/// RFC 9002 7.6.1.
const PERSISTENT_CONGESTION_TIMEOUTS: u64 = 3;
/// What unanswered probes may add to the bytes in flight.
const PROBE_BYTES_MAX: u64 = 64 << 10;
const EARLY_REPEATS_MAX: u8 = 4;
/// Initials that come sooner than this after the flight were sent before it could arrive.
const EARLY_REPEAT_GAP: Micros = 25 * MILLISECOND;

impl Connection {
    /// An ACK that comes during a change of path may be seconds late, and times neither path (RFC 9000 9.4).
    pub(in crate::connection) fn on_ack(
        &mut self,
        cx: &mut Context,
        level: Level,
        ack: &Ack<'_>,
        times_path: bool,
    ) -> Result<(), TransportError> {
        let mut acked = std::mem::take(&mut cx.acked);
        let Some(space) = self.space_mut(level) else { return Ok(()) };
        let largest_before = space.sent.largest_acked();
        if let Err(error) = space.sent.take_acked(ack.ranges(), &mut acked) {
            self.recovery.in_flight -= acked.iter().map(|packet| u64::from(packet.size)).sum::<u64>();
            return Err(error);
        }
        if Some(ack.largest) > largest_before || !acked.is_empty() {
            let had_sample = self.recovery.rtt.has_sample();
            // Our own stall is no part of the path, and would put off the next probe by seconds (RFC 9002 5.3).
            if times_path && acked.first().is_some_and(|newest| newest.time >= cx.resumed_at) {
                self.sample_rtt(cx.now, level, ack, &acked);
            }
            self.learn_from_ack(cx.now, level, ack, &acked, Some(ack.largest) > largest_before);
            // Packets between these two were all lost, which is what persistent congestion needs.
            let next_acked = acked.iter().rev().map(|packet| packet.number).find(|&n| Some(n) > largest_before);
            let silence = largest_before.filter(|_| had_sample).map(|last| last..next_acked.unwrap_or(ack.largest));
            let newest_sent = acked.first().map_or(Instant::default(), |packet| packet.time);
            let any_lost = self.detect_losses(cx, level, silence.unwrap_or(0..0), newest_sent);
            for packet in acked.iter().rev() {
                self.on_packet_acked(cx.now, level, packet);
            }
            self.settle_acked(level, &acked);
            if level == Level::OneRtt {
                self.adapt_ack_frequency(cx, acked.len(), any_lost);
            }
            acked.clear();
            if !self.is_busy() {
                self.space.sent.free_if_empty();
            }
            self.recovery.pace(cx.now, 0);
            self.tap(cx.now, |connection| TapEvent::Recovery(connection.stats()));
        }
        cx.acked = acked;
        Ok(())
    }

    /// A window that has shrunk may be full of packets whose ACK the peer still holds back. So the request for
    /// prompter ACKs passes it, as one packet may when recovery begins (RFC 9002 7.3.2). As a probe it is
    /// also small enough for a path that may have narrowed.
    pub(in crate::connection) fn adapt_ack_frequency(&mut self, cx: &Context, acked: usize, any_lost: bool) {
        let recovery = &mut self.recovery;
        if recovery.ack_frequency.observe(acked, any_lost, cx.has_time_to_spare, recovery.rtt.min())
            && (!recovery.window_is_open() || recovery.mtu.suspects_black_hole())
        {
            self.space.sent.probes = self.space.sent.probes.max(1);
        }
    }

    /// `acked` is in descending order.
    fn sample_rtt(&mut self, now: Instant, level: Level, ack: &Ack<'_>, acked: &[SentPacket]) {
        let recovery = &mut self.recovery;
        // A clock that ran backwards gives no sample. The partition makes it stand still instead.
        if let Some(newest) = acked.first().filter(|packet| packet.number == ack.largest && packet.time < now) {
            let claimed = ack.delay.saturating_mul(1 << recovery.peer_ack_delay_exponent);
            let delay = match level {
                // The peer's limit applies only once the handshake is confirmed (RFC 9002 5.3).
                Level::OneRtt if self.handshake.is_some() => claimed,
                Level::OneRtt => claimed.min(recovery.ack_frequency.peer_delay()),
                _ => 0,
            };
            recovery.rtt.sample(now - newest.time, delay);
        }
    }

    fn learn_from_ack(&mut self, now: Instant, level: Level, ack: &Ack<'_>, acked: &[SentPacket], advanced: bool) {
        if let (Level::Handshake, Some(handshake)) = (level, &mut self.handshake) {
            handshake.peer_has_validated_us = true;
        }
        // A server that is busy with a slow certificate hook answers every probe, and that is no progress.
        let is_progress = level == Level::OneRtt || acked.iter().any(|packet| !packet.frames.is_empty());
        if self.is_validated_by_peer() && (is_progress || !self.established) {
            self.recovery.backoff = 0;
        }
        let recovery = &mut self.recovery;
        if level != Level::OneRtt {
            return;
        }
        if let Some(keys) = &mut self.keys {
            keys.on_acked(ack.largest, now, recovery.key_timeout());
        }
        if let Some(ecn) = recovery.ecn.as_mut().filter(|_| advanced)
            && ecn.on_ack(acked.iter().filter(|packet| packet.ecn_marked).count() as u64, ack.ecn)
            && let Some(newest) = acked.first()
        {
            recovery.congestion.on_congestion(now, newest.time, recovery.mtu.size);
            self.publish();
        }
    }

    fn on_packet_acked(&mut self, now: Instant, level: Level, packet: &SentPacket) {
        let recovery = &mut self.recovery;
        recovery.in_flight -= u64::from(packet.size);
        if recovery.window_is_used {
            recovery.congestion.on_acked(
                now,
                packet.time,
                packet.size.into(),
                recovery.rtt.smoothed(),
                recovery.mtu.size,
            );
        }
        if level == Level::OneRtt {
            recovery.mtu.on_acked(now, packet);
            self.space.received.on_ack_acked(packet.acknowledged_below);
        }
    }

    /// `acked` is in descending order. A stream's adjacent ranges are settled as one.
    fn settle_acked(&mut self, level: Level, acked: &[SentPacket]) {
        let mut frames = acked.iter().rev().flat_map(|packet| &packet.frames).peekable();
        while let Some(&frame) = frames.next() {
            let SentFrame::Stream { stream, offset, len, mut fin } = frame else {
                self.settle(level, frame, true);
                continue;
            };
            let mut end = offset + u64::from(len);
            while let Some(&&SentFrame::Stream { stream: next, offset, len, fin: ends }) = frames.peek()
                && (next, offset) == (stream, end)
            {
                (end, fin) = (end + u64::from(len), fin || ends);
                frames.next();
            }
            self.streams.on_data_settled(stream, offset..end, fin, true);
        }
    }

    /// Returns whether any packet was lost to congestion. None numbered within `silence` was acknowledged.
    fn detect_losses(
        &mut self,
        cx: &mut Context,
        level: Level,
        silence: std::ops::Range<u64>,
        newest_sent: Instant,
    ) -> bool {
        let (rtt, mut lost) = (self.recovery.rtt, Vec::new());
        if let Some(space) = self.space_mut(level) {
            space.sent.take_lost(cx.now, &rtt, newest_sent, &mut lost);
        }
        if lost.is_empty() {
            return false;
        }
        cx.metrics.add(Metric::PacketsLost, lost.len() as u64);
        let recovery = &mut self.recovery;
        recovery.packets_lost = recovery.packets_lost.saturating_add(lost.len() as u32);
        let congested = lost.iter().filter(|packet| !packet.tests_the_path());
        let newest = congested.clone().next_back();
        if let Some(newest) = newest {
            recovery.congestion.on_congestion(cx.now, newest.time, recovery.mtu.size);
        }
        let mut unbroken = congested.filter(|packet| silence.contains(&packet.number));
        if let (Some(first), Some(last)) = (unbroken.next(), unbroken.next_back())
            && last.time - first.time > PERSISTENT_CONGESTION_TIMEOUTS * recovery.probe_timeout()
        {
            recovery.congestion.on_persistent_congestion(recovery.mtu.size);
        }
        if let Some(ecn) = recovery.ecn.as_mut().filter(|_| lost.iter().any(|packet| packet.ecn_marked)) {
            ecn.on_silence();
        }
        recovery.mtu.on_lost(cx.now, &lost);
        for packet in &lost {
            self.tap(cx.now, |_| TapEvent::Lost { level, number: packet.number });
            self.give_up_on(level, packet);
        }
        // Later levels may fill the window, and the peer can acknowledge none of that before it has this data.
        // One packet may pass as recovery begins (RFC 9002 7.3.2).
        if level != Level::OneRtt
            && self.has_frames(level)
            && !self.recovery.window_is_open()
            && let Some(space) = self.space_mut(level)
        {
            space.sent.probes = space.sent.probes.max(1);
        }
        // Other threads must not go on taking what the old window offered, even for the rest of this batch (P1).
        self.publish();
        newest.is_some()
    }

    fn give_up_on(&mut self, level: Level, packet: &SentPacket) {
        self.recovery.in_flight -= u64::from(packet.size);
        packet.frames.iter().for_each(|&frame| self.settle(level, frame, false));
    }

    /// Takes a space's packets out of flight and queues their frames again, with no sign of congestion:
    /// they went to an address or under keys that no longer count.
    pub(in crate::connection) fn abandon_in_flight(&mut self, now: Instant, level: Level) {
        self.abandon_before(now, level, u64::MAX);
    }

    /// The same for those numbered below `number`.
    pub(in crate::connection) fn abandon_before(&mut self, now: Instant, level: Level, number: u64) {
        let packets = self.space_mut(level).map(|space| space.sent.take_before(number)).unwrap_or_default();
        packets.iter().for_each(|packet| self.abandon(now, level, packet));
        self.recovery.backoff = 0;
    }

    fn abandon(&mut self, now: Instant, level: Level, packet: &SentPacket) {
        self.give_up_on(level, packet);
        if packet.is_mtu_probe() {
            self.recovery.mtu.on_lost(now, std::slice::from_ref(packet));
        }
    }

    /// The rule for every frame's acknowledgement and loss (RFC 9000 13.3). A probe repeats frames that
    /// are still in flight, so each may be settled more than once, in any order.
    pub(super) fn settle(&mut self, level: Level, frame: SentFrame, acked: bool) {
        let streams = &mut self.streams;
        match frame {
            SentFrame::Stream { stream, offset, len, fin } => {
                streams.on_data_settled(stream, offset..offset + u64::from(len), fin, acked)
            }
            SentFrame::Crypto { offset, len } => {
                if let Some(crypto) = self.crypto_mut(level) {
                    crypto.on_settled(offset, len, acked);
                }
            }
            SentFrame::Reset(stream) => streams.on_reset_settled(stream, acked),
            SentFrame::NewId(sequence) => self.local_ids.on_settled(sequence, acked),
            SentFrame::RetireId(sequence) => self.peer_ids.on_retirement_settled(sequence, acked),
            SentFrame::HandshakeDone => {
                if let Some(epilogue) = &mut self.epilogue {
                    epilogue.on_done_settled(acked);
                }
            }
            SentFrame::NewToken => {
                if let Some(epilogue) = &mut self.epilogue {
                    epilogue.on_token_settled(acked);
                }
            }
            SentFrame::AckFrequency(sequence) => self.recovery.ack_frequency.on_settled(sequence, acked),
            SentFrame::Stop(stream) => streams.on_stop_settled(stream, acked),
            SentFrame::MaxData if !acked => streams.on_max_data_lost(),
            SentFrame::MaxStreamData(stream) if !acked => streams.on_max_stream_data_lost(stream),
            SentFrame::MaxStreams(direction) if !acked => streams.on_max_streams_lost(direction),
            SentFrame::DataBlocked if !acked => streams.on_data_blocked_lost(),
            SentFrame::StreamDataBlocked(stream) if !acked => streams.on_stream_data_blocked_lost(stream),
            SentFrame::StreamsBlocked(direction) if !acked => streams.on_streams_blocked_lost(direction),
            SentFrame::MaxData
            | SentFrame::MaxStreamData(_)
            | SentFrame::MaxStreams(_)
            | SentFrame::DataBlocked
            | SentFrame::StreamDataBlocked(_)
            | SentFrame::StreamsBlocked(_)
            | SentFrame::MtuProbe
            | SentFrame::PathProbe => {}
        }
    }

    fn is_validated_by_peer(&self) -> bool {
        self.side == Side::Server || self.handshake.as_ref().is_none_or(|handshake| handshake.peer_has_validated_us)
    }

    /// When the loss timer or the probe timer fires, and for which space (RFC 9002 A.8).
    pub(in crate::connection) fn recovery_timer(&self) -> (Instant, Level) {
        let interval_max = self.recovery.probe_interval_max();
        // Streams may be waiting, so the time between backed-off PTOs is filled with probes within the window.
        let timeout = if self.established { self.pto_period().min(interval_max) } else { self.pto_period() };
        let Some(handshake) = &self.handshake else {
            let sent = &self.space.sent;
            // The loss timer replaces the PTO (RFC 9002 6.2.1), unless a wrong estimate has put it far off.
            let timeout = if sent.loss_time == Instant::NEVER { timeout } else { interval_max };
            let probe = if sent.is_empty() || sent.probes > 0 { Instant::NEVER } else { sent.last_eliciting + timeout };
            return (sent.loss_time.min(probe), Level::OneRtt);
        };
        let never = (Instant::NEVER, Level::Initial);
        let spaces = LEVELS.into_iter().filter_map(|level| Some((&self.space(level)?.sent, level)));
        let loss = spaces.clone().map(|(sent, level)| (sent.loss_time, level)).min().unwrap_or(never);
        // Probes that wait for the amplification limit leave as soon as it lifts.
        if spaces.clone().any(|(sent, _)| sent.probes > 0) {
            return loss;
        }
        let timeout = if loss.0 == Instant::NEVER { timeout } else { timeout.max(interval_max) };
        let mut early = spaces.filter(|&(_, level)| level != Level::OneRtt);
        let in_flight = early.clone().filter(|(sent, _)| !sent.is_empty());
        let probe = match in_flight.map(|(sent, level)| (sent.last_eliciting + timeout, level)).min() {
            Some(probe) => probe,
            // The server may be stuck at its amplification limit (RFC 9002 6.2.2.1).
            None if !self.is_validated_by_peer() || self.established => early
                .next_back()
                .map_or(never, |(_, level)| (self.last_received.max(handshake.last_sent) + timeout, level)),
            None => never,
        };
        probe.min(loss)
    }

    /// With its backoff. The first is capped, so that no estimate can put off every probe.
    fn pto_period(&self) -> Micros {
        let recovery = &self.recovery;
        let period = if self.handshake.is_some() { recovery.rtt.probe_timeout() } else { recovery.probe_timeout() };
        period.min(recovery.probe_interval_max()) << recovery.backoff.min(20)
    }

    pub(in crate::connection) fn on_recovery_timer(&mut self, cx: &mut Context, level: Level) {
        if self.space(level).is_some_and(|space| space.sent.loss_time <= cx.now) {
            self.detect_losses(cx, level, 0..0, Instant::default());
            return;
        }
        if self.established && self.pto_period() > self.recovery.probe_interval_max() {
            return self.nudge(cx.now, 1);
        }
        cx.metrics.count(Metric::ProbeTimeouts);
        self.recovery.backoff = self.recovery.backoff.saturating_add(1);
        if self.recovery.backoff > 1
            && let Some(ecn) = &mut self.recovery.ecn
        {
            ecn.on_silence();
        }
        // Other spaces share the datagram (RFC 9002 6.2.4). A server that has dropped its handshake
        // keys hears only the 1-RTT packet. A lost ServerHello waits with nothing in flight, while Handshake packets
        // that the client cannot read without it fill the window.
        for other in LEVELS {
            let waits = self.space(other).is_some_and(|space| !space.sent.is_empty() || self.has_frames(other));
            if other == level || waits || (other == Level::OneRtt && self.established) {
                self.probe(cx.now, other, if self.recovery.backoff > 1 { 2 } else { 1 });
            }
        }
    }

    /// A client that still sends Initials which need an answer has probably missed the server's flight. With no
    /// round trip measured yet, the probe timeout would take a second or more (RFC 9002 6.2.3).
    pub(in crate::connection) fn repeat_first_flight(&mut self, now: Instant) {
        let is_overdue = |space: &Space| !space.sent.is_empty() && now - space.sent.last_eliciting >= EARLY_REPEAT_GAP;
        if self.side == Side::Server
            && self.space(Level::Initial).is_some_and(is_overdue)
            && let Some(handshake) = self.handshake.as_mut().filter(|it| it.early_repeats < EARLY_REPEATS_MAX)
        {
            handshake.early_repeats += 1;
            [Level::Initial, Level::Handshake].into_iter().for_each(|level| self.probe(now, level, 1));
        }
    }

    /// A client whose bare ACK follows a gap has probably lost its Finished, and may have backed off beyond our
    /// deadline. An ACK shows it the gap, and needs a PING beside it (RFC 9000 13.2.1).
    pub(in crate::connection) fn report_missing_finished(&mut self, now: Instant) {
        if self.side == Side::Server
            && !self.established
            && let Some(handshake) = self.handshake.as_mut().filter(|it| it.early_repeats < EARLY_REPEATS_MAX)
        {
            handshake.early_repeats += 1;
            self.probe(now, Level::Handshake, 1);
        }
    }

    /// Asks the peer for an answer between probe timeouts, and leaves their backoff alone. Only a timeout's own
    /// probes may pass the window (RFC 9002 7), so these take the place of packets that one has found overdue,
    /// which may count as lost (6.2.4).
    pub(in crate::connection) fn nudge(&mut self, now: Instant, count: u8) {
        if self.may_nudge() {
            let size = u64::from(self.recovery.mtu.size);
            let count = if self.recovery.backoff > 0 { count } else { 1 };
            // The server reads no 1-RTT packet before it has the client's Finished.
            let has_finished = self.space(Level::Handshake).is_some();
            let needed = u64::from(count + u8::from(has_finished)) * size;
            self.abandon_newest(now, Level::OneRtt, self.recovery.window().saturating_sub(needed));
            self.probe(now, Level::Handshake, 1);
            self.probe(now, Level::OneRtt, count);
        }
    }

    pub(in crate::connection) fn may_nudge(&self) -> bool {
        self.recovery.backoff > 0 || self.recovery.window_is_open()
    }

    fn abandon_newest(&mut self, now: Instant, level: Level, in_flight_max: u64) {
        while self.recovery.in_flight > in_flight_max
            && let Some(newest) = self.space_mut(level).and_then(|space| space.sent.take_newest())
        {
            self.abandon(now, level, &newest);
        }
    }

    /// Lets `count` packets past the congestion window, filled with the oldest unacknowledged frames.
    fn probe(&mut self, now: Instant, level: Level, count: u8) {
        let budget = match level {
            Level::OneRtt => u64::from(count) * u64::from(self.recovery.mtu.size),
            _ => u64::MAX,
        };
        // A peer that talks but never acknowledges would make probes pile up for ever. So far beyond the
        // window, each takes the place of the last (RFC 9002 6.2.4). The oldest stay, to be timed if they
        // are only late.
        let floor = self.recovery.in_flight.saturating_sub(budget).max(self.recovery.window() + PROBE_BYTES_MAX);
        self.abandon_newest(now, level, floor);
        // A probe on another space's timer must not repeat data that cannot have been answered yet.
        let age_min = if level == Level::OneRtt { self.recovery.rtt.smoothed() } else { 0 };
        let Some(space) = self.space_mut(level) else { return };
        space.sent.probes = count;
        // The probe takes the place of any early repeat.
        space.sent.take_repeats(Instant::NEVER);
        let mut size = 0;
        let oldest = space.sent.iter().filter(|packet| !packet.frames.is_empty()).take_while(|packet| {
            let fits = size < budget;
            size += u64::from(packet.size);
            fits && now - packet.time >= age_min
        });
        let frames: SentFrames = oldest.flat_map(|packet| packet.frames.iter().copied()).collect();
        frames.into_iter().for_each(|frame| self.settle(level, frame, false));
    }

    /// Recomputes the bytes in flight. Returns whether they were right.
    pub(in crate::connection) fn audit_in_flight(&mut self) -> bool {
        let packets = LEVELS.into_iter().filter_map(|level| self.space(level)).flat_map(|space| space.sent.iter());
        let in_flight = packets.map(|packet| u64::from(packet.size)).sum();
        std::mem::replace(&mut self.recovery.in_flight, in_flight) == in_flight
    }
}
