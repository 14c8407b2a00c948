//! Received bytes that are out of order or not yet read.

use crate::range_set::RangeSet;
use crate::{Code, TransportError};
use std::ops::Range;

/// More holes than an honest peer can leave in the largest window.
const GAPS_MAX: usize = 4096;

/// Bytes are copied to their place in one buffer, so no packet is pinned, memory never passes the
/// window, and a reader gets one slice.
#[derive(Debug)]
pub(crate) struct Assembler {
    /// The stream offset of `buffer[0]`.
    base: u64,
    read: u64,
    /// Everything before this offset has arrived.
    contiguous: u64,
    beyond: RangeSet,
    buffer: Vec<u8>,
}

impl Assembler {
    pub fn starting_at(offset: u64) -> Self {
        Self { base: offset, read: offset, contiguous: offset, beyond: RangeSet::default(), buffer: Vec::new() }
    }

    /// Returns whether more became readable. The caller has checked the range against its window.
    pub fn insert(&mut self, offset: u64, data: &[u8]) -> Result<bool, TransportError> {
        let end = offset + data.len() as u64;
        let start = offset.max(self.contiguous);
        if end <= start {
            return Ok(false);
        }
        let (from, to) = ((start - self.base) as usize, (end - self.base) as usize);
        if self.buffer.len() < to {
            self.buffer.resize(to, 0);
        }
        self.buffer[from..to].copy_from_slice(&data[(start - offset) as usize..]);
        if start == self.contiguous {
            self.contiguous = self.beyond.absorb(end);
            return Ok(true);
        }
        self.beyond.insert(start..end);
        if self.beyond.len() > GAPS_MAX {
            return Err(Code::PROTOCOL_VIOLATION.because("too many gaps in one stream"));
        }
        Ok(false)
    }

    pub fn readable(&self) -> &[u8] {
        &self.buffer[(self.read - self.base) as usize..(self.contiguous - self.base) as usize]
    }

    pub fn contiguous(&self) -> u64 {
        self.contiguous
    }

    pub fn consume(&mut self, len: usize) {
        self.read += len as u64;
        // Moving the rest only once half is dead keeps the cost per byte constant.
        let dead = (self.read - self.base) as usize;
        if dead > self.buffer.len() / 2 {
            self.buffer.drain(..dead);
            self.buffer.shrink_to(2 * self.buffer.len());
            self.base = self.read;
        }
    }

    /// Bytes held, with the holes and the record of them.
    pub fn held(&self) -> u64 {
        self.base + (self.buffer.len() + self.beyond.len() * size_of::<Range<u64>>()) as u64 - self.read
    }
}
