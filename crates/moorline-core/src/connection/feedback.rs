//! Joins loss detection to the rest of a connection: it hands [`Recovery`] the packet number spaces, and tells the
//! owner of each frame what became of it.

use super::recovery::{AckContext, FrameSink, HandshakeStatus, Recovery, SentFrame, SentPacket, Space};
use super::{Connection, Context, LEVELS};
use crate::wire::{Ack, Level};
use crate::{DatagramOutcome, EarlyRepeat, Instant, MILLISECOND, Metric, Micros, Side, TapEvent, TransportError};

const EARLY_REPEATS_MAX: u8 = 4;
/// Initials that come sooner than this after the flight were sent before it could arrive.
const EARLY_REPEAT_GAP: Micros = 25 * MILLISECOND;

impl Connection {
    #[inline]
    fn recovery_of(&mut self, level: Level) -> Option<(&mut Recovery, &mut Space)> {
        let space = match level {
            Level::OneRtt => self.established.then_some(&mut self.space)?,
            _ => &mut self.handshake.as_mut()?.levels[level as usize].as_mut()?.space,
        };
        Some((&mut self.recovery, space))
    }

    fn handshake_status(&self) -> HandshakeStatus {
        HandshakeStatus {
            is_established: self.established,
            is_confirmed: self.handshake.is_none(),
            peer_has_validated_us: self.side == Side::Server
                || self.handshake.as_ref().is_none_or(|handshake| handshake.peer_has_validated_us),
        }
    }

    /// An ACK that comes during a migration may be seconds late, and times neither path (RFC 9000 9.4).
    pub(super) fn on_ack(
        &mut self,
        cx: &mut Context,
        level: Level,
        ack: &Ack<'_>,
        times_path: bool,
    ) -> Result<(), TransportError> {
        if let (Level::Handshake | Level::OneRtt, Some(handshake)) = (level, &mut self.handshake) {
            handshake.peer_has_validated_us = true;
        }
        // Our own stall is no part of the path (RFC 9002 5.3).
        let timed_from = if times_path { cx.resumed_at } else { Instant::NEVER };
        let (now, own_delay, unix_offset) = (cx.now, cx.own_delay, cx.unix_offset);
        let context = AckContext { now, level, handshake: self.handshake_status(), timed_from, own_delay, unix_offset };
        let Some((recovery, space)) = self.recovery_of(level) else { return Ok(()) };
        let mut acked = std::mem::take(&mut cx.acked);
        if let Some(outcome) = recovery.on_ack(space, ack, context, &mut acked)? {
            if let Some(keys) = self.keys.as_mut().filter(|_| level == Level::OneRtt) {
                keys.on_acked(ack.largest, cx.now, self.recovery.key_timeout());
            }
            self.on_packets_lost(cx, level, &outcome.lost);
            if outcome.is_congested {
                // Other threads must not go on taking what the old window offered, even for the rest of this batch (P1).
                self.publish();
            }
            self.on_packets_acked(level, &acked);
            if level == Level::OneRtt {
                self.adapt_ack_frequency(cx, acked.len(), outcome.lost.iter().any(|packet| !packet.tests_the_path()));
            }
            acked.clear();
            if !self.is_busy() {
                self.space.sent.free_if_empty();
            }
            self.tap(cx.now, |connection| TapEvent::Recovery(connection.stats()));
        }
        cx.acked = acked;
        Ok(())
    }

    /// A window that has shrunk may be full of packets whose ACK the peer still holds back. So the request for
    /// prompter ACKs passes it, as one packet may when recovery begins (RFC 9002 7.3.2). As a probe it is
    /// also small enough for a path that may have narrowed.
    pub(super) fn adapt_ack_frequency(&mut self, cx: &Context, acked: usize, any_lost: bool) {
        let recovery = &mut self.recovery;
        if recovery.ack_frequency.observe(acked, any_lost, cx.has_time_to_spare, recovery.rtt.min())
            && (!recovery.window_is_open() || recovery.mtu.suspects_black_hole())
        {
            self.space.sent.probes = self.space.sent.probes.max(1);
        }
    }

    /// `acked` is newest first. A stream's adjacent ranges are reported as one.
    fn on_packets_acked(&mut self, level: Level, acked: &[SentPacket]) {
        let mut frames = acked.iter().rev().flat_map(|packet| &packet.frames).peekable();
        while let Some(&frame) = frames.next() {
            let SentFrame::Stream { stream, offset, len, mut fin } = frame else {
                self.on_frame_acked_or_lost(level, frame, true);
                continue;
            };
            let mut end = offset + u64::from(len);
            while let Some(&&SentFrame::Stream { stream: next, offset, len, fin: ends }) = frames.peek()
                && (next, offset) == (stream, end)
            {
                (end, fin) = (end + u64::from(len), fin || ends);
                frames.next();
            }
            self.streams.on_data_acked_or_lost(stream, offset..end, fin, true);
        }
    }

