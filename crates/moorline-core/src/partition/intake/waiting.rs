//! The queue of incoming connections whose TLS work has not begun.
//!
//! An incoming connection's datagrams share one place and one verdict. A ClientHello may span several, and a client that waits
//! repeats it. Refusing a later one would leave the first to begin a handshake that can never finish.

use super::admission::InitialHeader;
use crate::connection::OwnedDatagram;
use crate::partition::tuning::RETRY_AFTER;
use crate::wire::ConnectionId;
use crate::{Instant, Micros, Route};
use std::collections::{HashMap, VecDeque};

/// Fewer handshakes than this say little about how fast the queue moves.
const SAMPLE_MIN: usize = 8;

/// Where an incoming connection sends from, and the ID that it made up.
type Caller = (Route, ConnectionId);

struct WaitingDial {
    caller: Caller,
    since: Instant,
    /// How many were waiting when it came.
    ahead: usize,
}

#[derive(Default)]
pub(super) struct Waiting {
    places: VecDeque<WaitingDial>,
    flights: HashMap<Caller, Vec<(InitialHeader, OwnedDatagram)>>,
    datagrams: usize,
    /// A wait before this is a take-over's doing, and says nothing about the load.
    pub held_until: Instant,
}

impl Waiting {
    /// How many datagrams wait.
    pub fn len(&self) -> usize {
        self.datagrams
    }

    /// How many of them are this incoming connection's.
    pub fn held_for(&self, route: Route, destination: ConnectionId) -> usize {
        self.flights.get(&(route, destination)).map_or(0, Vec::len)
    }

    pub fn push(&mut self, now: Instant, initial: InitialHeader, owned: OwnedDatagram) {
        let caller = (owned.route, initial.destination);
        let flight = self.flights.entry(caller).or_insert_with(|| {
            self.places.push_back(WaitingDial { caller, since: now, ahead: self.places.len() });
            Vec::with_capacity(1)
        });
        flight.push((initial, owned));
        self.datagrams += 1;
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.places.front().map(|place| place.since)
    }

    /// When the oldest incoming connection came, and all that it has sent.
    pub fn pop(&mut self) -> Option<(Instant, Vec<(InitialHeader, OwnedDatagram)>)> {
        let place = self.places.pop_front()?;
        let flight = self.flights.remove(&place.caller)?;
        self.datagrams -= flight.len();
        Some((place.since, flight))
    }

    /// The oldest incoming connection's wait, or more if the queue has grown behind it. Otherwise a growing queue
    /// would take in clients that give up before their turn.
    pub fn expected_wait(&self, now: Instant) -> Micros {
        let Some(oldest) = self.places.front() else { return 0 };
        let waited = now - oldest.since.max(self.held_until);
        let growth = waited * self.places.len() as u64 / oldest.ahead.max(SAMPLE_MIN) as u64;
        if waited > RETRY_AFTER { waited.max(growth) } else { waited }
    }
}
