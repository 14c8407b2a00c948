//! A few emptied buffers, kept for whichever connection needs one next.
//!
//! A quiet connection holds no buffers, so each of its messages needs new ones. An allocator hands out memory that
//! has long left the caches, and these are still there.

use std::cell::RefCell;

/// About one batch of packets.
const KEPT_MAX: usize = 128;

/// Each has room for `CAPACITY` items.
pub(crate) struct Spares<T, const CAPACITY: usize>(RefCell<Vec<Vec<T>>>);

impl<T, const CAPACITY: usize> Spares<T, CAPACITY> {
    pub const fn new() -> Self {
        Self(RefCell::new(Vec::new()))
    }

    pub fn take(&self) -> Vec<T> {
        self.0.borrow_mut().pop().unwrap_or_else(|| Vec::with_capacity(CAPACITY))
    }

    pub fn keep(&self, mut buffer: Vec<T>) {
        let mut kept = self.0.borrow_mut();
        if buffer.capacity() == CAPACITY && kept.len() < KEPT_MAX {
            buffer.clear();
            crate::prefetch::prefetch(buffer.spare_capacity_mut());
            kept.push(buffer);
        }
    }
}
