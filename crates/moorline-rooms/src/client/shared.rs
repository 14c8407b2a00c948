//! What a session's handles and its connections both see.

use super::carrier::Carrier;
use super::room::Slot;
use super::waiters::{Waiters, lock, wait};
use super::{Clock, RequestError, SessionBuilder, SessionConfig, Tokens, Undelivered};
use crate::phone::{End, Member};
use crate::wire::{MARK, MESSAGE_MAX, Up};
use bytes::Bytes;
use moorline::Connection;
use moorline_core::{ConnectionError, Dial, DialError, Endpoint, FailoverRef, Handler, Instant, Service, Turn};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::task::Waker;

pub(super) struct Shared {
    pub instance: u64,
    pub config: SessionConfig,
    pub clock: Clock,
    pub tokens: Box<dyn Tokens>,
    pub beside: Option<Arc<dyn Service>>,
    /// It is taken before any room's lock, and nobody is woken under it.
    state: Mutex<State>,
}

pub(super) struct State {
    /// Until the end, since it holds the session.
    pub failover: Option<FailoverRef>,
    /// Wakes the carrier, while there is a connection.
    pub driver: Option<Waker>,
    pub connection: Option<Connection>,
    pub is_logged_in: bool,
    pub last_failure: Option<(SocketAddr, ConnectionError)>,
    /// In the order of their joins.
    pub rooms: Vec<Arc<Slot>>,
    pub requests: BTreeMap<u64, Pending>,
    /// The numbers of the last JOIN and the last request.
    last_join: u64,
    last_request: u64,
    /// How many gateways in a row were left for answering nothing.
    pub stalls: u32,
    pub rng: SmallRng,
    pub close_deadline: Option<Instant>,
    pub end: Option<End>,
    /// Its connection is not to wait for raw streams either.
    pub is_aborted: bool,
    unknown: u64,
    unsent: u64,
    waiters: Waiters,
}

pub(super) struct Pending {
    /// All that its stream carries.
    pub bytes: Bytes,
    pub outcome: Option<Result<Bytes, End>>,
    waiters: Waiters,
}

impl State {
    pub fn next_join(&mut self) -> u64 {
        self.last_join += 1;
        self.last_join
    }

    pub fn outcome(&self) -> Option<Result<(), Undelivered>> {
        let (cause, unknown, unsent) = (self.end.clone()?, self.unknown, self.unsent);
        Some(if unknown + unsent == 0 { Ok(()) } else { Err(Undelivered { unknown, unsent, cause }) })
    }

    fn refusal(&self) -> Option<End> {
        self.end.clone().or(self.close_deadline.map(|_| End::Closed))
    }

    fn forget_ended_rooms(&mut self) {
        for slot in self.rooms.extract_if(.., |slot| slot.read(|member| member.ended().is_some())) {
            self.unknown += slot.read(Member::unknown);
            self.unsent += slot.read(Member::unsent);
        }
    }

    /// Whether a close has nothing more to wait for. A LEAVE alone is not worth a dial.
    fn is_settled(&self) -> bool {
        let is_settled = |slot: &Arc<Slot>| self.driver.is_none() && slot.read(|it| it.has_decided_until(u64::MAX));
        self.rooms.iter().all(is_settled) && self.requests.values().all(|request| request.outcome.is_some())
    }
}

impl Shared {
    pub fn start(builder: SessionBuilder, endpoint: &Endpoint, dials: Vec<Dial>) -> Result<Arc<Self>, DialError> {
        let SessionBuilder { tokens, config, beside, clock } = builder;
        let mut rng = endpoint.fork_rng();
        let state = Mutex::new(State {
            failover: None,
            driver: None,
            connection: None,
            is_logged_in: false,
            last_failure: None,
            rooms: Vec::new(),
            requests: BTreeMap::new(),
            last_join: 0,
            last_request: 0,
            stalls: 0,
            rng: SmallRng::from_rng(&mut rng),
            close_deadline: None,
            end: None,
            is_aborted: false,
            unknown: 0,
            unsent: 0,
            waiters: Waiters::default(),
        });
        let this = Arc::new(Self { instance: rng.random(), config, clock, tokens, beside, state });
        let failover = endpoint.dial_any(dials, this.config.failover.clone(), Arc::new(Dialling(this.clone())))?;
        // It may have stopped, or the session may have ended, before this is known here.
        let has_ended = this.update(|state| {
            state.failover = state.end.is_none().then(|| failover.clone());
            state.end.is_some()
        });
        if has_ended {
            failover.stop();
        }
        this.note_failovers_end();
        Ok(this)
    }

    pub fn read<R>(&self, read: impl FnOnce(&State) -> R) -> R {
        read(&lock(&self.state))
    }

    /// For what no task waits for.
    pub fn update<R>(&self, change: impl FnOnce(&mut State) -> R) -> R {
        change(&mut lock(&self.state))
    }

    /// For what a task may wait for.
    pub fn publish<R>(&self, change: impl FnOnce(&mut State) -> R) -> R {
        let (outcome, waiters) = self.update(|state| (change(state), std::mem::take(&mut state.waiters)));
        waiters.wake();
        outcome
    }

    pub async fn wait<R>(&self, check: impl FnMut(&State) -> Option<R>) -> R {
        wait(&self.state, |state| &mut state.waiters, check).await
    }

    fn wake_driver(&self) {
        self.read(|state| state.driver.clone()).into_iter().for_each(Waker::wake);
    }

