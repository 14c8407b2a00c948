//! Phones that check every byte of an echo, and gateways that check those bytes and each player's address.

use super::networks::place_of;
use crate::Violation;
use crate::check::{End, is_stream_content, stream_bytes};
use crate::world::{HostId, MS};
use moorline_core::{Admission, ConnectionError, Direction, Handler, Instant, Route, Service, Side, StreamId, Turn};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const STREAM: StreamId = StreamId(0);
const UNECHOED_MAX: u64 = 300_000;

#[derive(Default)]
pub(super) struct PhoneRecord {
    pub established_at: Option<Instant>,
    pub route: Option<Route>,
    pub sent: u64,
    pub echoed: u64,
    /// What a gateway has published in its room, if it has one.
    pub relayed: u64,
    /// When the gateway's last tick came.
    pub ticked_at: Instant,
    pub holder: Option<HostId>,
    pub end: Option<ConnectionError>,
}

pub(super) struct Record {
    /// Whether the ferries prove their players' addresses.
    pub is_proved: bool,
    pub retries: bool,
    /// Phones send no more.
    pub is_quiet: bool,
    /// Gateways send no ticks.
    pub is_hushed: bool,
    /// Connections ask to move to these gateways.
    pub targets: Vec<HostId>,
    pub phones: BTreeMap<HostId, PhoneRecord>,
    pub violation: Option<Violation>,
    pub reached: BTreeMap<&'static str, u64>,
    rng: StdRng,
}

impl Record {
    pub fn reach(&mut self, event: &'static str) {
        *self.reached.entry(event).or_default() += 1;
    }

    fn demand(&mut self, holds: bool, rule: &'static str, detail: impl std::fmt::Debug) {
        if !holds {
            self.violation.get_or_insert(Violation { rule, detail: format!("{detail:?}") });
        }
    }
}

#[derive(Clone)]
pub(super) struct Journal(Arc<Mutex<Record>>);

impl Journal {
    pub fn new(rng: StdRng) -> Self {
        let (is_proved, retries, is_quiet, is_hushed, targets, phones, violation, reached) = Default::default();
        let record = Record { is_proved, retries, is_quiet, is_hushed, targets, phones, violation, reached, rng };
        Self(Arc::new(Mutex::new(record)))
    }

    pub fn open(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn on_timer(&self, turn: &mut Turn<'_>) {
        let (wait, updates_keys) = {
            let rng = &mut self.open().rng;
            (rng.random_range(MS..200 * MS), rng.random_ratio(1, 100))
        };
        turn.set_timer(Some(turn.now() + wait));
        if updates_keys {
            turn.update_keys();
        }
    }
}

fn sender(phone: HostId) -> End {
    End { dial: phone.0.into(), side: Side::Client }
}

/// Its stream begins with its host's number, which is not echoed.
pub(super) struct Phone(pub Journal, pub HostId);

impl Handler for Phone {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        turn.open_stream(Direction::Bidirectional)
            .and_then(|it| turn.post(it, &[self.1.0]).ok())
            .expect("it is the first");
        self.0.open().phones.entry(self.1).or_default().established_at = Some(turn.now());
        self.0.open().phones.entry(self.1).or_default().route = Some(turn.route());
        self.0.on_timer(turn);
    }

    fn on_path_changed(&mut self, _: &mut Turn<'_>, route: Route) {
        let mut record = self.0.open();
        let old = record.phones.entry(self.1).or_default().route.replace(route).expect("it is established");
        let changes = [
            (old.network() != route.network(), "another network"),
            (old.remote != route.remote, "another IP version"),
            (!old.is_tcp() && route.is_tcp(), "from UDP to TCP"),
            (old.is_tcp() && !route.is_tcp(), "from TCP to UDP"),
        ];
        changes.into_iter().filter(|it| it.0).for_each(|it| record.reach(it.1));
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        if self.0.open().is_quiet {
            return turn.set_timer(Some(turn.now() + 200 * MS));
        }
        self.0.on_timer(turn);
        let record = &mut *self.0.open();
        let len = if record.rng.random_ratio(1, 40) { 30_000 } else { record.rng.random_range(1..300) };
        let phone = record.phones.entry(self.1).or_default();
        if phone.sent - phone.echoed < UNECHOED_MAX {
            phone.sent += turn.send(STREAM, stream_bytes(sender(self.1), STREAM, phone.sent, len)).unwrap_or(0) as u64;
        }
    }

