//! How a worker wakes the tasks that wait on its connections.
//!
//! Waking a task from outside its runtime is a system call, and often a switch of threads, for one message. So a worker with a
//! crowd gathers each step's wakers and starts a *courier*, a task that wakes them from inside. The worker wakes
//! what the courier has not taken by the next round, so no task depends on that runtime (`journal/handles-speed.md`).

use crate::sync::lock;
use moorline_core::driver::{Next, gather_wake_ups, wake_now};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Waker;

/// With fewer connections, a task is woken at once, so that it can work while the step goes on.
pub(crate) const CROWD: usize = 16;

/// Starts a task that calls [`Courier::deliver`].
pub(crate) type Dispatch = Box<dyn Fn(Arc<Courier>) + Send + Sync>;

/// What a worker and its courier share.
#[derive(Default)]
pub(crate) struct Courier {
    pub dispatch: OnceLock<Dispatch>,
    bag: Mutex<Bag>,
}

#[derive(Default)]
struct Bag {
    wakers: Vec<Waker>,
    /// A task has been started, and has yet to run.
    is_awaited: bool,
}

impl Courier {
    #[cfg_attr(not(all(feature = "tokio", target_os = "linux")), allow(dead_code))]
    pub fn deliver(&self) {
        let mut bag = std::mem::take(&mut *lock(&self.bag));
        wake_all(&mut bag.wakers);
    }
}

/// Tasks are cold, so their cache misses are made to overlap. A waker's data is usually its task, and any address will do.
fn wake_all(wakers: &mut Vec<Waker>) {
    for waker in &*wakers {
        for offset in [0, 64, 128, 192] {
            branches::prefetch_write_data::<u8, 0>(waker.data().cast::<u8>().wrapping_add(offset));
        }
    }
    wakers.drain(..).for_each(wake_now);
}

/// The worker's side.
#[derive(Default)]
pub(crate) struct Gathering {
    /// The courier, while it may still have wakers.
    sent_to: Option<Arc<Courier>>,
    wakers: Vec<Waker>,
}

impl Gathering {
    /// `has_crowd` must not depend on how the worker rests. Waking tasks one by one can leave it no rest at all.
    pub fn step(
        &mut self,
        courier: &Arc<Courier>,
        begins_round: bool,
        has_crowd: bool,
        step: impl FnOnce() -> Next,
    ) -> Next {
        if begins_round {
            self.take_back();
        }
        let next = match courier.dispatch.get().filter(|_| has_crowd) {
            Some(dispatch) => {
                let next = gather_wake_ups(&mut self.wakers, step);
                self.send(courier, dispatch);
                next
            }
            None => step(),
        };
        if matches!(next, Next::Sleep(_) | Next::Stopped) {
            self.take_back();
        }
        next
    }

    fn send(&mut self, courier: &Arc<Courier>, dispatch: &Dispatch) {
        // Starting the courier is a wake-up too.
        if self.wakers.len() <= 1 {
            return wake_all(&mut self.wakers);
        }
        let mut bag = lock(&courier.bag);
        bag.wakers.append(&mut self.wakers);
        let is_awaited = std::mem::replace(&mut bag.is_awaited, true);
        drop(bag);
        self.sent_to.get_or_insert_with(|| courier.clone());
        if !is_awaited {
            dispatch(courier.clone());
        }
    }

    fn take_back(&mut self) {
        if let Some(courier) = self.sent_to.take() {
            self.wakers.append(&mut lock(&courier.bag).wakers);
            wake_all(&mut self.wakers);
        }
    }
}

/// A host may drop its driver after any step, and the courier's runtime may never run again.
impl Drop for Gathering {
    fn drop(&mut self) {
        self.take_back();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use moorline_core::Instant;
    use moorline_core::driver::wake_task;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    #[derive(Default)]
    struct Wakes(AtomicU32);

    impl std::task::Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[derive(Default)]
    struct Worker {
        courier: Arc<Courier>,
        gathering: Gathering,
        wakes: Arc<Wakes>,
    }

    impl Worker {
        fn with_courier() -> Self {
            let worker = Self::default();
            worker.courier.dispatch.get_or_init(|| Box::new(drop));
            worker
        }

        /// Returns how many tasks have been woken so far.
        fn step(&mut self, begins_round: bool, has_crowd: bool, tasks: u32, next: Next) -> u32 {
            _ = self.gathering.step(&self.courier, begins_round, has_crowd, || {
                (0..tasks).for_each(|_| wake_task(self.wakes.clone().into()));
                next
            });
            self.wakes.0.load(Relaxed)
        }
    }

    const PAUSE: Next = Next::Pause(Instant(0));
    const SLEEP: Next = Next::Sleep(Instant::NEVER);

    #[test]
    fn a_task_is_woken_by_the_courier_or_else_before_the_workers_next_round_or_sleep() {
        assert_eq!(Worker::default().step(true, true, 2, PAUSE), 2, "there is no courier");
        let mut worker = Worker::with_courier();
        assert_eq!([worker.step(true, true, 2, Next::Again), worker.step(false, true, 2, PAUSE)], [0, 0]);
        worker.courier.deliver();
        assert_eq!(worker.wakes.0.load(Relaxed), 4);
        assert_eq!([PAUSE, PAUSE, SLEEP].map(|next| worker.step(true, true, 2, next)), [4, 6, 10]);
        assert_eq!(worker.step(true, true, 2, Next::Again), 10);
        assert_eq!(worker.step(false, false, 0, SLEEP), 12, "the crowd has left");
    }

    #[test]
    fn a_worker_that_has_had_no_rest_since_its_sleep_gathers() {
        let mut worker = Worker::with_courier();
        assert_eq!([SLEEP, Next::Again].map(|next| worker.step(true, true, 2, next)), [2, 2]);
    }

    #[test]
    fn a_worker_that_is_dropped_wakes_what_its_courier_has_not() {
        let mut worker = Worker::with_courier();
        assert_eq!(worker.step(true, true, 2, PAUSE), 0);
        drop(worker.gathering);
        assert_eq!(worker.wakes.0.load(Relaxed), 2);
    }

    #[test]
    fn a_lone_task_or_those_of_a_few_connections_need_no_courier() {
        let mut worker = Worker::with_courier();
        assert_eq!([worker.step(true, true, 1, Next::Again), worker.step(false, false, 2, Next::Again)], [1, 3]);
    }
}
