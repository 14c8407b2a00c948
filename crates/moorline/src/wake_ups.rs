//! How a worker wakes the tasks that wait on its connections.
//!
//! Waking a task from outside its runtime is a system call, and often a switch of threads, for one message. So a worker with a
//! crowd gathers each step's wakers and starts a *courier*, a task that wakes them from inside. The worker wakes
//! what the courier has not taken by the next round, so no task depends on that runtime (`journal/handles-speed.md`).

use crate::sync::lock;
use moorline_core::driver::Next;
use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Waker;

thread_local! {
    /// `None` unless this thread is in a step that gathers.
    static GATHERED: RefCell<Option<Vec<Waker>>> = const { RefCell::new(None) };
}

/// Wakes the task, at the latest in the worker's next round.
pub(crate) fn wake(waker: Waker) {
    let mut waker = Some(waker);
    _ = GATHERED.try_with(|gathered| gathered.borrow_mut().as_mut().map(|gathered| gathered.extend(waker.take())));
    waker.into_iter().for_each(Waker::wake);
}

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
    wakers.drain(..).for_each(|waker| _ = catch_unwind(AssertUnwindSafe(|| waker.wake())));
}

/// The worker's side.
#[derive(Default)]
pub(crate) struct Gathering {
    /// The worker pauses between rounds or has no rest at all, and so is soon back.
    has_crowd: bool,
    /// The courier may still have wakers.
    has_sent: bool,
    wakers: Vec<Waker>,
}

impl Gathering {
    pub fn step(&mut self, courier: &Arc<Courier>, begins_round: bool, step: impl FnOnce() -> Next) -> Next {
        if !self.has_crowd {
            let next = step();
            self.has_crowd = matches!(next, Next::Pause(_)) && courier.dispatch.get().is_some();
            return next;
        }
        if begins_round {
            self.take_back(courier);
        }
        let outer = GATHERED.replace(Some(std::mem::take(&mut self.wakers)));
        let next = step();
        self.wakers = GATHERED.replace(outer).unwrap_or_default();
        if !self.wakers.is_empty() {
            let mut bag = lock(&courier.bag);
            bag.wakers.append(&mut self.wakers);
            let is_awaited = std::mem::replace(&mut bag.is_awaited, true);
            drop(bag);
            self.has_sent = true;
            courier.dispatch.get().filter(|_| !is_awaited).inspect(|dispatch| dispatch(courier.clone()));
        }
        if matches!(next, Next::Sleep(_) | Next::Stopped) {
            self.has_crowd = false;
            self.take_back(courier);
        }
        next
    }

    fn take_back(&mut self, courier: &Courier) {
        if std::mem::take(&mut self.has_sent) {
            self.wakers.append(&mut lock(&courier.bag).wakers);
            wake_all(&mut self.wakers);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use moorline_core::Instant;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    #[derive(Default)]
    struct Wakes(AtomicU32);

    impl std::task::Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn a_task_is_woken_by_the_courier_or_else_before_the_workers_next_round_or_sleep() {
        let (courier, mut gathering, wakes) =
            (Arc::<Courier>::default(), Gathering::default(), Arc::<Wakes>::default());
        let mut step = |begins_round, next| {
            _ = gathering.step(&courier, begins_round, || {
                wake(wakes.clone().into());
                next
            });
            wakes.0.load(Relaxed)
        };
        let pause = Next::Pause(Instant(0));
        assert_eq!([step(true, pause), step(true, pause)], [1, 2], "there is no courier");
        courier.dispatch.get_or_init(|| Box::new(drop));
        assert_eq!([step(true, pause), step(true, Next::Again), step(false, pause)], [3, 3, 3]);
        courier.deliver();
        assert_eq!(wakes.0.load(Relaxed), 5);
        assert_eq!([step(true, pause), step(true, pause), step(true, Next::Sleep(Instant::NEVER))], [5, 6, 8]);
    }
}
