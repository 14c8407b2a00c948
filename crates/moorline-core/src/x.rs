//! Throw-away switches.
#![allow(missing_docs)]
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
pub static X: AtomicU32 = AtomicU32::new(0);
#[inline(always)]
pub fn on(bit: u32) -> bool {
    X.load(Relaxed) >> bit & 1 == 1
}
