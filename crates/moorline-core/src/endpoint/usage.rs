//! What each partition tells the others about itself, for the memory budget and for balancing.
//!
//! Metrics repeat some of this, but any program can write to those, so no decision reads them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A figure that one partition writes and any thread reads.
#[derive(Default)]
pub(crate) struct Gauge(AtomicU64);

impl Gauge {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }
}

#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Usage {
    pub connections: Gauge,
    /// The bytes of its connections that count against the budget.
    pub held: Gauge,
    /// How busy it is, in thousandths of its time. Work that waits takes this past 1,000.
    pub load_permille: Gauge,
}
