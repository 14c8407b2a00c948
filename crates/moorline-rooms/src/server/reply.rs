//! An application's answer, on its way to the connection's worker.
//!
//! The frame that asked stays unread until then, and the answer has it offered again. So a connection that passes to
//! another process meanwhile needs to save nothing: the frame passes with it, and is asked about there.

use super::Refusal;
use moorline::{ConnectionRef, Instant, StreamId, Turn};
use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

/// Counts a connection's or a server's unanswered replies, also those whose streams the phone has reset.
#[derive(Clone, Default)]
pub(super) struct Calls(Arc<()>);

impl Calls {
    pub fn count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

struct Slot<T> {
    answer: Option<Result<T, Refusal>>,
    /// Set once the worker has looked, and found no answer.
    waiter: Option<(ConnectionRef, StreamId)>,
}

/// Takes the answer to a login, a join or a request. Dropping it answers [`Refusal::TryAgain`].
pub struct Reply<T> {
    slot: Arc<Mutex<Slot<T>>>,
    answer: Result<T, Refusal>,
    _counted: [Calls; 2],
}

impl<T> Reply<T> {
    /// Answers, from any thread. It does nothing if the phone has gone.
    pub fn send(mut self, answer: Result<T, Refusal>) {
        self.answer = answer;
    }
}

impl<T> Drop for Reply<T> {
    fn drop(&mut self) {
        let mut slot = self.slot.lock().unwrap_or_else(PoisonError::into_inner);
        slot.answer = Some(std::mem::replace(&mut self.answer, Err(Refusal::TryAgain)));
        let waiter = slot.waiter.take();
        drop(slot);
        if let Some((connection, stream)) = waiter {
            _ = connection.run_unless_moved(move |turn| turn.offer_again(stream));
        }
    }
}

impl<T> fmt::Debug for Reply<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Reply")
    }
}

/// The worker's end of a [`Reply`].
pub(super) struct Pending<T> {
    slot: Arc<Mutex<Slot<T>>>,
    pub asked_at: Instant,
}

impl<T> Pending<T> {
    pub fn ask(calls: [&Calls; 2], now: Instant, ask: impl FnOnce(Reply<T>)) -> Self {
        let slot = Arc::new(Mutex::new(Slot { answer: None, waiter: None }));
        ask(Reply { slot: slot.clone(), answer: Err(Refusal::TryAgain), _counted: calls.map(Calls::clone) });
        Self { slot, asked_at: now }
    }

    /// After `None`, the stream's unread bytes are offered again once there is an answer.
    pub fn poll(&self, turn: &Turn<'_>, stream: StreamId) -> Option<Result<T, Refusal>> {
        let mut slot = self.slot.lock().unwrap_or_else(PoisonError::into_inner);
        slot.waiter = slot.answer.is_none().then(|| (turn.handle(), stream));
        slot.answer.take()
    }
}
