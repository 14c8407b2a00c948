//! A group's log at its home: the order of its messages, and the replicas that read it.

mod copying;
mod reach;
mod senders;

pub(super) use reach::Reach;

use super::frame::{CREDIT_MAX, Entry, Frame, Latest, Mark, SavedReader};
use super::replica::ACK_EVERY;
use super::ring::Ring;
use super::way::Way;
use super::{Held, Scope};
use crate::Endpoint;
use crate::cluster::Peer;
use bytes::{Buf, BytesMut};
use reach::Stay;
use senders::Senders;
use std::sync::Arc;

/// How far beyond the slowest replica's ack entries are sent. Later ones stay unconfirmed, which slows their publishers.
const WINDOW: u64 = 256 << 10;
/// The same under memory pressure, and what a reader may have in flight on a congested way. Its ack then brings more.
pub(super) const FLIGHT_MIN: u64 = 2 * ACK_EVERY;
/// A replica's credit while the log is backed up and memory is short.
const CREDIT_MIN: u32 = 16 << 10;
/// The most that is kept, behind all acks, for members whose move a fault has hit.
const HISTORY_LEN_MAX: u64 = 4 << 20;
/// The same past a quarter of the memory budget, so that histories never put connections under pressure.
const HISTORY_LEN_MIN: u64 = 16 << 10;
const VISITS_A_SECOND: u32 = 10;
/// How long a log without readers is kept: longer than members wait.
const UNREAD_VISITS: u8 = 40;
/// How long a reader whose way has gone keeps its place during a fault.
const GRACE_VISITS: u8 = 100;
/// How long it also holds the window, unless its gateway is out. After that it has only the history.
const HOLD_VISITS: u8 = 10;
/// How often it is asked for otherwise.
const CALL_VISITS: u32 = 5;
/// A sender's number is remembered at least this long after its entry has gone, for the copies of members that move.
const SENDER_VISITS: u32 = 60 * VISITS_A_SECOND;

/// A replica's attach.
pub(super) struct Request {
    pub way: Arc<Way>,
    pub attempt: u64,
    pub from: Option<Mark>,
}

impl Request {
    pub fn send_to(&self, name: u64, gateway: u16) {
        self.way.send(&Frame::Elsewhere { name, attempt: self.attempt, gateway });
    }
}

struct Reader {
    gateway: u16,
    /// With the attempt. `None` until its replica attaches again.
    way: Option<(Arc<Way>, u64)>,
    /// That of its stay here, even once the way has gone.
    attached_as: Option<u64>,
    /// The version of the roster that first told the keepers of it.
    listed_in: u64,
    sent: u64,
    acked: u64,
    visits_away: u8,
    /// An entry of its was dropped, so later ones must be too.
    is_unheard: bool,
    /// It came with the log. Until its replica has gone over, what its way brings was meant for an earlier log or stay here.
    awaits_replica: bool,
    /// Its repeats that are not yet answered, each with an offset that must be kept first.
    repeats: Vec<Latest>,
    /// As it was last told.
    credit: u32,
    /// As it last said. One that never says counts as a member that keeps up.
    members: u32,
    lead: Option<u64>,
}

impl Reader {
    fn new(gateway: u16, way: Option<(Arc<Way>, u64)>, offset: u64) -> Self {
        Self {
            gateway,
            attached_as: way.as_ref().map(|&(_, attempt)| attempt),
            listed_in: if way.is_some() { u64::MAX } else { 0 },
            way,
            sent: offset,
            acked: offset,
            visits_away: 0,
            is_unheard: false,
            awaits_replica: false,
            repeats: Vec::new(),
            credit: CREDIT_MAX,
            members: 1,
            lead: None,
        }
    }

    fn is_on(&self, way: &Arc<Way>) -> bool {
        self.way.as_ref().is_some_and(|(own, _)| Arc::ptr_eq(own, way))
    }

    fn attempt(&self) -> Option<u64> {
        self.way.as_ref().map(|&(_, attempt)| attempt)
    }

