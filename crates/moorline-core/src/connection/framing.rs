//! What a layer, such as WebTransport, adds to all that its application sends.
//!
//! A layer's handler can take its own bytes out of what arrives. What leaves comes from handlers, writers, groups and the
//! transport itself, so that is changed here, where all of them meet.

use super::lifecycle::{CloseFrame, Farewell, Manner};
use super::receive::has_frame;
use super::recovery::Warning;
use super::{Connection, Context, Passage};
use crate::wire::{Frame, Framing, PREFIX_LEN, PREFIX_LEN_MAX, Reader};
use crate::{ConnectionError, Direction, Instant, Side, StreamId, TransportConfig};
use std::sync::Arc;

impl Warning {
    pub(super) fn framed(mut self, framing: Option<&Framing>) -> Self {
        if let (Self::Stop { code, .. }, Some(framing)) = (&mut self, framing) {
            *code = (framing.code_to_wire)(*code);
        }
        self
    }
}

impl Connection {
    /// It is kept with the settings, which connections share, so that one without a layer pays no byte for it.
    pub fn set_framing(&mut self, cx: &mut Context, framing: &'static Framing) {
        let framed = || Arc::new(TransportConfig { framing: Some(framing), ..TransportConfig::clone(&self.config) });
        let shared = Arc::ptr_eq(&self.config, &cx.transport).then(|| cx.framed_transport.get_or_insert_with(framed));
        let is_alike = |config: &&mut Arc<TransportConfig>| config.framing.is_some_and(|it| std::ptr::eq(it, framing));
        self.config = shared.filter(is_alike).map_or_else(framed, |config| config.clone());
        if !self.streams.peer_heeds_warnings {
            self.streams.keep_credit_for_farewell();
            self.streams.return_slots_at_once();
        }
    }

