//! The operations that a connection's owner has taken from its queue, and has yet to apply.
//!
//! A call in a turn goes ahead of those and of the queue. One that ends a stream's posts must not, and nor may a close,
//! since each was accepted. So it first has them applied. They may not pass a message or a closure, which may write too, and
//! cannot be applied inside another call. Behind one of those, the turn's call takes its own place in the queue.

use super::{Key, Operation};
use crate::connection::{Connection, Context};
use crate::cpu::usual::rare;
use crate::{ConnectionError, SendError, StreamId};
use std::cell::Cell;
use std::collections::VecDeque;

pub(crate) enum Batch {
    Own(<super::queue::Operations<Operation> as IntoIterator>::IntoIter),
    /// It is in the context, where the application's calls can reach it.
    Lent,
}

type Lent = (Key, VecDeque<Operation>);

fn lent(cx: &mut Context) -> Option<&mut Lent> {
    cx.batch.as_mut()?.downcast_mut()
}

impl Batch {
    #[inline]
    pub fn take(cx: &mut Context, key: Key) -> Self {
        let operations = cx.endpoint().directory().take(key);
        let mut after_first_call = operations.iter().skip_while(|operation| !operation.may_call_application()).skip(1);
        if !after_first_call.any(|operation| operation.writes() || operation.holds_writes_back()) {
            return Self::Own(operations.into_iter());
        }
        cx.batch = Some(Box::<Lent>::new((key, operations.into_vec().into())));
        Self::Lent
    }

    #[inline]
    pub fn next(&mut self, cx: &mut Context) -> Option<Operation> {
        match self {
            Self::Own(operations) => operations.next(),
            Self::Lent => lent(cx)?.1.pop_front().or_else(|| {
                cx.batch = None;
                None
            }),
        }
    }
}

impl Connection {
    /// Applies what has been posted to `stream` through the queue so far, unless that could pass its writer's sends.
    /// Returns whether some must wait for their turn.
    /// It fails if the stream is no longer the handler's behind those, or if a close comes ahead of one.
    pub(super) fn apply_posts(&mut self, cx: &mut Context, stream: StreamId) -> Result<bool, SendError> {
        cx.endpoint().catch_up_with_late(None);
        let may_have_any = cx.batch.is_some() || cx.endpoint().directory().is_scheduled(self.key);
        if !may_have_any || !self.streams.is_fed_by_handler(stream) {
            return Ok(false);
        }
        self.check_no_join_waits(cx, stream)?;
        let some_wait = self.apply_early(cx, |it| it.posts_to().or(it.excuses()) == Some(stream));
        if some_wait && self.has_queued(cx, |operation| operation.takes_from_handler() == Some(stream)) {
            return Err(SendError::NotOpen);
        }
        let is_closed = Cell::new(false);
        let is_behind_close = |operation: &Operation| {
            is_closed.set(is_closed.get() || operation.is_close());
            is_closed.get() && operation.posts_to() == Some(stream)
        };
        if some_wait && self.has_queued(cx, is_behind_close) {
            return Err(SendError::Connection(ConnectionError::Closed { delivered: false }));
        }
        Ok(some_wait && self.is_open() && self.streams.is_fed_by_handler(stream))
    }

    /// A stream is its group's from the call of `join` on, even if that had to be put off.
    #[inline(always)]
    pub(super) fn check_no_join_waits(&mut self, cx: &mut Context, stream: StreamId) -> Result<(), SendError> {
        let waits = rare!(*self.may_have_queued_join()) && self.has_queued_join(cx, stream);
        if waits { Err(SendError::NotOpen) } else { Ok(()) }
    }

    #[cold]
    fn has_queued_join(&mut self, cx: &mut Context, stream: StreamId) -> bool {
        *self.may_have_queued_join() = self.has_queued(cx, Operation::is_handlers_join);
        self.has_queued(cx, |it| it.is_handlers_join() && it.takes_from_handler() == Some(stream))
    }

    /// Closes, and still takes the writes that have been queued so far.
    pub(super) fn close_behind_writes(&mut self, cx: &mut Context, code: u64, reason: &str) {
        if self.close_awaits_queue() {
            return;
        }
        cx.endpoint().catch_up_with_late(None);
        let is_write = |it: &Operation| it.writes() || it.excuses().is_some() || it.is_handlers_join();
        let some_wait = self.apply_early(cx, is_write) && self.is_open();
        self.close(cx, code, reason);
        if some_wait && cx.endpoint().push(self.key, Operation::Close(code, reason.into())).is_ok() {
            self.await_queued_close();
        }
    }

    /// Queues a turn's own call. It has succeeded, so it goes ahead of any close. A queue that refuses it ends the connection.
    pub(super) fn put_off(&mut self, cx: &mut Context, operation: Operation) {
        *self.may_have_queued_join() |= operation.is_handlers_join();
        if let Some((_, rest)) = lent(cx).filter(|(key, _)| *key == self.key)
            && let Some(close) = rest.iter().position(Operation::is_close)
        {
            return rest.insert(close, operation);
        }
        _ = cx.endpoint().push_ahead_of(self.key, operation, Some(&|_, queued| queued.is_close()));
    }

    fn has_queued(&self, cx: &mut Context, is_wanted: impl Fn(&Operation) -> bool) -> bool {
        lent(cx).is_some_and(|(key, rest)| *key == self.key && rest.iter().any(&is_wanted))
            || cx.endpoint().directory().has_operation(self.key, is_wanted)
    }

    /// Applies the operations that `is_write`, up to the first that they may not pass. Returns whether any is behind that.
    fn apply_early(&mut self, cx: &mut Context, is_write: impl Fn(&Operation) -> bool) -> bool {
        let (is_held_back, some_wait) = (Cell::new(false), Cell::new(false));
        // It is asked in order, and twice about those up to the first that it wants.
        let is_wanted = |operation: &Operation| {
            is_held_back.set(is_held_back.get() || operation.holds_writes_back());
            some_wait.set(some_wait.get() || is_write(operation) && is_held_back.get());
            is_write(operation) && !is_held_back.get()
        };
        let mut wanted = Vec::new();
        if let Some((_, rest)) = lent(cx).filter(|(key, rest)| *key == self.key && rest.iter().any(is_wanted)) {
            let others: Vec<_>;
            (wanted, others) = std::mem::take(rest).into_iter().partition(is_wanted);
            *rest = others.into();
        }
        if cx.endpoint().directory().is_scheduled(self.key) {
            wanted.extend(cx.endpoint().directory().take_some(self.key, is_wanted));
        }
        wanted.into_iter().for_each(|operation| self.apply(cx, operation));
        some_wait.get()
    }
}