    fn save(&self) -> SavedReader {
        SavedReader { gateway: self.gateway, acked: self.acked, attempt: self.attempt() }
    }

    fn stay(&self) -> Option<Stay> {
        self.attached_as.map(|attempt| Stay { gateway: self.gateway, attempt, sent: self.sent })
    }

    fn is_away(&self) -> bool {
        self.way.as_ref().is_none_or(|(way, _)| way.is_down())
    }

    /// The answer confirms the entry.
    fn answer_repeats(&mut self, name: u64, kept: u64) {
        for Latest { sender, number, .. } in self.repeats.extract_if(.., |repeat| repeat.offset < kept) {
            self.way.iter().for_each(|(way, _)| way.send(&Frame::Repeated { name, sender, number }));
        }
    }

    fn send_to(&mut self, name: u64, gateway: u16) {
        if let Some((way, attempt)) = self.way.take() {
            way.send(&Frame::Elsewhere { name, attempt, gateway });
        }
    }
}

pub(super) struct Log {
    name: u64,
    /// Of the first of `entries`.
    start: Mark,
    entries: BytesMut,
    readers: Vec<Reader>,
    has_news_of_readers: bool,
    senders: Senders,
    /// What all had acknowledged at each of the last seconds' ends, oldest first. Entries are kept from the first.
    history: [u64; 3],
    window: u64,
    /// Every keeper has the entries before this offset. Nobody hears of later ones.
    kept: u64,
    /// They all have this version of the roster.
    heard: u64,
    /// No home has given anything past this one.
    given: u64,
    pub reach: Reach,
    visits: u32,
    visits_unread: u8,
    held: Held,
    /// Where it has been sent, and the attempt. Nothing is added while that gateway's answer is awaited.
    pub sent_by: Option<(Arc<Way>, Peer, u64)>,
    /// It is not sent again before its next visit.
    pub was_refused: bool,
}

impl Log {
    pub fn name(&self) -> u64 {
        self.name
    }

    /// The gateways that have lost their places, and may still hold messages that they sent here.
    fn missing(&self) -> impl Iterator<Item = u16> {
        self.senders.doubted().filter(|&gateway| !self.readers.iter().any(|reader| reader.gateway == gateway))
    }

    pub fn epoch(&self) -> u64 {
        self.start.epoch
    }

    pub fn head(&self) -> u64 {
        self.start.offset + self.entries.len() as u64
    }

    fn holding(&self) -> impl Iterator<Item = &Reader> {
        self.readers.iter().filter(|reader| reader.visits_away < HOLD_VISITS)
    }

    fn acked(&self) -> u64 {
        self.holding().map(|reader| reader.acked).min().unwrap_or(self.kept)
    }

    /// Every keeper has the entries before that offset, and that version of the roster.
    pub fn keep(&mut self, _scope: Scope<'_>, offset: u64, version: u64) {
        let offset = offset.max(self.kept);
        if (offset, version) != (self.kept, self.heard) {
            #[cfg(feature = "test-hooks")]
            _scope.cluster.show_all(self.epoch(), Some(self.kept), self.entries_in(self.kept, offset));
            (self.kept, self.given, self.heard) = (offset, self.given.max(offset), version);
            self.send();
        }
    }