    pub(super) fn control_streams(&self) -> &'static [StreamId] {
        self.config.framing.map_or(&[], |framing| framing.control_streams)
    }

    pub(super) fn code_from_wire(&self, code: u64) -> u64 {
        self.config.framing.map_or(code, |framing| (framing.code_from_wire)(code))
    }

    /// How much of a STREAM frame completes the prefix of a unidirectional stream. The application hears of that stream only
    /// then, and may refuse it, so the rest must not count as arrived before.
    #[inline(always)]
    pub(super) fn prefix_to_announce(&self, stream: StreamId, offset: u64, data: &[u8]) -> Option<usize> {
        if offset >= PREFIX_LEN as u64
            || stream.direction() == Direction::Bidirectional
            || self.config.framing.is_none()
        {
            return None;
        }
        let mut reader = Reader::new(data);
        match offset {
            0 => reader.varint().and(reader.varint()).map(|_| data.len() - reader.rest().len()),
            _ => Some(PREFIX_LEN - offset as usize).filter(|&len| len <= data.len()),
        }
    }

    /// Gives the application's close its code on the wire, and returns what must go ahead of it. Nothing can
    /// wait for credit now, so where that is short the reason is left out, and then the whole farewell.
    pub(super) fn frame_close(&mut self, now: Instant, frame: &mut CloseFrame) -> Option<Farewell> {
        let framing = self.config.framing.filter(|_| frame.is_applications && !self.has_ended())?;
        let code = frame.code;
        frame.code = (framing.code_to_wire)(code);
        let (offset, mut data, credit) = self.streams.unacknowledged(framing.farewell_stream)?;
        let has_begun = offset > 0 || !data.is_empty();
        let mut choices = [&*frame.reason, ""].into_iter().map(|reason| (framing.farewell)(code, reason));
        data.extend(choices.find(|last| has_begun && last.len() as u64 <= credit)?);
        Some(Farewell::new(now, framing.farewell_stream, offset, data))
    }

    /// Whether a browser may hold bytes that its page has not read. The farewell makes it discard them, and it never says how
    /// far the page has read. So a close or a drain waits for the page's own close, and confirms nothing without that
    /// (journal/bugs/page-loses-last-bytes.md). A Moorline peer can still read after a close.
    pub(super) fn awaits_page(&self) -> bool {
        self.serves_page() && self.config.framing.is_some_and(|it| self.streams.could_send_beside(it.control_streams))
    }

    /// Whether a graceful close with a code other than 0 may wait for a page until after `deadline`.
    pub fn keeps_code_from_page(&self, deadline: Instant) -> bool {
        let has_code = matches!(self.cold.lifecycle.flushing(), Some((frame, Manner::Graceful)) if frame.code != 0);
        has_code && deadline < self.cold.lifecycle.flush_deadline() && self.awaits_page()
    }

    /// Such a close ends at `deadline` instead.
    pub fn hasten_close(&mut self, deadline: Instant) {
        if let Some((frame, manner)) = self.cold.lifecycle.flushing().filter(|_| self.keeps_code_from_page(deadline)) {
            let frame = frame.clone();
            self.cold.lifecycle.flush(frame, manner, deadline);
        }
    }

    pub(super) fn serves_page(&self) -> bool {
        self.config.framing.is_some() && self.side == Side::Server && !self.streams.peer_heeds_warnings
    }

    /// A drain goes on serving a page that it waits for, as it does any stream.
    pub(super) fn hold_drain_for_page(&mut self) {
        if let Some(framing) = self.config.framing.filter(|_| self.awaits_page()) {
            self.streams.set_lasting(framing.farewell_stream, false);
        }
    }

    /// Whether a close keeps the stream's new frames from the handler. A layer must still hear of its peer's own close,
    /// since that peer's transport goes on acknowledging what nobody will read (P1).
    #[inline]
    pub(super) fn is_closed_to(&self, stream: StreamId) -> bool {
        !self.is_open() && !self.control_streams().contains(&stream)
    }

    /// Whether no application is there to read the stream.
    pub(super) fn is_unclaimed(&self, stream: StreamId) -> bool {
        self.cold.passage() == Some(Passage::AwaitsApplication) && !self.control_streams().contains(&stream)
    }

    /// Whether these frames may have the first byte or the end of such a stream. Without their ACK, nobody can count any of
    /// it as delivered. The ACKs of the rest keep the peer's window open for the request.
    #[inline(never)]
    pub(super) fn bounds_unclaimed_stream(&self, frames: &[u8]) -> bool {
        let is_bound = |frame: Frame<'_>| match frame {
            Frame::Stream { stream, offset, data, fin } => {
                let may_begin = offset <= PREFIX_LEN_MAX && offset as usize + data.len() > PREFIX_LEN;
                (fin || may_begin) && self.is_unclaimed(stream)
            }
            _ => false,
        };
        self.cold.passage() == Some(Passage::AwaitsApplication) && has_frame(frames, is_bound)
    }

    /// Such a reset is not applied, since nobody could be offered its reliable bytes. Its sender repeats it.
    #[inline(never)]
    pub(super) fn resets_unclaimed_stream(&self, frames: &[u8]) -> bool {
        self.cold.passage() == Some(Passage::AwaitsApplication)
            && has_frame(frames, |it| matches!(it, Frame::ResetStreamAt { stream, .. } if self.is_unclaimed(stream)))
    }

    /// Such a client opens no stream, since the unacknowledged ends of a few could keep its request out of the window.
    pub fn awaits_session(&self) -> bool {
        self.side == Side::Client && self.cold.passage() == Some(Passage::AwaitsApplication)
    }

    /// A layer's notice names no time. Returns whether it is news, which it is not where a DRAINING frame comes too.
    pub fn note_peers_drain(&mut self, now: Instant) -> bool {
        let is_news = !self.peer_knows_drains && self.is_open() && self.drain_time_left(now).is_none();
        self.client_state_mut().filter(|_| is_news).map(|it| it.server_drains_until = Some(Box::new(now))).is_some()
    }

    /// The layer has ended: its peer has closed it, or broken its rules. The application hears `error`.
    pub fn end_for_layer(&mut self, cx: &mut Context, error: ConnectionError, code: u64, reason: &str) {
        let code = self.config.framing.map_or(code, |framing| (framing.code_to_wire)(code));
        self.end(cx, error, Some(CloseFrame::application(code, reason)));
    }
}
