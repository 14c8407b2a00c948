//! What the phones, handlers and game servers of a scene are told to do, and what they have seen.

use super::orders::Orders;
use crate::Violation;
use crate::world::HostId;
use moorline_core::ConnectionError;
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Orders all that is noted.
pub(super) type Moment = u64;
/// A message: its sender's place among the parties, and its number there.
pub(super) type MessageId = (usize, usize);

/// What the applications do. It may be changed at any time.
#[derive(Default)]
pub struct Plan {
    /// A handler asks for one of these gateways about three times a second.
    pub targets: Vec<u16>,
    /// The share of other gateways' connections that a service does not restore.
    pub refusals: f64,
    /// Phones join these, and game servers publish to them.
    pub rooms: Vec<u64>,
    /// How many of them a phone is in at once.
    pub streams: usize,
    /// The share of a phone's actions that leave a room or close the connection.
    pub churn: f64,
    /// The share of its sends that are bursts.
    pub bursts: f64,
    /// This phone reads a little at a time.
    pub slow_reader: Option<HostId>,
    /// Relays leave their members' messages unread until their last calls.
    pub is_holding: bool,
    /// They call those the start of a message, so their connections can move.
    pub holds_as_partial: bool,
    /// Relays and phones go on sending after `GroupLost`, as a task does that only reads.
    pub ignores_loss: bool,
    /// Nobody joins, leaves or sends.
    pub is_quiet: bool,
}

/// How a member's stream ended at its phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With the answering FIN.
    Fin,
    /// With the code for `GroupLost`.
    Lost,
    /// With any other reset, or with its connection.
    Other,
}

/// A message that a gateway has accepted.
pub(super) struct Accepted {
    pub at: Moment,
    pub process: u64,
    /// When any member first had it.
    pub heard_at: Option<Moment>,
    /// Its publisher has been told that it is safe.
    pub is_confirmed: bool,
}

/// A stream in a room, or a game server's publications to one.
#[derive(Default)]
pub struct Party {
    /// The room's name.
    pub room: u64,
    /// `None` for a game server.
    pub phone: Option<HostId>,
    /// `None` while its stream lasts.
    pub ending: Option<Ending>,
    /// Its phone has been told to stop sending, with the code for `GroupLost`.
    pub is_stopped: bool,
    pub(super) greeted_at: Option<Moment>,
    pub(super) finished_at: Option<Moment>,
    /// Its handler has had `GroupLost`.
    pub(super) is_lost: bool,
    pub(super) sent: usize,
    pub(super) accepted: Vec<Accepted>,
    pub(super) heard: Vec<MessageId>,
}

impl Party {
    /// Whether its phone knows that it is in the room.
    pub fn is_greeted(&self) -> bool {
        self.greeted_at.is_some()
    }

    /// How many of its messages gateways have accepted.
    pub fn accepted(&self) -> usize {
        self.accepted.len()
    }

    /// How many messages it has had.
    pub fn heard(&self) -> usize {
        self.heard.len()
    }
}

/// What is known of a phone's one connection.
#[derive(Default)]
pub struct PhoneRecord {
    /// The machine that has its handler.
    pub holder: Option<HostId>,
    /// How it ended at the phone.
    pub end: Option<ConnectionError>,
    /// One of its ends has chosen to close it.
    pub is_closed: bool,
    /// The last machine that had its handler, and the one that it last asked to move to.
    pub(super) last_hosts: [Option<HostId>; 2],
    /// One of those was a victim at the time.
    pub(super) has_met_victim: bool,
}

/// The plan, and what has come of it.
pub struct Record {
    /// What the applications do.
    pub plan: Plan,
    /// By their hosts.
    pub phones: BTreeMap<HostId, PhoneRecord>,
    /// In the order in which they began.
    pub parties: Vec<Party>,
    /// By room and epoch, the two looks between which each log began.
    pub(super) logs_begun: BTreeMap<u64, BTreeMap<u64, Range<Moment>>>,
    logs_seen_at: Moment,
    pub(super) orders: Orders,
    /// The machines that a seed's one fault has hit, until they have recovered, and then.
    victims: Vec<HostId>,
    pub(super) past_victims: Vec<HostId>,
    /// The processes that were ended without waiting for confirmations.
    pub(super) killed: BTreeSet<u64>,
    /// Workers are being dropped, which gives their handlers last calls that a killed process would not run.
    pub(super) is_killing: bool,
    pub(super) rng: StdRng,
    pub(super) violation: Option<Violation>,
    pub(super) reached: BTreeMap<&'static str, u64>,
    moment: Moment,
}

