//! What the phones and gateways of a scene are told to do, and what they have seen.

use super::excuses::Harm;
use crate::Violation;
use crate::world::HostId;
use moorline_core::wire::{Frame, Level, Reader};
use moorline_core::{ConnectionError, ConnectionRef, Instant, Route, Side, Tap, TapEvent, TapFactory};
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// What the applications do. It may be changed at any time.
#[derive(Default)]
pub struct Plan {
    /// A handler asks for one of these gateways about ten times a second.
    pub targets: Vec<u16>,
    /// The share of other gateways' connections that a service does not restore.
    pub refusals: f64,
    /// The services of these machines say that they are overloaded.
    pub overloaded: Vec<HostId>,
    /// Those of these admit nobody.
    pub closed: Vec<HostId>,
    /// The share of saves that return false.
    pub not_yet: f64,
    /// The share of offers of which a handler takes nothing until its next timer.
    pub unread: f64,
    /// Handlers let unread bytes move.
    pub moves_unread: bool,
    /// Services have no `restore_unanswered`.
    pub allows_no_doubt: bool,
    /// Handlers save so many bytes more.
    pub ballast: usize,
    /// Each handler joins a group.
    pub joins: bool,
    /// Gateways answer with Retry.
    pub retries: bool,
    /// Phones change their addresses.
    pub phones_roam: bool,
    /// Phones send no more.
    pub is_quiet: bool,
}

/// Where a connection's handler is.
pub struct Holder {
    /// The machine.
    pub host: HostId,
    /// The connection there.
    pub connection: ConnectionRef,
}

/// What is known of a phone's one connection.
#[derive(Default)]
pub struct PhoneRecord {
    /// Its handshake has succeeded.
    pub is_established: bool,
    /// The bytes that it has sent and not had back.
    pub unechoed: u64,
    /// How it ended at the phone.
    pub end: Option<ConnectionError>,
    /// `None` before it is accepted, on its way, and after its end.
    pub holder: Option<Holder>,
    /// The living process that dropped its handler for a move, until a handler is made of what that saved.
    pub sent_by: Option<HostId>,
    /// How many unread bytes were offered to a handler that was restored because its move had no answer.
    pub given_back: Option<u64>,
    /// What its latest restore has broken, unless that proves to be only for the last calls.
    pub(super) doubt: Option<Violation>,
    /// The calls that its `ConnectionRef`s have accepted.
    pub(super) messages: u64,
    /// The 1-RTT packets that any gateway has sent on it.
    numbers: BTreeSet<u64>,
    /// The gateways' IDs but the first, with their sequence numbers.
    sequences: BTreeMap<Vec<u8>, u64>,
    retired: BTreeSet<u64>,
    /// The IDs that it has sent to or been given and not retired, and where it last sent from.
    pub ids: BTreeSet<Vec<u8>>,
    pub(super) route: Option<Route>,
    /// The IDs whose reset tokens have been sent.
    pub(super) exposed: BTreeSet<Vec<u8>>,
    /// A gateway has had a handler for it.
    pub(super) was_accepted: bool,
    pub(super) harm: Harm,
}

impl PhoneRecord {
    pub(super) fn on_new_holder(&mut self, host: HostId) {
        self.harm.visited.push(host);
        self.was_accepted = true;
    }

    pub(super) fn has_retired(&self, id: &[u8]) -> bool {
        self.retired.contains(self.sequences.get(id).unwrap_or(&0))
    }
}

/// The plan, and what has come of it.
pub struct Record {
    /// What the applications do.
    pub plan: Plan,
    /// By their hosts.
    pub phones: BTreeMap<HostId, PhoneRecord>,
    /// How many records services have been given by way of `restore_unanswered`.
    pub told_of_doubt: u64,
    pub(super) rng: StdRng,
    pub(super) violation: Option<Violation>,
    pub(super) reached: BTreeMap<&'static str, u64>,
}

