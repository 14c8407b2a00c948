//! Pausing an application between the polls of its tasks.

use super::ended::EndedConnections;
use super::gathered::Gatherings;
use super::held_readers::HeldReaders;
use crate::handles::shared::Hold;
use crate::succession::Succession;
use crate::sync::lock;
use moorline_core::take_over::STEP_MAX;
use pin_project_lite::pin_project;
use std::fmt;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

const PAUSED: usize = 1 << (usize::BITS - 1);

#[derive(Default)]
pub(in crate::handles) struct Gate {
    /// The polls that are running, and [`PAUSED`].
    state: AtomicUsize,
    waiting: Mutex<Vec<Waker>>,
    pub ended: EndedConnections,
    pub(super) gatherings: Gatherings,
    pub(super) readers: HeldReaders,
    /// A reader has saved after a read through `AsyncRead`. In such a program a sending half's `save` may be another task's.
    pub(super) readers_save: AtomicBool,
    /// The connections that have had a half of a stream at a place that its task could not tell.
    doubtful: Mutex<Vec<Weak<Hold>>>,
    pub succession: Arc<Succession>,
}

/// A poll that is running.
struct Inside<'a>(&'a Gate);

impl Gate {
    pub fn new(succession: Arc<Succession>) -> Arc<Self> {
        let gate = Arc::new(Self { succession, ..Self::default() });
        gate.succession.set_annex(Arc::<Self>::downgrade(&gate));
        gate
    }

    /// Returns once no poll is running, or else so late that the freeze is abandoned. None begins until [`Self::resume`].
    pub fn pause(&self) {
        self.state.fetch_or(PAUSED, SeqCst);
        let began = Instant::now();
        while self.state.load(SeqCst) != PAUSED && began.elapsed() < STEP_MAX {
            std::thread::sleep(Duration::from_micros(50));
        }
    }

    pub(super) fn doubtful(&self) -> Vec<Arc<Hold>> {
        lock(&self.doubtful).iter().filter_map(Weak::upgrade).collect()
    }

    pub(super) fn add_doubtful(&self, hold: &Arc<Hold>) {
        push_pruning(&mut lock(&self.doubtful), Arc::downgrade(hold), |it| it.strong_count() > 0);
    }

    pub fn resume(&self) {
        self.state.fetch_and(!PAUSED, SeqCst);
        let waiting = std::mem::take(&mut *lock(&self.waiting));
        waiting.into_iter().for_each(Waker::wake);
    }

    fn enter(&self, waker: &Waker) -> Option<Inside<'_>> {
        while self.state.fetch_update(SeqCst, SeqCst, |state| (state < PAUSED).then_some(state + 1)).is_err() {
            let mut waiting = lock(&self.waiting);
            if self.state.load(SeqCst) >= PAUSED {
                waiting.push(waker.clone());
                return None;
            }
        }
        Some(Inside(self))
    }
}

/// Adds an item. Those that are gone are taken out only when the list is full, so each costs a constant.
pub(super) fn push_pruning<T>(all: &mut Vec<T>, item: T, is_held: impl FnMut(&T) -> bool) {
    if all.len() == all.capacity() {
        all.retain(is_held);
        all.reserve(all.len());
    }
    all.push(item);
}

impl Drop for Inside<'_> {
    fn drop(&mut self) {
        self.0.state.fetch_sub(1, SeqCst);
    }
}

pin_project! {
    /// A future that a take-over pauses at one of its `await`s. See [`Listener::pausable`](crate::Listener::pausable).
    #[must_use = "it does nothing unless it is awaited"]
    pub struct Pausable<F> {
        gate: Option<Arc<Gate>>,
        #[pin]
        future: F,
    }
}

impl<F> Pausable<F> {
    pub(super) fn new(gate: Option<&Arc<Gate>>, future: F) -> Self {
        Self { gate: gate.cloned(), future }
    }
}

impl<F: Future> Future for Pausable<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        match this.gate.as_ref().map(|gate| gate.enter(context.waker())) {
            Some(None) => Poll::Pending,
            _inside => this.future.poll(context),
        }
    }
}

impl<F> fmt::Debug for Pausable<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Pausable").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::channel;

    #[test]
    fn a_pause_waits_for_the_running_poll_and_holds_the_next_until_it_ends() {
        let (gate, (entered, has_entered)) = (Arc::new(Gate::default()), channel());
        let [is_done, has_resumed] = [(); 2].map(|()| AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                pollster::block_on(Pausable::new(Some(&gate), async {
                    entered.send(()).unwrap();
                    while gate.state.load(SeqCst) < PAUSED {
                        std::thread::yield_now();
                    }
                    std::thread::sleep(STEP_MAX / 5);
                    is_done.store(true, SeqCst);
                }));
                pollster::block_on(Pausable::new(Some(&gate), async { assert!(has_resumed.load(SeqCst)) }));
            });
            has_entered.recv().unwrap();
            let began = Instant::now();
            gate.pause();
            let was_done = is_done.load(SeqCst) || began.elapsed() >= STEP_MAX;
            std::thread::sleep(Duration::from_millis(20));
            has_resumed.store(true, SeqCst);
            gate.resume();
            assert!(was_done);
        });
    }
}
