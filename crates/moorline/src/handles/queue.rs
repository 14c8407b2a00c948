//! Things that a worker has for any number of waiting tasks.

use crate::sync::lock;
use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Mutex;
use tokio::sync::Notify;
use tokio::task::coop;

/// The queue has ended and is empty.
pub(super) struct Ended;

/// A first-in, first-out queue whose items stay available after it ends.
pub(super) struct Queue<T> {
    state: Mutex<State<T>>,
    changed: Notify,
}

struct State<T> {
    items: VecDeque<T>,
    ended: bool,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { state: Mutex::new(State { items: VecDeque::new(), ended: false }), changed: Notify::new() }
    }
}

impl<T> Queue<T> {
    /// Adds an item, or drops it if the queue has ended. The caller bounds the length.
    /// Returns whether it was added.
    pub fn push(&self, item: T) -> bool {
        self.push_evicting(item, usize::MAX)
    }

    /// Adds an item, and drops the oldest if there would be more than `capacity`.
    pub fn push_evicting(&self, item: T, capacity: usize) -> bool {
        let mut state = lock(&self.state);
        if state.ended {
            return false;
        }
        if state.items.len() == capacity {
            state.items.pop_front();
        }
        state.items.push_back(item);
        drop(state);
        self.changed.notify_one();
        true
    }

    pub fn len(&self) -> usize {
        lock(&self.state).items.len()
    }

    pub fn end(&self) {
        lock(&self.state).ended = true;
        self.changed.notify_waiters();
    }

    pub fn try_pop(&self) -> Result<Option<T>, Ended> {
        let mut state = lock(&self.state);
        let item = state.items.pop_front();
        if state.items.is_empty() {
            // A connection's first burst of streams would otherwise be paid for all its life.
            state.items = VecDeque::new();
        }
        if item.is_none() && state.ended { Err(Ended) } else { Ok(item) }
    }

    /// Cancel-safe: a waiter that is dropped after its wake-up passes that on to the next.
    pub async fn pop(&self) -> Result<T, Ended> {
        // A queue that is never empty must not keep other tasks from running.
        coop::consume_budget().await;
        loop {
            let mut changed = pin!(self.changed.notified());
            changed.as_mut().enable();
            if let Some(item) = self.try_pop()? {
                // This waiter may have taken a wake-up that was for a later item.
                if self.len() > 0 {
                    self.changed.notify_one();
                }
                return Ok(item);
            }
            changed.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::{Context, Poll, Waker};

    #[test]
    fn a_full_queue_keeps_the_newest_and_gives_them_after_it_ends() {
        let queue = Queue::default();
        assert!((0..5).all(|item| queue.push_evicting(item, 2)));
        queue.end();
        assert!(!queue.push(9));
        let left: Vec<_> = std::iter::from_fn(|| queue.try_pop().ok().flatten()).collect();
        assert_eq!(left, [3, 4]);
        assert!(queue.try_pop().is_err());
    }

    #[test]
    fn a_cancelled_waiter_leaves_its_item_to_the_next() {
        let queue = Queue::default();
        let context = &mut Context::from_waker(Waker::noop());
        let (mut first, mut second) = (Box::pin(queue.pop()), Box::pin(queue.pop()));
        assert!(first.as_mut().poll(context).is_pending() && second.as_mut().poll(context).is_pending());
        queue.push(7);
        drop(first);
        assert!(matches!(second.as_mut().poll(context), Poll::Ready(Ok(7))));
    }
}