impl Record {
    pub(super) fn phone(&mut self, host: HostId) -> &mut PhoneRecord {
        self.phones.entry(host).or_default()
    }

    pub(super) fn set_victims(&mut self, victims: &[HostId]) {
        self.past_victims = std::mem::replace(&mut self.victims, victims.to_vec());
        for (phone, hosts) in Vec::from_iter(self.phones.iter().map(|(&phone, it)| (phone, it.last_hosts))) {
            self.note_hosts(phone, hosts);
        }
    }

    pub(super) fn note_hosts(&mut self, phone: HostId, hosts: [Option<HostId>; 2]) {
        let meets_victim = hosts.iter().flatten().any(|host| self.victims.contains(host));
        let phone = self.phone(phone);
        (phone.last_hosts, phone.has_met_victim) = (hosts, phone.has_met_victim || meets_victim);
    }

    pub(super) fn moment(&mut self) -> Moment {
        self.moment += 1;
        self.moment
    }

    pub(super) fn add_party(&mut self, room: u64, phone: Option<HostId>) -> usize {
        self.parties.push(Party { room, phone, ..Party::default() });
        self.parties.len() - 1
    }

    /// The room and epoch of each log that there is now.
    pub(super) fn note_logs(&mut self, logs: Vec<(u64, u64)>) {
        let since = self.logs_seen_at;
        self.logs_seen_at = self.moment();
        for (room, epoch) in logs {
            self.logs_begun.entry(room).or_default().entry(epoch).or_insert(since..self.logs_seen_at);
        }
    }

    pub(super) fn note_accepted(&mut self, party: usize, process: u64) {
        let accepted = Accepted { at: self.moment(), process, heard_at: None, is_confirmed: false };
        self.parties[party].accepted.push(accepted);
    }

    pub(super) fn note_heard(&mut self, party: usize, id @ (sender, number): MessageId) {
        let (now, room) = (self.moment(), self.parties[party].room);
        let other = self.parties.get_mut(sender).filter(|it| it.room == room && sender != party);
        match other.and_then(|it| it.accepted.get_mut(number)) {
            Some(message) => _ = message.heard_at.get_or_insert(now),
            None => return self.violate("group content", format!("{party} heard {id:?}, which is not for it")),
        }
        self.parties[party].heard.push(id);
    }

    /// The ACK of a member's FIN is a receipt, if the member was in its room before it finished.
    pub(super) fn note_delivered(&mut self, party: usize) {
        let party = &mut self.parties[party];
        if party.greeted_at.is_some() && party.greeted_at < party.finished_at {
            party.accepted.iter_mut().for_each(|message| message.is_confirmed = true);
            self.reach("a member had a receipt");
        }
    }

    pub(super) fn note_ending(&mut self, party: usize, ending: Ending) {
        self.parties[party].ending.get_or_insert(ending);
        self.parties[party].accepted.iter_mut().for_each(|message| message.is_confirmed |= ending == Ending::Fin);
        self.reach(match ending {
            Ending::Fin => "an answering FIN",
            Ending::Lost => "a member was lost",
            Ending::Other => "a stream was cut",
        });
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
        let (plan, phones, parties, logs_begun, killed, is_killing, reached) = Default::default();
        let rng = StdRng::seed_from_u64(seed);
        Self(Arc::new(Mutex::new(Record {
            plan,
            phones,
            parties,
            logs_begun,
            logs_seen_at: 0,
            orders: Orders::default(),
            victims: Vec::new(),
            past_victims: Vec::new(),
            killed,
            is_killing,
            rng,
            violation: None,
            reached,
            moment: 0,
        })))
    }

    pub fn open(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
