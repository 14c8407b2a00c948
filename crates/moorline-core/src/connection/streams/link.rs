//! What a stream shares with its writer on another thread: the one account of its offset and credit, and its outcome.

use super::allowance::Offer;
use super::send::{SendHalf, Size};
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
    /// The offset after the last byte that anybody has written, those in the connection's queue included.
    written: AtomicU64,
    /// Where the last posted message ends. Until that has left the backlog, a send could not leave soon.
    posted: AtomicU64,
    /// The stream's, as its bits.
    priority: AtomicU64,
    /// A claim for room is in the connection's queue.
    is_claiming: AtomicBool,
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
    pub(super) fn new(offer: Arc<Offer>, send: &SendHalf) -> (Arc<Self>, WriterHold) {
        let link = Arc::new(Self {
            limit: AtomicU64::new(send.limit()),
            accepted: AtomicU64::new(send.accepted()),
            written: AtomicU64::new(send.written()),
            posted: AtomicU64::new(send.written()),
            priority: AtomicU64::new(send.priority as u64),
            is_claiming: AtomicBool::new(false),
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
        let taken = self.offer.take(credit.min(len), Size::of(len), self.priority());
        self.written.fetch_add(taken, Relaxed);
        taken
    }

    fn priority(&self) -> i8 {
        self.priority.load(Relaxed) as i8
    }

    /// After a send of `len` bytes was cut short: whether to ask the owner to keep room for the next.
    pub fn should_claim(&self, len: u64) -> bool {
        Size::of(len) == Size::Bulk
            && self.priority() > self.offer.lowest_priority()
            && !self.is_claiming.swap(true, Relaxed)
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

    pub fn publish_priority(&self, priority: i8) {
        self.0.priority.store(priority as u64, Relaxed);
    }

    pub fn count_post(&self, len: u64) {
        self.0.count_post(len);
    }

    pub fn on_claim_heard(&self) {
        self.0.is_claiming.store(false, Relaxed);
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
