//! What each partition tells the others about itself, for the memory budget, admission and balancing.
//!
//! Metrics repeat some of this, but any program can write to those, so no decision reads them.

use crate::memory::networks::LargeNetworks;
use std::sync::Mutex;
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
    /// The part of `held` that was received beyond one stream window for each connection, and keeps no newcomer out.
    pub beyond_windows: Gauge,
    /// The part of `held` for which no stream is ended: floors, waiting datagrams, and sends that our lateness holds back.
    pub spared: Gauge,
    pub large_networks: Mutex<LargeNetworks>,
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
        self.distinct().saturating_sub(self.spared.get())
    }

    /// Those for which newcomers may be refused.
    pub fn in_places(&self) -> u64 {
        self.held.get().saturating_sub(self.beyond_windows.get()).min(self.distinct())
    }

    /// The overlap is kept as a fraction of `held`, so that both shrink together until the next measurement.
    pub fn set_overlap(&self, bytes: u64) {
        let held = u128::from(self.held.get().max(1));
        self.overlap.set(((u128::from(bytes).min(held) << 32) / held) as u64);
    }
}
