//! The calls that a connection's writers make while its own handler runs. They are queued like any other, and the queue
//! does not say who made a call.

use crate::StreamId;
use crate::connection::Key;
use std::cell::{Cell, RefCell};

thread_local! {
    /// The connection whose application's code this thread is running, and that call's number once it has used a writer.
    static RUNNING: Cell<Option<(Key, u64)>> = const { Cell::new(None) };
    /// The connection that `QUEUED` is about.
    static CALLER: Cell<Option<Key>> = const { Cell::new(None) };
    /// For each of those that are still queued: its stream, and the number of the application's call.
    static QUEUED: RefCell<Vec<(StreamId, u64)>> = const { RefCell::new(Vec::new()) };
}

/// `code` must not unwind.
#[inline(always)]
pub(crate) fn run_for<R>(connection: Key, code: impl FnOnce() -> R) -> R {
    let outer = RUNNING.replace(Some((connection, 0)));
    let result = code();
    RUNNING.set(outer);
    result
}

/// A writer has queued something.
#[inline]
pub(crate) fn note(connection: Key, stream: StreamId) {
    let Some((_, call)) = RUNNING.get().filter(|&(running, _)| running == connection) else { return };
    _ = QUEUED.try_with(|queued| {
        let mut queued = queued.borrow_mut();
        if CALLER.replace(Some(connection)) != Some(connection) {
            queued.clear();
        }
        let call = if call > 0 { call } else { queued.last().map_or(1, |&(_, last)| last + 1) };
        RUNNING.set(Some((connection, call)));
        queued.push((stream, call));
    });
}

/// If the running call has used the stream's writer: forgets what that has queued in this turn, and returns how many they were.
#[inline]
pub(crate) fn take(connection: Key, stream: StreamId) -> usize {
    let Some((_, call @ 1..)) = RUNNING.get().filter(|_| CALLER.get() == Some(connection)) else { return 0 };
    let take = |queued: &RefCell<Vec<_>>| match queued.borrow_mut() {
        mut queued if queued.contains(&(stream, call)) => queued.extract_if(.., |it| it.0 == stream).count(),
        _ => 0,
    };
    QUEUED.try_with(take).unwrap_or(0)
}

/// A queue has been emptied.
#[inline]
pub(crate) fn forget() {
    CALLER.set(None);
}