    fn on_data(&mut self, _: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let mut record = self.0.open();
        let phone = record.phones.entry(self.1).or_default();
        let (at, sent) = (phone.echoed, phone.sent);
        phone.echoed += data.len() as u64;
        let is_right = at + data.len() as u64 <= sent && is_stream_content(sender(self.1), stream, at, data);
        record.demand(is_right, "P1 content", ("a wrong echo", self.1, at));
        data.len()
    }

    /// It talks on after a room's code 3, since a close does not answer for a stream that its own end has reset.
    fn on_read_failed(&mut self, _: &mut Turn<'_>, _: StreamId, _: moorline_core::ReadError) {
        self.0.open().reach("a reset stream");
    }

    fn on_datagram(&mut self, turn: &mut Turn<'_>, _: &[u8]) {
        self.0.open().phones.entry(self.1).or_default().ticked_at = turn.now();
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.0.open().phones.entry(self.1).or_default().end = Some(error.clone());
    }
}

pub(super) struct Gateway(pub Journal, pub HostId);

impl Gateway {
    fn serve(&self, turn: &mut Turn<'_>, phone: Option<HostId>, read: u64) -> Box<dyn Handler> {
        let served = Served { journal: self.0.clone(), host: self.1, phone, read };
        served.check(turn.route());
        self.0.on_timer(turn);
        Box::new(served)
    }
}

impl Service for Gateway {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        self.serve(turn, None, 0)
    }

    fn admit(&self, remote: SocketAddr, _: bool) -> Admission {
        let mut record = self.0.open();
        let is_right = !record.is_proved || place_of(remote).is_some_and(|it| record.phones.contains_key(&it.0));
        record.demand(is_right, "player's address", ("admitted", remote));
        if record.retries { Admission::Retry } else { Admission::Accept }
    }

    fn restore_unanswered(&self) -> Option<moorline_core::Restore<'_>> {
        Some(Box::new(|turn, saved| self.restore(turn, saved)))
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let (read, phone) = saved.split_first_chunk()?;
        if turn.route() != turn.route().last_hop() {
            self.0.open().reach("restored with a player's address");
        }
        Some(self.serve(turn, phone.first().copied().map(HostId), u64::from_be_bytes(*read)))
    }
}

struct Served {
    journal: Journal,
    host: HostId,
    phone: Option<HostId>,
    read: u64,
}

impl Served {
    /// Without proof, the address is that of whoever sent the UDP datagram.
    fn check(&self, route: Route) {
        let (Some(phone), mut record) = (self.phone, self.journal.open()) else { return };
        record.phones.entry(phone).or_default().holder = Some(self.host);
        let is_right = if record.is_proved {
            place_of(route.remote).is_some_and(|it| it.0 == phone)
        } else {
            route == route.last_hop()
        };
        record.demand(is_right, "player's address", (phone, route));
    }
}

impl Handler for Served {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let Some(&first) = data.first() else { return 0 };
        let named = usize::from(self.phone.is_none());
        let (phone, data) = (*self.phone.get_or_insert(HostId(first)), &data[named..]);
        self.check(turn.route());
        let is_right = is_stream_content(sender(phone), stream, self.read, data);
        self.journal.open().demand(is_right, "P1 content", ("wrong bytes", phone, self.read));
        let taken = turn.send(stream, data).unwrap_or(0);
        self.read += taken as u64;
        named + taken
    }

    fn on_path_changed(&mut self, _: &mut Turn<'_>, route: Route) {
        self.journal.open().reach("a new path");
        self.check(route);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        self.journal.on_timer(turn);
        if !self.journal.open().is_hushed {
            turn.send_datagram(&b"tick"[..]).ok();
        }
        let record = &mut *self.journal.open();
        if let Some(target) = record.targets.choose(&mut record.rng) {
            turn.move_to_gateway(target.0.into());
        }
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.extend(self.read.to_be_bytes());
        out.extend(self.phone.map(|phone| phone.0));
        true
    }
}
