//! What each partition tells the others about itself, for the memory budget, admission and balancing.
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
    /// The sum of its connections' buffers, with shared bytes counted for each holder.
    pub held: Gauge,
    /// The part of `held` that is counted more than once, as a fraction of 2^32.
    overlap: Gauge,
    /// The part of `held` that has long been unread, beyond one stream window for each connection.
    pub hoarded: Gauge,
    /// The part of `held` that waits for the partition itself, and for which no stream is ended.
    pub own_backlog: Gauge,
    /// How busy it is, in thousandths of its time. Work that waits takes this past 1,000.
    pub load_permille: Gauge,
    /// The instant at which its last stall ended.
    pub resumed_at: Gauge,
    /// From its [`Tally`](crate::connection::Tally).
    pub acked: Gauge,
    pub missed: Gauge,
}

impl Usage {
    /// The bytes of its connections that count against the budget.
    pub fn distinct(&self) -> u64 {
        let held = self.held.get();
        held - ((u128::from(held) * u128::from(self.overlap.get())) >> 32) as u64
    }

    /// Those for which streams may be ended.
    pub fn blamed(&self) -> u64 {
        self.distinct().saturating_sub(self.own_backlog.get())
    }

    /// The overlap is kept as a fraction of `held`, so that both shrink together until the next measurement.
    pub fn set_overlap(&self, bytes: u64) {
        let held = u128::from(self.held.get().max(1));
        self.overlap.set(((u128::from(bytes).min(held) << 32) / held) as u64);
    }
}
