//! Sending on a stream from another thread, with no round trip to the connection's owner.

use super::SMALL_WRITE_MAX;
use super::allowance::Offer;
use crate::connection::Operation;
use crate::sync::{AtomicBool, AtomicU64, Mutex, lock};
use crate::{Code, ConnectionError, ConnectionRef, SendError, StreamId};
use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::{Context, Poll, Waker};

/// What a writer and its stream share.
#[derive(Debug)]
struct Link {
    /// The peer's flow-control limit for the stream.
    limit: AtomicU64,
    /// Where the stream's backlog begins.
    accepted: AtomicU64,
    /// Whether `waiting` holds an outcome, so that a send need not lock to find out.
    ended: AtomicBool,
    waiting: Mutex<Waiting>,
}

#[derive(Debug, Default)]
struct Waiting {
    waker: Option<Waker>,
    /// The owner has been asked to call [`WriterHold::wake`], and has not yet.
    asked: bool,
    outcome: Option<Result<(), SendError>>,
}

/// The stream's end of the link. However it goes, the writer gets an outcome.
pub(crate) struct WriterHold(Arc<Link>);

impl WriterHold {
    pub fn publish_limit(&self, limit: u64) {
        self.0.limit.store(limit, Release);
    }

    pub fn publish_accepted(&self, accepted: u64) {
        self.0.accepted.store(accepted, Release);
    }

    pub fn wake(&self) {
        self.tell(|waiting| waiting.asked = false);
    }

    pub fn end(&self, outcome: Result<(), SendError>) {
        self.tell(|waiting| {
            waiting.outcome.get_or_insert(outcome);
            self.0.ended.store(true, Release);
        });
    }

    fn tell(&self, change: impl FnOnce(&mut Waiting)) {
        let mut waiting = lock(&self.0.waiting);
        change(&mut waiting);
        let waker = waiting.waker.take();
        drop(waiting);
        if let Some(waker) = waker {
            waker.wake();
        }
    }
}

impl Drop for WriterHold {
    fn drop(&mut self) {
        if !self.0.ended.load(Acquire) {
            self.end(Err(abandoned()));
        }
    }
}

fn abandoned() -> SendError {
    SendError::Connection(ConnectionError::Failed(Code::INTERNAL_ERROR.because("the connection was abandoned")))
}

/// The sending half of a stream, for any thread. Get one from [`Turn::writer`](crate::Turn::writer).
///
/// Bytes that a send takes are reserved and queued: they arrive, or both ends get an error. Dropping
/// it unfinished resets the stream, so that half a message never reads as a whole one.
#[derive(Debug)]
pub struct StreamWriter {
    connection: ConnectionRef,
    stream: StreamId,
    link: Arc<Link>,
    offer: Arc<Offer>,
    written: u64,
    /// Where the last posted message ends. Until that has left the backlog, a send could not leave soon.
    posted: u64,
    dropped_code: u64,
    /// Why it takes no more, if that was the caller's own doing.
    shut: Option<SendError>,
}

impl StreamWriter {
    pub(crate) fn new(
        connection: ConnectionRef,
        stream: StreamId,
        offer: Arc<Offer>,
        (accepted, written, limit): (u64, u64, u64),
        dropped_code: u64,
    ) -> (Self, WriterHold) {
        let waiting = Mutex::new(Waiting::default());
        let (limit, accepted) = (AtomicU64::new(limit), AtomicU64::new(accepted));
        let link = Arc::new(Link { limit, accepted, ended: AtomicBool::new(false), waiting });
        let hold = WriterHold(link.clone());
        (Self { connection, stream, link, offer, written, posted: written, dropped_code, shut: None }, hold)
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
        if !data.is_empty() {
            self.written += data.len() as u64;
            self.posted = self.written;
        }
        self.connection.post(self.stream, data).map_err(|_| self.failure())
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
        let mut waiting = lock(&self.link.waiting);
        if let Some(outcome) = &waiting.outcome {
            return Poll::Ready(outcome.clone());
        }
        waiting.waker = Some(context.waker().clone());
        Poll::Pending
    }

    fn check_open(&self) -> Result<(), SendError> {
        match &self.shut {
            Some(error) => Err(error.clone()),
            None if self.link.ended.load(Acquire) => Err(self.failure()),
            None => Ok(()),
        }
    }

    fn failure(&self) -> SendError {
        let outcome = lock(&self.link.waiting).outcome.clone();
        outcome.map_or_else(abandoned, |outcome| outcome.err().unwrap_or(SendError::NotOpen))
    }

    fn push(&self, operation: Operation) -> Result<(), SendError> {
        self.connection.push(operation).map_err(|_| self.failure())
    }

    fn send_with(&mut self, len: usize, first: impl FnOnce(usize) -> Bytes) -> Result<usize, SendError> {
        self.check_open()?;
        if self.link.accepted.load(Acquire) < self.posted {
            return Ok(0);
        }
        let credit = self.link.limit.load(Acquire).saturating_sub(self.written);
        let taken = self.offer.take(credit.min(len as u64), len as u64 <= SMALL_WRITE_MAX);
        if taken > 0 {
            self.written += taken;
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
        let mut waiting = lock(&self.link.waiting);
        waiting.waker = Some(context.waker().clone());
        let asked = std::mem::replace(&mut waiting.asked, true);
        drop(waiting);
        self.check_open()?;
        if !asked {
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
