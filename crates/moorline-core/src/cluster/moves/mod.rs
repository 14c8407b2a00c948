//! Connections that move between gateways (Rule 9), and the claims that keep their old IDs from being reset (Rule 4).
//!
//! 1. A record is written to one link, once. Its source sends with its keys again only after that target's refusal.
//! 2. An operation is in the record, or is refused to its caller.
//! 3. No ID is answered with a reset while a live connection may use it.
//! 4. A source keeps a record until it is answered, on any link. Only if either process ends first does the source's
//!    application get it back.
//! 5. A record leaves only for a place that its target `grants`, and its source keeps its own place until the answer.
//!
//! For the third, every gateway that a connection has been on remembers where its `names` went. A process that starts
//! sends no reset before its `inquiry` has heard that from all that are in. A gateway keeps a connection whose old IDs
//! are another's only within its lease, and only for the names' lifetime. journal/numbers-and-leases.md has the argument.
//! A `search` lets a source forget sooner the names that have ended with their target.
//!
//! This is what a gateway's partitions share. The links only mail them [`Note`]s, so all happens where there is a
//! clock. `partition/moves` seals and adopts.

mod answers;
mod channel;
mod grants;
mod held;
mod inquiry;
mod leanings;
mod message;
mod names;
mod search;

pub(crate) use answers::Departure;
pub(crate) use held::Hold;
pub(crate) use message::{Message, Record};
pub(crate) use names::{Location, Name, OldName, name_lifetime, remembered_for};

use super::{Cluster, ClusterUser, Event, Link, LinkError, Purpose, View, lock};
use crate::connection::{Key, Seal};
use crate::endpoint::Mail;
use crate::{Endpoint, Incoming, Instant, MILLISECOND, Metric, Micros};
use answers::{Answers, Departures};
use channel::{Channel, channel_of};
use grants::Promise;
use inquiry::Inquiry;
use leanings::Leanings;
use names::Places;
use search::Search;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

const PURPOSE: Purpose = Purpose(16);
/// How many records may await one target's answer, and so be lost with it.
pub(crate) const AWAITED_MAX: usize = 64;
/// Far below a link's longest message.
const CLAIMS_IN_A_MESSAGE: usize = 1024;
/// A look takes several system calls.
const ADDRESSES_BELIEVED: Micros = 100 * MILLISECOND;

/// What the cluster has told the moves.
pub(crate) enum Note {
    Event(Event),
    Message(Link, Vec<u8>),
    /// From that gateway, for the partition that has the connection.
    Invitation(Key, u16),
    /// So many places, for the partition that has asked.
    Grant(Link, u16),
}

impl Note {
    /// The link among whose notes it has its place.
    pub fn link(&self) -> Option<&Link> {
        match self {
            Self::Message(link, _) | Self::Event(Event::LinkUp(link) | Event::LinkDown(link)) => Some(link),
            _ => None,
        }
    }
}

/// Mails each link's notes to one partition, which keeps them in order.
pub(super) struct Courier(pub Endpoint);

impl Courier {
    fn mail(&self, note: Note) {
        let partition = note.link().map_or(0, |link| usize::from(link.gateway()) % self.0.partitions());
        _ = self.0.directory().send(partition, Mail::Moves(Box::new(note)));
    }
}

impl ClusterUser for Courier {
    fn purpose(&self) -> Purpose {
        PURPOSE
    }

    fn on_event(&self, _: &Cluster, event: &Event) {
        self.mail(Note::Event(event.clone()));
    }

    fn on_message(&self, _: &Cluster, link: &Link, message: &[u8]) -> bool {
        self.mail(Note::Message(link.clone(), message.to_vec()));
        true
    }
}

/// A connection here whose peer has not retired all its old IDs.
pub(crate) struct Arrival {
    pub names: Vec<OldName>,
    pub at: Instant,
    pub moves: u64,
    pub is_placed: bool,
}

impl Arrival {
    fn claims(&self, gateway: u16) -> impl Iterator<Item = names::Claim> {
        self.names.iter().map(move |&old| names::Claim { old, gateway, moves: self.moves })
    }
}

pub(crate) struct Moves {
    addresses: Vec<IpAddr>,
    is_local: fn(IpAddr) -> bool,
    /// Those of the addresses that the machine has, and until when that is believed.
    held: Mutex<(Vec<IpAddr>, Instant)>,
    /// The ledger's count, for handshakes to read without its lock.
    promised: AtomicU32,
    ledger: Mutex<Ledger>,
}

