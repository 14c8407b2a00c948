//! Received datagrams on their way to a partition.

use moorline_core::driver::BATCH;
use moorline_core::{Ecn, Incoming, Route};
use smallvec::SmallVec;

/// More than any IP packet holds, in an odd number of cache lines.
const COALESCED_SLOT_SIZE: usize = (64 << 10) + 64;
/// Half a megabyte, of which only the pages that are written take memory.
const COALESCED_SLOTS: usize = 8;

#[derive(Debug)]
struct Arrival {
    len: usize,
    /// Less than `len` if the kernel has joined several.
    segment_size: usize,
    route: Route,
    ecn: Ecn,
}

/// A row of equal slots, each for one datagram. It is small enough to stay in the L2 cache.
#[derive(Debug)]
pub struct ReceiveBatch {
    buffer: Vec<u8>,
    slot_size: usize,
    /// How many one call can fill.
    slots: usize,
    /// One for each slot in use: `None` if its datagram was cut short.
    arrivals: Vec<Option<Arrival>>,
}

impl ReceiveBatch {
    /// An empty batch for datagrams of up to `size_max` bytes.
    pub fn new(size_max: usize) -> Self {
        // A datagram that fills its slot counts as cut short. An odd number of cache lines spreads
        // the headers over all the cache's sets.
        let slot_size = ((size_max + 1).div_ceil(64) | 1) * 64;
        Self { buffer: vec![0; BATCH * slot_size], slot_size, slots: BATCH, arrivals: Vec::with_capacity(BATCH) }
    }

    /// An empty batch for what GRO makes of datagrams.
    pub(crate) fn for_coalesced() -> Self {
        let (slot_size, slots) = (COALESCED_SLOT_SIZE, COALESCED_SLOTS);
        Self { buffer: vec![0; slots * slot_size], slot_size, slots, arrivals: Vec::with_capacity(slots) }
    }

    /// Whether the socket may hold more.
    pub(crate) fn is_full(&self) -> bool {
        self.arrivals.len() >= self.slots
    }

    /// The datagrams taken from the socket, whole or not.
    pub fn len(&self) -> usize {
        self.arrivals.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    pub(crate) fn truncated(&self) -> usize {
        self.arrivals.iter().filter(|arrival| arrival.is_none()).count()
    }

    /// Forgets them.
    pub fn clear(&mut self) {
        self.arrivals.clear();
    }

    /// Lends the whole datagrams, if there are any.
    pub fn lend(&mut self, take: &mut dyn FnMut(&mut [Incoming<'_>])) {
        let mut lent = SmallVec::<[Incoming<'_>; BATCH]>::new();
        for (slot, arrival) in self.buffer.chunks_exact_mut(self.slot_size).zip(&self.arrivals) {
            let Some(Arrival { len, segment_size, route, ecn }) = *arrival else { continue };
            let mut rest = Some(&mut slot[..len]);
            while let Some(all) = rest {
                let (bytes, others) = all.split_at_mut(segment_size.min(all.len()));
                rest = Some(others).filter(|others| !others.is_empty());
                lent.push(Incoming { bytes, route, ecn });
                if lent.len() == BATCH {
                    take(&mut lent);
                    lent.clear();
                }
            }
        }
        if !lent.is_empty() {
            take(&mut lent);
        }
    }

    /// Adds a copy of a datagram, growing past one batch if it must.
    pub fn push(&mut self, route: Route, ecn: Ecn, datagram: &[u8]) {
        let (start, len) = (self.len() * self.slot_size, datagram.len().min(self.slot_size));
        self.buffer.resize(self.buffer.len().max(start + self.slot_size), 0);
        self.buffer[start..start + len].copy_from_slice(&datagram[..len]);
        self.commit(len, len, route, ecn);
    }

    pub(crate) fn free_slots(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.buffer[self.arrivals.len() * self.slot_size..].chunks_exact_mut(self.slot_size)
    }

    /// Records what was put in the first free slot.
    pub(crate) fn commit(&mut self, len: usize, segment_size: usize, route: Route, ecn: Ecn) {
        self.arrivals.push((len < self.slot_size).then_some(Arrival { len, segment_size, route, ecn }));
    }
}
