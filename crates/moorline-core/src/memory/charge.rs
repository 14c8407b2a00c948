//! The application's own memory, counted against the endpoint's budget.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Bytes that count against an endpoint's memory budget until this is dropped. See [`crate::Turn::charge`].
#[derive(Debug)]
pub struct Charge {
    bytes: u64,
    total: Arc<AtomicU64>,
}

impl Charge {
    pub(crate) fn new(total: &Arc<AtomicU64>, bytes: u64) -> Self {
        total.fetch_add(bytes, Relaxed);
        Self { bytes, total: total.clone() }
    }

    pub(crate) fn resize(&mut self, bytes: usize) {
        self.total.fetch_add((bytes as u64).wrapping_sub(std::mem::replace(&mut self.bytes, bytes as u64)), Relaxed);
    }

    /// Gives back up to `bytes`.
    pub fn reduce(&mut self, bytes: usize) {
        let freed = self.bytes.min(bytes as u64);
        self.bytes -= freed;
        self.total.fetch_sub(freed, Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}
