//! Holding back reads through `AsyncRead` just before a freeze.
//!
//! A busy server always has a task between such a read and its `save`, which may need the network to get there. So no
//! more begin, and their bytes pass as unread.

use crate::sync::lock;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::Waker;

#[derive(Default)]
pub(super) struct HeldReaders {
    is_holding: AtomicBool,
    waiting: Mutex<Vec<Waker>>,
}

impl HeldReaders {
    pub fn set_holding(&self, is_holding: bool) {
        self.is_holding.store(is_holding, SeqCst);
        let waiting = std::mem::take(&mut *lock(&self.waiting));
        waiting.into_iter().for_each(Waker::wake);
    }

    /// After `true` the task is woken when the hold ends.
    #[cfg(feature = "tokio")]
    pub fn hold_back(&self, waker: &Waker, is_saved: impl FnOnce() -> bool) -> bool {
        if !self.is_holding.load(SeqCst) || !is_saved() {
            return false;
        }
        let mut waiting = lock(&self.waiting);
        self.is_holding.load(SeqCst).then(|| waiting.push(waker.clone())).is_some()
    }
}
