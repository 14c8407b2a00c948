//! Connections that move between gateways (Rule 9), and the claims that keep their old IDs from being reset (Rule 4).
//!
//! 1. A record is written to one link, once. Its source sends with its keys again only after that target's refusal.
//! 2. An operation is in the record, or is refused to its caller.
//! 3. No ID is answered with a reset while a live connection may use it.
//! 4. A source keeps a record until it is answered, on any link. Only if either process ends first does the source's
//!    application get it back.
//!
//! For the third, every gateway that a connection has been on remembers where its `names` went. A process that starts
//! sends no reset before its `inquiry` has heard that from all that are in. A gateway keeps a connection whose old IDs
//! are another's only during one term, and only for the names' lifetime. journal/moves-between-gateways.md has the argument.
//! A `search` lets a source forget sooner the names that have ended with their target.
//!
//! This is what a gateway's partitions share. The links only mail them [`Note`]s, so all happens where there is a
//! clock. `partition/moves` seals and adopts.

mod answers;
mod inquiry;
mod message;
mod names;
mod search;

pub(crate) use answers::Departure;
pub(crate) use message::{Message, Record};
pub(crate) use names::{Name, OldName, Place};

use super::{Cluster, ClusterUser, Event, Link, LinkError, Peer, Purpose, Term, View, lock};
use crate::connection::Key;
use crate::endpoint::Mail;
use crate::{Endpoint, Incoming, Instant, Metric, Micros};
use answers::{Answers, Departures};
use inquiry::Inquiry;
use names::Places;
use search::Search;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard};

const PURPOSE: Purpose = Purpose(16);
/// How many records may await one target's answer, and so be lost with it.
const AWAITED_MAX: usize = 64;
const PIECE_LEN: usize = 64 << 10;
/// Far below a link's longest message.
const CLAIMS_IN_A_MESSAGE: usize = 1024;

/// What the cluster has told the moves.
pub(crate) enum Note {
    Event(Event),
    Message(Link, Vec<u8>),
    /// From that gateway, for the partition that has the connection.
    Invitation(Key, u16),
}

/// Mails each link's notes to one partition, which keeps them in order.
pub(super) struct Courier(pub Endpoint);

impl Courier {
    fn mail(&self, link: Option<&Link>, note: Note) {
        let partition = link.map_or(0, |link| usize::from(link.gateway()) % self.0.partitions());
        _ = self.0.directory().send(partition, Mail::Moves(Box::new(note)));
    }
}

impl ClusterUser for Courier {
    fn purpose(&self) -> Purpose {
        PURPOSE
    }

    fn on_event(&self, _: &Cluster, event: &Event) {
        let link = if let Event::LinkUp(link) | Event::LinkDown(link) = event { Some(link) } else { None };
        if !matches!(event, Event::Joined(_)) {
            self.mail(link, Note::Event(event.clone()));
        }
    }

    fn on_message(&self, _: &Cluster, link: &Link, message: &[u8]) -> bool {
        self.mail(Some(link), Note::Message(link.clone(), message.to_vec()));
        true
    }
}

/// A connection here whose peer has not retired all its old IDs.
pub(crate) struct Arrival {
    pub names: Vec<OldName>,
    pub at: Instant,
    pub term: Term,
    pub moves: u64,
    pub is_placed: bool,
}

impl Arrival {
    fn claims(&self, gateway: u16) -> impl Iterator<Item = names::Claim> {
        self.names.iter().map(move |&old| names::Claim { old, gateway, moves: self.moves })
    }
}

struct Channel {
    link: Link,
    /// What a record must bear for the sibling to adopt it.
    pass: Option<u64>,
    /// The count of the sibling's term that the pass is good in.
    term: u32,
    /// Messages that may not be dropped, while the link is full.
    backlog: VecDeque<Vec<u8>>,
    /// The pieces that have come of a long message.
    pieces: Vec<u8>,
    /// How many [`Message::Sync`]s have had no answer.
    syncs: usize,
    /// When the sibling last showed that it runs.
    synced_at: Instant,
    /// How busy it last said that it was, in thousandths.
    load: u16,
    /// A phone would not take its packets for this gateway's.
    has_other_port: bool,
    /// Padding is on its way, and would hold up a record.
    is_padded: bool,
}

impl Channel {
    fn tell(&mut self, message: &Message<'_>) {
        self.backlog.push_back(message.encode());
        self.flush();
    }

