//! Out-of-order fragments of a stream that arrived far beyond the reassembly buffer.
//!
//! Placing a fragment in that buffer would allocate the gap before it, which costs the peer nothing: one byte
//! could claim a whole window (RFC 9000 21.7). So a fragment waits here until the gap is small or mostly filled.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// An offset, and the bytes from there.
type Fragment = (u64, Box<[u8]>);

/// Fragments may overlap and repeat.
#[derive(Debug, Default)]
pub(super) struct Fragments {
    heap: BinaryHeap<Reverse<Fragment>>,
    bytes: u64,
    end: u64,
}

impl Fragments {
    pub fn is_empty(&self) -> bool {
        self.heap.is_empty()
    }

    pub fn push(&mut self, offset: u64, data: &[u8]) {
        self.heap.push(Reverse((offset, data.into())));
        self.bytes += data.len() as u64;
        self.end = self.end.max(offset + data.len() as u64);
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.heap.iter().map(|Reverse((offset, data))| (*offset, &**data))
    }

    /// Takes the first fragment, if it is `wanted`.
    pub fn pop_if(&mut self, wanted: impl FnOnce(u64, &[u8]) -> bool) -> Option<Fragment> {
        self.heap.peek().filter(|Reverse((offset, data))| wanted(*offset, data))?;
        let Reverse(fragment) = self.heap.pop()?;
        self.bytes -= fragment.1.len() as u64;
        Some(fragment)
    }

    /// Whether one buffer from `start` would take at most twice what the fragments do.
    pub fn fill_half_of_span_from(&self, start: u64) -> bool {
        start + 2 * self.footprint() >= self.end
    }

    pub fn footprint(&self) -> u64 {
        self.bytes + (size_of::<Self>() + self.heap.capacity() * size_of::<Fragment>()) as u64
    }
}
