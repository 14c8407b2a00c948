//! Buffers for records. They are used again, since a fresh one may cost a page fault of 10 ms in the freeze.

use std::cell::RefCell;

/// What a worker copies between two rounds: about 100 connections.
pub(super) const PIECE_LEN: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Pieces(RefCell<Vec<Vec<u8>>>);

impl Pieces {
    pub fn take(&self) -> Vec<u8> {
        self.0.borrow_mut().pop().unwrap_or_else(|| Vec::with_capacity(2 * PIECE_LEN))
    }

    pub fn put_back(&self, mut piece: Vec<u8>) {
        wipe(&mut piece);
        if piece.capacity() >= PIECE_LEN {
            self.0.borrow_mut().push(piece);
        }
    }
}

/// Records hold keys. `Zeroizing` writes byte by byte, which would lengthen the freeze.
pub(super) fn wipe(records: &mut Vec<u8>) {
    records.fill(0);
    std::hint::black_box(records).clear();
}