    /// Returns false if the link is full. Records must stay in order, so none passes the backlog.
    fn offer(&mut self, message: &[u8]) -> bool {
        if !self.backlog.is_empty() || message.len() <= PIECE_LEN {
            return self.backlog.is_empty() && self.link.send(PURPOSE, message).is_ok();
        }
        let numbered = message.chunks(PIECE_LEN).zip((0..message.len().div_ceil(PIECE_LEN) as u64).rev());
        let mut pieces = numbered.map(|(bytes, left)| Message::Piece { left, bytes });
        let is_taken = pieces.next().is_some_and(|first| self.link.send(PURPOSE, &first.encode()).is_ok());
        pieces.filter(|_| is_taken).for_each(|piece| self.tell(&piece));
        is_taken
    }

    fn sync(&mut self) {
        self.syncs += 1;
        self.tell(&Message::Sync);
    }

    fn flush(&mut self) {
        while self.backlog.pop_front_if(|next| self.link.send(PURPOSE, next) != Err(LinkError::Full)).is_some() {}
    }

    fn claim(&mut self, claims: &[names::Claim]) {
        claims.chunks(CLAIMS_IN_A_MESSAGE).for_each(|claims| self.tell(&Message::Claims(claims.to_vec())));
    }
}

fn channel_of<'a>(channels: &'a mut [Channel], link: &Link) -> Option<&'a mut Channel> {
    let first = channels.partition_point(|it| it.link.gateway() < link.gateway());
    channels[first..].iter_mut().find(|it| it.link == *link)
}

pub(crate) struct Moves {
    addresses: Vec<IpAddr>,
    ledger: Mutex<Ledger>,
}

impl Moves {
    pub(super) fn new(gateway: u16, addresses: Vec<IpAddr>, port: u16) -> Self {
        let ledger = Ledger { gateway, port, inquiry: Some(Inquiry::default()), ..Ledger::default() };
        Self { addresses: addresses.iter().map(IpAddr::to_canonical).collect(), ledger: Mutex::new(ledger) }
    }

    /// Whether this gateway and its siblings can all send from that address.
    pub fn shares(&self, local: Option<IpAddr>) -> bool {
        local.is_some_and(|local| self.addresses.contains(&crate::ferry::own_address(local).to_canonical()))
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
    /// The arrivals whose names every link has been told.
    announced: BTreeSet<Name>,
    /// By slot, the tag of the last connection whose handler chose its gateway.
    placed: BTreeMap<u32, u64>,
    /// By the source's incarnation. Nothing tells that a process is gone for good, so its few numbers are kept.
    answers: BTreeMap<u64, Answers>,
    /// The term that `pass` is good in.
    term: Option<Term>,
    /// It changes with the term and with each answer to an inquiry, so that no record is in flight across either.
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
        !self.departures.awaited.is_empty() || self.channels.iter().any(|channel| channel.syncs > 0)
    }

    /// A record that is sent to a process that has gone is lost, so the siblings must stop first.
    pub fn leave(&mut self) {
        if !std::mem::replace(&mut self.is_leaving, true) {
            self.change_pass();
            self.channels.iter_mut().for_each(Channel::sync);
        }
    }

    pub fn place(&mut self, key: Key) {
        self.placed.insert(key.slot, key.tag);
    }

    pub fn is_placed(&self, key: Key) -> bool {
        self.placed.get(&key.slot) == Some(&key.tag)
    }

    /// Whether to ask for a sibling's connection: if the lot `is_drawn`, or that sibling is leaving.
    pub fn would_invite(&mut self, cluster: &Cluster, gateway: u16, is_drawn: bool) -> bool {
        let link = (self.term.is_some() && !self.is_leaving).then(|| cluster.link(gateway).ok()).flatten();
        link.is_some_and(|link| {
            self.channel(&link).is_some_and(|it| !it.has_other_port && (is_drawn || it.pass.is_none()))
        })
    }

    /// How busy that gateway last was, or `None` if it takes no records. It is dialled if need be.
    pub fn load_of(&mut self, cluster: &Cluster, gateway: u16) -> Option<u16> {
        let channel = self.channel(&cluster.link(gateway).ok()?)?;
        channel.pass.map(|_| channel.load)
    }

    /// Whether [`Self::review`] has anything to do.
    pub fn needs_review(&self) -> bool {
        self.holds_resets() || !self.places.is_empty()
    }

    fn channel(&mut self, link: &Link) -> Option<&mut Channel> {
        channel_of(&mut self.channels, link)
    }

