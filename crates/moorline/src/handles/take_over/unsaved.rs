//! Which halves of a connection's streams stand at a place that no saved bytes can tell.
//!
//! Whatever drives `AsyncRead` or `AsyncWrite` may keep its progress to itself, as `write_all`, `read_exact` and `copy` do.
//! So bytes that move that way leave their half unsaved, until a `save` shows that the application has had its turn.

use crate::StreamId;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::thread::{self, ThreadId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::handles) enum Half {
    Sending,
    Receiving,
}

/// One poll of one pausable task.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct TaskPoll(ThreadId, u64);

thread_local! {
    static POLL_EDGES: Cell<u64> = const { Cell::new(0) };
}

impl TaskPoll {
    /// One begins or ends on this thread.
    pub fn on_edge() {
        POLL_EDGES.set(POLL_EDGES.get() + 1);
    }

    fn current() -> Self {
        Self(thread::current().id(), POLL_EDGES.get())
    }
}

/// Each with the poll in which its bytes last moved, unless its caller has had to wait since.
#[derive(Default)]
pub(super) struct Unsaved(BTreeMap<(StreamId, Half), Option<TaskPoll>>);

impl Unsaved {
    #[cfg_attr(not(feature = "tokio"), allow(dead_code, reason = "the traits are tokio's"))]
    pub fn on_polled(&mut self, stream: StreamId, half: Half, has_moved: bool) {
        if has_moved {
            self.0.insert((stream, half), Some(TaskPoll::current()));
        } else if let Some(poll) = self.0.get_mut(&(stream, half)) {
            *poll = None;
        }
    }

    /// The application has the half itself in hand, so no call has it.
    pub fn clear(&mut self, stream: StreamId, half: Half) {
        self.0.remove(&(stream, half));
    }

    /// A `save` on the other half or on the connection may be another task's. It counts only straight after the bytes.
    pub fn on_saved(&mut self, through: Option<(StreamId, Half)>) {
        if self.0.is_empty() {
            return;
        }
        let now = Some(TaskPoll::current());
        let Some((stream, own)) = through else { return self.0.retain(|_, poll| *poll != now) };
        let both = (stream, Half::Sending)..=(stream, Half::Receiving);
        self.0.extract_if(both, |&(_, half), poll| half == own || *poll == now).for_each(drop);
    }

    pub fn has(&self, stream: StreamId, half: Half) -> bool {
        self.0.contains_key(&(stream, half))
    }
}
