//! A datagram's way out: its packets are drafted, padded, sealed and recorded.
//!
//! `payload` chooses their frames, and `burst` is the short cut for bulk.

mod burst;
mod close_ahead;
mod payload;

use super::next::Plan;
use super::recovery::{FrameSink, SentFrames, SentPacket};
use super::{Connection, Context, LEVELS};
use crate::wire::{self, ConnectionId, DATAGRAM_SIZE_MIN, Frame, LOCAL_ID_LEN, Level, LongType, TAG_LEN, Writer};
use crate::{Ecn, FormerSocket, Metric, Outbox, Route, Side, TapEvent, TapPacket};
use rand::RngCore;
use std::ops::Range;

/// Smaller than this, a packet could not draw a stateless reset that we would recognise (RFC 9000 10.3).
const RESETTABLE_SIZE: usize = LOCAL_ID_LEN + 22;
/// Room for the longest long header but its token, a tag, and a few frames.
const COALESCED_SIZE_MIN: usize = 128;

/// A packet whose frames are written. Its offsets are within the datagram.
struct Draft {
    level: Level,
    number: u64,
    start: usize,
    number_offset: usize,
    payload: Range<usize>,
    /// Its frames, if it elicits an acknowledgement and counts as in flight.
    tracked: Option<SentFrames>,
    acknowledged_below: u64,
    repeat_after_ms: u16,
}

impl Draft {
    fn end(&self) -> usize {
        self.payload.end + TAG_LEN
    }

    fn pad_to(&mut self, size: usize, datagram: &mut [u8]) {
        if self.end() < size {
            datagram[self.payload.end..size - TAG_LEN].fill(0);
            self.payload.end = size - TAG_LEN;
        }
    }

    /// For a lone ACK, which padding would put in flight (RFC 9002 2).
    fn stretch_to(&mut self, size: usize, datagram: &mut [u8]) {
        if self.end() < size {
            let (start, len) = (self.payload.start, self.payload.len());
            self.payload.end = start + wire::stretch_ack(&mut datagram[start..], len, len + size - self.end());
        }
    }
}

impl Connection {
    /// Sends the datagram that `plan` calls for.
    pub(super) fn transmit(&mut self, cx: &mut Context, plan: Plan, out: &mut Outbox) {
        if let Some(socket) = self.former_socket {
            return self.transmit_from(cx, plan, socket);
        }
        if !self.maintain_keys(cx) {
            return;
        }
        let on_path = |size: u64| (self.path.route, *self.peer_ids.current(), size.min(self.path.budget()) as usize);
        let (route, id, size_max) = match plan {
            Plan::Path(packet) => (packet.route, packet.id, packet.size_max),
            Plan::MtuProbe(size) => on_path(size.into()),
            // A probe must pass even if the path has narrowed.
            Plan::Frames { .. } if self.space.sent.probes == 0 => on_path(self.recovery.mtu.size.into()),
            _ => on_path(DATAGRAM_SIZE_MIN as u64),
        };
        let datagram = out.space(size_max);
        let (size, ecn) = match plan {
            Plan::Close if self.closes_ahead() => (self.build_close_ahead(cx, &id, datagram), Ecn::NotEct),
            Plan::Frames { .. } | Plan::Acks | Plan::Close if self.handshake.is_some() => {
                (self.build_coalesced(cx, plan, &id, datagram), Ecn::NotEct)
            }
            _ => self.build_single(cx, plan, route, &id, datagram),
        };
        assert!(size > 0, "a planned datagram has content");
        match plan {
            Plan::MtuProbe(_) => out.commit_alone(route, ecn, size),
            _ => out.commit(route, ecn, size),
        }
        self.path.on_sent(route, size);
        if self.peer_ids.is_current_unused() || matches!(plan, Plan::Path(_)) {
            self.change_peer_id(cx, |ids| ids.mark_used(&id));
        }
        if let Plan::Close = plan {
            self.on_close_sent(cx.now);
        }
        cx.metrics.count(Metric::DatagramsSent);
        cx.metrics.add(Metric::BytesSent, size as u64);
        self.accounting.work += 1;
    }

