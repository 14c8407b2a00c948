//! A log as its keepers pass it on: saved, loaded, added to by another home, and taken up by the next.

use super::reach::{Reach, Stay};
use super::senders::Senders;
use super::{HISTORY_LEN_MIN, Log, Reader, Request, WINDOW};
use crate::Endpoint;
use crate::cluster::groups::copy::Tail;
use crate::cluster::groups::frame::{Entry, Frame, Given, Mark, Orphan, SavedLog, SavedReader};
use crate::cluster::groups::{Held, Scope};
use std::collections::BTreeMap;

impl Log {
    pub fn new(endpoint: &Endpoint, name: u64, epoch: u64) -> Self {
        let (start, senders, readers) = (Mark { epoch, offset: 0 }, Vec::new(), Vec::new());
        Self::load(endpoint, name, &SavedLog { start, forgotten: 0, senders, readers, entries: &[] }, None)
    }

    /// Without a `reach`, all of it may have been read.
    pub fn load(endpoint: &Endpoint, name: u64, saved: &SavedLog<'_>, reach: Option<Reach>) -> Self {
        let SavedLog { start, forgotten, ref senders, ref readers, entries } = *saved;
        let mut log = Self {
            name,
            start,
            entries: entries.into(),
            readers: Vec::new(),
            has_news_of_readers: false,
            senders: Senders::load(senders, forgotten),
            history: [start.offset; 3],
            window: WINDOW,
            kept: start.offset,
            heard: 0,
            given: start.offset + entries.len() as u64,
            reach: Reach::default(),
            visits: 0,
            visits_unread: 0,
            held: Held::new(endpoint),
            sent_by: None,
            was_refused: false,
        };
        log.held.set(entries.len());
        log.seat(readers);
        log.reach = reach.unwrap_or(Reach { known: log.given, stays: Vec::new() });
        log
    }

    /// Keeps the places of the last home's readers, any of which may have been away from it.
    pub fn seat(&mut self, readers: &[SavedReader]) {
        let (start, head) = (self.start.offset, self.head());
        self.readers = readers.iter().map(|it| Reader::new(it.gateway, None, it.acked.clamp(start, head))).collect();
        self.senders.doubt_only(readers.iter().map(|it| it.gateway));
        (self.history, self.kept) = ([start; 3], start);
        self.reach.limit(self.given);
    }

    /// It stays, and forgets no sender, until each of those gateways has attached or is absent.
    pub fn doubt(&mut self, gateways: impl Iterator<Item = u16>) {
        gateways.for_each(|gateway| self.senders.doubt(gateway, self.senders.forgotten()));
    }

    /// Its group stands still until those readers publish here, so they are told without their asking.
    pub fn rehome(&mut self, scope: Scope<'_>, readers: &[SavedReader]) {
        for (reader, attempt) in self.readers.iter_mut().zip(readers.iter().map(|it| it.attempt)) {
            reader.way = scope.way_to(reader.gateway).filter(|way| scope.ring.is_open(way)).zip(attempt);
            reader.awaits_replica = true;
            if let Some((ref way, attempt)) = reader.way {
                reader.attached_as = Some(attempt);
                let from = Mark { offset: reader.acked, ..self.start };
                way.send(&Frame::Rehomed { name: self.name, attempt, from, forgotten: self.senders.forgotten() });
            }
        }
        self.follow(scope.ring);
    }

