//! The home's part: it brings the other copies up to its own, and lets the log give what all of them have.

use super::letter::Stamp;
use super::recruiting::Search;
use super::{Keeper, Kept, Tail, Word};
use crate::cluster::groups::Scope;
use crate::cluster::groups::frame::Entry;
use crate::cluster::groups::log::FLIGHT_MIN;
use crate::cluster::groups::way::Way;
use std::sync::Arc;

/// Another keeper, as its home knows it.
pub(super) struct Follower {
    pub keeper: Keeper,
    /// The one that its copy was sent on.
    pub way: Option<Arc<Way>>,
    /// Both are what it has answered in this reign.
    version: u64,
    head: u64,
    sent: u64,
    pub is_retiring: bool,
    pub visits_away: u32,
}

pub(super) struct Lead {
    pub followers: Vec<Follower>,
    /// The version in which the keepers last changed.
    listed_at: u64,
    /// The one in which one was last struck off.
    struck_at: u64,
    /// What each follower with a way has been sent.
    sent_version: u64,
    sent_tail: Tail,
    /// All keepers have had this reign, so the log has kept all that an earlier home gave.
    pub is_accepted: bool,
    pub search: Search,
}

impl Lead {
    pub fn begin(kept: &mut Kept) -> Self {
        let named = kept.roster.named.filter(|&named| kept.others().any(|it| it.ticket == named));
        let stamp = Stamp { reign: kept.roster.stamp.reign + 1, home: kept.own.gateway, version: 1 };
        (kept.roster.stamp, kept.roster.named, kept.roster.heir) = (stamp, named, None);
        Self {
            followers: kept.others().map(Follower::new).collect(),
            listed_at: stamp.version,
            struck_at: 0,
            sent_version: stamp.version,
            sent_tail: kept.log.tail(),
            is_accepted: false,
            search: Search::default(),
        }
    }

    fn relist(&mut self, kept: &mut Kept) {
        kept.roster.stamp.version += 1;
        self.listed_at = kept.roster.stamp.version;
        self.search.stir();
    }

    pub fn name(&mut self, kept: &mut Kept, keeper: Keeper) {
        kept.roster.keepers.push(keeper);
        kept.roster.named = Some(keeper.ticket);
        self.followers.push(Follower::new(keeper));
        self.relist(kept);
    }

    pub fn strike(&mut self, kept: &mut Kept, has_gone: impl Fn(&Keeper) -> bool) {
        while let Some(index) = self.followers.iter().position(|it| has_gone(&it.keeper)) {
            let ticket = self.followers.remove(index).keeper.ticket;
            kept.roster.keepers.retain(|keeper| keeper.ticket != ticket);
            kept.roster.named.take_if(|named| *named == ticket);
            kept.roster.heir.take_if(|heir| *heir == ticket);
            self.relist(kept);
            self.struck_at = self.listed_at;
        }
    }

    pub fn on_kept(&mut self, kept: &Kept, ticket: u64, stamp: Stamp, head: u64) {
        let is_of_this_reign = Stamp { version: stamp.version, ..kept.roster.stamp } == stamp;
        for follower in self.followers.iter_mut().filter(|it| is_of_this_reign && it.keeper.ticket == ticket) {
            (follower.version, follower.head) = (follower.version.max(stamp.version), follower.head.max(head));
        }
    }

    /// Whether all that have a copy know who the keepers are.
    pub fn is_heard(&self, kept: &Kept) -> bool {
        self.followers.iter().all(|it| it.version >= self.listed_at || kept.roster.named == Some(it.keeper.ticket))
    }

    pub fn is_restless(&self) -> bool {
        !self.search.is_over() || self.followers.iter().any(|it| it.way.is_none())
    }

