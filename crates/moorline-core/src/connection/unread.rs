//! What follows when a handler takes nothing, and its peer has no credit left (journal/whole-messages.md).
//!
//! Either somebody will have the bytes offered again, or the handler waits for more of them. Only more credit ends that wait.

use super::{Connection, Context};
use crate::{MILLISECOND, Metric, Micros, StreamId, micros};

impl Connection {
    /// Follows an offer of which the handler took nothing.
    #[cold]
    pub(super) fn on_nothing_taken(&mut self, cx: &mut Context, stream: StreamId) {
        let Some(full) = self.streams.full_window(stream).filter(|_| self.is_open()) else { return };
        // An echo has left what it could not send. A send that was refused earlier says nothing about these bytes.
        let awaits_writable = self.streams.awaits_writable(stream);
        if awaits_writable && cx.refused_send == Some(stream) || self.is_paused(cx, stream) {
            return self.streams.note_pause(stream);
        }
        if full.is_own && self.streams.widen(stream) {
            return;
        }
        // An offer follows `on_writable`, so it may yet read on.
        if awaits_writable {
            return self.streams.note_pause(stream);
        }
        // Once, since a peer can cause it at will.
        static WARNED: std::sync::Once = std::sync::Once::new();
        WARNED.call_once(|| {
            tracing::warn!(
                "a handler takes nothing of a window that cannot grow, so its stream may be stopped; \
                 if it leaves bytes to slow its peer, have it return true from Handler::is_paused"
            );
        });
        if full.for_ms < self.stall_timeout_ms() {
            return;
        }
        // The connection's credit returns when any of its readers goes on.
        let is_stuck = full.is_own
            || !self.streams.holding_credit().into_iter().any(|other| {
                self.streams.has_more_to_offer(other)
                    || self.streams.awaits_writable(other)
                    || self.is_paused(cx, other)
            });
        if is_stuck && !self.streams.awaits_send_end(stream) {
            cx.metrics.count(Metric::StreamOverflows);
            let (remote, unread) = (self.cold.path.route.remote, self.streams.unread(stream).0.len());
            tracing::debug!(%remote, stream = stream.0, unread, "stopping a stream whose handler takes nothing");
            self.streams.stop_for_overflow(stream, self.config.overflow_code);
        }
    }

    /// Housekeeping's visit, once in each `period`. A full window's bytes are offered again, and judged by that offer.
    pub fn review_unread(&mut self, cx: &mut Context, period: Micros) {
        if !self.is_open() {
            return;
        }
        for stream in self.streams.full_windows() {
            match self.is_paused(cx, stream) {
                true => self.streams.note_pause(stream),
                false => self.streams.resume(stream),
            }
        }
        // Either end may yet read on, so this ends nothing. It is reported in one visit only.
        let from_ms = self.stall_timeout_ms();
        if let Some(stream) =
            self.streams.blocked_both_ways(from_ms..from_ms.saturating_add((period / MILLISECOND) as u32))
        {
            cx.metrics.count(Metric::BlockedBothWays);
            let remote = self.cold.path.route.remote;
            tracing::debug!(%remote, stream = stream.0, "both ends of a stream wait to send");
            // Once, since each peer that does not read causes it.
            static WARNED: std::sync::Once = std::sync::Once::new();
            WARNED.call_once(|| {
                tracing::warn!(%remote, "both ends of a stream wait to send, and neither reads; read while you send");
            });
        }
    }

    fn stall_timeout_ms(&self) -> u32 {
        (micros(self.config.idle_timeout) / MILLISECOND).try_into().unwrap_or(u32::MAX)
    }

    /// Whether the stream will be read on without more bytes from the peer.
    fn is_paused(&mut self, cx: &mut Context, stream: StreamId) -> bool {
        self.streams.withholds_credit(stream)
            || self
                .call_handler(cx, |handler, connection, cx| handler.has_paused(connection, cx, stream))
                .unwrap_or(true)
    }
}
