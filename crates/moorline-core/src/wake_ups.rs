//! Waking the tasks that wait on streams, in a way that lets a driver make all of a step's wake-ups at once.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Waker;

thread_local! {
    /// `None` unless this thread is in [`gather_wake_ups`].
    static GATHERED: RefCell<Option<Vec<Waker>>> = const { RefCell::new(None) };
}

/// Wakes the task, or leaves that to the caller of [`gather_wake_ups`].
pub fn wake_task(waker: Waker) {
    let mut waker = Some(waker);
    _ = GATHERED.try_with(|gathered| gathered.borrow_mut().as_mut().map(|gathered| gathered.extend(waker.take())));
    waker.into_iter().for_each(wake_now);
}

/// A waker is the application's code. Its panic must not cost the tasks after it their wake-ups.
pub fn wake_now(waker: Waker) {
    _ = catch_unwind(AssertUnwindSafe(|| waker.wake()));
}

/// Runs `step`, which must not panic. The tasks that it would wake are added to `wakers`, for the caller to wake.
pub fn gather_wake_ups<T>(wakers: &mut Vec<Waker>, step: impl FnOnce() -> T) -> T {
    let outer = GATHERED.replace(Some(std::mem::take(wakers)));
    let outcome = step();
    *wakers = GATHERED.replace(outer).unwrap_or_default();
    outcome
}