fn is_among(local: Option<IpAddr>, addresses: &[IpAddr]) -> bool {
    local.is_some_and(|local| addresses.contains(&crate::ferry::own_address(local).to_canonical()))
}

impl Moves {
    pub(super) fn new(gateway: u16, addresses: Vec<IpAddr>, port: u16, is_local: fn(IpAddr) -> bool) -> Self {
        let ledger = Ledger { gateway, port, inquiry: Some(Inquiry::default()), ..Ledger::default() };
        let addresses = addresses.iter().map(IpAddr::to_canonical).collect();
        Self { addresses, is_local, held: Mutex::default(), promised: AtomicU32::new(0), ledger: Mutex::new(ledger) }
    }

    /// Whether this gateway and its siblings should all be able to send from that address.
    pub fn shares(&self, local: Option<IpAddr>) -> bool {
        is_among(local, &self.addresses)
    }

    /// Whether it is shared, and this machine has it now.
    pub fn holds(&self, local: Option<IpAddr>, now: Instant) -> bool {
        is_among(local, &self.held(now).0)
    }

    pub fn holds_any(&self, now: Instant) -> bool {
        !self.held(now).0.is_empty()
    }

    fn held(&self, now: Instant) -> MutexGuard<'_, (Vec<IpAddr>, Instant)> {
        let mut held = lock(&self.held);
        if held.1 <= now {
            let (had, lacked): (Vec<_>, Vec<_>) = self.addresses.iter().partition(|&&it| (self.is_local)(it));
            for address in lacked.iter().filter(|it| held.0.contains(it) || held.1 == Instant::default()) {
                tracing::warn!(%address, "this machine lacks a shared address, so no connection to it can move here");
            }
            *held = (had, now + ADDRESSES_BELIEVED);
        }
        held
    }

    /// How many places newcomers must leave free.
    pub fn promised(&self) -> u32 {
        self.promised.load(Relaxed)
    }

    pub fn publish_promises(&self) {
        let ledger = self.ledger();
        self.promised.store(ledger.promised(), Relaxed);
    }

    /// None of the application's code may run under it.
    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        lock(&self.ledger)
    }
}

#[derive(Default)]
pub(crate) struct Ledger {
    gateway: u16,
    port: u16,
    pub places: Places,
    /// By their present names.
    pub arrivals: BTreeMap<Name, Arrival>,
    /// In the order of their gateways.
    channels: Vec<Channel>,
    departures: Departures,
    held: std::collections::VecDeque<held::Held>,
    /// The arrivals whose names every link has been told.
    announced: BTreeSet<Name>,
    pub leanings: Leanings,
    promises: Vec<Promise>,
    /// By the source's process. Nothing tells that a process is gone for good, so its few numbers are kept.
    answers: BTreeMap<u64, Answers>,
    /// This process has a view.
    is_in: bool,
    /// It changes with a lapse of the lease and with each answer to an inquiry, so that no record is in
    /// flight across any.
    pass: u64,
    /// This process drains or evacuates, and gives no pass.
    is_leaving: bool,
    /// `None` once this process may send resets.
    inquiry: Option<Inquiry>,
    search: Search,
}

impl Ledger {
    pub fn holds_resets(&self) -> bool {
        self.inquiry.is_some()
    }

    pub fn unanswered(&self) -> usize {
        self.departures.awaited.len()
    }

    pub fn awaits_answers(&self) -> bool {
        // One that has had no place is asked again and again.
        let is_awaited = |it: &Channel| it.syncs.iter().any(|request| request.is_none() || it.declined_at.is_none());
        !self.departures.awaited.is_empty() || self.channels.iter().any(is_awaited)
    }

    /// A record that is sent to a process that has gone is lost, so the siblings must stop first.
    pub fn leave(&mut self) {
        if !std::mem::replace(&mut self.is_leaving, true) {
            self.change_pass();
            self.channels.iter_mut().for_each(|channel| channel.sync(None));
        }
    }

    /// Whether to ask for a sibling's connection: if the lot `is_drawn`, or that sibling is leaving.
    pub fn would_invite(&mut self, cluster: &Cluster, gateway: u16, is_drawn: bool) -> bool {
        let link = (self.takes_records()).then(|| cluster.link(gateway).ok()).flatten();
        link.is_some_and(|link| {
            self.channel(&link).is_some_and(|it| !it.has_other_port && (is_drawn || it.pass.is_none()))
        })
    }