    #[cold]
    fn transmit_from(&mut self, cx: &mut Context, plan: Plan, socket: FormerSocket) {
        let at = cx.former_outboxes.iter().position(|(other, _)| *other == socket);
        let mut out = at.map(|at| cx.former_outboxes.swap_remove(at).1).unwrap_or_default();
        self.former_socket = None;
        self.transmit(cx, plan, &mut out);
        self.former_socket = Some(socket);
        out.end_train();
        cx.former_outboxes.push((socket, out));
    }

    /// Returns false if the plan no longer holds: the keys have changed, or are worn out, which ends the connection.
    #[inline]
    fn maintain_keys(&mut self, cx: &mut Context) -> bool {
        let ended = self.has_ended();
        let Some(keys) = self.keys.as_mut().filter(|_| !ended) else { return true };
        match keys.maintain(cx.now, self.handshake.is_none(), self.config.update_keys_every_packets) {
            Ok(false) => {}
            Ok(true) => {
                cx.metrics.count(Metric::KeyUpdates);
                // The peer is made to answer under the new keys at once. Some would otherwise update again
                // before they have used them, despite RFC 9001 6.1, and could never be read again.
                self.owes_ping = true;
                return false;
            }
            Err(error) => {
                self.fail(cx, error);
                return false;
            }
        }
        // An end that sends only ACKs would never get the acknowledgement that an update needs.
        self.owes_ping |= self.space.sent.is_empty() && self.handshake.is_none() && keys.wants_acknowledgement();
        if self.space.sent.wants_skip() {
            self.space.sent.plan_skip(cx.rng.next_u32());
        }
        true
    }

    fn build_single(
        &mut self,
        cx: &mut Context,
        plan: Plan,
        route: Route,
        id: &ConnectionId,
        datagram: &mut [u8],
    ) -> (usize, Ecn) {
        let Some(mut draft) = self.draft(cx, Level::OneRtt, plan, id, datagram, 0) else { return (0, Ecn::NotEct) };
        let size_min = match plan {
            Plan::MtuProbe(_) => datagram.len(),
            Plan::Path(_) if datagram.len() >= DATAGRAM_SIZE_MIN => datagram.len(),
            // Every byte of a small budget may be needed for another challenge.
            Plan::Path(_) => 0,
            _ => RESETTABLE_SIZE,
        };
        match plan {
            Plan::Acks | Plan::Frames { .. } if draft.tracked.is_none() => draft.stretch_to(size_min, datagram),
            _ => draft.pad_to(size_min, datagram),
        }
        let ecn = if draft.tracked.is_some() { self.mark() } else { Ecn::NotEct };
        (self.seal(cx, draft, datagram, route, ecn), ecn)
    }

    /// Chooses and counts the mark of a 1-RTT packet that will be tracked.
    fn mark(&mut self) -> Ecn {
        match &mut self.recovery.ecn {
            Some(validator) if validator.marks() => {
                validator.on_marked();
                Ecn::Ect0
            }
            _ => Ecn::NotEct,
        }
    }

    /// RFC 9000 12.2 and 14.1.
    fn build_coalesced(&mut self, cx: &mut Context, plan: Plan, id: &ConnectionId, datagram: &mut [u8]) -> usize {
        let mut drafts: Vec<Draft> = Vec::with_capacity(LEVELS.len());
        for level in LEVELS {
            let start = drafts.last().map_or(0, Draft::end);
            if start + COALESCED_SIZE_MIN <= datagram.len() {
                drafts.extend(self.draft(cx, level, plan, id, datagram, start));
            }
        }
        let is_client = self.side == Side::Client;
        let padded = drafts.first().is_some_and(|it| it.level == Level::Initial && (is_client || it.tracked.is_some()));
        let drops_initial = is_client && drafts.iter().any(|draft| draft.level == Level::Handshake);
        let Some(last) = drafts.last_mut() else { return 0 };
        let size_min = if padded { DATAGRAM_SIZE_MIN } else { RESETTABLE_SIZE };
        // Padding puts a packet in flight (RFC 9002 2), so a lone ACK gets none.
        match last.level {
            _ if last.tracked.is_some() || self.has_ended() => last.pad_to(size_min, datagram),
            Level::OneRtt if !padded => last.stretch_to(size_min, datagram),
            // Nothing can follow a short header's packet, so this one becomes a PING.
            Level::OneRtt if last.end() < size_min => {
                let ping = last.payload.end;
                last.pad_to(size_min, datagram);
                Frame::Ping.write(&mut Writer::new(&mut datagram[ping..]));
                last.tracked = Some(SentFrames::new());
            }
            // The receiver discards what is no packet (RFC 9000 14.1).
            _ => datagram[last.end().min(size_min)..size_min].fill(0),
        }
        let route = self.path.route;
        let mut size = size_min;
        for draft in drafts {
            size = size.max(self.seal(cx, draft, datagram, route, Ecn::NotEct));
        }
        if let Some(handshake) = &mut self.handshake {
            handshake.last_sent = cx.now;
        }
        // RFC 9001 4.9.1. A close must stay readable at every level.
        if drops_initial && !self.has_ended() {
            self.drop_level(Level::Initial);
        }
        size
    }

