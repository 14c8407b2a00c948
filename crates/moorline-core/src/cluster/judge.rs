//! The giving of leases. Any gateway judges whoever asks it to.
//!
//! A judge keeps one promise: of any two gateways that hold its leases, each has the other on its copy of the roll, and
//! their numbers differ.

use super::beat::{Answer, Beat, Entry, Stamp, Summary, Verdict};
use super::{HOLD, Term};
use crate::{Instant, MILLISECOND, Micros};
use std::collections::BTreeMap;

/// News costs a datagram for each member, so when many go out together the next beats fetch the rest.
const NEWS_INTERVAL: Micros = 100 * MILLISECOND;

/// It outlives its enrolment, so that those who have yet to hear of that can be told.
struct Line {
    entry: Entry,
    /// The roll's version when the entry last changed.
    version: u64,
    changed_at: Instant,
    heard_at: Instant,
    /// The last beat's.
    sent_at: Instant,
    has_version: u64,
    is_leased: bool,
    /// The last entry of a twin that had the line for a while, and its version. Nothing else would show that it was in.
    twin: Option<(Entry, u64)>,
}

pub(super) struct Judge {
    gateway: u16,
    incarnation: u64,
    /// A predecessor's leases are forgotten, so none is given until they must have run out.
    leases_from: Instant,
    roll: BTreeMap<u16, Line>,
    version: u64,
    /// Nobody is due to be struck off before this.
    next_strike: Instant,
    /// Since [`Self::take_news`].
    has_struck: bool,
    next_news: Instant,
}

impl Judge {
    pub fn new(now: Instant, gateway: u16, incarnation: u64) -> Self {
        Self {
            gateway,
            incarnation,
            leases_from: now + HOLD,
            roll: BTreeMap::new(),
            version: 0,
            next_strike: now,
            has_struck: false,
            next_news: now,
        }
    }

    /// `now` must have been read after the beat arrived, or the lease could outlast its place on the roll.
    pub fn answer(&mut self, now: Instant, beat: &Beat, summary: Summary) -> Answer {
        self.strike_off_silent(now);
        let mut answer = self.blank_answer(now, beat.entry.peer.term, beat.sent_at, summary);
        if !self.is_fresh(now, beat) {
            if self.ends_term(beat) {
                self.note(now, beat);
            }
            return answer;
        }
        let is_enrolled = self.note(now, beat);
        (answer.entries, answer.versions) = self.changes_since(beat.version, answer.summary.page());
        answer.verdict = match () {
            () if answer.versions.1 < self.version => Verdict::Partial,
            // Each lease must come with the benches in force, or its holder could count it for a retired one.
            () if !answer.summary.in_force.is_known() => Verdict::Early,
            () if is_enrolled && self.lease(now, beat.entry.peer.gateway) => Verdict::Leased,
            () if now < self.leases_from => Verdict::Early,
            () => Verdict::Heard,
        };
        answer
    }

    fn blank_answer(&self, now: Instant, term: Term, sent_at: Instant, summary: Summary) -> Answer {
        let (judge, stamp) = (self.gateway, Stamp { incarnation: self.incarnation, at: now });
        Answer { judge, stamp, term, sent_at, verdict: Verdict::Stale, versions: (0, 0), entries: Vec::new(), summary }
    }

    pub fn deadline(&self) -> Instant {
        self.next_strike
    }

    /// A lost gateway's groups wait until every member knows that it is out. So once somebody is struck off, each
    /// holder gets a second answer to its last beat, with no lease.
    pub fn take_news(&mut self, now: Instant, summary: Summary) -> Vec<(Entry, Answer)> {
        self.strike_off_silent(now);
        if !std::mem::take(&mut self.has_struck) || now < self.next_news {
            return Vec::new();
        }
        self.next_news = now + NEWS_INTERVAL;
        let news = |line: &Line| {
            let (entries, versions) = self.changes_since(line.has_version, summary.page());
            let blank = self.blank_answer(now, line.entry.peer.term, line.sent_at, summary.clone());
            (versions.1 == self.version)
                .then_some((line.entry, Answer { verdict: Verdict::Heard, entries, versions, ..blank }))
        };
        self.roll.values().filter(|line| line.is_leased).filter_map(news).collect()
    }

