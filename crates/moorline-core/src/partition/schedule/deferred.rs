//! Datagrams that wait unopened for their connection's turn.
//!
//! A socket is first in, first out, so whoever fills it delays everybody. Copying a datagram aside costs a fraction
//! of serving it, and unlike dropping it draws no retransmission.

use crate::connection::{Connection, Context};
use crate::keys::IdContents;
use crate::partition::tuning::DEFERRED_DATAGRAMS_MAX;
use crate::{Ecn, Incoming, Instant, Micros, Route};
use smallvec::SmallVec;

/// A record's length, and the low bits of the earliest time that it can have reached the socket.
const HEADER: usize = 2 * size_of::<u32>();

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
    count: u16,
}

struct Queue {
    /// Back to back, so that a turn reads them from memory in one sweep.
    records: Vec<u8>,
    /// Where the last record starts.
    last: usize,
    runs: SmallVec<[Run; 1]>,
    /// When the oldest was set aside.
    since: Instant,
}

/// One connection's, oldest first.
#[derive(Default)]
pub(crate) struct Deferred(Option<Box<Queue>>);

impl Deferred {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The memory that they take.
    pub(super) fn size(&self) -> usize {
        self.0.as_ref().map_or(0, |queue| size_of::<Queue>() + queue.records.capacity() + size_of_val(&*queue.runs))
    }

    pub(super) fn prefetch(&self) {
        self.0.as_deref().into_iter().for_each(crate::prefetch::prefetch);
    }

    /// Returns false if there was no room, and the newest so far was dropped for it: the latest ACK or probe says all
    /// that earlier ones did, and the oldest data leaves no gap. There is room for those that come within
    /// `span` of the oldest, and always for two.
    pub(super) fn push(&mut self, cx: &Context, datagram: &Incoming<'_>, id: IdContents, span: Micros) -> bool {
        let new = || Box::new(Queue { records: Vec::new(), last: 0, runs: SmallVec::new(), since: cx.now });
        let Queue { records, last, runs, since } = &mut **self.0.get_or_insert_with(new);
        let count: u16 = runs.iter().map(|run| run.count).sum();
        let has_room = count < 2 || (count < DEFERRED_DATAGRAMS_MAX && cx.now - *since < span);
        if let Some(run) = runs.last_mut().filter(|_| !has_room) {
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
        has_room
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
        let (mut start, mut count, own_delay) = (0, 0, cx.own_delay);
        while let Some(run) = queue.runs.first_mut().filter(|_| start == 0 || has_time()) {
            let (route, ecn, id) = run.origin;
            run.count -= 1;
            if run.count == 0 {
                queue.runs.remove(0);
            }
            let (header, rest) = queue.records[start..].split_at_mut(HEADER);
            let len = field(header, 0);
            (start, count) = (start + HEADER + len as usize, count + 1);
            cx.own_delay = age(header, cx.now);
            connection.accounting.work += 1;
            connection.receive(cx, &mut Incoming { bytes: &mut rest[..len as usize], route, ecn }, Some(id));
        }
        cx.own_delay = own_delay;
        if !queue.runs.is_empty() {
            queue.records.drain(..start);
            (queue.last, queue.since) =
                (queue.last - start, queue.since.max(Instant(cx.now.0.saturating_sub(age(&queue.records, cx.now)))));
            self.0 = Some(queue);
        }
        count
    }
}
