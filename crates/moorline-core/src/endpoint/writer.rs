//! Sending on a stream from another thread, with no round trip to the connection's owner.

use super::Operation;
use crate::connection::Link;
use crate::{ConnectionRef, SendError, StreamId};
use bytes::Bytes;
use std::sync::Arc;
use std::task::{Context, Poll};

/// The sending half of a stream, for any thread. Get one from [`Turn::writer`](crate::Turn::writer).
///
/// Bytes that a send takes are reserved and queued: they arrive, or both ends get an error. Dropping
/// it unfinished resets the stream, so that half a message never reads as a whole one.
#[derive(Debug)]
pub struct StreamWriter {
    connection: ConnectionRef,
    stream: StreamId,
    link: Arc<Link>,
    dropped_code: u64,
    /// Why it takes no more, if that was the caller's own doing.
    shut: Option<SendError>,
}

impl StreamWriter {
    pub(super) fn new(connection: ConnectionRef, stream: StreamId, link: Arc<Link>, dropped_code: u64) -> Self {
        Self { connection, stream, link, dropped_code, shut: None }
    }

    /// The stream's ID.
    pub fn id(&self) -> StreamId {
        self.stream
    }

    /// The stream's connection.
    pub fn connection(&self) -> &ConnectionRef {
        &self.connection
    }

    /// Takes as many bytes as can leave soon, which may be none, and returns how many.
    pub fn try_send(&mut self, data: &[u8]) -> Result<usize, SendError> {
        self.send_with(data.len(), |len| Bytes::copy_from_slice(&data[..len]))
    }

    /// Takes at least one byte, unless `data` is empty. `Pending` has taken none.
    pub fn poll_send(&mut self, context: &mut Context<'_>, data: &[u8]) -> Poll<Result<usize, SendError>> {
        let taken = self.try_send(data)?;
        self.wait_unless(taken > 0 || data.is_empty(), context).map_ok(|()| taken)
    }

    /// Like [`Self::poll_send`], without a copy. It removes what it takes from the front of `data`.
    pub fn poll_send_bytes(&mut self, context: &mut Context<'_>, data: &mut Bytes) -> Poll<Result<usize, SendError>> {
        let taken = self.send_with(data.len(), |len| data.split_to(len))?;
        self.wait_unless(taken > 0 || data.is_empty(), context).map_ok(|()| taken)
    }

    /// Puts a whole message in the stream's backlog, as [`Turn::post`](crate::Turn::post) does.
    pub fn post(&mut self, data: Bytes) -> Result<(), SendError> {
        self.check_open()?;
        self.link.count_post(data.len() as u64);
        self.connection.post(self.stream, data).map_err(|_| self.link.failure())
    }

    /// Ends the stream after what was sent. [`Self::poll_ended`] says whether all of it arrived.
    pub fn finish(&mut self) -> Result<(), SendError> {
        self.check_open()?;
        self.shut = Some(SendError::NotOpen);
        self.push(Operation::Finish(self.stream))
    }

    /// Abandons the stream, and tells the peer `code`.
    pub fn reset(&mut self, code: u64) {
        self.shut = Some(SendError::Reset(code));
        // A connection that has ended has nothing left to reset.
        _ = self.connection.reset(self.stream, code);
    }

    /// Waits until the peer has acknowledged every byte and the FIN, or the stream has failed.
    pub fn poll_ended(&mut self, context: &mut Context<'_>) -> Poll<Result<(), SendError>> {
        self.link.poll_ended(context.waker())
    }

    fn check_open(&self) -> Result<(), SendError> {
        match &self.shut {
            Some(error) => Err(error.clone()),
            None if self.link.has_ended() => Err(self.link.failure()),
            None => Ok(()),
        }
    }

    fn push(&self, operation: Operation) -> Result<(), SendError> {
        self.connection.push(operation).map_err(|_| self.link.failure())
    }

    fn send_with(&mut self, len: usize, first: impl FnOnce(usize) -> Bytes) -> Result<usize, SendError> {
        self.check_open()?;
        let taken = self.link.reserve(len as u64);
        if taken > 0 {
            self.push(Operation::Send { stream: self.stream, data: first(taken as usize) })?;
        }
        Ok(taken as usize)
    }

    /// The request goes through the queue, behind this writer's sends, and the owner looks at the
    /// limits only when it gets there. So room that appeared meanwhile cannot be missed.
    fn wait_unless(&mut self, done: bool, context: &mut Context<'_>) -> Poll<Result<(), SendError>> {
        if done {
            return Poll::Ready(Ok(()));
        }
        let must_ask = self.link.await_room(context.waker());
        self.check_open()?;
        if must_ask {
            self.push(Operation::AwaitRoom(self.stream))?;
        }
        Poll::Pending
    }
}

impl Drop for StreamWriter {
    fn drop(&mut self) {
        if self.check_open().is_ok() {
            self.reset(self.dropped_code);
        }
    }
}
