//! The peer's RESET_STREAM, and its RESET_STREAM_AT (draft-ietf-quic-reliable-stream-reset).
//!
//! A reset is due once the reader has been offered the reliable bytes. It does not wait for them to be taken, since a reader
//! that leaves half a message would then wait for good. What it has left stays until it has heard of the reset.

use super::{Rare, Reader, ReceiveHalf, Stop};
use crate::connection::streams::Streams;
use crate::{StreamId, TransportError};

impl Streams {
    pub fn on_reset(
        &mut self,
        id: StreamId,
        code: u64,
        final_size: u64,
        reliable_size: u64,
    ) -> Result<(), TransportError> {
        self.update(id, |stream| stream.receive.on_reset(code, final_size, reliable_size)).transpose()?;
        self.credit.check()
    }

    pub fn is_reset_reliable(&self, id: StreamId) -> bool {
        self.get(id).is_some_and(|stream| stream.receive.reliable_size() > 0)
    }

    /// The reader has heard of its stream's failure.
    pub fn after_failure(&mut self, id: StreamId) {
        if self.is_reset_reliable(id) {
            self.update(id, |stream| stream.receive.rare.iter_mut().for_each(|rare| rare.assembler = None));
        }
    }

    /// Keeps a stream whose reader has gone, for a layer whose application has yet to hear of that. Once it is not
    /// kept, it stays only if the application has deferred its credit.
    pub fn set_kept(&mut self, id: StreamId, is_kept: bool) {
        self.update(id, |stream| match (stream.receive.reader, is_kept) {
            (Reader::Gone, true) => stream.receive.reader = Reader::Lingering,
            (Reader::Lingering, false) if !stream.receive.defers_credit => stream.receive.reader = Reader::Gone,
            _ => {}
        });
    }

    pub fn has_pending_reset(&self) -> bool {
        self.table.streams().iter().any(|stream| stream.receive.is_reading() && stream.receive.reliable_size() > 0)
    }
}

impl ReceiveHalf {
    #[inline(always)]
    pub(super) fn reliable_size(&self) -> u64 {
        self.rare.as_ref().map_or(0, |rare| rare.reliable_size)
    }

    fn on_reset(&mut self, code: u64, final_size: u64, reliable_size: u64) -> Result<(), TransportError> {
        // Everything has arrived, so the reader may as well have it (RFC 9000 3.2).
        let complete = self.unread().1;
        self.extend_to(final_size, true)?;
        if std::mem::replace(&mut self.stop, Stop::Needless) == Stop::Never {
            self.rare = None;
        }
        if self.is_reading() && !complete {
            let rare = self.rare.get_or_insert_default();
            // A later frame may lower the size, and may be overtaken.
            if rare.reliable_size == 0 || reliable_size < rare.reliable_size {
                (rare.reset_code, rare.reliable_size) = (code, reliable_size);
            }
            self.reset_if_due();
        }
        Ok(())
    }

    #[cold]
    pub(super) fn reset_if_due(&mut self) {
        let left_unread = if self.reader == Reader::Current { self.unread().0.len() as u64 } else { 0 };
        if let Some(rare) = self.rare.as_deref_mut().filter(|rare| rare.reliable_size <= self.consumed + left_unread) {
            let assembler = rare.assembler.take().filter(|_| rare.reliable_size > 0);
            *rare =
                Rare { assembler, reset_code: rare.reset_code, reliable_size: rare.reliable_size, ..Rare::default() };
            self.reader = Reader::Reset;
        }
    }
}
