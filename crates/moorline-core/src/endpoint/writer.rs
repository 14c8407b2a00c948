//! Sending on a stream from another thread, with no round trip to the connection's owner.

use super::Operation;
use crate::connection::{Link, Retry};
use crate::{ConnectionRef, Gone, SendError, StreamId};
use bytes::Bytes;
use std::fmt;
use std::hash::{Hash, Hasher};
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
    /// After a short count, streams of lower priority leave room for the next try.
    pub fn try_send(&mut self, data: &[u8]) -> Result<usize, SendError> {
        self.send_with(data.len(), Retry::ByPolling, |len| Bytes::copy_from_slice(&data[..len]))
    }

    /// Takes at least one byte, unless `data` is empty. `Pending` has taken none.
    pub fn poll_send(&mut self, context: &mut Context<'_>, data: &[u8]) -> Poll<Result<usize, SendError>> {
        let taken = self.send_with(data.len(), Retry::WhenWoken, |len| Bytes::copy_from_slice(&data[..len]))?;
        self.wait_if_none(taken, data.len(), context)
    }

    /// Like [`Self::poll_send`], without a copy. It removes what it takes from the front of `data`.
    pub fn poll_send_bytes(&mut self, context: &mut Context<'_>, data: &mut Bytes) -> Poll<Result<usize, SendError>> {
        let taken = self.send_with(data.len(), Retry::WhenWoken, |len| data.split_to(len))?;
        self.wait_if_none(taken, data.len(), context)
    }

    /// Puts a whole message in the stream's backlog, as [`Turn::post`](crate::Turn::post) does.
    pub fn post(&mut self, data: Bytes) -> Result<(), SendError> {
        self.check_open()?;
        self.link.count_post(data.len() as u64);
        self.connection.post_counted(self.stream, data, true).map_err(|_| self.link.failure())
    }

    /// A handle with which any number of threads can post to this stream.
    pub fn poster(&self) -> Poster {
        Poster { link: Some(self.link.clone()), ..self.connection.poster(self.stream) }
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

    fn send_with(&mut self, len: usize, retry: Retry, first: impl FnOnce(usize) -> Bytes) -> Result<usize, SendError> {
        self.check_open()?;
        let taken = self.link.reserve(len as u64);
        if taken > 0 {
            self.push(Operation::Send { stream: self.stream, data: first(taken as usize) })?;
        }
        if taken < len as u64 && self.link.should_claim(len as u64) {
            // What was taken must be reported even if the connection has just ended.
            _ = self.push(Operation::Claim(self.stream, len, retry));
        }
        Ok(taken as usize)
    }

    /// The request goes through the queue, behind this writer's sends, and the owner looks at the
    /// limits only when it gets there. So room that appeared meanwhile cannot be missed.
    fn wait_if_none(&mut self, taken: usize, len: usize, context: &Context<'_>) -> Poll<Result<usize, SendError>> {
        if taken > 0 || len == 0 {
            return Poll::Ready(Ok(taken));
        }
        let must_ask = self.link.await_room(context.waker());
        self.check_open()?;
        if must_ask {
            self.push(Operation::AwaitRoom(self.stream, len))?;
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

/// Posts to one stream from any thread, for fan-out. It keeps neither stream nor connection open.
#[derive(Clone)]
pub struct Poster {
    connection: ConnectionRef,
    stream: StreamId,
    link: Option<Arc<Link>>,
}

impl ConnectionRef {
    /// A handle that posts to one stream. If the stream has a writer, use [`StreamWriter::poster`], whose messages
    /// that writer takes into account at once.
    pub fn poster(&self, stream: StreamId) -> Poster {
        Poster { connection: self.clone(), stream, link: None }
    }
}

impl Poster {
    /// Like [`StreamWriter::post`], but it only knows of the connection's end. A message for a stream that has ended is
    /// dropped, and the stream's owner learns of an overflow as the stream's outcome.
    pub fn post(&self, message: Bytes) -> Result<(), Gone> {
        self.link.iter().for_each(|link| link.count_post(message.len() as u64));
        self.connection.post_counted(self.stream, message, self.link.is_some())
    }
}

impl PartialEq for Poster {
    fn eq(&self, other: &Self) -> bool {
        (&self.connection, self.stream) == (&other.connection, other.stream)
    }
}

impl Eq for Poster {}

impl Hash for Poster {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.connection, self.stream).hash(state);
    }
}

impl fmt::Debug for Poster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Poster({})", self.stream)
    }
}
