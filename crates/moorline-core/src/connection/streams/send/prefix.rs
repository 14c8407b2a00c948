//! A reset waits until the peer has the stream's prefix, which is all that it still sends.
//!
//! A browser ignores a stream whose prefix never came. It would not end its own half, and the stream would count against
//! its limit for good. Waiting needs nothing of the peer. One that takes RESET_STREAM_AT is then sent that, so that its
//! transport keeps a prefix that it has acknowledged and its HTTP/3 has yet to read.

use super::{SendBuffer, SendHalf, State};
use crate::connection::recovery::{Delivery, FrameSink, SentFrame};
use crate::connection::streams::Streams;
use crate::cpu::usual::rare;
use crate::wire::{Frame, PREFIX_LEN};
use crate::{SendError, StreamId};
use std::ops::Range;

const END: u64 = PREFIX_LEN as u64;

impl Streams {
    pub fn mark_prefixed(&mut self, id: StreamId) {
        self.update(id, |stream| stream.send.marks.set_prefixed(true));
    }

    /// Comes before a reset. Returns whether the prefix must go first, for which it takes any credit that is lacking.
    /// A peer that has stopped the stream knows of it, and one that gives no credit cannot be told.
    pub(in crate::connection::streams) fn reserve_prefix(&mut self, id: StreamId, cause: &SendError) -> bool {
        let Some(send) = self.get(id).map(|stream| &stream.send).filter(|send| send.marks.is_prefixed()) else {
            return false;
        };
        let is_owed = send.is_live() && send.written() - send.held() < END && !matches!(cause, SendError::Stopped(_));
        let lacking = END.saturating_sub(send.accepted);
        let has_credit = send.limit >= END && self.quota.taken() + lacking <= self.send_limit;
        if is_owed && has_credit {
            self.quota.take(|_| lacking);
        }
        is_owed && has_credit
    }
}

impl SendHalf {
    /// Follows the reset. A prefix that is owed counts as sent from now on, since it leaves as a control frame.
    pub(in crate::connection::streams) fn set_prefix_owed(&mut self, is_owed: bool) {
        self.marks.set_prefixed(is_owed);
        if is_owed && self.sent < END {
            (self.sent, self.accepted, self.buffer) = (END, END, SendBuffer::starting_at(self.written().max(END)));
        }
    }

    /// Takes the place of the RESET_STREAM, and of its delivery. Returns false if that may go.
    pub(super) fn write_prefix(&mut self, stream: StreamId, sink: &mut FrameSink<'_>) -> bool {
        let Some(framing) = sink.framing.filter(|_| self.marks.is_prefixed()) else { return false };
        let (offset, data, fin) = (0, &framing.stream_prefixes[stream.direction() as usize], false);
        if sink.put(
            Frame::Stream { stream, offset, data, fin },
            SentFrame::Stream { stream, offset, len: END as u16, fin },
        ) {
            self.state = State::Reset(Delivery::Sent);
        }
        true
    }

    pub(super) fn reset_frame(&self, stream: StreamId, keeps_prefix: bool) -> Option<Frame<'static>> {
        let (&(code, ref cause), final_size) = (self.rare.as_ref()?.reset.as_deref()?, self.sent);
        // In these cases the prefix may never have arrived.
        let is_excepted = final_size < END || matches!(cause, SendError::Stopped(_));
        Some(match keeps_prefix && !is_excepted {
            true => Frame::ResetStreamAt { stream, code, final_size, reliable_size: END },
            false => Frame::ResetStream { stream, code, final_size },
        })
    }

    #[inline]
    pub(super) fn on_prefix_acked_or_lost(&mut self, range: &Range<u64>, acked: bool) {
        if rare!(self.marks.is_prefixed())
            && matches!(self.state, State::Reset(_))
            && range.start == 0
            && range.end >= END
        {
            self.marks.set_prefixed(!acked);
            self.state = State::Reset(Delivery::Unsent);
        }
    }
}