    /// Whether [`Self::review`] has anything to do.
    pub fn needs_review(&self) -> bool {
        self.holds_resets() || !self.places.is_empty()
    }

    fn channel(&mut self, link: &Link) -> Option<&mut Channel> {
        channel_of(&mut self.channels, link)
    }

    fn takes_records(&self) -> bool {
        self.is_in && !self.is_leaving
    }

    fn open(&self) -> Message<'static> {
        Message::Open { pass: self.takes_records().then_some(self.pass), port: self.port }
    }

    fn repeat_pass(&mut self, link: &Link) {
        let open = self.open();
        self.channel(link).into_iter().for_each(|channel| channel.tell(&open));
    }

    pub(super) fn change_pass(&mut self) {
        self.pass += 1;
        let open = self.open();
        self.channels.iter_mut().for_each(|channel| channel.tell(&open));
    }

    /// `lifetime` is that of a name, after which no earlier process's can be in use.
    pub fn review(&mut self, cluster: &Cluster, now: Instant, lifetime: Micros) {
        self.places.expire(now);
        self.expire_promises(now);
        let view = cluster.view();
        if std::mem::replace(&mut self.is_in, view.is_some()) != view.is_some() {
            self.change_pass();
        }
        view.iter().for_each(|view| self.announce_orphans(cluster, view));
        self.inquiry.take_if(|inquiry| inquiry.go_on(cluster, view.as_deref(), &mut self.channels, now, lifetime));
    }

    /// A packet with an old ID is forwarded to its issuer. Once that has gone, whoever gets the packet must know better.
    fn announce_orphans(&mut self, cluster: &Cluster, view: &View) {
        let is_orphan = |old: &OldName| !view.has(old.name.gateway);
        self.announced.retain(|name| self.arrivals.contains_key(name));
        let news =
            self.arrivals.iter().filter(|&(&name, it)| it.names.iter().any(is_orphan) && self.announced.insert(name));
        let claims = Vec::from_iter(news.flat_map(|(_, arrival)| arrival.claims(self.gateway)));
        self.channels.iter_mut().for_each(|channel| channel.claim(&claims));
        if !self.announced.is_empty() {
            view.gateways().for_each(|gateway| _ = cluster.link(gateway));
        }
    }

    /// Asks again for the answers whose links have ended. Returns the departures that will have none, since their target has
    /// left the plan. One that is only paused or cut off remembers its answer, and may be serving.
    pub fn recall(&mut self, cluster: &Cluster, now: Instant, lifetime: Micros) -> Vec<Departure> {
        let is_hopeless = |&(_, number): &(u16, u64), departure: &mut Departure| {
            if self.channels.iter().any(|it| it.link == departure.link)
                || self.held.iter().any(|it| it.number == number)
            {
                return false;
            }
            let link = cluster.link_to(departure.link.peer());
            if let Some(channel) = link.as_ref().ok().and_then(|link| channel_of(&mut self.channels, link)) {
                channel.tell(&Message::Recall(number));
                departure.link = channel.link.clone();
            }
            link == Err(LinkError::NoSuchGateway)
        };
        let unanswered = Vec::from_iter(self.departures.awaited.extract_if(.., is_hopeless).map(|(_, it)| it));
        unanswered.iter().for_each(|departure| self.doubt_record(&departure.record()));
        self.search(cluster, now, lifetime);
        unanswered
    }

    pub fn take_answered(&mut self, link: &Link, number: u64, is_adopted: bool, now: Instant) -> Option<Departure> {
        let mut departure = self.departures.awaited.remove(&(link.gateway(), number))?;
        if !is_adopted {
            departure.leaning.note_refusal(link.gateway(), now);
            self.note_return(&mut departure);
            self.channel(link).into_iter().for_each(|channel| channel.refused_at = Some(now));
        }
        Some(departure)
    }

    /// Before the lock is given up, or a search on another partition could find its names nowhere.
    fn note_return(&mut self, departure: &mut Departure) {
        self.leanings.set(departure.reserved, std::mem::take(&mut departure.leaning));
        let (record, here) = (departure.record(), Location::Here(departure.reserved));
        record.names.iter().for_each(|old| self.places.note(old, here, record.moves + 1, departure.at));
    }

    fn inquiries(&mut self) -> impl Iterator<Item = &mut Inquiry> {
        self.inquiry.iter_mut().chain(self.search.inquiry.iter_mut().map(|(inquiry, _)| inquiry))
    }

    pub fn on_event(&mut self, event: &Event, now: Instant) {
        self.inquiries().for_each(|inquiry| inquiry.on_event(event));
        match event {
            Event::LinkUp(link) if link.0.served.contains(&PURPOSE) => {
                let mut channel = Channel::new(link.clone());
                channel.tell(&self.open());
                channel.claim(&self.places.claims_on(link.gateway(), self.gateway, now));
                let orphans = self.announced.iter().filter_map(|name| self.arrivals.get(name));
                channel.claim(&Vec::from_iter(orphans.flat_map(|arrival| arrival.claims(self.gateway))));
                self.channels.insert(self.channels.partition_point(|it| it.link.gateway() <= link.gateway()), channel);
            }
            Event::LinkDown(link) => self.channels.retain(|it| it.link != *link),
            Event::Writable(link) => self.channel(link).into_iter().for_each(Channel::flush),
            _ => {}
        }
    }

    /// Returns the message, once it is whole.
    pub fn on_piece(&mut self, link: &Link, left: u64, bytes: &[u8]) -> Option<Vec<u8>> {
        let channel = self.channel(link)?;
        channel.pieces.extend_from_slice(bytes);
        (left == 0).then(|| std::mem::take(&mut channel.pieces))
    }

    /// Takes the messages that concern no connection here.
    pub fn on_message(&mut self, link: &Link, message: Message<'_>, now: Instant) {
        match message {
            Message::Open { pass, port } => {
                let (own, gateway) = (self.port, link.gateway());
                let Some(channel) = self.channel(link) else { return };
                if !std::mem::replace(&mut channel.has_other_port, port != own) && port != own {
                    tracing::warn!(gateway, port, own, "no connection can move to a gateway that has another port");
                }
                channel.pass = pass.filter(|_| port == own);
            }
            Message::Claims(claims) => {
                claims.into_iter().for_each(|claim| self.places.note_claim(claim, self.gateway, now))
            }
            Message::Ask(round, names) => {
                let in_use = self.in_use(names);
                // Every sibling asks in a cold start, so only those that have a record to send are told.
                self.pass += 1;
                let claims = self.places.claims_on(link.gateway(), self.gateway, now);
                if let Some(channel) = self.channel(link) {
                    channel.claim(&claims);
                    channel.tell(&Message::Told(round, in_use));
                }
            }
            Message::Told(round, in_use) => self.inquiries().for_each(|it| it.on_told(link, round, &in_use)),
            Message::Missing(name) => self.doubt(name),
            Message::Unused(places) => _ = self.redeem(link, places),
            Message::Recall(number) => self.answer(link, number, false),
            Message::Record { .. } | Message::Answer { .. } | Message::Packet { .. } | Message::Piece { .. } => {}
            Message::Sync(_) | Message::Synced { .. } | Message::Padding(_) => {}
            Message::Invitation(_, load) => self.channel(link).into_iter().for_each(|channel| channel.load = load),
        }
    }

    fn has_room_at(&self, gateway: u16) -> bool {
        self.departures.owed_by(gateway).count() < AWAITED_MAX
    }

    /// Whether a record of that length would pass the link's congestion window within `patience`, behind those that are
    /// unanswered. If not, padding opens the window, while the connection is still served here.
    pub fn make_way(&mut self, link: &Link, len: usize, patience: Micros) -> bool {
        let ahead = self.departures.awaited.range((link.gateway(), 0)..=(link.gateway(), u64::MAX));
        if link.wait_for(len + ahead.map(|(_, it)| it.message.len()).sum::<usize>()) <= patience {
            return true;
        }
        if let Some(channel) = self.channel(link).filter(|it| !it.is_padded) {
            channel.is_padded = channel.offer(&Message::Padding(len).encode());
            channel.sync(None);
        }
        false
    }

    /// The commit. Returns false if the link takes no record now. The record leaves once its `hold` is over.
    pub fn send(&mut self, link: &Link, name: Name, record: &Record<'_>, reserved: Key, hold: Hold) -> bool {
        let (gateway, number, at) = (link.gateway(), self.departures.next_number, hold.sealed);
        // Another partition may have taken the room, or heard that the pass is withdrawn.
        if self.channel(link).is_none_or(|it| it.pass != Some(record.pass)) || !self.has_room_at(gateway) {
            return false;
        }
        let message = record.encode(number, self.departures.owed_by(gateway).next().unwrap_or(number));
        self.held.push_back(held::Held::new(link, number, record, hold));
        let departure =
            Departure { message, at, reserved, leaning: self.leanings.of(name.key()), seal: None, link: link.clone() };
        self.departures.awaited.insert((gateway, number), departure);
        self.departures.next_number += 1;
        self.arrivals.remove(&name);
        for old in &record.names {
            self.places.note(old, Location::At(gateway), record.moves, at);
        }
        true
    }

    /// For the record that has just been sent.
    pub fn keep_seal(&mut self, link: &Link, seal: Option<Seal>) {
        let last = (link.gateway(), self.departures.next_number - 1);
        self.departures.awaited.entry(last).and_modify(|it| it.seal = seal);
    }

    pub fn take_departures(&mut self, is_due: impl Fn(&Departure) -> bool) -> Vec<Departure> {
        self.departures.awaited.extract_if(.., |_, it| is_due(it)).map(|(_, it)| it).collect()
    }

    /// Whether a record that has come has yet to be answered. It has been if its recall overtook it.
    pub fn is_undecided(&mut self, link: &Link, number: u64, oldest_awaited: u64) -> bool {
        let answers = self.answers.entry(link.peer().process).or_default();
        answers.forget_below(oldest_awaited);
        !answers.is_decided(number)
    }

    /// Whether that record may be adopted now. The lease must outlast its names, so none is ever closed for it.
    pub fn admits(&self, cluster: &Cluster, record: &Record<'_>, now: Instant) -> bool {
        let is_covered =
            |view: &View| record.names.iter().all(|old| view.is_leased_until(cluster.id(), now + old.left));
        record.pass == self.pass && cluster.view().is_some_and(|view| is_covered(&view))
    }

    /// From now on its names lead to the connection with that key. Their issuers are told, if a link is up or once one is.
    pub fn note_arrival(&mut self, cluster: &Cluster, key: Key, arrival: Arrival) {
        if arrival.is_placed && self.leanings.of(key).choice.is_none() {
            self.leanings.choose(key, self.gateway);
        }
        for claim in arrival.claims(self.gateway) {
            self.places.note(&claim.old, Location::Here(key), arrival.moves, arrival.at);
            if let Some(channel) = cluster.link(claim.old.name.gateway).ok().and_then(|link| self.channel(&link)) {
                channel.claim(&[claim]);
            }
        }
        self.arrivals.insert(Name::of(self.gateway, key), arrival);
    }

    pub fn answer(&mut self, link: &Link, number: u64, is_adopted: bool) {
        let is_adopted = self.answers.entry(link.peer().process).or_default().decide(number, is_adopted);
        if !is_adopted {
            self.repeat_pass(link);
        }
        let is_leaving = self.is_leaving;
        let Some(channel) = self.channel(link) else { return };
        channel.tell(&Message::Answer { number, is_adopted });
        if is_leaving {
            channel.sync(None);
        }
    }
}

