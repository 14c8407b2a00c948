//! The memory that streams hold, which end is to blame for it, and eviction.

use super::{Stream, Streams};
use crate::{Instant, MILLISECOND, Micros, SendError, StreamId};
use std::ops::Range;

/// Why memory is held, which selects the bytes that count against a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Held {
    Anyhow,
}

impl Stream {
    fn is_without_credit(&self, for_ms: u32, now_ms: u32) -> bool {
        let has_stopped = self.send.is_out_of_credit() && self.send.held() == self.send.backlog();
        has_stopped && now_ms.wrapping_sub(self.waiting_since) >= for_ms
    }

    /// The bytes of its sending half and of its receiving half.
    fn held(&self, _: Held) -> (u64, u64) {
        (self.send.footprint(), self.receive.footprint())
    }
}

impl Streams {
    /// The bytes themselves, without the spare capacity that [`Self::held`] includes.
    pub fn bytes_held(&self) -> u64 {
        let counted = || self.table.streams().iter().map(|stream| stream.send.held() + stream.receive.held()).sum();
        if self.totals.held > u32::MAX.into() {
            return counted();
        }
        let held = self.totals.unacknowledged.wrapping_add(self.totals.queued).into();
        debug_assert_eq!(held, counted());
        held
    }

    /// Whether the peer has acknowledged all that was sent on the stream, and has given no more credit for `span`.
    pub fn is_without_credit(&self, id: StreamId, span: Micros, now: Instant) -> bool {
        let for_ms = (span / MILLISECOND).try_into().unwrap_or(u32::MAX);
        self.get(id).is_some_and(|stream| stream.is_without_credit(for_ms, (now.0 / MILLISECOND) as u32))
    }

    /// The window that the peer first gave the stream if that has accepted all that its credit allows, and otherwise 0.
    pub fn exhausted_window(&self, id: StreamId) -> u64 {
        let is_exhausted = self.get(id).is_some_and(|it| it.send.wants_admission() && it.send.credit() == 0);
        let kind = if id.initiator() == self.side { id.direction() as usize } else { 2 };
        if is_exhausted { self.peer_terms.window(kind) } else { 0 }
    }

    /// The bytes that the peer has taken so far, by its credit and its acknowledgements.
    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// The bytes sent and read so far.
    pub fn moved(&self) -> u64 {
        self.sent
            + self.read_elsewhere
            + self.table.streams().iter().map(|stream| stream.receive.consumed()).sum::<u64>()
    }

    /// The addresses of the send buffers' chunks, which other connections may hold too.
    pub fn chunk_addresses(&self) -> impl Iterator<Item = Range<usize>> {
        self.table.streams().iter().flat_map(|stream| stream.send.chunk_addresses())
    }

    /// Ends the half that holds the most for that reason, with an error at both ends. Returns false if the connection
    /// must end instead, since the application could read some of the bytes, and only that leaves them readable.
    pub fn evict_largest(&mut self, why: Held, code: u64, spared: &[StreamId]) -> bool {
        let halves = self.table.streams().iter().flat_map(|stream| {
            let (send, receive) = stream.held(why);
            [(receive, false, stream.id), (send, true, stream.id)]
        });
        let halves = halves.filter(|&(_, is_sending, id)| !(is_sending && spared.contains(&id)));
        let Some((1.., is_sending, id)) = halves.max() else { return true };
        if is_sending {
            return self.reset(id, code, SendError::Overflow);
        }
        let evict = |Stream { receive, .. }: &mut Stream| {
            let is_all_behind_gap = receive.held() == receive.held_behind_gap() && receive.held() > 0;
            let can_stop = is_all_behind_gap && !receive.size_is_final();
            if can_stop {
                receive.overflow(code);
            }
            can_stop
        };
        self.update(id, evict).unwrap_or(false)
    }
}
