//! How a connection calls its application, and survives that code's panics (Rule 5).

use super::{Connection, Context};
use crate::{Code, ConnectionError, DatagramOutcome, Direction, Metric, ReadError, Route, SendError, StreamId};
use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// What an application is told. Each is a method of [`crate::Handler`], which describes it.
pub(crate) enum Event<'a> {
    Established,
    Confirmed,
    StreamOpened(StreamId),
    Data { stream: StreamId, data: &'a [u8], fin: bool },
    ReadFailed(StreamId, ReadError),
    Writable(StreamId),
    SendEnded(StreamId, Result<(), SendError>),
    StreamsAvailable(Direction),
    Datagram(&'a [u8]),
    DatagramOutcome(u64, DatagramOutcome),
    PathChanged(Route),
    Silent,
    Heard,
    Timer,
    Message(Box<dyn Any + Send>),
    TurnEnd,
    Closed(&'a ConnectionError),
}

/// The connection's view of its handler. Every handler is one, so that no second box stands between them.
pub(crate) trait Application: Send {
    /// Returns how many bytes it took, for [`Event::Data`].
    fn on_event(&mut self, connection: &mut Connection, cx: &mut Context, event: Event<'_>) -> usize;

    fn prefetch_state(&self);
}

impl Connection {
    /// Tells the application, if there is one. Returns how many bytes it took.
    // A call would copy the event, and that copy stalls until all of the turn's stores to cold memory are done.
    #[inline(always)]
    pub fn notify(&mut self, cx: &mut Context, event: Event<'_>) -> usize {
        let Some(mut handler) = self.handler.take() else { return 0 };
        let taken = self.guarded(cx, |connection, cx| handler.on_event(connection, cx, event));
        match taken {
            Some(_) => self.handler = Some(handler),
            None => _ = self.guarded(cx, |_, _| drop(handler)),
        }
        taken.unwrap_or(0)
    }

    /// Runs the application's code. If it panics, this connection ends, and says so to the peer.
    #[inline(always)]
    pub fn guarded<R>(&mut self, cx: &mut Context, code: impl FnOnce(&mut Self, &mut Context) -> R) -> Option<R> {
        let result = catch_unwind(AssertUnwindSafe(|| code(self, cx))).ok();
        if result.is_none() {
            cx.metrics.count(Metric::Panics);
            self.fail(cx, Code::INTERNAL_ERROR.because("the application panicked"));
        }
        result
    }

    /// Queued stream data came after the connection's end, so its close can no longer claim that all was delivered.
    pub fn on_data_forgone(&mut self) {
        self.lifecycle.on_data_forgone();
    }
}
