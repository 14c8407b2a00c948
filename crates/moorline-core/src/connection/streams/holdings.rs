//! What a connection's streams hold, whose doing that is, and how they give it up.

use super::{Stream, Streams};
use crate::SendError;

/// How a peer is getting on with the memory that waits for it.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// Memory that only the peer can free, by reading, acknowledging or filling a gap.
    pub waiting: u64,
    /// Unread bytes that may be waiting for the rest of their messages.
    pub unfinished: u64,
    /// The bytes sent and read so far.
    pub moved: u64,
}

impl Streams {
    /// The bytes themselves, without the spare capacity that [`Self::held`] includes.
    pub fn bytes_held(&self) -> u64 {
        self.table.streams().iter().map(|stream| stream.send.held() + stream.receive.held()).sum()
    }

    pub fn pace(&self) -> Pace {
        let mut pace = Pace { waiting: 0, unfinished: 0, moved: self.sent + self.read_elsewhere };
        for stream @ Stream { send, receive, .. } in self.table.streams() {
            // An application that cannot send its answer leaves the next request unread.
            let unread = if stream.is_waiting() { receive.footprint() } else { receive.held_behind_gap() };
            pace.waiting += send.footprint() + unread;
            pace.unfinished += receive.unfinished();
            pace.moved += receive.consumed();
        }
        pace
    }

    /// Whether bytes have waited this long for the peer: to read a stream, or to fill a gap in one.
    pub fn is_held_up_for(&self, now_ms: u32, span_ms: u32) -> bool {
        self.table.streams().iter().any(|stream| {
            let unread = (stream.is_waiting() && stream.send.credit() == 0).then_some(stream.waiting_since);
            unread.into_iter().chain(stream.receive.stuck_since()).any(|since| now_ms.wrapping_sub(since) >= span_ms)
        })
    }

    /// Ends the half that holds the most. Returns false if that cannot be done with an error at both
    /// ends, because the sender may already count its data as delivered.
    pub fn evict_largest(&mut self, code: u64) -> bool {
        let size = |stream: &&Stream| stream.send.footprint().max(stream.receive.footprint());
        let Some(&Stream { id, ref send, ref receive, .. }) = self.table.streams().iter().max_by_key(size) else {
            return false;
        };
        if send.footprint() >= receive.footprint() {
            return self.reset(id, code, SendError::Overflow);
        }
        let evict = |Stream { receive, .. }: &mut Stream| {
            if receive.size_is_final() {
                return false;
            }
            receive.overflow(code);
            true
        };
        self.update(id, evict).unwrap_or(false)
    }
}
