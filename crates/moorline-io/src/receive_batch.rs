//! Received datagrams on their way to a partition.

use moorline_core::driver::BATCH;
use moorline_core::{Ecn, Incoming, Route};
use smallvec::SmallVec;

#[derive(Debug)]
struct Arrival {
    len: usize,
    route: Route,
    ecn: Ecn,
}

/// A row of equal slots, each for one datagram. It is small enough to stay in the L2 cache.
#[derive(Debug)]
pub struct ReceiveBatch {
    buffer: Vec<u8>,
    slot_size: usize,
    /// One for each slot in use: `None` if its datagram was cut short.
    arrivals: Vec<Option<Arrival>>,
}

impl ReceiveBatch {
    /// An empty batch for datagrams of up to `size_max` bytes.
    pub fn new(size_max: usize) -> Self {
        // A datagram that fills its slot counts as cut short. An odd number of cache lines spreads
        // the headers over all the cache's sets.
        let slot_size = ((size_max + 1).div_ceil(64) | 1) * 64;
        Self { buffer: vec![0; BATCH * slot_size], slot_size, arrivals: Vec::with_capacity(BATCH) }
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
        self.datagrams().collect::<SmallVec<[_; BATCH]>>().chunks_mut(BATCH).for_each(take);
    }

    fn datagrams(&mut self) -> impl Iterator<Item = Incoming<'_>> {
        self.buffer.chunks_exact_mut(self.slot_size).zip(&self.arrivals).filter_map(|(slot, arrival)| {
            arrival.as_ref().map(|&Arrival { len, route, ecn }| Incoming { bytes: &mut slot[..len], route, ecn })
        })
    }

    /// Adds a copy of a datagram, growing past one batch if it must.
    pub fn push(&mut self, route: Route, ecn: Ecn, datagram: &[u8]) {
        let (start, len) = (self.len() * self.slot_size, datagram.len().min(self.slot_size));
        self.buffer.resize(self.buffer.len().max(start + self.slot_size), 0);
        self.buffer[start..start + len].copy_from_slice(&datagram[..len]);
        self.commit(len, route, ecn);
    }

    pub(crate) fn free_slots(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.buffer[self.arrivals.len() * self.slot_size..].chunks_exact_mut(self.slot_size)
    }

    /// Records what was put in the first free slot.
    pub(crate) fn commit(&mut self, len: usize, route: Route, ecn: Ecn) {
        self.arrivals.push((len < self.slot_size).then_some(Arrival { len, route, ecn }));
    }
}