    /// The replica judges whether the mark that it gets leaves its members a gap.
    pub fn attach(&mut self, Request { way, attempt, from }: Request) {
        let wanted = from.filter(|from| from.epoch == self.epoch()).map_or(self.kept, |from| from.offset);
        if wanted > self.kept {
            // Only two clusters could do this. The mark of no log resets the members, who would else have a gap.
            tracing::error!(group = self.name, "a gateway has had entries that the group's log lacks");
            let from = Mark { epoch: !self.epoch(), offset: 0 };
            way.send(&Frame::Attached { name: self.name, attempt, from, forgotten: 0 });
            return way.send(&Frame::Elsewhere { name: self.name, attempt, gateway: way.gateway });
        }
        let from = Mark { offset: wanted.max(self.start.offset), ..self.start };
        if from.offset < self.kept {
            way.send(&Frame::Head { name: self.name, attempt, offset: self.kept });
        }
        way.send(&Frame::Attached { name: self.name, attempt, from, forgotten: self.senders.forgotten() });
        if wanted < from.offset {
            self.senders.doubt(way.gateway, wanted);
        }
        self.senders.note_answer(way.gateway, self.head());
        // An attach on another way that is up may be the later one.
        self.dismiss(|it| it.is_on(&way) || it.gateway == way.gateway && it.is_away());
        self.readers.push(Reader::new(way.gateway, Some((way, attempt)), from.offset));
        (self.visits_unread, self.has_news_of_readers) = (0, true);
        self.send();
    }

    fn dismiss(&mut self, has_gone: impl Fn(&Reader) -> bool) {
        for reader in self.readers.extract_if(.., |reader| has_gone(reader)) {
            reader.stay().into_iter().for_each(|stay| self.reach.note(stay));
            self.has_news_of_readers = true;
        }
    }

    pub fn detach(&mut self, way: &Arc<Way>) {
        if self.readers.iter().any(|reader| reader.is_on(way)) {
            self.dismiss(|reader| reader.is_on(way));
            self.senders.release(way.gateway);
        }
        self.send();
    }

    pub fn on_declined(&mut self, way: &Arc<Way>, attempt: u64) {
        let readers = self.readers.iter_mut().filter(|it| it.is_on(way) && it.attempt() == Some(attempt));
        readers.for_each(|reader| reader.way = None);
    }

    /// Returns whether the reader on that way is of that attach. Any other is no longer heard.
    pub fn keep_only(&mut self, way: &Arc<Way>, attempt: u64) -> bool {
        let Some(reader) = self.readers.iter_mut().find(|reader| reader.is_on(way)) else { return false };
        reader.awaits_replica = false;
        reader.way.take_if(|(_, own)| *own != attempt).is_none()
    }

    pub fn on_absent(&mut self, gateway: u16) {
        self.dismiss(|reader| reader.gateway == gateway && reader.is_away());
        self.senders.release(gateway);
        self.send();
    }

    pub fn on_ack(&mut self, endpoint: &Endpoint, way: &Arc<Way>, offset: u64) {
        let offset = offset.min(self.head());
        for reader in self.readers.iter_mut().filter(|reader| reader.is_on(way)) {
            (reader.acked, reader.sent) = (reader.acked.max(offset), reader.sent.max(offset));
            self.reach.raise(offset);
            self.senders.on_ack(reader.gateway, offset);
        }
        self.send();
        self.trim(endpoint);
        self.give_credit(endpoint);
    }

    pub fn on_pace(&mut self, way: &Arc<Way>, members: u32, lead: Option<u64>) {
        let Some(reader) = self.readers.iter_mut().find(|reader| reader.is_on(way)) else { return };
        (reader.members, reader.lead) = (members, lead);
        let others = || self.readers.iter().filter(|it| it.gateway != way.gateway && it.members > 0);
        let members = others().map(|it| it.members).fold(0, u32::saturating_add);
        let lead = others().map(|it| it.lead.unwrap_or(it.acked)).max().unwrap_or(0);
        way.send(&Frame::Others { name: self.name, members, lead });
    }

    pub fn on_pinned(&self, way: &Arc<Way>) {
        if self.readers.iter().any(|reader| reader.is_on(way) && reader.acked + self.window < self.kept) {
            way.send(&Frame::InTheWay { name: self.name });
        }
    }

    fn give_credit(&mut self, endpoint: &Endpoint) {
        let len = if self.has_no_room(endpoint) { CREDIT_MIN } else { CREDIT_MAX };
        for reader in self.readers.iter_mut().filter(|reader| reader.credit != len) {
            reader.credit = len;
            reader.way.iter().for_each(|(way, _)| way.send(&Frame::Credit { name: self.name, len }));
        }
    }

