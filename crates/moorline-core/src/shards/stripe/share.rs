//! How much a gateway's rooms have unconfirmed together. Each such byte may also wait in every copy's log, which nothing
//! else bounds.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A room's publishers wait once the other rooms have one part in so many of the memory budget.
const PARTS: u64 = 32;
/// But any room may have this much, so a stalled shard stops no other. A stripe also shares its count in steps of this, so
/// ordinary traffic writes nothing that other workers read.
const STEP: usize = 4 << 10;

/// One stripe's part of the count. A clone of a new one is another stripe's.
#[derive(Clone)]
pub(in crate::shards) struct Share {
    /// What it has added to `all`.
    added: usize,
    all: Arc<AtomicUsize>,
    others_max: usize,
}

impl Share {
    pub fn new(memory_budget: u64) -> Self {
        Self { added: 0, all: Arc::default(), others_max: (memory_budget / PARTS) as usize }
    }

    pub fn set(&mut self, of_stripe: usize) {
        if of_stripe.abs_diff(self.added) >= STEP {
            self.all.fetch_add(of_stripe.wrapping_sub(std::mem::replace(&mut self.added, of_stripe)), Relaxed);
        }
    }

    /// Whether a room with so much unconfirmed must wait.
    pub fn is_spent(&self, of_room: usize) -> bool {
        of_room >= STEP && self.all.load(Relaxed).saturating_sub(of_room) >= self.others_max
    }
}