impl Record {
    /// A phone's record.
    pub fn phone(&mut self, host: HostId) -> &mut PhoneRecord {
        self.phones.entry(host).or_default()
    }

    pub(super) fn violate(&mut self, rule: &'static str, detail: String) {
        self.violation.get_or_insert(Violation { rule, detail });
    }

    pub(super) fn reach(&mut self, event: &'static str) {
        *self.reached.entry(event).or_default() += 1;
    }
}

#[derive(Clone)]
pub(super) struct Journal(Arc<Mutex<Record>>);

impl Journal {
    pub fn new(seed: u64) -> Self {
        let ((plan, phones, told_of_doubt, reached), rng) = (Default::default(), StdRng::seed_from_u64(!seed));
        Self(Arc::new(Mutex::new(Record { plan, phones, told_of_doubt, rng, violation: None, reached })))
    }

    pub fn open(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl TapFactory for Journal {
    fn open(&self, side: Side, _: &[u8]) -> Option<Box<dyn Tap>> {
        Some(match side {
            Side::Server => Box::new(GatewayTap { journal: self.clone(), unproven: Some(Vec::new()) }),
            Side::Client => Box::new(PhoneTap(self.clone())),
        })
    }

    fn resume(&self, _: &[u8]) -> Option<Box<dyn Tap>> {
        Some(Box::new(GatewayTap { journal: self.clone(), unproven: None }))
    }
}

/// No number may be used twice on one connection, whatever the key and the gateway.
struct GatewayTap {
    journal: Journal,
    /// What it has sent before the phone's first 1-RTT packet. Two gateways may have answered one Initial.
    unproven: Option<Vec<u64>>,
}

impl Tap for GatewayTap {
    fn on_event(&mut self, _: Instant, event: TapEvent<'_>) {
        if let TapEvent::Received(packet) = &event
            && let Some(phone) = HostId::owning(packet.route.remote.ip())
        {
            self.journal.open().phones.entry(phone).and_modify(|it| it.harm.blocked[1] = 0);
        }
        let (route, numbers) = match (event, &mut self.unproven) {
            (TapEvent::Sent(packet), Some(unproven)) if packet.level == Level::OneRtt => {
                return unproven.push(packet.number);
            }
            (TapEvent::Sent(packet), None) if packet.level == Level::OneRtt => (packet.route, vec![packet.number]),
            (TapEvent::Received(packet), unproven) if packet.level == Level::OneRtt => {
                (packet.route, unproven.take().unwrap_or_default())
            }
            _ => return,
        };
        let (phone, mut record) = (HostId::owning(route.remote.ip()).expect("it is a phone"), self.journal.open());
        if let Some(number) = numbers.into_iter().find(|&number| !record.phone(phone).numbers.insert(number)) {
            record.violate("nonce", format!("packet number {number} was sent twice to {phone:?}"));
        }
    }
}

struct PhoneTap(Journal);

impl Tap for PhoneTap {
    fn on_event(&mut self, _: Instant, event: TapEvent<'_>) {
        let (is_sent, packet) = match event {
            TapEvent::Sent(packet) => (true, packet),
            TapEvent::Received(packet) => (false, packet),
            _ => return,
        };
        let Some(host) = packet.route.local.and_then(HostId::owning) else { return };
        let (mut record, mut reader) = (self.0.open(), Reader::new(packet.frames));
        let phone = record.phone(host);
        if !is_sent {
            phone.harm.blocked[0] = 0;
        }
        while let Ok(frame) = Frame::parse(&mut reader) {
            match frame {
                Frame::NewConnectionId { sequence, id, .. } if !is_sent => {
                    phone.sequences.insert(id.to_vec(), sequence);
                    phone.ids.insert(id.to_vec());
                }
                Frame::RetireConnectionId(sequence) if is_sent => _ = phone.retired.insert(sequence),
                _ => {}
            }
        }
    }
}
