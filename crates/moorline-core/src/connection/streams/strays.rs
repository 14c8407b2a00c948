//! Pieces of a stream that arrived far beyond the rest.
//!
//! Putting one in its place would make us hold the hole before it, which costs the peer nothing: one
//! byte could claim a whole window (RFC 9000 21.7). So it waits here until the hole is small or paid for.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// An offset, and the bytes from there.
type Piece = (u64, Box<[u8]>);

/// Pieces may overlap and repeat.
#[derive(Debug, Default)]
pub(super) struct Strays {
    pieces: BinaryHeap<Reverse<Piece>>,
    bytes: u64,
    end: u64,
}

impl Strays {
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn push(&mut self, offset: u64, data: &[u8]) {
        self.pieces.push(Reverse((offset, data.into())));
        self.bytes += data.len() as u64;
        self.end = self.end.max(offset + data.len() as u64);
    }

    /// Takes the first piece, if it is `wanted`.
    pub fn pop_if(&mut self, wanted: impl FnOnce(u64, &[u8]) -> bool) -> Option<Piece> {
        self.pieces.peek().filter(|Reverse((offset, data))| wanted(*offset, data))?;
        let Reverse(piece) = self.pieces.pop()?;
        self.bytes -= piece.1.len() as u64;
        Some(piece)
    }

    /// Whether one buffer from `start` would take at most twice what the pieces do.
    pub fn fill_half_of_span_from(&self, start: u64) -> bool {
        start + 2 * self.footprint() >= self.end
    }

    pub fn footprint(&self) -> u64 {
        self.bytes + (size_of::<Self>() + self.pieces.capacity() * size_of::<Piece>()) as u64
    }
}
