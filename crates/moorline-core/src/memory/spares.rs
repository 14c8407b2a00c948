//! A few emptied buffers, kept for whichever connection needs one next.
//!
//! A quiet connection holds no buffers, so each of its messages needs new ones. An allocator hands out memory that
//! has long left the caches, and these are still there.

use std::cell::RefCell;
use std::thread::LocalKey;

/// About one batch of packets.
const KEPT_MAX: usize = 128;

/// One thread's, each with room for `CAPACITY` items. A thread that is ending may have dropped them already.
pub(crate) struct Spares<T, const CAPACITY: usize>(RefCell<Vec<Vec<T>>>);

impl<T, const CAPACITY: usize> Spares<T, CAPACITY> {
    pub const fn new() -> Self {
        Self(RefCell::new(Vec::new()))
    }

    pub fn take(spares: &'static LocalKey<Self>) -> Vec<T> {
        let spare = spares.try_with(|Self(kept)| kept.borrow_mut().pop());
        spare.ok().flatten().unwrap_or_else(|| Vec::with_capacity(CAPACITY))
    }

    pub fn keep(spares: &'static LocalKey<Self>, mut buffer: Vec<T>) {
        _ = spares.try_with(|Self(kept)| {
            let mut kept = kept.borrow_mut();
            if buffer.capacity() == CAPACITY && kept.len() < KEPT_MAX {
                buffer.clear();
                crate::cpu::prefetch::prefetch(buffer.spare_capacity_mut());
                kept.push(buffer);
            }
        });
    }
}
