//! Datagrams that wait unopened for their connection's turn.
//!
//! A socket is first in, first out, so whoever fills it delays everybody. Copying a datagram aside costs a fraction
//! of serving it, and unlike dropping it draws no retransmission.

use crate::connection::{Connection, Context, OwnedDatagram};
use crate::keys::IdContents;
use crate::partition::tuning::{DEFERRED_FEW, HEAVY_ROUND, OVERDUE, SLICE};
use crate::{Ecn, Incoming, Instant, Micros, Route};
use smallvec::SmallVec;

/// A record's length, and the low bits of the earliest time that it can have reached the socket.
const HEADER: usize = 2 * size_of::<u32>();
/// Bounds the work on a peer whose every datagram differs from the last.
const RUNS_MAX: usize = 64;

fn field(header: &[u8], index: usize) -> u32 {
    u32::from_ne_bytes(header.as_chunks().0[index])
}

/// The clocks of two partitions may differ a little.
fn age(header: &[u8], now: Instant) -> Micros {
    (now.0 as u32).wrapping_sub(field(header, 1)).cast_signed().max(0) as Micros
}

/// What consecutive datagrams have in common, and how many they are.
struct Run {
    origin: (Route, Ecn, IdContents),
    count: usize,
}

#[derive(Default)]
struct Queue {
    /// Back to back, so that a turn reads them from memory in one sweep.
    records: Vec<u8>,
    /// Where the first record starts, and the last.
    first: usize,
    last: usize,
    count: usize,
    runs: SmallVec<[Run; 1]>,
    /// When the oldest was set aside.
    since: Instant,
    /// The oldest had already waited out a stall of the worker.
    is_stale: bool,
    /// The newest found no room, and stays only until the next comes.
    is_last_spare: bool,
    /// The size of the largest that has found room since the last turn.
    largest: usize,
    /// The last turn in a long round left some.
    is_left_over: bool,
}

/// How much of a flow's demand may wait. There is always room for two datagrams.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub datagrams: usize,
    /// Counted from the oldest. The first few stay however far apart they come.
    pub span: Micros,
}

/// One connection's, oldest first.
#[derive(Default)]
pub(crate) struct Deferred(Option<Box<Queue>>);

impl Deferred {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub(super) fn last_route(&self) -> Option<Route> {
        Some(self.0.as_ref()?.runs.last()?.origin.0)
    }

    /// The memory that they take.
    pub(super) fn size(&self) -> usize {
        self.0.as_ref().map_or(0, |queue| size_of::<Queue>() + queue.records.capacity() + size_of_val(&*queue.runs))
    }

    pub(super) fn prefetch(&self) {
        self.0.as_deref().into_iter().for_each(crate::prefetch::prefetch);
    }

    /// How long a turn may spend on them. After a stall it takes them all if it can, since an ACK of any but the newest
    /// would stretch the peer's round trip.
    pub(super) fn time_allowed(&self) -> Micros {
        if self.0.as_ref().is_some_and(|queue| queue.is_stale) { OVERDUE } else { SLICE }
    }

    /// Returns false if there was no room, and the newest so far was dropped for it: the latest ACK or probe says all
    /// that earlier ones did, and the oldest data leaves no gap.
    pub(super) fn push(&mut self, cx: &Context, datagram: &Incoming<'_>, id: IdContents, room: Room) -> bool {
        // A socket that is merely behind must not make turns longer, which would put it further behind.
        let is_stale = || cx.own_delay > HEAVY_ROUND / 2 && cx.now - cx.resumed_at < HEAVY_ROUND;
        let new = || Box::new(Queue { since: cx.now, is_stale: is_stale(), ..Queue::default() });
        let Queue { records, last, count, runs, since, largest, is_last_spare, .. } =
            &mut **self.0.get_or_insert_with(new);
        let is_modest = *count < DEFERRED_FEW || cx.now - *since < room.span;
        let has_room = *count == 0 || (*count < room.datagrams && is_modest && runs.len() < RUNS_MAX);
        // A peer that paces sends its repairs late in a long round. They gather many messages, which shows in their size.
        let stays = has_room || datagram.bytes.len() > 2 * *largest;
        *largest = if stays { datagram.bytes.len().max(*largest) } else { *largest };
        let replaces = std::mem::replace(is_last_spare, !stays) && !has_room;
        *count += usize::from(!replaces);
        if let Some(run) = runs.last_mut().filter(|_| replaces) {
            records.truncate(*last);
            run.count -= 1;
            runs.retain(|run| run.count > 0);
        }
        let origin = (datagram.route, datagram.ecn, id);
        match runs.last_mut() {
            Some(run) if run.origin == origin => run.count += 1,
            _ => runs.push(Run { origin, count: 1 }),
        }
        let header = [datagram.bytes.len() as u32, cx.now.0.saturating_sub(cx.own_delay) as u32].map(u32::to_ne_bytes);
        *last = records.len();
        records.reserve(HEADER + datagram.bytes.len());
        records.extend_from_slice(header.as_flattened());
        records.extend_from_slice(datagram.bytes);
        !replaces
    }

