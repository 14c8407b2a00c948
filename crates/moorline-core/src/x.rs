#![allow(missing_docs)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static BITS: AtomicU64 = AtomicU64::new(0);
static ENV: std::sync::LazyLock<[u64;2]> = std::sync::LazyLock::new(|| ["XON","XSW"].map(|n| std::env::var(n).map_or(0, |v| v.parse().unwrap())));
pub fn tick(us: u64) { let h = (us >> 15).wrapping_mul(0x9E3779B97F4A7C15) >> 29; BITS.store(h.wrapping_mul(h) >> 24 & ENV[1] | ENV[0], Relaxed) }
#[inline(always)]
pub fn on(bit: u32) -> bool { BITS.load(Relaxed) >> bit & 1 == 1 }