    fn strike_off_silent(&mut self, now: Instant) {
        if now < self.next_strike {
            return;
        }
        self.next_strike = now + HOLD;
        for line in self.roll.values_mut().filter(|line| line.entry.is_enrolled) {
            if now - line.heard_at >= HOLD {
                (self.version, self.has_struck) = (self.version + 1, true);
                (line.entry.is_enrolled, line.is_leased, line.version) = (false, false, self.version);
            } else {
                self.next_strike = self.next_strike.min(line.heard_at + HOLD);
            }
        }
    }

    /// A beat's stamp grows stale before its line can pass to another process, so no beat counts twice.
    pub fn is_fresh(&self, now: Instant, beat: &Beat) -> bool {
        let is_repeat = |line: &Line| line.is_of_sender(beat) && beat.sent_at <= line.sent_at;
        beat.stamp.incarnation == self.incarnation
            && now - beat.stamp.at < HOLD
            && !self.roll.get(&beat.entry.peer.gateway).is_some_and(is_repeat)
    }

    /// Whether it says that its sender has gone out since the last beat that counted. That is true however stale its
    /// stamp, and a gateway that cannot receive has no fresh one.
    fn ends_term(&self, beat: &Beat) -> bool {
        let is_later = |line: &Line| line.is_of_sender(beat) && line.entry.is_enrolled && beat.sent_at > line.sent_at;
        !beat.entry.is_enrolled && self.roll.get(&beat.entry.peer.gateway).is_some_and(is_later)
    }

    /// Returns whether the sender is now on the roll. A process that asks for another term, or for none, has ended its
    /// last one. Another process with that number waits until the first is off the roll.
    fn note(&mut self, now: Instant, beat: &Beat) -> bool {
        let Beat { entry, sent_at, version: has_version, .. } = *beat;
        let line = self.roll.get_mut(&entry.peer.gateway);
        let may_write = match &line {
            Some(line) if line.is_of_sender(beat) => true,
            Some(line) => entry.is_enrolled && !line.entry.is_enrolled,
            None => entry.is_enrolled,
        };
        match line {
            _ if !may_write => return false,
            Some(line) if line.entry.peer == entry.peer && line.entry.is_enrolled == entry.is_enrolled => {
                (line.heard_at, line.sent_at, line.has_version) = (now, sent_at, has_version);
                if line.entry.address != entry.address {
                    self.version += 1;
                    (line.entry, line.version) = (entry, self.version);
                }
            }
            last => {
                // A process in its first term has had the line before no other.
                let twin = last.and_then(|it| match it.is_of_sender(beat) {
                    true => it.twin,
                    false => (entry.peer.term.count > 0).then_some((it.entry, it.version)),
                });
                self.version += 1;
                let (version, changed_at, heard_at) = (self.version, now, now);
                let line = Line { entry, version, changed_at, heard_at, sent_at, has_version, is_leased: false, twin };
                self.roll.insert(entry.peer.gateway, line);
            }
        }
        entry.is_enrolled
    }

    /// A newcomer waits until each holder has said that it knows of it, or has had to renew its lease since.
    fn lease(&mut self, now: Instant, gateway: u16) -> bool {
        let line = &self.roll[&gateway];
        let is_known = || self.roll.values().all(|other| !other.is_leased || other.has_version >= line.version);
        let is_leased = line.is_leased || now >= self.leases_from && (now - line.changed_at >= HOLD || is_known());
        self.roll.entry(gateway).and_modify(|line| line.is_leased = is_leased);
        is_leased
    }

    /// The oldest page of them.
    fn changes_since(&self, version: u64, page: usize) -> (Vec<Entry>, (u64, u64)) {
        if version >= self.version {
            return (Vec::new(), (version, self.version));
        }
        let all = self.roll.values().flat_map(|line| line.twin.into_iter().chain([(line.entry, line.version)]));
        let mut changes = Vec::from_iter(all.filter(|&(_, at)| at > version));
        changes.sort_unstable_by_key(|&(_, at)| at);
        changes.truncate(page);
        let last = changes.last().map_or(self.version, |&(_, at)| at);
        (changes.into_iter().map(|(entry, _)| entry).collect(), (version, last))
    }
}

impl Line {
    fn is_of_sender(&self, beat: &Beat) -> bool {
        self.entry.peer.term.incarnation == beat.entry.peer.term.incarnation
    }
}