    /// Returns how many entries were new. Those that are dropped come again after their replica's next attach.
    pub fn on_publish(&mut self, endpoint: &Endpoint, way: &Arc<Way>, entries: &[u8]) -> u64 {
        let Some(reader) = self.readers.iter_mut().find(|it| it.is_on(way) && !it.awaits_replica) else { return 0 };
        reader.is_unheard |= self.sent_by.is_some();
        if reader.is_unheard {
            return 0;
        }
        let mut count = 0;
        for entry @ Entry { sender, number, .. } in Entry::all_in(entries) {
            let head = self.start.offset + self.entries.len() as u64;
            if self.senders.admit(sender, number, head) {
                count += 1;
                entry.put(&mut self.entries);
            } else {
                self.senders.note_answer(way.gateway, head);
                reader.repeats.push(Latest { sender, number, offset: self.senders.offset_of(sender) });
            }
        }
        self.held.set(self.entries.len());
        if self.is_backed_up() {
            self.window = if endpoint.is_under_pressure() { FLIGHT_MIN } else { WINDOW };
        }
        self.give_credit(endpoint);
        self.send();
        count
    }

    fn is_backed_up(&self) -> bool {
        self.entries.len() as u64 > FLIGHT_MIN && self.head() > self.acked() + FLIGHT_MIN
    }

    fn has_no_room(&self, endpoint: &Endpoint) -> bool {
        self.is_backed_up() && endpoint.is_under_pressure()
    }

    fn send(&mut self) {
        let (head, released) = (self.kept, self.acked() + self.window);
        self.readers.iter_mut().for_each(|reader| reader.answer_repeats(self.name, head));
        for reader in self.readers.iter_mut().filter(|reader| reader.sent < head && reader.listed_in <= self.heard) {
            let Some((way, _)) = &reader.way else { continue };
            let least = reader.acked + FLIGHT_MIN;
            let limit = if head > least && way.is_congested() { released.min(least) } else { released };
            let unsent = &self.entries[(reader.sent - self.start.offset) as usize..(head - self.start.offset) as usize];
            let entries = Entry::first_of(unsent, limit.saturating_sub(reader.sent));
            if !entries.is_empty() {
                way.send(&Frame::Entries {
                    name: self.name,
                    from: Mark { offset: reader.sent, ..self.start },
                    entries,
                });
                reader.sent += entries.len() as u64;
            }
        }
    }

    fn is_short(&self, endpoint: &Endpoint) -> bool {
        self.entries.len() as u64 > HISTORY_LEN_MIN && endpoint.held() > endpoint.config().memory_budget / 4
    }

    fn trim(&mut self, endpoint: &Endpoint) {
        let (acked, most) = (self.acked(), if self.is_short(endpoint) { HISTORY_LEN_MIN } else { HISTORY_LEN_MAX });
        let wanted = self.readers.iter().map(|reader| reader.acked).fold(self.history[0], u64::min);
        // What nobody has read would go to the next log. With no reader, no more can come.
        let read = if self.holding().next().is_none() { self.reach.known } else { self.kept };
        self.drop_before(wanted.min(read).max(acked.saturating_sub(most)).min(acked).min(self.kept));
    }

    fn drop_before(&mut self, needed: u64) {
        while let Some(len) = { Entry::all_in(&self.entries).next().map(|entry| entry.len()) }
            && self.start.offset + len as u64 <= needed
        {
            self.entries.advance(len);
            self.start.offset += len as u64;
        }
        self.reach.raise(self.start.offset);
        self.held.set(self.entries.len());
    }

    /// The buffer keeps the room of what has gone.
    fn shrink_from(&mut self, len: usize) {
        if self.entries.len() <= len / 4 {
            self.entries = self.entries[..].into();
        }
    }

    /// Tells every replica to attach there. They keep their places meanwhile.
    pub fn send_readers_to(&mut self, gateway: u16) {
        self.readers.iter_mut().for_each(|reader| reader.send_to(self.name, gateway));
    }