    pub fn tell_all<'a>(&self, kept: &Kept, word: impl Fn() -> Word<'a>) {
        for follower in &self.followers {
            follower.way.iter().for_each(|way| kept.send(way, follower.keeper.ticket, word()));
        }
    }

    pub fn replicate(&mut self, scope: Scope<'_>, kept: &mut Kept) {
        self.strike(kept, |keeper| !scope.ring.is_live(keeper.peer()));
        if self.is_heard(kept) && kept.roster.named.take().is_some() {
            self.relist(kept);
        }
        kept.roster.stamp.version += u64::from(kept.log.list_readers(kept.roster.stamp.version + 1));
        if self.sent_version < kept.roster.stamp.version {
            let Kept { roster, log, .. } = &*kept;
            self.tell_all(kept, || Word::Relist {
                roster: roster.clone(),
                readers: log.save_readers(),
                reach: log.save_reach(),
            });
        }
        self.followers.iter_mut().for_each(|follower| follower.append(kept));
        self.followers.iter_mut().for_each(|follower| follower.reach(scope, kept));
        self.sent_version = kept.roster.stamp.version;
        // One that an earlier home has named may have a copy, but is no longer `named` once this reign is accepted.
        let holders = || self.followers.iter().filter(|it| kept.roster.named != Some(it.keeper.ticket));
        let are_enough = holders().any(|it| !it.is_retiring) || !scope.can_be_kept(kept.log.name());
        self.is_accepted |= are_enough && self.is_heard(kept);
        // One that was struck off may have led, and overwritten what the others had acknowledged here.
        let still_follow = holders().all(|it| it.version >= self.struck_at);
        if are_enough && self.is_accepted && still_follow {
            let version = holders().map(|it| it.version).fold(kept.roster.stamp.version, u64::min);
            kept.log.keep(scope, holders().map(|it| it.head).fold(kept.log.head(), u64::min), version);
        }
    }

    pub fn visit(&mut self, scope: Scope<'_>, kept: &Kept) {
        let tail = kept.log.tail();
        if (tail.start, tail.forgotten) != (self.sent_tail.start, self.sent_tail.forgotten) {
            self.sent_tail = tail;
            self.tell_all(kept, || Word::Append { tail, entries: &[] });
        }
        self.search_again(scope, kept);
    }
}

impl Follower {
    fn new(keeper: Keeper) -> Self {
        Self { keeper, way: None, version: 0, head: 0, sent: 0, is_retiring: false, visits_away: 0 }
    }

    /// On a congested way it has only a little in flight, and its answer brings more.
    fn append(&mut self, kept: &Kept) {
        let Some(way) = self.way.as_ref().filter(|_| self.sent < kept.log.head()) else { return };
        let entries = kept.log.entries_in(self.sent, kept.log.head());
        let room = if way.is_congested() { (self.head + FLIGHT_MIN).saturating_sub(self.sent) } else { u64::MAX };
        if let entries @ [_, ..] = Entry::first_of(entries, room) {
            kept.send(way, self.keeper.ticket, Word::Append { tail: kept.log.tail(), entries });
            self.sent += entries.len() as u64;
        }
    }

    /// Each new way begins with a whole copy. Its version is new, since the last way may yet deliver an older one.
    fn reach(&mut self, scope: Scope<'_>, kept: &mut Kept) {
        self.way.take_if(|way| way.is_down());
        if self.way.is_some() || kept.roster.named == Some(self.keeper.ticket) {
            return;
        }
        self.way = scope.way_to(self.keeper.gateway).filter(|way| way.reaches(&self.keeper.peer()));
        if let Some(way) = &self.way {
            kept.roster.stamp.version += 1;
            self.sent = kept.log.head();
            let copy =
                || Word::Copy { roster: kept.roster.clone(), log: kept.log.save(), reach: kept.log.save_reach() };
            kept.send(way, self.keeper.ticket, if self.is_retiring { self.dismissal(kept) } else { copy() });
        }
    }

    pub fn dismissal(&self, kept: &Kept) -> Word<'static> {
        Word::Retire { incarnation: self.keeper.incarnation, stamp: kept.roster.stamp }
    }
}
