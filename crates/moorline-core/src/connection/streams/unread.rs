//! Streams whose readers have left all that their peers may send.

use super::feed::Feed;
use super::{Stream, Streams};
use crate::StreamId;
use std::ops::Range;

/// A reader has been offered all that can come, and has left it.
pub(crate) struct FullWindow {
    /// It is the stream's own window that is used up, and not the connection's.
    pub is_own: bool,
    /// Since credit was last returned, or the reader was last known to have paused.
    pub for_ms: u32,
}

impl Stream {
    pub(super) fn awaits_writable(&self) -> bool {
        self.send.feed == Feed::Handler && self.send.feed_waits.is_some()
    }
}

impl Streams {
    fn find_full(&self, Stream { receive, .. }: &Stream) -> Option<FullWindow> {
        let for_ms = self.growth.now_ms.wrapping_sub(receive.left_since()?);
        let is_own = receive.is_out_of_credit();
        (is_own || self.credit.is_used_up_by_readers()).then_some(FullWindow { is_own, for_ms })
    }

    pub fn full_window(&self, id: StreamId) -> Option<FullWindow> {
        self.find_full(self.get(id)?)
    }

    fn ids_where(&self, is_wanted: impl Fn(&Stream) -> bool) -> Vec<StreamId> {
        self.table.streams().iter().filter(|stream| is_wanted(stream)).map(|stream| stream.id).collect()
    }

    pub fn full_windows(&self) -> Vec<StreamId> {
        self.ids_where(|stream| self.find_full(stream).is_some())
    }

    /// The streams whose bytes count against a `receive_limit`.
    pub fn holding_credit(&self) -> Vec<StreamId> {
        self.ids_where(|stream| stream.receive.outstanding() > 0)
    }

    /// Whether bytes that already hold credit have yet to reach the reader: they wait for a turn, a rate or a repair.
    pub fn has_more_to_offer(&self, id: StreamId) -> bool {
        self.get(id).is_some_and(|Stream { receive, .. }| {
            receive.has_event() || receive.consumed() + (receive.unread().0.len() as u64) < receive.highest()
        })
    }

    /// Whether `on_send_ended` is on its way, which an offer follows.
    pub fn awaits_send_end(&self, id: StreamId) -> bool {
        self.get(id).is_some_and(|stream| stream.send.is_finishing())
    }

    pub fn awaits_writable(&self, id: StreamId) -> bool {
        self.get(id).is_some_and(Stream::awaits_writable)
    }

    /// Whether the handler has credit of its own to return.
    pub fn withholds_credit(&self, id: StreamId) -> bool {
        self.get(id).is_some_and(|stream| stream.receive.withholds_credit())
    }

    pub fn note_pause(&mut self, id: StreamId) {
        let now_ms = self.growth.now_ms;
        self.update(id, |stream| stream.receive.note_pause(now_ms));
    }

    /// Doubles the window. Returns false if it may not grow.
    pub fn widen(&mut self, id: StreamId) -> bool {
        let window_max = self.growth.window_max;
        self.update(id, |stream| stream.receive.widen(window_max)).unwrap_or(false)
    }

    pub fn stop_for_overflow(&mut self, id: StreamId, code: u64) {
        self.update(id, |stream| stream.receive.overflow(code));
    }

    /// A stream that has waited so many milliseconds for the peer's credit, while it gives the peer none.
    pub fn blocked_both_ways(&self, waited_ms: Range<u32>) -> Option<StreamId> {
        let full = self.table.streams().iter().filter(|stream| stream.receive.is_out_of_credit());
        full.map(|stream| stream.id)
            .find(|&id| self.wait_of(id).is_some_and(|wait| wait.stream_credit && waited_ms.contains(&wait.for_ms)))
    }
}
