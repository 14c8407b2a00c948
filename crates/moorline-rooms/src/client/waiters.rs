//! Tasks that wait for a change.

use moorline_core::driver::wake_task;
use smallvec::SmallVec;
use std::future::poll_fn;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};

/// Take it out from under its lock before waking it, since a waker may run its task at once.
///
/// Each waker has the address of the [`Wait`] that will remove it, or 0.
#[derive(Default)]
pub(super) struct Waiters(SmallVec<[(usize, Waker); 1]>);

impl Waiters {
    /// For a caller that cannot say when it stops waiting. Its waker stays until the next change.
    pub fn add(&mut self, waker: &Waker) {
        if !self.0.iter().any(|(key, known)| *key == 0 && known.will_wake(waker)) {
            self.0.push((0, waker.clone()));
        }
    }

    fn remove(&mut self, key: usize) -> Option<Waker> {
        Some(self.0.swap_remove(self.0.iter().rposition(|entry| entry.0 == key)?).1)
    }

    pub fn wake(self) {
        self.0.into_iter().for_each(|(_, waker)| wake_task(waker));
    }
}

/// Waits among `state`'s `waiters` until `check` gives something. A wait that is cancelled leaves no waker behind.
pub(super) async fn wait<S, R>(
    state: &Mutex<S>,
    waiters: fn(&mut S) -> &mut Waiters,
    mut check: impl FnMut(&S) -> Option<R>,
) -> R {
    let mut wait = Wait { state, waiters, key: None };
    poll_fn(|context| {
        let mut state = lock(state);
        let (earlier, outcome) = (wait.key.take().map(|key| waiters(&mut state).remove(key)), check(&state));
        if outcome.is_none() {
            let key = std::ptr::from_ref(&wait).addr();
            wait.key = Some(key);
            waiters(&mut state).0.push((key, context.waker().clone()));
        }
        drop((state, earlier));
        outcome.map_or(Poll::Pending, Poll::Ready)
    })
    .await
}

struct Wait<'a, S> {
    state: &'a Mutex<S>,
    waiters: fn(&mut S) -> &mut Waiters,
    key: Option<usize>,
}

impl<S> Drop for Wait<'_, S> {
    fn drop(&mut self) {
        // The waker is dropped after the lock, since that may end its task.
        drop(self.key.map(|key| (self.waiters)(&mut lock(self.state)).remove(key)));
    }
}

/// No application's code runs under these locks, so a panic leaves nothing half done.
pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