    /// Writes one packet's header and frames at `start`, unless the level has nothing to say.
    fn draft(
        &mut self,
        cx: &mut Context,
        level: Level,
        plan: Plan,
        id: &ConnectionId,
        datagram: &mut [u8],
        start: usize,
    ) -> Option<Draft> {
        let sent = &self.space(level)?.sent;
        let number = sent.next_number();
        let number_len = wire::packet_number_len(number, sent.largest_acked());
        let end = datagram.len() - TAG_LEN;
        let mut header = Writer::new(&mut datagram[start..end]);
        let number_offset = match (level, &self.handshake) {
            (Level::OneRtt, _) | (_, None) => wire::write_short_header(&mut header, id, number, number_len),
            (_, Some(handshake)) => {
                let (kind, token) = match level {
                    Level::Initial => (LongType::Initial, &handshake.token[..]),
                    _ => (LongType::Handshake, &[][..]),
                };
                wire::write_long_header(&mut header, kind, id, &handshake.local_id, token, number, number_len)
            }
        };
        let payload_start = start + header.position();
        let mut sink = FrameSink::new(&mut datagram[payload_start..end]);
        let acknowledged_below = self.write_frames(cx, level, plan, &mut sink);
        let len = sink.writer.position();
        if len == 0 {
            return None;
        }
        // Header protection samples from four bytes past the packet number (RFC 9001 5.4.2).
        sink.writer.zeros(4usize.saturating_sub(number_len + len));
        Some(Draft {
            level,
            number: self.space_mut(level)?.sent.take_number(),
            start,
            number_offset: start + number_offset,
            payload: payload_start..payload_start + sink.writer.position(),
            tracked: sink.ack_eliciting.then_some(sink.frames),
            acknowledged_below,
            repeat_after_ms: sink.repeat_after_ms,
        })
    }

    /// Returns the offset of the packet's end.
    fn seal(&mut self, cx: &mut Context, draft: Draft, datagram: &mut [u8], route: Route, ecn: Ecn) -> usize {
        let (end, Draft { level, number, start, number_offset, payload, tracked, acknowledged_below, repeat_after_ms }) =
            (draft.end(), draft);
        let (size, frames) = (end - start, &datagram[payload]);
        self.tap(cx.now, |_| TapEvent::Sent(TapPacket { level, number, size, route, frames }));
        let (packet, number_offset) = (&mut datagram[start..end], number_offset - start);
        if let Some(early) = self.early_level(level) {
            wire::set_long_length(packet, number_offset);
            early.keys.seal(number, packet, number_offset);
        } else {
            self.keys.as_mut().expect("a level without keys has no space").seal(number, packet, number_offset);
        }
        if let Some(frames) = tracked {
            let ecn_marked = ecn != Ecn::NotEct;
            let packet = SentPacket {
                number,
                time: cx.now,
                acknowledged_below,
                size: size as u16,
                repeat_after_ms,
                ecn_marked,
                frames,
            };
            self.track(level, packet, self.streams.unsent());
        }
        end
    }

    /// Puts a packet in flight. `unsent` is what is accepted and still waits.
    #[inline]
    fn track(&mut self, level: Level, packet: SentPacket, unsent: u64) {
        self.recovery.on_sent(packet.time, &packet, unsent);
        // Only the first send restarts the idle timer, or a dead peer would be kept for ever (RFC 9000 10.1).
        if !std::mem::replace(&mut self.sent_since_received, true) {
            self.idle_since = packet.time;
        }
        if let Some(space) = self.space_mut(level) {
            space.sent.push(packet);
        }
    }
}
