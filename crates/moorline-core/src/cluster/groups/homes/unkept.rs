//! Hand-overs to and from the release before, which has no keepers. Such a log is sent once, as its only copy, and is
//! used again only after a refusal.

use super::Homes;
use crate::Endpoint;
use crate::cluster::groups::Scope;
use crate::cluster::groups::copy::{Keeper, LogCopy};
use crate::cluster::groups::frame::{Frame, SavedLog};
use crate::cluster::groups::log::Log;
use crate::cluster::groups::way::Way;
use crate::cluster::lock;
use std::sync::Arc;

/// A log that another gateway hands over.
pub(in crate::cluster::groups) struct Offer<'a> {
    pub name: u64,
    pub attempt: u64,
    pub term: u32,
    pub log: SavedLog<'a>,
}

impl Homes {
    /// A log of a group that is cleared was given up for lost by its sender, so another may have followed it.
    pub fn on_log(&mut self, scope: Scope<'_>, endpoint: &Endpoint, way: &Arc<Way>, offer: Offer<'_>) {
        let Offer { name, attempt, term, log: saved } = offer;
        let is_wanted = scope.is_home(name) && !scope.ring.is_cleared(name) && !self.copies.contains_key(&name);
        let Some(own) = Keeper::new(scope).filter(|own| is_wanted && own.term == term) else {
            return way.send(&Frame::Refused { name, attempt, gateway: scope.ring.home(name) });
        };
        way.send(&Frame::Taken { name, attempt });
        let mut log = Log::load(endpoint, name, &saved, None);
        log.rehome(scope, &saved.readers);
        self.insert(name, LogCopy::first(log, own));
    }

    pub(super) fn send_if_unkept(&mut self, scope: Scope<'_>, name: u64, way: Arc<Way>) {
        let copy = self.copies.get_mut(&name).filter(|copy| copy.is_only_copy() && !scope.ring.keeps(way.gateway));
        let log = copy.and_then(LogCopy::led).filter(|log| log.sent_by.is_none() && !log.was_refused);
        if let Some((log, peer)) = log.zip(scope.ring.reached_by(&way).last()) {
            let attempt = scope.unique();
            way.send(&Frame::Log { name, attempt, term: peer.term.count, log: log.save() });
            log.sent_by = Some((way, peer, attempt));
        }
    }

    fn answered(&mut self, name: u64, attempt: u64) -> Option<&mut Log> {
        let log = self.log(name)?;
        log.sent_by.take_if(|(.., awaited)| *awaited == attempt).map(|_| log)
    }

    pub fn on_taken(&mut self, way: &Way, name: u64, attempt: u64) {
        let Some(log) = self.answered(name, attempt) else { return };
        log.send_readers_to(way.gateway);
        self.remove(name, way.gateway);
        self.handed_over += 1;
    }

    pub fn on_refused(&mut self, scope: Scope<'_>, name: u64, attempt: u64, home: Option<u16>) {
        let Some(log) = self.answered(name, attempt) else { return };
        home.and_then(|home| scope.way_to(home));
        log.send_readers_to(scope.cluster.gateway());
        log.was_refused = true;
    }

    /// For a way that went down, or either end out, before the answer. Only the target knows whether it has the log.
    pub(super) fn give_up_if_unanswered(&mut self, scope: Scope<'_>, name: u64, has_term_ended: bool) {
        if let Some((way, target, attempt)) = self.copies.get(&name).and_then(|copy| copy.log().sent_by.clone())
            && (has_term_ended || !scope.ring.reached_by(&way).any(|peer| peer == target))
        {
            lock(&scope.cluster.groups().siblings).note_mislaid(name);
            self.on_taken(&way, name, attempt);
        }
    }
}