    /// Makes room for new ones after a turn that left some. They are kept once, since dropping them makes a gap that
    /// takes a round to repair. The second time only the newest is. Returns how many were dropped.
    pub(super) fn reopen(&mut self, now: Instant) -> u64 {
        let Some(queue) = self.0.as_deref_mut() else { return 0 };
        (queue.since, queue.is_left_over) = (now, !queue.is_left_over);
        if queue.is_left_over { 0 } else { self.keep_newest() }
    }

    /// Returns how many were dropped.
    pub(super) fn keep_newest(&mut self) -> u64 {
        let Some(queue) = self.0.as_deref_mut() else { return 0 };
        queue.runs.drain(..queue.runs.len() - 1);
        (queue.first, queue.runs[0].count) = (queue.last, 1);
        std::mem::replace(&mut queue.count, 1) as u64 - 1
    }

    pub(super) fn unpack(self, into: &mut Vec<OwnedDatagram>) {
        let Some(queue) = self.0 else { return };
        let mut rest = &queue.records[queue.first..];
        for (route, ecn, _) in queue.runs.iter().flat_map(|run| std::iter::repeat_n(run.origin, run.count)) {
            let bytes;
            (bytes, rest) = rest[HEADER..].split_at(field(rest, 0) as usize);
            into.push(OwnedDatagram { bytes: bytes.to_vec(), route, ecn });
        }
    }

    /// Gives their connection the oldest, and more for as long as it `has_time`. Returns how many. After a
    /// panic none is left.
    pub(super) fn deliver(
        &mut self,
        connection: &mut Connection,
        cx: &mut Context,
        mut has_time: impl FnMut() -> bool,
    ) -> u32 {
        let Some(mut queue) = self.0.take() else { return 0 };
        let (count, own_delay) = (queue.count, cx.own_delay);
        while queue.count == count || (queue.count > 0 && has_time()) {
            let (route, ecn, id) = queue.runs[0].origin;
            (queue.count, queue.runs[0].count) = (queue.count - 1, queue.runs[0].count - 1);
            if queue.runs[0].count == 0 {
                queue.runs.remove(0);
            }
            let (header, rest) = queue.records[queue.first..].split_at_mut(HEADER);
            let len = field(header, 0) as usize;
            queue.first += HEADER + len;
            cx.own_delay = age(header, cx.now);
            connection.accounting.work += 1;
            connection.receive(cx, &mut Incoming { bytes: &mut rest[..len], route, ecn }, Some(id));
            // Bytes that joined unread ones are offered now, or one call would get more than a turn has time for.
            connection.offer_pending(cx);
        }
        cx.own_delay = own_delay;
        let delivered = count - queue.count;
        if queue.count > 0 {
            let arrived = Instant(cx.now.0.saturating_sub(age(&queue.records[queue.first..], cx.now)));
            (queue.since, queue.is_stale, queue.largest) = (queue.since.max(arrived), false, 0);
            if 2 * queue.first > queue.records.len() {
                queue.records.drain(..queue.first);
                (queue.first, queue.last) = (0, queue.last - queue.first);
            }
            self.0 = Some(queue);
        }
        delivered as u32
    }
}