impl Cluster {
    /// `None` if this gateway shares no address, and so takes no part in moves.
    pub(crate) fn moves(&self) -> Option<&Moves> {
        self.0.moves.as_ref()
    }

    /// Whether a sealed connection's record has yet to leave this gateway.
    pub fn holds_records(&self) -> bool {
        self.moves().is_some_and(|moves| !moves.ledger().held.is_empty())
    }

    pub(crate) fn invite(&self, name: Name, load: u16) {
        _ = self.link(name.gateway).and_then(|it| it.send(PURPOSE, &Message::Invitation(name.key(), load).encode()));
    }

    pub(crate) fn report_missing(&self, name: Name) {
        _ = self.link(name.gateway).and_then(|it| it.send(PURPOSE, &Message::Missing(name).encode()));
    }

    /// Sends a packet after its connection, which had that name, and got to that gateway with its move of that number.
    pub(crate) fn relay(&self, name: Name, gateway: u16, moves: u64, datagram: &Incoming<'_>) -> Metric {
        let Incoming { ref bytes, route, ecn } = *datagram;
        let packet = Message::Packet { moves, route, ecn, bytes }.encode();
        if let Some(is_kept) = self.moves().and_then(|it| it.ledger().hold_packet(name, &packet)) {
            return if is_kept { Metric::Forwarded } else { Metric::DroppedQueueFull };
        }
        let sent = self.link(gateway).and_then(|it| it.send(PURPOSE, &packet));
        if sent.is_ok() { Metric::Forwarded } else { Metric::DroppedUnroutable }
    }
}