    pub fn save(&self) -> SavedLog<'_> {
        SavedLog {
            start: self.start,
            forgotten: self.senders.forgotten(),
            senders: self.senders.save(),
            readers: self.save_readers(),
            entries: &self.entries,
        }
    }

    pub fn save_readers(&self) -> Vec<SavedReader> {
        let missing = self.missing().map(|gateway| SavedReader { gateway, acked: self.kept, attempt: None });
        self.readers.iter().map(Reader::save).chain(missing).collect()
    }

    /// For the other keepers. A reader that still has its way may be sent all that they get.
    pub fn save_reach(&self) -> Reach {
        let mut reach = self.reach.clone();
        for reader in &self.readers {
            let sent = if reader.way.is_some() { u64::MAX } else { reader.sent };
            reader.stay().into_iter().for_each(|stay| reach.note(Stay { sent, ..stay }));
        }
        reach
    }

    pub fn load_reach(&mut self, reach: Reach) {
        self.reach = reach;
        self.reach.raise(self.start.offset);
    }

    /// Returns whether any has come or gone since the last call. The roster must then be sent, with that version.
    pub fn list_readers(&mut self, version: u64) -> bool {
        if self.has_news_of_readers {
            self.readers.iter_mut().for_each(|reader| reader.listed_in = reader.listed_in.min(version));
        }
        std::mem::take(&mut self.has_news_of_readers)
    }

    pub fn tail(&self) -> Tail {
        Tail { start: self.start.offset, acked: self.acked(), forgotten: self.senders.forgotten() }
    }

    pub fn entries_in(&self, from: u64, to: u64) -> &[u8] {
        &self.entries[(from - self.start.offset) as usize..(to - self.start.offset) as usize]
    }

    /// Does to a copy what the home has done to the log. It keeps less history if memory is short here.
    pub fn append(&mut self, endpoint: &Endpoint, tail: Tail, entries: &[u8]) {
        for entry in Entry::all_in(entries) {
            self.senders.admit(entry.sender, entry.number, self.head());
            entry.put(&mut self.entries);
        }
        self.given = self.head();
        self.senders.forget_before(tail.forgotten);
        let (len, least) = (self.entries.len(), tail.acked.saturating_sub(HISTORY_LEN_MIN));
        self.drop_before(if self.is_short(endpoint) { tail.start.max(least) } else { tail.start });
        self.shrink_from(len);
    }

    pub fn end(&mut self) {
        self.dismiss(|_| true);
    }

    /// Of a log that has ended. It gives the replica the rest, and so tells it which of its entries nobody has had.
    pub fn say_last_word(&mut self, Request { way, from, attempt }: &Request) {
        // What nobody has read may be in the next log by now.
        self.given = self.given.min(self.reach.furthest());
        let is_here =
            |from: &Mark| from.epoch == self.epoch() && (self.start.offset..=self.given).contains(&from.offset);
        if let Some(from) = from.filter(is_here) {
            self.reach.note(Stay { gateway: way.gateway, attempt: *attempt, sent: self.given });
            let entries = self.entries_in(from.offset, self.given);
            way.send(&Frame::Entries { name: self.name, from, entries });
            way.send(&Frame::Ended { name: self.name, end: Mark { offset: self.given, ..from } });
        }
    }

    /// The same for a replica that has gone on to another log.
    pub fn answer_doubt(&self, senders: &[u64], orphan: Option<Orphan>) -> Option<Frame<'static>> {
        let [end, furthest] = [self.reach.known, self.reach.furthest()].map(|offset| offset.min(self.given));
        let mut given = BTreeMap::from_iter(senders.iter().map(|&sender| (sender, self.senders.number_of(sender))));
        // It waits for a reader, which may be dead, only if that was sent one of theirs.
        if Entry::all_in(self.entries_in(end, furthest)).any(|entry| given.contains_key(&entry.sender)) {
            return None;
        }
        for Entry { sender, number, .. } in Entry::all_in(self.entries_in(end, self.head())) {
            given.entry(sender).and_modify(|given| *given = number.saturating_sub(1).min(*given));
        }
        let senders = given.into_iter().map(|(sender, number)| Given { sender, number }).collect();
        Some(Frame::Gave { name: self.name, epoch: self.epoch(), forgotten: self.senders.forgotten(), senders, orphan })
    }

    pub fn drop_given(&mut self) {
        if let Some(end) = self.reach.end().filter(|&end| end > self.start.offset) {
            self.drop_before(end.min(self.given));
            self.shrink_from(usize::MAX);
        }
    }
}
