//! Stops that the peer has yet to acknowledge, in a take-over of version 1.
//!
//! That release acknowledges what it discards with no warning, and sends no stop once it has the FIN. No record can make it
//! do otherwise and keep the connection. So a connection passes to it only once the peer knows of every stream that is discarded,
//! or has closed.

use super::next::Plan;
use super::receive::SHORT_NUMBER_OFFSET;
use super::recovery::{ReceivedPackets, SentFrame};
use super::{Connection, Context};
use crate::wire::{Frame, Reader};
use crate::{Instant, Outbox, SECOND, StreamId};

/// Each has room for a hundred stops.
const PACKETS_MAX: usize = 8;

impl Connection {
    fn untold_streams(&self) -> impl Iterator<Item = StreamId> {
        let (is_closing, is_live) = (!self.is_open(), !self.has_ended());
        self.streams.untold(is_closing, |stream| self.space.received.warns_of(stream)).filter(move |_| is_live)
    }

    /// Whether version 1 could confirm bytes that nobody will read.
    pub fn leaves_peer_untold(&self) -> bool {
        self.untold_streams().next().is_some() || (self.has_ended() && self.space.received.has_warnings())
    }

    /// Whether that is so, and a freeze would wait for the peer in vain.
    pub fn cannot_tell_peer(&self, now: Instant) -> bool {
        self.unacknowledged_since() < Instant(now.0.saturating_sub(SECOND)) && self.untold_streams().next().is_some()
    }

    /// Sends those stops as probes, even the ones that were held back. It calls no handler and fires no timer.
    pub fn tell_peer(&mut self, cx: &mut Context, out: &mut Outbox) {
        if self.has_ended() {
            // Its close then has no ACK.
            return self.space.received = ReceivedPackets::default();
        }
        for stream in Vec::from_iter(self.untold_streams()) {
            self.streams.hasten_stop(stream, self.config.dropped_code);
        }
        for _ in 0..PACKETS_MAX {
            if !self.streams.has_control() {
                return;
            }
            self.space.sent.probes = self.space.sent.probes.max(1);
            match self.plan(cx.now) {
                Plan::Nothing { .. } => return,
                plan => self.transmit(cx, plan, out),
            }
        }
    }

    /// Takes from a copy of a datagram only which stops have arrived. The rest is for whoever serves after the freeze.
    /// Returns whether the peer has closed. It then takes no ACK any more (RFC 9000 10.2), so nothing can be confirmed to it.
    pub fn note_answer(&mut self, now: Instant, packet: &mut [u8]) -> bool {
        let Some(keys) = self.keys.as_mut().filter(|_| self.established) else { return false };
        let (expected, key_timeout) = (self.space.received.expected(), self.recovery.key_timeout());
        let Ok(Some(opened)) = keys.open(packet, SHORT_NUMBER_OFFSET, expected, now, key_timeout) else { return false };
        let mut reader = Reader::new(&packet[opened.payload]);
        while let Ok(frame) = Frame::parse(&mut reader) {
            let ack = match frame {
                Frame::Ack(ack) => ack,
                Frame::TransportClose { .. } | Frame::ApplicationClose { .. } => return true,
                _ => continue,
            };
            let acked = self.space.sent.iter().filter(|sent| ack.ranges().any(|range| range.contains(&sent.number)));
            for frame in acked.flat_map(|sent| sent.frames.iter()) {
                if let SentFrame::Stop(stream) = *frame {
                    self.streams.on_stop_acked_or_lost(stream, true);
                }
            }
        }
        false
    }
}