    pub fn add_room(&self, slot: &Arc<Slot>) {
        let (room, rooms_max) = (slot.read(Member::room), self.config.rooms_max);
        let refusal = self.update(|state| {
            state.forget_ended_rooms();
            let stays_in_room = |other: &Arc<Slot>| other.read(|it| it.room() == room && !it.is_leaving());
            let refusal = state.refusal().or(state.rooms.iter().any(stays_in_room).then_some(End::AlreadyJoined));
            // It waits for the rooms that are being left, of which there may be as many again.
            let staying = state.rooms.iter().filter(|other| !other.read(Member::is_leaving)).count();
            let is_full = staying >= rooms_max || state.rooms.len() >= rooms_max.saturating_mul(2);
            let refusal = refusal.or(is_full.then(|| End::Full(format!("a session has at most {rooms_max} rooms"))));
            state.rooms.extend(refusal.is_none().then(|| slot.clone()));
            refusal
        });
        match refusal {
            Some(end) => _ = slot.drive(|member| member.end(end)),
            None => self.wake_driver(),
        }
    }

    pub fn add_request(&self, body: &[u8]) -> Result<u64, RequestError> {
        if body.len() > MESSAGE_MAX {
            return Err(RequestError::TooLong);
        }
        let mut state = lock(&self.state);
        state.refusal().map_or(Ok(()), Err)?;
        if state.requests.len() >= self.config.requests_max {
            return Err(RequestError::Full);
        }
        state.last_request += 1;
        let (number, mut bytes) = (state.last_request, MARK.to_vec());
        Up::Request { number, body }.put(&mut bytes);
        state.requests.insert(number, Pending { bytes: bytes.into(), outcome: None, waiters: Waiters::default() });
        drop(state);
        self.wake_driver();
        Ok(number)
    }

    pub fn poll_request(&self, number: u64, waker: Option<&Waker>) -> Option<Result<Bytes, End>> {
        let mut state = lock(&self.state);
        let request = state.requests.get_mut(&number).expect("a request is kept until its handle is dropped");
        waker.into_iter().for_each(|waker| request.waiters.add(waker));
        request.outcome.clone()
    }

    pub fn answer(&self, number: u64, outcome: Result<Bytes, End>) {
        let waiters = self.update(|state| {
            let request = state.requests.get_mut(&number).filter(|request| request.outcome.is_none())?;
            (request.outcome, request.bytes) = (Some(outcome), Bytes::new());
            Some(std::mem::take(&mut request.waiters))
        });
        waiters.into_iter().for_each(Waiters::wake);
    }

    pub fn forget_request(&self, number: u64) {
        if self.update(|state| state.requests.remove(&number)).is_some_and(|request| request.outcome.is_none()) {
            self.wake_driver();
            self.settle((self.clock)());
        }
    }

    pub fn begin_close(&self) {
        let now = (self.clock)();
        let rooms = self.update(|state| {
            state.close_deadline.get_or_insert(now + self.config.close_timeout);
            state.rooms.clone()
        });
        rooms.iter().for_each(|slot| slot.command(Member::leave));
        self.wake_driver();
        self.settle(now);
    }

    /// Forgets the rooms that have ended, and ends a close that has nothing to wait for, or no more time.
    pub fn settle(&self, now: Instant) {
        let is_overdue = self.update(|state| {
            state.forget_ended_rooms();
            let deadline = state.close_deadline.filter(|_| state.end.is_none())?;
            if state.is_settled() { Some(false) } else { (now >= deadline).then_some(true) }
        });
        is_overdue.into_iter().for_each(|is_overdue| self.finish(End::Closed, is_overdue));
    }

    /// Ends the session, unless it has ended.
    pub fn finish(&self, end: End, aborts: bool) {
        let mut state = lock(&self.state);
        state.is_aborted |= aborts;
        let (rooms, failover) = (state.rooms.clone(), state.failover.take());
        let end = state.end.get_or_insert(end).clone();
        // The counts must be whole before anybody can see the end.
        rooms.iter().for_each(|slot| _ = slot.change_quietly(|member| member.end(end.clone())));
        state.forget_ended_rooms();
        let (requests, waiters) = (Vec::from_iter(state.requests.keys().copied()), std::mem::take(&mut state.waiters));
        drop(state);
        rooms.iter().for_each(|slot| slot.drive(|_| {}));
        requests.into_iter().for_each(|number| self.answer(number, Err(end.clone())));
        failover.iter().for_each(FailoverRef::stop);
        self.wake_driver();
        waiters.wake();
    }

    /// A connection that is still in use serves the session until it ends.
    pub fn note_failovers_end(&self) {
        let failover = self.read(|state| state.failover.clone().filter(|_| state.driver.is_none()));
        if let Some(cause) = failover.and_then(|failover| failover.end_cause()) {
            self.finish(End::Disconnected(cause), true);
        }
    }
}

/// What the failover calls.
struct Dialling(Arc<Shared>);

impl Service for Dialling {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Carrier::new(self.0.clone(), turn))
    }

    fn on_handshake_failed(&self, remote: SocketAddr, error: &ConnectionError) {
        self.0.update(|state| state.last_failure = Some((remote, error.clone())));
        self.0.beside.iter().for_each(|beside| beside.on_handshake_failed(remote, error));
        self.0.settle((self.0.clock)());
    }

    fn on_stopped(&self) {
        self.0.note_failovers_end();
        self.0.beside.iter().for_each(|beside| beside.on_stopped());
    }
}
