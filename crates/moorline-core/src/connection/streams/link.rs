//! What a stream shares with its writer on another thread.

use super::SMALL_WRITE_MAX;
use super::allowance::Offer;
use crate::sync::{AtomicBool, AtomicU64, Mutex, lock};
use crate::{Code, ConnectionError, SendError};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::task::{Poll, Waker};

#[derive(Debug)]
pub(crate) struct Link {
    /// The peer's flow-control limit for the stream.
    limit: AtomicU64,
    /// Where the stream's backlog begins.
    accepted: AtomicU64,
    /// The offset after the last byte that was written, those in the connection's queue included.
    written: AtomicU64,
    /// Where the last posted message ends. Until that has left the backlog, a send could not leave soon.
    posted: AtomicU64,
    /// Whether `waiting` holds an outcome, so that a send need not lock to find out.
    ended: AtomicBool,
    offer: Arc<Offer>,
    waiting: Mutex<Waiting>,
}

#[derive(Debug, Default)]
struct Waiting {
    waker: Option<Waker>,
    /// The owner has been asked to call [`WriterHold::wake`], and has not yet.
    asked: bool,
    outcome: Option<Result<(), SendError>>,
}

impl Link {
    pub(super) fn new(offer: Arc<Offer>, accepted: u64, written: u64, limit: u64) -> (Arc<Self>, WriterHold) {
        let link = Arc::new(Self {
            limit: AtomicU64::new(limit),
            accepted: AtomicU64::new(accepted),
            written: AtomicU64::new(written),
            posted: AtomicU64::new(written),
            ended: AtomicBool::new(false),
            offer,
            waiting: Mutex::new(Waiting::default()),
        });
        (link.clone(), WriterHold(link))
    }

    /// Takes credit and allowance for as much of `len` as can leave soon.
    pub fn reserve(&self, len: u64) -> u64 {
        if self.accepted.load(Acquire) < self.posted.load(Relaxed) {
            return 0;
        }
        let credit = self.limit.load(Acquire).saturating_sub(self.written.load(Relaxed));
        let taken = self.offer.take(credit.min(len), len <= SMALL_WRITE_MAX);
        self.written.fetch_add(taken, Relaxed);
        taken
    }

    pub fn count_post(&self, len: u64) {
        if len > 0 {
            self.posted.fetch_max(self.written.fetch_add(len, Relaxed) + len, Relaxed);
        }
    }

    pub fn has_ended(&self) -> bool {
        self.ended.load(Acquire)
    }

    /// Why the stream takes no more.
    pub fn failure(&self) -> SendError {
        let outcome = lock(&self.waiting).outcome.clone();
        outcome.map_or_else(abandoned, |outcome| outcome.err().unwrap_or(SendError::NotOpen))
    }

    pub fn poll_ended(&self, waker: &Waker) -> Poll<Result<(), SendError>> {
        let mut waiting = lock(&self.waiting);
        if let Some(outcome) = &waiting.outcome {
            return Poll::Ready(outcome.clone());
        }
        waiting.waker = Some(waker.clone());
        Poll::Pending
    }

    /// Returns whether the owner has yet to be asked for the wake-up.
    pub fn await_room(&self, waker: &Waker) -> bool {
        let mut waiting = lock(&self.waiting);
        waiting.waker = Some(waker.clone());
        !std::mem::replace(&mut waiting.asked, true)
    }
}

/// The stream's end of the link. However it goes, the writer gets an outcome.
pub(super) struct WriterHold(Arc<Link>);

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
        if !self.0.has_ended() {
            self.end(Err(abandoned()));
        }
    }
}

fn abandoned() -> SendError {
    SendError::Connection(ConnectionError::Failed(Code::INTERNAL_ERROR.because("the connection was abandoned")))
}
