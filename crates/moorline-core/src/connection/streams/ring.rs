//! The newest bytes that a stream has written, in a buffer that it has only while it holds any.
//!
//! An ACK moves an index and touches no byte. An emptied buffer goes to its thread's stock, from which the next stream
//! that writes takes it, so a steady load allocates nothing.

use crate::cpu::prefetch::{prefetch, prefetch_after};
use std::cell::RefCell;

/// Most of a quiet connection's messages fit this.
const CAPACITY_MIN: usize = 256;
pub(super) const CAPACITY_MAX: usize = 16 << 10;
/// The stock has the powers of two between those.
const SIZES: usize = (CAPACITY_MAX / CAPACITY_MIN).ilog2() as usize + 1;
/// Of each size, a thread keeps this many bytes.
const STOCK_MAX: usize = 256 << 10;

thread_local! {
    /// A thread that is ending may have dropped it already.
    static STOCK: RefCell<[Vec<Box<[u8]>>; SIZES]> = const { RefCell::new([const { Vec::new() }; SIZES]) };
}

fn size_index(capacity: usize) -> usize {
    (capacity / CAPACITY_MIN).trailing_zeros() as usize
}

fn take(capacity: usize) -> Box<[u8]> {
    let spare = STOCK.try_with(|stock| stock.borrow_mut()[size_index(capacity)].pop());
    spare.ok().flatten().unwrap_or_else(|| vec![0; capacity].into())
}

fn keep(buffer: Box<[u8]>) {
    if buffer.len() < CAPACITY_MIN || !buffer.len().is_power_of_two() {
        return;
    }
    _ = STOCK.try_with(|stock| {
        let spares = &mut stock.borrow_mut()[size_index(buffer.len())];
        if spares.len() * buffer.len() < STOCK_MAX {
            buffer.first_chunk::<CAPACITY_MIN>().into_iter().for_each(prefetch);
            spares.push(buffer);
        }
    });
}

#[derive(Debug, Default)]
pub(super) struct Ring {
    buffer: Box<[u8]>,
    /// Where the oldest byte is.
    head: u16,
    len: u16,
    /// What it held after its last write, and so will probably hold again.
    last_len: u16,
}

impl Ring {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len.into()
    }

    #[inline(always)]
    pub fn capacity(&self) -> usize {
        self.buffer.len()
    }

    #[inline(always)]
    fn index(&self, skipped: usize) -> usize {
        let at = usize::from(self.head) + skipped;
        at.checked_sub(self.capacity()).unwrap_or(at)
    }

    /// The place of the next message.
    pub fn prefetch(&self) {
        if self.len > 0 {
            prefetch_after(&self.buffer[..self.index(self.len())], CAPACITY_MIN);
        }
    }

    /// It must then hold no more than [`CAPACITY_MAX`].
    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8]) {
        let len = self.len() + bytes.len();
        if len > self.capacity() {
            // It fills from one ACK to the next, so half as much room does for most of that time.
            self.refit(len.max(usize::from(self.last_len) / 2));
        }
        let at = self.index(self.len());
        match self.buffer.get_mut(at..at + bytes.len()) {
            Some(place) => place.copy_from_slice(bytes),
            None => self.write_around(at, bytes),
        }
        (self.len, self.last_len) = (len as u16, len as u16);
    }

    #[cold]
    fn write_around(&mut self, at: usize, bytes: &[u8]) {
        let (first, second) = bytes.split_at(self.capacity() - at);
        self.buffer[at..].copy_from_slice(first);
        self.buffer[..second.len()].copy_from_slice(second);
    }

    #[inline(never)]
    fn refit(&mut self, room: usize) {
        keep(self.move_into(take(room.max(CAPACITY_MIN).next_power_of_two())));
    }

    /// Makes room for bytes that may stay for long, and so have no use for the stock.
    pub fn move_for_long(&mut self, capacity: usize) {
        self.move_into(vec![0; capacity].into());
    }

    /// Returns the old buffer.
    #[inline(always)]
    fn move_into(&mut self, mut buffer: Box<[u8]>) -> Box<[u8]> {
        if self.len > 0 {
            self.copy(0, &mut buffer[..self.len()]);
        }
        self.head = 0;
        std::mem::replace(&mut self.buffer, buffer)
    }

    /// A stream that is never quite acknowledged would otherwise keep the room of its largest burst.
    pub fn is_oversized(&self) -> bool {
        self.capacity() > (4 * usize::from(self.last_len)).max(CAPACITY_MIN)
    }

    pub fn shrink(&mut self) {
        self.refit(self.last_len.into());
    }

    /// Fills `into` with the bytes after the first `skipped`.
    #[inline(always)]
    pub fn copy(&self, skipped: usize, into: &mut [u8]) {
        // The rest of the buffer has other connections' old bytes.
        assert!(skipped <= self.len() && into.len() <= self.len() - skipped, "these bytes are not held");
        let at = self.index(skipped);
        match self.buffer.get(at..at + into.len()) {
            Some(bytes) => into.copy_from_slice(bytes),
            None => self.copy_around(at, into),
        }
    }

    #[cold]
    fn copy_around(&self, at: usize, into: &mut [u8]) {
        let (first, second) = into.split_at_mut(self.capacity() - at);
        first.copy_from_slice(&self.buffer[at..]);
        second.copy_from_slice(&self.buffer[..second.len()]);
    }

    pub fn as_slices(&self) -> [&[u8]; 2] {
        let (second, first) = self.buffer.split_at(self.index(0));
        let first = &first[..first.len().min(self.len())];
        [first, &second[..self.len() - first.len()]]
    }

    /// Drops all but the newest `len` bytes.
    #[inline(always)]
    pub fn keep_last(&mut self, len: u64) {
        if len >= self.len.into() {
            return;
        }
        (self.head, self.len) = (self.index(self.len() - len as usize) as u16, len as u16);
        if len == 0 {
            self.head = 0;
            keep(std::mem::take(&mut self.buffer));
        }
    }
}
