//! Acknowledgements of a client's Finished, for one that is cut off just after sending it.
//!
//! Such a client backs off on Handshake probes. Some end that back-off only for an ACK, and not for HANDSHAKE_DONE, and send
//! nothing meanwhile if their window is full. If none of their 1-RTT packets has come, only a Handshake ACK can reach them.
//! The keys must go at confirmation (RFC 9001 4.9.2), so the packets are sealed before that.
//!
//! But a late ACK is a round trip as long as the cut, and puts the client's next probe off by as much again. So after a
//! silence both wait for that probe, which every client sends until it has one of them (RFC 9002 6.2.2.1).

use crate::connection::{Connection, Context};
use crate::wire::Level;
use crate::{Ecn, Micros, Outbox, SECOND};

/// One goes ahead of each repeat of HANDSHAKE_DONE.
const COUNT: usize = 12;
const SIZE_MAX: usize = 256;
const SILENCE_MIN: Micros = SECOND / 2;

impl Connection {
    pub(in crate::connection) fn seal_finished_acks(&mut self, cx: &Context) {
        if self.space(Level::Handshake).is_none() || self.has_ended() {
            return;
        }
        // Most are never sent.
        let (tap, id) = (self.tap.take(), *self.cold.ids.peer.current());
        let seal = |_| {
            let datagram = &mut [0; SIZE_MAX];
            let draft = self.draft(Level::Handshake, &id, datagram, 0, |this, sink| {
                this.space_mut(Level::Handshake).map_or(0, |space| space.received.write(cx.now, &mut sink.writer))
            })?;
            let size = self.seal(cx, draft, datagram, (None, Ecn::NotEct), 0);
            Some(datagram[..size].into())
        };
        let acks = (0..COUNT).filter_map(seal).collect();
        self.tap = tap;
        if let Some(frames) = self.server_frames_mut() {
            frames.finished_acks = acks;
        }
    }

    /// Comes before a probe, since the client drops its own keys at HANDSHAKE_DONE.
    #[cold]
    pub(super) fn acknowledge_finished(&mut self, cx: &Context, out: &mut Outbox) {
        let is_needed = self.space.received.expected() == 0 && self.cold.path.budget() == u64::MAX;
        let is_silent = cx.now - self.last_heard() > SILENCE_MIN;
        let Some(frames) = self.server_frames_mut().filter(|_| is_needed) else { return };
        if is_silent {
            frames.on_client_silent();
        }
        if let Some(packet) = frames.take_finished_ack() {
            out.push(self.cold.path.route, Ecn::NotEct, &packet);
            self.count_sent(cx, 1, packet.len());
        }
    }

    /// A datagram has come, be it only a Handshake probe that we can no longer read.
    #[inline]
    pub(in crate::connection) fn end_wait_for_client(&mut self) {
        if self.server_frames_mut().is_some_and(|frames| frames.on_client_heard()) {
            self.space.sent.probes = self.space.sent.probes.max(1);
        }
    }
}
