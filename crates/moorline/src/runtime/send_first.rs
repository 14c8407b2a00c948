//! Sending a batch's first answers ahead of the rest, where a worker shares its only thread with the tasks.
//!
//! Otherwise a whole batch is answered in one go, and then by the peer in one go, so that each end sleeps while the other works.
//! A batch is split at most once, so a large one keeps nearly all that it gains by its size (`journal/handles-overlap.md`).

use moorline_core::driver::{gather_wake_ups, wake_now};
use std::cell::Cell;
use std::task::Waker;

/// So many short requests are about as much work as the round that sends them.
const TASKS: usize = 4;

thread_local! {
    /// The worker that has received a batch, and waits for this thread's other tasks to answer it.
    static WAITING: Cell<Option<Waker>> = const { Cell::new(None) };
}

/// Returns whether a worker now runs ahead of the caller, if that yields.
pub(crate) fn let_worker_send() -> bool {
    WAITING.try_with(Cell::take).ok().flatten().map(Waker::wake).is_some()
}

pub(super) fn set_waiting(worker: Option<&Waker>) {
    _ = WAITING.try_with(|waiting| waiting.set(worker.cloned()));
}

/// The tasks of a batch that are woken only once the first have been answered. Dropping it wakes them too.
#[derive(Default)]
pub(super) struct LaterTasks(Vec<Waker>);

impl LaterTasks {
    /// Runs a step that receives. If that wakes many tasks, it keeps all but the first.
    pub fn split<T>(&mut self, step: impl FnOnce() -> T) -> T {
        let outcome = gather_wake_ups(&mut self.0, step);
        let first = if self.0.len() < 2 * TASKS { self.0.len() } else { TASKS };
        self.0.drain(..first).for_each(wake_now);
        outcome
    }

    pub fn wake(&mut self) {
        self.0.drain(..).for_each(wake_now);
    }
}

impl Drop for LaterTasks {
    fn drop(&mut self) {
        self.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use moorline_core::driver::wake_task;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl std::task::Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn only_a_large_batch_is_split_and_a_drop_wakes_its_rest() {
        for (tasks, first) in [(1, 1), (2 * TASKS - 1, 2 * TASKS - 1), (2 * TASKS, TASKS), (1000, TASKS)] {
            let (mut rearguard, wakes) = (LaterTasks::default(), Arc::new(Wakes::default()));
            rearguard.split(|| (0..tasks).for_each(|_| wake_task(wakes.clone().into())));
            assert_eq!(wakes.0.load(Relaxed), first);
            drop(rearguard);
            assert_eq!(wakes.0.load(Relaxed), tasks);
        }
    }
}
