//! Tasks that wait for a change.

use moorline_core::driver::wake_task;
use smallvec::SmallVec;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::Waker;

/// Take it out from under its lock before waking it, since a waker may run its task at once.
#[derive(Default)]
pub(super) struct Waiters(SmallVec<[Waker; 1]>);

impl Waiters {
    pub fn add(&mut self, waker: &Waker) {
        if !self.0.iter().any(|known| known.will_wake(waker)) {
            self.0.push(waker.clone());
        }
    }

    pub fn wake(self) {
        self.0.into_iter().for_each(wake_task);
    }
}

/// No application's code runs under these locks, so a panic leaves nothing half done.
pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