    #[inline]
    fn on_packets_lost(&mut self, cx: &mut Context, level: Level, lost: &[SentPacket]) {
        if lost.is_empty() {
            return;
        }
        cx.metrics.add(Metric::PacketsLost, lost.len() as u64);
        lost.iter().for_each(|packet| self.tap(cx.now, |_| TapEvent::Lost { level, number: packet.number }));
        self.give_up_on(level, lost);
        // Later levels may fill the window, and the peer can acknowledge none of that before it has this data.
        // One packet may pass as recovery begins (RFC 9002 7.3.2).
        if level != Level::OneRtt
            && self.has_frames(level)
            && !self.recovery.window_is_open()
            && let Some(space) = self.space_mut(level)
        {
            space.sent.probes = space.sent.probes.max(1);
        }
    }

    /// These packets have left flight unacknowledged.
    fn give_up_on(&mut self, level: Level, packets: &[SentPacket]) {
        for &frame in packets.iter().flat_map(|packet| &packet.frames) {
            match frame {
                SentFrame::Datagram(id) => self.datagrams.report(id, DatagramOutcome::Lost),
                _ => self.on_frame_acked_or_lost(level, frame, false),
            }
        }
    }

    /// These frames are still in flight, and are sent again all the same.
    fn repeat(&mut self, level: Level, frames: &[SentFrame]) {
        frames.iter().for_each(|&frame| self.on_frame_acked_or_lost(level, frame, false));
    }

    /// The rule for every frame's acknowledgement and loss (RFC 9000 13.3). A probe repeats frames that
    /// are still in flight, so each may be reported more than once, in any order.
    fn on_frame_acked_or_lost(&mut self, level: Level, frame: SentFrame, acked: bool) {
        let streams = &mut self.streams;
        match frame {
            SentFrame::Stream { stream, offset, len, fin } => {
                streams.on_data_acked_or_lost(stream, offset..offset + u64::from(len), fin, acked)
            }
            SentFrame::Crypto { offset, len } => {
                if let Some(crypto) = self.crypto_mut(level) {
                    crypto.on_acked_or_lost(offset, len, acked);
                }
            }
            SentFrame::Reset(stream) => streams.on_reset_acked_or_lost(stream, acked),
            SentFrame::NewId(sequence) => self.ids.local.on_acked_or_lost(sequence, acked),
            SentFrame::RetireId(sequence) => self.ids.peer.on_retirement_acked_or_lost(sequence, acked),
            SentFrame::HandshakeDone => {
                if let Some(frames) = self.server_frames_mut() {
                    frames.on_done_acked_or_lost(acked);
                }
            }
            SentFrame::NewToken => {
                if let Some(frames) = self.server_frames_mut() {
                    frames.on_token_acked_or_lost(acked);
                }
            }
            SentFrame::AckFrequency(sequence) => self.recovery.ack_frequency.on_acked_or_lost(sequence, acked),
            SentFrame::Stop(stream) => streams.on_stop_acked_or_lost(stream, acked),
            SentFrame::Datagram(id) if acked => self.datagrams.report(id, DatagramOutcome::Acknowledged),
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
            | SentFrame::Datagram(_)
            | SentFrame::MtuProbe
            | SentFrame::PathProbe => {}
        }
    }

    /// Takes a space's packets out of flight and queues their frames again, with no sign of congestion.
    pub(super) fn abandon_in_flight(&mut self, now: Instant, level: Level) {
        self.abandon_before(now, level, u64::MAX);
    }

    /// The same for those numbered below `number`.
    pub(super) fn abandon_before(&mut self, now: Instant, level: Level, number: u64) {
        if let Some((recovery, space)) = self.recovery_of(level) {
            let abandoned = recovery.abandon_before(now, &mut space.sent, number);
            self.give_up_on(level, &abandoned);
        }
    }

    /// When the loss timer or the probe timer fires, and for which space.
    #[inline(always)]
    pub(super) fn recovery_timer(&self) -> (Instant, Level) {
        let Some(handshake) = &self.handshake else { return (self.recovery.deadline(&self.space.sent), Level::OneRtt) };
        let spaces = LEVELS.into_iter().filter_map(|level| Some((&self.space(level)?.sent, level)));
        let active_at = self.idle.last_received().max(handshake.last_sent);
        self.recovery.handshake_deadline(spaces, self.handshake_status(), active_at)
    }

    pub(super) fn on_recovery_timer(&mut self, cx: &mut Context, level: Level) {
        if let Some((recovery, space)) = self.recovery_of(level).filter(|(_, space)| space.sent.loss_time <= cx.now) {
            let lost = recovery.on_loss_timer(cx.now, &mut space.sent, level);
            self.on_packets_lost(cx, level, &lost);
            return self.publish();
        }
        if self.recovery.is_between_ptos(self.handshake_status()) {
            return self.probe_within_window(cx.now, 1);
        }
        cx.metrics.count(Metric::ProbeTimeouts);
        let count = self.recovery.on_pto();
        // Other spaces share the datagram (RFC 9002 6.2.4). A server that has dropped its handshake
        // keys hears only the 1-RTT packet. A lost ServerHello waits with nothing in flight, while Handshake packets
        // that the client cannot read without it fill the window.
        for other in LEVELS {
            let waits = self.space(other).is_some_and(|space| !space.sent.is_empty() || self.has_frames(other));
            if other == level || waits || (other == Level::OneRtt && self.established) {
                self.probe(cx.now, other, count);
            }
        }
    }

