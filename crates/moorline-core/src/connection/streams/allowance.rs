//! Rule 3: how many more bytes a connection may accept, shared with writers on other threads.

use crate::sync::AtomicU64;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// How many bytes may have been accepted in all, over the connection's life.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ceiling {
    pub small: u64,
    /// Lower, so that a bulk transfer always leaves room for a message.
    pub bulk: u64,
}

/// Bytes on offer to other threads. The numbers carry no other data, so they need no ordering.
#[derive(Debug)]
pub(crate) struct Offer {
    available: AtomicU64,
    /// The part that only small writes may take.
    kept_back: AtomicU64,
}

impl Offer {
    /// Reserves up to `wanted` bytes.
    pub fn take(&self, wanted: u64, small: bool) -> u64 {
        let kept_back = if small { 0 } else { self.kept_back.load(Relaxed) };
        let share = |available: u64| wanted.min(available.saturating_sub(kept_back));
        let reserve = |available| Some(share(available)).filter(|&share| share > 0).map(|share| available - share);
        self.available.fetch_update(Relaxed, Relaxed, reserve).map_or(0, share)
    }
}

/// The owner's side.
#[derive(Debug, Default)]
pub(crate) struct Allowance {
    /// Bytes accepted, reserved by other threads, or on offer to them.
    granted: u64,
    offer: Option<Arc<Offer>>,
}

impl Allowance {
    pub fn share(&mut self) -> Arc<Offer> {
        let new = || Arc::new(Offer { available: AtomicU64::new(0), kept_back: AtomicU64::new(0) });
        self.offer.get_or_insert_with(new).clone()
    }

    pub fn is_shared(&self) -> bool {
        self.offer.is_some()
    }

    /// Bytes accepted or reserved.
    pub fn taken(&self) -> u64 {
        self.granted - self.offer.as_ref().map_or(0, |offer| offer.available.load(Relaxed))
    }

    /// Withdraws what is on offer.
    pub fn reclaim(&mut self) {
        if let Some(offer) = &self.offer {
            self.granted -= offer.available.swap(0, Relaxed);
        }
    }

    /// Takes up to `wanted` bytes for the owner's own use.
    pub fn take(&mut self, wanted: u64, ceiling: u64) -> u64 {
        self.reclaim();
        let taken = wanted.min(ceiling.saturating_sub(self.granted));
        self.granted += taken;
        taken
    }

    /// Bytes that were taken will never be sent.
    pub fn refund(&mut self, len: u64) {
        self.granted -= len;
    }

    /// Puts everything up to the ceiling on offer.
    pub fn publish(&mut self, ceiling: Ceiling) {
        if ceiling.small < self.granted {
            self.reclaim();
        }
        let Some(offer) = &self.offer else { return };
        offer.kept_back.store(ceiling.small - ceiling.bulk, Relaxed);
        if ceiling.small > self.granted {
            offer.available.fetch_add(ceiling.small - self.granted, Relaxed);
            self.granted = ceiling.small;
        }
    }
}