    fn open(&self) -> Message<'static> {
        let pass = self.term.filter(|_| !self.is_leaving).map(|_| self.pass);
        Message::Open { pass, port: self.port, term: self.term.map_or(0, |term| term.count) }
    }

    fn repeat_pass(&mut self, link: &Link) {
        let open = self.open();
        self.channel(link).into_iter().for_each(|channel| channel.tell(&open));
    }

    fn change_pass(&mut self) {
        self.pass += 1;
        let open = self.open();
        self.channels.iter_mut().for_each(|channel| channel.tell(&open));
    }

    /// `lifetime` is that of a name, after which no earlier process's can be in use.
    pub fn review(&mut self, cluster: &Cluster, now: Instant, lifetime: Micros) {
        self.places.expire(now);
        let view = cluster.view(now);
        let term = view.as_ref().map(|view| view.own().term);
        if std::mem::replace(&mut self.term, term) != term {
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

    /// Asks again for the answers whose links have ended. Returns the departures that will have none: their target has been
    /// replaced, or is out and off the list. One that is only paused or cut off remembers its answer, and may be serving.
    pub fn recall(
        &mut self,
        cluster: &Cluster,
        now: Instant,
        lifetime: Micros,
        is_listed: impl Fn(u16) -> bool,
    ) -> Vec<Departure> {
        let view = cluster.view(now);
        let is_hopeless = |&(gateway, number): &(u16, u64), departure: &mut Departure| {
            if self.channels.iter().any(|it| it.link == departure.link) {
                return false;
            }
            let Ok(link) = cluster.link(gateway) else {
                let is_target = |it: &Peer| it.gateway == gateway && departure.link.reaches(it.term);
                let is_gone = |view: &View| !view.members().iter().any(is_target);
                return view.as_ref().is_some_and(|view| is_gone(view) && (view.has(gateway) || !is_listed(gateway)));
            };
            let is_replaced = !link.reaches(departure.target.term);
            if let Some(channel) = channel_of(&mut self.channels, &link).filter(|_| !is_replaced) {
                channel.tell(&Message::Recall(number));
                departure.link = link;
            }
            is_replaced
        };
        let unanswered = Vec::from_iter(self.departures.awaited.extract_if(.., is_hopeless).map(|(_, it)| it));
        unanswered.iter().for_each(|departure| self.doubt_record(&departure.record()));
        self.search(cluster, now, lifetime);
        unanswered
    }

    pub fn take_answered(&mut self, link: &Link, number: u64) -> Option<Departure> {
        self.departures.awaited.remove(&(link.gateway(), number))
    }

    fn inquiries(&mut self) -> impl Iterator<Item = &mut Inquiry> {
        self.inquiry.iter_mut().chain(self.search.inquiry.iter_mut().map(|(inquiry, _)| inquiry))
    }

    pub fn on_event(&mut self, event: &Event, now: Instant) {
        self.inquiries().for_each(|inquiry| inquiry.on_event(event));
        match event {
            Event::LinkUp(link) => {
                let mut channel = Channel {
                    link: link.clone(),
                    pass: None,
                    term: 0,
                    synced_at: now,
                    load: 0,
                    has_other_port: false,
                    is_padded: false,
                    backlog: VecDeque::new(),
                    pieces: Vec::new(),
                    syncs: 0,
                };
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
    pub fn on_message(&mut self, link: &Link, message: Message<'_>, now: Instant, load: u16) {
        match message {
            Message::Open { pass, port, term } => {
                let (own, gateway) = (self.port, link.gateway());
                let Some(channel) = self.channel(link) else { return };
                if !std::mem::replace(&mut channel.has_other_port, port != own) && port != own {
                    tracing::warn!(gateway, port, own, "no connection can move to a gateway that has another port");
                }
                (channel.pass, channel.term) = (pass.filter(|_| port == own), term);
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
                    channel.tell(&Message::Told(round, Some(in_use)));
                }
            }
            Message::Told(round, in_use) => self.inquiries().for_each(|it| it.on_told(link, round, in_use.as_deref())),
            Message::Missing(name) => self.doubt(name),
            Message::Sync => {
                self.repeat_pass(link);
                self.channel(link).into_iter().for_each(|channel| channel.tell(&Message::Synced(load)));
            }
            Message::Synced(load) => {
                if let Some(it) = self.channel(link) {
                    (it.syncs, it.synced_at, it.load) = (it.syncs.saturating_sub(1), now, load);
                    it.is_padded &= it.syncs > 0;
                }
            }
            Message::Recall(number) => self.answer(link, number, false),
            Message::Record { .. } | Message::Answer { .. } | Message::Packet { .. } | Message::Piece { .. } => {}
            Message::Padding(_) => {}
            Message::Invitation(_, load) => self.channel(link).into_iter().for_each(|channel| channel.load = load),
        }
    }

    /// The link on which a record can go to that gateway now, and the pass that it must bear. A gateway that has failed
    /// is still in for a while, so it must have been heard `since` the connection began to wait.
    pub fn way_to(&mut self, cluster: &Cluster, gateway: u16, since: Instant) -> Option<(Link, u64)> {
        let (link, has_room) = (cluster.link(gateway).ok()?, self.has_room_at(gateway));
        let channel = self.channel(&link)?;
        let (pass, is_heard) = (
            channel.pass.filter(|_| has_room && channel.backlog.is_empty() && !channel.is_padded)?,
            channel.synced_at >= since,
        );
        if !is_heard && channel.syncs == 0 {
            channel.sync();
        }
        is_heard.then_some((link, pass))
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
            channel.sync();
        }
        false
    }

    /// The commit. Returns false if the link took nothing.
    pub fn send(
        &mut self,
        link: &Link,
        name: Name,
        record: &Record<'_>,
        at: Instant,
        term: Term,
        reserved: Key,
    ) -> bool {
        let (gateway, number) = (link.gateway(), self.departures.next_number);
        // Another partition may have taken the room, or heard that the pass is withdrawn.
        let count = self.channel(link).filter(|it| it.pass == Some(record.pass)).map(|it| it.term);
        let Some(count) = count.filter(|_| self.has_room_at(gateway)) else { return false };
        let target = Peer { gateway, term: Term { incarnation: link.0.incarnation, count } };
        let message = record.encode(number, self.departures.owed_by(gateway).next().unwrap_or(number));
        if !self.channel(link).is_some_and(|channel| channel.offer(&message)) {
            return false;
        }
        let departure = Departure { message, at, term, target, reserved, seal: None, link: link.clone() };
        self.departures.awaited.insert((gateway, number), departure);
        self.departures.next_number += 1;
        self.arrivals.remove(&name);
        for old in &record.names {
            self.places.note(old, Place::At(gateway), record.moves, at);
        }
        true
    }

    /// For the record that has just been sent.
    pub fn keep_seal(&mut self, link: &Link, seal: Option<Box<dyn Send>>) {
        let last = (link.gateway(), self.departures.next_number - 1);
        self.departures.awaited.entry(last).and_modify(|it| it.seal = seal);
    }

    pub fn take_departures(&mut self) -> Vec<Departure> {
        std::mem::take(&mut self.departures.awaited).into_values().collect()
    }

    /// Whether a record that has come has yet to be answered. It has been if its recall overtook it.
    pub fn is_undecided(&mut self, link: &Link, number: u64, oldest_awaited: u64) -> bool {
        let answers = self.answers.entry(link.0.incarnation).or_default();
        answers.forget_below(oldest_awaited);
        !answers.is_decided(number)
    }

    /// The term in which a record with that pass may be adopted now.
    pub fn admits(&self, cluster: &Cluster, pass: u64, now: Instant) -> Option<Term> {
        cluster.view(now).map(|view| view.own().term).filter(|&term| Some(term) == self.term && pass == self.pass)
    }

    /// From now on its names lead to the connection with that key. Their issuers are told, if a link is up or once one is.
    pub fn note_arrival(&mut self, cluster: &Cluster, key: Key, arrival: Arrival) {
        if arrival.is_placed {
            self.place(key);
        }
        for claim in arrival.claims(self.gateway) {
            self.places.note(&claim.old, Place::Here(key), arrival.moves, arrival.at);
            if let Some(channel) = cluster.link(claim.old.name.gateway).ok().and_then(|link| self.channel(&link)) {
                channel.claim(&[claim]);
            }
        }
        self.arrivals.insert(Name::of(self.gateway, key), arrival);
    }

    pub fn answer(&mut self, link: &Link, number: u64, is_adopted: bool) {
        let is_adopted = self.answers.entry(link.0.incarnation).or_default().decide(number, is_adopted);
        if !is_adopted {
            self.repeat_pass(link);
        }
        let is_leaving = self.is_leaving;
        let Some(channel) = self.channel(link) else { return };
        channel.tell(&Message::Answer { number, is_adopted });
        if is_leaving {
            channel.sync();
        }
    }
}

impl Cluster {
    /// `None` if this gateway shares no address, and so takes no part in moves.
    pub(crate) fn moves(&self) -> Option<&Moves> {
        self.0.moves.as_ref()
    }

    pub(crate) fn invite(&self, name: Name, load: u16) {
        _ = self.link(name.gateway).and_then(|it| it.send(PURPOSE, &Message::Invitation(name.key(), load).encode()));
    }

    pub(crate) fn report_missing(&self, name: Name) {
        _ = self.link(name.gateway).and_then(|it| it.send(PURPOSE, &Message::Missing(name).encode()));
    }

    /// Sends a packet after its connection, which got to that gateway with its move of that number.
    pub(crate) fn relay(&self, gateway: u16, moves: u64, datagram: &Incoming<'_>) -> Metric {
        let Incoming { ref bytes, route, ecn } = *datagram;
        let sent =
            self.link(gateway).and_then(|it| it.send(PURPOSE, &Message::Packet { moves, route, ecn, bytes }.encode()));
        if sent.is_ok() { Metric::Forwarded } else { Metric::DroppedUnroutable }
    }
}