    fn probe(&mut self, now: Instant, level: Level, count: u8) {
        // The ACKs may only be late. Repeats in every probe would then take the window from accepted bytes (P1).
        let repeats = if self.streams.unsent() > 0 { 1 } else { count };
        if let Some((recovery, space)) = self.recovery_of(level) {
            let probe = recovery.probe(now, &mut space.sent, level, count, repeats);
            self.give_up_on(level, &probe.abandoned);
            self.repeat(level, &probe.repeats);
        }
    }

    /// Asks the peer for an answer between PTOs, and leaves their backoff alone.
    pub(super) fn probe_within_window(&mut self, now: Instant, count: u8) {
        if self.recovery.may_probe_within_window() {
            self.probe_in_place_of_overdue(now, if self.recovery.is_backed_off() { count } else { 1 });
        }
    }

    /// The window must have room, or a PTO must have found its packets overdue.
    fn probe_in_place_of_overdue(&mut self, now: Instant, count: u8) {
        // The server reads no 1-RTT packet before it has the client's Finished.
        let has_finished = self.space(Level::Handshake).is_some();
        let abandoned = self.recovery.make_room(now, &mut self.space.sent, count + u8::from(has_finished));
        self.give_up_on(Level::OneRtt, &abandoned);
        self.probe(now, Level::Handshake, 1);
        self.probe(now, Level::OneRtt, count);
    }

    /// Whether a packet from the peer now would show that a silent path is back.
    #[inline]
    pub(super) fn is_path_silent(&self, now: Instant) -> bool {
        self.recovery.is_backed_off() && self.handshake.is_none() && self.recovery.is_overdue(now, &self.space.sent)
    }

    /// What that packet left unacknowledged need not wait for the next probe. If it ended the backoff, the rest may
    /// only be queued, and is given up only if the ACK was seconds late.
    pub(super) fn probe_returned_path(&mut self, now: Instant) {
        let may_probe = self.recovery.may_probe_within_window() || self.recovery.is_pto_capped();
        if may_probe && !self.space.sent.is_empty() && !self.has_ended() {
            self.probe_in_place_of_overdue(now, 1);
        }
    }

    /// A client that still sends Initials which need an answer has probably missed the server's flight. With no
    /// round trip measured yet, the probe timeout would take a second or more (RFC 9002 6.2.3).
    pub(super) fn repeat_first_flight(&mut self, now: Instant) {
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
    pub(super) fn report_missing_finished(&mut self, now: Instant) {
        if self.side == Side::Server
            && !self.established
            && let Some(handshake) = self.handshake.as_mut().filter(|it| it.early_repeats < EARLY_REPEATS_MAX)
        {
            handshake.early_repeats += 1;
            self.probe(now, Level::Handshake, 1);
        }
    }

    /// Takes a packet that holds the last of the new data. Returns the milliseconds after which to repeat
    /// it, or 0 for never.
    pub(super) fn plan_repeat(&mut self, cx: &Context, sink: &mut FrameSink<'_>) -> u16 {
        if !self.recovery.may_repeat(&self.space.sent) {
            return 0;
        }
        match sink.frames.iter().filter_map(|frame| self.early_repeat_of(frame)).max() {
            None | Some(EarlyRepeat::Never) => 0,
            Some(choice) => {
                let is_eager = choice == EarlyRepeat::Eager && cx.has_time_to_spare;
                self.recovery.plan_repeat(cx.now, &self.space.sent, is_eager, sink)
            }
        }
    }

    fn early_repeat_of(&self, frame: &SentFrame) -> Option<EarlyRepeat> {
        let &SentFrame::Stream { stream, .. } = frame else { return None };
        Some(self.streams.early_repeat(stream).unwrap_or(self.config.early_repeat))
    }

    pub(super) fn repeat_overdue(&mut self, now: Instant) {
        let mut frames = self.space.sent.take_repeats(now);
        frames.retain(|frame| self.early_repeat_of(frame) != Some(EarlyRepeat::Never));
        // A repeat would go ahead of accepted bytes that wait for the window, and they have a deadline (P1).
        if self.streams.unsent() == 0 || self.recovery.window_is_open() {
            self.repeat(Level::OneRtt, &frames);
        }
    }

    /// Recomputes the bytes in flight. Returns whether they were right.
    pub(super) fn audit_in_flight(&mut self) -> bool {
        let packets = LEVELS.into_iter().filter_map(|level| self.space(level)).flat_map(|space| space.sent.iter());
        self.recovery.audit(packets.map(|packet| u64::from(packet.size)).sum())
    }
}