    /// For a gateway that has gone out. Its own replica is not told, so that it asks here first once it is in again.
    pub fn put_readers_off(&mut self, own: u16) {
        self.readers.iter_mut().filter(|reader| reader.gateway == own).for_each(|reader| reader.way = None);
        self.send_readers_to(own);
    }

    /// Returns whether any reader's way has gone down, or its gateway out.
    pub fn follow(&mut self, ring: &Ring) -> bool {
        let mut has_changed = false;
        for reader in &mut self.readers {
            if !ring.has(reader.gateway) {
                reader.visits_away = reader.visits_away.max(HOLD_VISITS);
            }
            has_changed |= reader.way.as_ref().is_some_and(|(way, _)| !ring.is_open(way));
        }
        has_changed
    }

    pub fn dismiss_unreachable(&mut self, ring: &Ring, own: u16) {
        let is_unreachable = |reader: &&mut Reader| reader.way.as_ref().is_some_and(|(way, _)| !ring.is_open(way));
        self.readers.iter_mut().filter(is_unreachable).for_each(|reader| reader.send_to(self.name, own));
        self.has_news_of_readers = true;
        self.send();
    }

    /// Its readers may be waiting to attach.
    pub fn note_wanted(&mut self) {
        self.visits_unread = 0;
    }

    pub fn is_forsaken(&self) -> bool {
        self.visits_unread > UNREAD_VISITS
    }

    /// A reader that is away may be seconds behind on a link, or may have detached from the last home too late.
    fn call_readers(&mut self, scope: Scope<'_>) {
        for reader in self.readers.iter_mut().filter(|reader| reader.way.is_none()) {
            self.senders.doubt(reader.gateway, reader.acked);
            if !(scope.ring.is_sound && scope.ring.has(reader.gateway)) {
                reader.visits_away += 1;
            } else if self.visits.is_multiple_of(CALL_VISITS) {
                scope.way_to(reader.gateway).into_iter().for_each(|way| way.send(&Frame::Call { name: self.name }));
            }
        }
    }

    /// A gateway's next process says that it is absent. One that is off the list has no next.
    fn call_missing(&mut self, scope: Scope<'_>, endpoint: &Endpoint) {
        for gateway in Vec::from_iter(self.missing()) {
            if scope.ring.has(gateway) {
                scope.way_to(gateway).into_iter().for_each(|way| way.send(&Frame::Call { name: self.name }));
            } else if !scope.cluster.may_return(endpoint, gateway) {
                self.senders.release(gateway);
            }
        }
    }

    /// Returns whether it needs another visit.
    pub fn visit(&mut self, scope: Scope<'_>, endpoint: &Endpoint) -> bool {
        let own = scope.cluster.gateway();
        if self.sent_by.is_some() {
            return true;
        }
        (self.visits, self.was_refused) = (self.visits.wrapping_add(1), false);
        let is_unread = self.readers.is_empty() && self.missing().next().is_none();
        self.visits_unread = self.visits_unread.saturating_add(is_unread.into());
        self.call_readers(scope);
        self.dismiss(|reader| reader.visits_away > GRACE_VISITS);
        self.send();
        self.give_credit(endpoint);
        self.readers.iter_mut().filter(|it| it.is_unheard).for_each(|it| it.send_to(self.name, own));
        if self.visits.is_multiple_of(VISITS_A_SECOND) {
            self.call_missing(scope, endpoint);
            let len = self.entries.len();
            self.history = [self.history[1], self.history[2], self.acked()];
            self.trim(endpoint);
            self.shrink_from(len);
        }
        if self.visits.is_multiple_of(SENDER_VISITS) {
            self.senders.forget(self.start.offset);
        }
        let awaits_reader = self.readers.iter().any(|it| it.way.is_none()) || self.missing().next().is_some();
        !self.entries.is_empty() || self.readers.is_empty() || awaits_reader
    }
}
