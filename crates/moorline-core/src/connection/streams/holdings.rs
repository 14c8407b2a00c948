//! The memory that streams hold, which end is to blame for it, and eviction.

use super::{Stream, Streams};
use crate::{Instant, MILLISECOND, Micros, SendError, StreamId};
use std::ops::Range;

/// Why memory is held, which selects the bytes that count against a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Held {
    /// Only the peer can free it, by reading and acknowledging.
    ForReader,
    /// It cannot be read until the peer fills a gap.
    BehindGaps,
    /// The application has left it unread, and may be waiting for the rest of a message.
    Unread,
    /// The peer has acknowledged all that was sent on a stream, and given no more credit for this long.
    WithoutCredit { for_ms: u32 },
    /// One gap has been open for this long.
    BehindOldGap { for_ms: u32 },
    /// Slower admission does not shrink it: backlogs, and all that was received, less what waits for us.
    BeyondAdmission { is_late: bool },
}

impl Stream {
    /// Whether only our turns and the path keep it from sending.
    fn waits_to_send(&self, has_connection_credit: bool) -> bool {
        self.is_waiting() && has_connection_credit && !self.send.is_out_of_credit()
    }

    fn unoffered(&self) -> u64 {
        let assembler = self.receive.assembler().filter(|_| self.receive.has_event());
        assembler.map_or(0, |it| it.unoffered_before(u64::MAX))
    }

    /// The bytes that its handler has left until it can send their answer.
    fn unanswered(&self, has_connection_credit: bool) -> u64 {
        let waits = self.awaits_writable() && self.waits_to_send(has_connection_credit);
        if waits { self.receive.unread().0.len() as u64 } else { 0 }
    }

    /// The memory of its sending half and of its receiving half that waits for us. A worker that `is_late` holds sends
    /// back, and its drops leave gaps.
    fn held_for_us(&self, is_late: bool, has_connection_credit: bool) -> (u64, u64) {
        let Self { send, receive, .. } = self;
        // An application that cannot send its answer leaves the next request unread.
        if is_late && self.waits_to_send(has_connection_credit) {
            return (send.footprint(), receive.footprint());
        }
        let waiting = self.unoffered() + if is_late { receive.held_behind_gap() } else { 0 };
        (0, receive.footprint() * waiting / receive.held().max(1))
    }

    fn is_without_credit(&self, for_ms: u32, now_ms: u32) -> bool {
        let has_stopped = self.send.is_out_of_credit() && self.send.held() == self.send.backlog();
        has_stopped && now_ms.wrapping_sub(self.waiting_since) >= for_ms
    }

    /// The bytes of its sending half and of its receiving half.
    fn held(&self, why: Held, now_ms: u32, has_connection_credit: bool) -> (u64, u64) {
        let Self { send, receive, .. } = self;
        let is_older = |since: u32, for_ms| now_ms.wrapping_sub(since) >= for_ms;
        match why {
            // An application that cannot send its answer leaves the next request unread.
            Held::ForReader => (send.footprint(), if self.is_waiting() { receive.footprint() } else { 0 }),
            Held::BehindGaps => (0, receive.held_behind_gap()),
            Held::Unread => (0, receive.unread().0.len() as u64),
            Held::WithoutCredit { for_ms } if self.is_without_credit(for_ms, now_ms) => {
                self.held(Held::ForReader, now_ms, has_connection_credit)
            }
            Held::WithoutCredit { .. } => (0, 0),
            Held::BehindOldGap { for_ms } => {
                (0, receive.stuck_since().filter(|&since| is_older(since, for_ms)).map_or(0, |_| receive.footprint()))
            }
            Held::BeyondAdmission { is_late } => {
                let ours = self.held_for_us(is_late, has_connection_credit);
                (send.backlog().saturating_sub(ours.0), receive.footprint() - ours.1)
            }
        }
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

    pub fn held_for(&self, why: Held, now_ms: u32) -> u64 {
        let has_credit = !self.is_short_of_credit();
        let halves = self.table.streams().iter().map(|stream| stream.held(why, now_ms, has_credit));
        halves.map(|(send, receive)| send + receive).sum()
    }

    /// The memory of the sending halves and of the receiving halves that waits for us.
    pub fn held_for_us(&self, is_late: bool) -> (u64, u64) {
        let has_credit = !self.is_short_of_credit();
        let halves = self.table.streams().iter().map(|stream| stream.held_for_us(is_late, has_credit));
        halves.fold((0, 0), |sum, (send, receive)| (sum.0 + send, sum.1 + receive))
    }

    pub fn received_footprint(&self) -> u64 {
        self.table.streams().iter().map(|stream| stream.receive.footprint()).sum()
    }

    /// The received bytes that wait for our turns, or for a gap's repair.
    pub fn received_backlog(&self, is_late: bool) -> u64 {
        let can_answer = is_late && !self.is_short_of_credit();
        let of = |it: &Stream| it.unoffered().max(it.unanswered(can_answer)) + it.receive.held_behind_gap();
        self.table.streams().iter().map(of).sum()
    }

    /// Whether a frame's bytes would be stored behind such bytes, or behind a gap.
    pub fn adds_to_backlog(&mut self, id: StreamId, offset: u64, len: usize, is_late: bool) -> bool {
        let Some(stream) = self.fetch(id).map(|position| &self.table.streams()[position]) else { return false };
        let receive = &stream.receive;
        let next = receive.consumed() + receive.unread().0.len() as u64;
        let is_behind = (self.offers_pieces && stream.unoffered() > 0)
            || stream.unanswered(is_late && !self.is_short_of_credit()) > 0;
        let fills_hole = receive.assembler().is_some_and(|it| offset + len as u64 <= it.buffer_end());
        len > 0 && receive.is_reading() && !fills_hole && (offset > next || is_behind)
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

    /// Each byte counts half when it is sent, and half when it is acknowledged. Our own budget can stop the first.
    pub fn taken_by_peer(&self) -> u64 {
        let in_flight = self.totals.unacknowledged.wrapping_sub(self.totals.unsent as u32);
        self.sent.saturating_sub(u64::from(in_flight) / 2)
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
        let (now_ms, has_credit) = (self.growth.now_ms, !self.is_short_of_credit());
        let halves = self.table.streams().iter().flat_map(|stream| match (why, stream.held(why, now_ms, has_credit)) {
            // The application decides what becomes of the requests that it can no longer answer.
            (Held::ForReader | Held::WithoutCredit { .. }, (send, receive)) => {
                [(0, false, stream.id), (send + receive, true, stream.id)]
            }
            (_, (send, receive)) => [(receive, false, stream.id), (send, true, stream.id)],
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
