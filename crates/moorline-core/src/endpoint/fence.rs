//! No FIN or close of a successor passes a post or a publication that an earlier process has accepted.
//!
//! An old process holds a *claim* from before such a call returns until the successor has it. While any claim is as old as
//! an inherited connection's ending, that ending waits here, and so do the connection's later operations.

use super::queue::AheadOf;
use super::{Cost, Key, Operation, Queued, lock};
use crate::cpu::usual::rare;
use crate::{Code, Endpoint, Instant, Micros, SECOND};
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Waker;

/// An old process that takes longer is paused or hangs. The connection then fails, before it would count as stalled (P5).
const WAIT_MAX: Micros = 2 * SECOND;
/// A longer gap between two reviews was this process's own pause, which is not held against the other.
const GAP_MAX: Micros = SECOND / 4;

/// The claims of all the processes that have served an address. One ends with its process.
pub trait Claims: Send + Sync {
    /// On the clock that those processes share.
    fn now(&self) -> Instant;

    /// This process owes its successor something that it has accepted at `since` or later, or else nothing.
    fn set_own(&self, since: Option<Instant>);

    /// Whether another process may owe something that it had accepted by `at`.
    fn has_others(&self, at: Instant) -> bool;

    /// Has one thread call [`Endpoint::review_fence`], until that returns false.
    fn review(&self, endpoint: &Endpoint);
}

/// A connection's operations in their order, the endings with their times.
type Held = VecDeque<(Option<Instant>, Operation)>;

#[derive(Default)]
pub(super) struct Fence {
    claims: OnceLock<Arc<dyn Claims>>,
    /// By slot and tag. A connection's entry stays until all that was taken from it has been queued.
    held: Mutex<BTreeMap<(u32, u64), Held>>,
    holds_any: AtomicBool,
    /// The first and the last of the reviews since the last gap.
    reviews: Mutex<[Instant; 2]>,
    /// The last records of a take-over have been begun.
    is_leaving: AtomicBool,
    has_claim: Mutex<bool>,
    /// Who gives the claim up again.
    pub driver: OnceLock<Waker>,
}

impl Fence {
    pub fn holds_any(&self) -> bool {
        self.holds_any.load(SeqCst)
    }

    pub fn set_leaving(&self, is_leaving: bool) {
        self.is_leaving.store(is_leaving, SeqCst);
        if !is_leaving {
            self.renew_claim(|| None);
        }
    }

    /// Follows each call that the successor may have to be sent.
    #[inline]
    pub fn claim_if_leaving(&self) {
        if rare!(self.is_leaving.load(SeqCst)) {
            self.claim();
        }
    }

    #[cold]
    fn claim(&self) {
        let mut has_claim = lock(&self.has_claim);
        if self.is_leaving.load(SeqCst) && !std::mem::replace(&mut *has_claim, true) {
            self.claims.get().inspect(|claims| claims.set_own(Some(claims.now())));
            self.driver.get().inspect(|driver| driver.wake_by_ref());
        }
    }

    pub fn now(&self) -> Option<Instant> {
        self.claims.get().map(|claims| claims.now())
    }

    /// Moves the claim on to what `owed_since` gives. No other claim comes between that look and the change.
    pub fn renew_claim(&self, owed_since: impl FnOnce() -> Option<Instant>) {
        let mut has_claim = lock(&self.has_claim);
        let since = owed_since();
        if std::mem::replace(&mut *has_claim, since.is_some()) || since.is_some() {
            self.claims.get().inspect(|claims| claims.set_own(since));
        }
    }
}

impl Endpoint {
    /// Comes before the commit, in either process. The first that is given stays.
    #[doc(hidden)]
    pub fn set_claims(&self, claims: Arc<dyn Claims>) {
        self.0.fence.claims.get_or_init(|| claims);
    }

    pub(crate) fn set_leaving(&self, is_leaving: bool) {
        self.0.fence.set_leaving(is_leaving);
    }

    /// Whether any of the connection's operations wait here.
    #[inline]
    pub(crate) fn is_fenced(&self, key: Key) -> bool {
        rare!(self.0.fence.holds_any()) && lock(&self.0.fence.held).contains_key(&(key.slot, key.tag))
    }

    /// Whether an ending would wait. If not, all that it must follow is in the connection's queue or its groups' logs.
    #[inline]
    pub(super) fn would_fence(&self, key: Key) -> bool {
        let claims = self.0.fence.claims.get().filter(|_| self.directory().is_inherited(key) && self.late().is_none());
        claims.is_some_and(|claims| self.is_fenced(key) || claims.has_others(claims.now()))
    }

    /// Gives the operation back, unless it must wait.
    #[inline]
    pub(super) fn pass_fence(&self, key: Key, operation: Operation, ahead_of: AheadOf<Operation>) -> Option<Operation> {
        let begins = operation.is_ending() && self.would_fence(key);
        if rare!(begins || self.0.fence.holds_any()) {
            self.hold(key, operation, ahead_of, begins)
        } else {
            Some(operation)
        }
    }

    #[cold]
    fn hold(&self, key: Key, operation: Operation, ahead_of: AheadOf<Operation>, begins: bool) -> Option<Operation> {
        let (fence, name) = (&self.0.fence, (key.slot, key.tag));
        let (claims, mut held) = (fence.claims.get().expect("nothing waits without them"), lock(&fence.held));
        let is_exempt = matches!(operation.cost(), Cost::Packet(_)) || self.late().is_some();
        if is_exempt || !(begins || held.contains_key(&name)) {
            return Some(operation);
        }
        let held = held.entry(name).or_default();
        let place = ahead_of.and_then(|must_follow| held.iter().position(|it| must_follow(&it.1)));
        held.insert(place.unwrap_or(held.len()), (operation.is_ending().then(|| claims.now()), operation));
        if !fence.holds_any.swap(true, SeqCst) {
            claims.review(self);
        }
        None
    }

    /// Queues the operations that need wait no longer for earlier processes. Returns whether any still do.
    #[doc(hidden)]
    pub fn review_fence(&self) -> bool {
        let (fence, mut due) = (&self.0.fence, Vec::new());
        let Some(claims) = fence.claims.get() else { return false };
        let (now, mut reviews) = (claims.now(), lock(&fence.reviews));
        *reviews = [if now - reviews[1] > GAP_MAX { now } else { reviews[0] }, now];
        for (&(slot, tag), held) in &mut *lock(&fence.held) {
            let key = Key { slot, tag };
            let is_free = |&&(at, _): &&(Option<Instant>, _)| !at.is_some_and(|at| claims.has_others(at));
            let free = held.iter().take_while(is_free).count();
            due.extend(held.drain(..free).map(|(_, operation)| (key, operation)));
            if held.front().and_then(|it| it.0).is_some_and(|at| now - at.max(reviews[0]) > WAIT_MAX) {
                let error = Code::INTERNAL_ERROR.because("a replaced server has not passed its last messages on");
                due.push((key, Operation::Fail(Box::new(error))));
                due.extend(held.drain(..).map(|(_, operation)| (key, operation)));
            }
        }
        // Outside the lock, since the drop of one that is refused may queue another.
        due.into_iter().for_each(|(key, operation)| _ = self.push_past_fence(key, operation));
        let mut held = lock(&fence.held);
        held.retain(|_, held| !held.is_empty());
        fence.holds_any.store(!held.is_empty(), SeqCst);
        !held.is_empty()
    }
}
