//! Locking that outlives a panic.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// No update under this crate's locks can be left half done, so a poisoned one is still sound.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn trial(bit: u32) -> bool {
    static X: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("X").map_or(0, |it| it.parse().unwrap()));
    *X & bit != 0
}

thread_local! {
    pub(crate) static ITEMS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) };
}

pub(crate) fn on_item(turn: &crate::Turn<'_>) {
    ITEMS.set(ITEMS.get().wrapping_add(1));
    if trial(2) && crate::runtime::is_in_task() && ITEMS.get() >= if trial(1) { 1 } else { 4 } {
        turn.acknowledge();
    }
}
