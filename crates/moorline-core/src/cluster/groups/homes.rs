//! The logs that a gateway holds: beginning them, serving them, and handing them to the gateway that ranks first.
//!
//! Whoever holds a log serves it, whatever the ring says.

use super::Scope;
use super::frame::{Frame, SavedLog};
use super::inquiry::Rivals;
use super::log::{Log, Request};
use super::ring::Ring;
use super::way::Way;
use crate::Endpoint;
use crate::cluster::lock;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

/// How many of a shard's logs may be on their way. Their groups wait meanwhile, so the others go on being served.
const UNANSWERED_MAX: usize = 16;

/// A log that another gateway hands over.
pub(super) struct Offer<'a> {
    pub name: u64,
    pub attempt: u64,
    pub term: u32,
    pub log: SavedLog<'a>,
}

#[derive(Default)]
pub(super) struct Homes {
    logs: HashMap<u64, Log>,
    due: Vec<u64>,
    /// Attaches that wait for their log, or for the inquiry.
    waiting: BTreeMap<u64, Vec<Request>>,
    /// The ring has changed since they were tried.
    may_serve_waiting: bool,
    /// Logs that another gateway ranks first for: those to send, those to try again later, and those that were sent.
    misplaced: Vec<u64>,
    deferred: Vec<u64>,
    unanswered: BTreeSet<u64>,
    pub ordered: u64,
    pub handed_over: u64,
    pub lost: u64,
}

impl Homes {
    pub fn len(&self) -> usize {
        self.logs.len()
    }

    pub fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }

    pub fn is_due(&self) -> bool {
        !self.due.is_empty() || !self.deferred.is_empty() || !self.misplaced.is_empty()
    }

    #[cfg(feature = "test-hooks")]
    pub fn served(&self) -> impl Iterator<Item = (u64, u64)> {
        self.logs.iter().filter(|(_, log)| log.sent_by.is_none()).map(|(&name, log)| (name, log.epoch()))
    }

    /// It gets a visit, whatever is done to it.
    pub fn log(&mut self, name: u64) -> Option<&mut Log> {
        let log = self.logs.get_mut(&name)?;
        if !std::mem::replace(&mut log.is_due, true) {
            self.due.push(name);
        }
        Some(log)
    }

    pub fn insert(&mut self, name: u64, log: Log) {
        self.logs.insert(name, log);
        let waiting = self.waiting.remove(&name).unwrap_or_default();
        if let Some(log) = self.log(name) {
            waiting.into_iter().for_each(|request| log.attach(request));
        }
    }

    pub fn on_attach(&mut self, scope: Scope<'_>, endpoint: &Endpoint, name: u64, request: Request) {
        self.forget_waiting(name, &request.way);
        let (own, home) = (scope.cluster.gateway(), scope.ring.home(name));
        let put_off = Frame::PutOff { name, attempt: request.attempt, is_sound: scope.ring.is_sound };
        match (self.log(name), home) {
            (Some(log), _) if log.sent_by.is_none() => return log.attach(request),
            (Some(_), _) | (None, None) => {}
            (None, Some(home)) if home != own => {
                // Its status may show that it is no home after all.
                scope.way_to(home);
                request.way.send(&put_off);
                return request.send_to(name, home);
            }
            (None, Some(_)) if scope.ring.is_cleared(name) => {
                self.insert(name, Log::new(endpoint, name, scope.unique()));
                return self.on_attach(scope, endpoint, name, request);
            }
            (None, Some(_)) => lock(&scope.cluster.groups().siblings).inquire_about(scope.cluster, name),
        }
        if !self.logs.contains_key(&name) {
            request.way.send(&put_off);
        }
        self.waiting.entry(name).or_default().push(request);
    }

    fn forget_waiting(&mut self, name: u64, way: &Arc<Way>) {
        if let Some(waiting) = self.waiting.get_mut(&name) {
            waiting.retain(|request| !Arc::ptr_eq(&request.way, way));
            if waiting.is_empty() {
                self.waiting.remove(&name);
            }
        }
    }

    pub fn on_detach(&mut self, name: u64, way: &Arc<Way>) {
        self.forget_waiting(name, way);
        self.log(name).into_iter().for_each(|log| log.detach(way));
    }

    /// The replica must attach again if its place has gone meanwhile.
    pub fn on_gone_over(&mut self, scope: Scope<'_>, name: u64, way: &Arc<Way>, attempt: u64) {
        self.forget_waiting(name, way);
        if !self.log(name).is_some_and(|log| log.keep_only(way, attempt)) {
            way.send(&Frame::Elsewhere { name, attempt, gateway: scope.cluster.gateway() });
        }
    }

    pub fn serve_waiting(&mut self, scope: Scope<'_>, endpoint: &Endpoint) {
        if std::mem::take(&mut self.may_serve_waiting) {
            for (name, requests) in std::mem::take(&mut self.waiting) {
                let live = requests.into_iter().filter(|request| !request.way.is_down());
                live.for_each(|request| self.on_attach(scope, endpoint, name, request));
            }
        }
    }

    /// A log of a group that is cleared was given up for lost by its sender, so another may have followed it.
    pub fn on_log(&mut self, scope: Scope<'_>, endpoint: &Endpoint, way: &Arc<Way>, offer: Offer<'_>) {
        let Offer { name, attempt, term, log } = offer;
        let home = scope.ring.home(name);
        let is_for_us = home == Some(scope.cluster.gateway()) && scope.ring.term().is_some_and(|it| it.count == term);
        if !is_for_us || scope.ring.is_cleared(name) || self.logs.contains_key(&name) {
            home.and_then(|home| scope.way_to(home));
            return way.send(&Frame::Refused { name, attempt, gateway: home });
        }
        way.send(&Frame::Taken { name, attempt });
        self.insert(name, Log::adopt(scope, endpoint, name, &log));
    }

    fn take_unanswered(&mut self, name: u64, attempt: u64) -> Option<Log> {
        self.logs.get_mut(&name)?.sent_by.take_if(|(.., awaited)| *awaited == attempt)?;
        self.unanswered.remove(&name);
        self.logs.remove(&name)
    }

    /// Also for a way that went down, or a target that went out, before the answer. Only the target knows whether it has the log.
    pub fn on_taken(&mut self, scope: Scope<'_>, way: &Arc<Way>, name: u64, attempt: u64) {
        let Some(mut log) = self.take_unanswered(name, attempt) else { return };
        log.send_readers_to(way.gateway);
        self.waiting.remove(&name).into_iter().flatten().for_each(|request| request.send_to(name, way.gateway));
        self.handed_over += 1;
        self.hand_over(scope);
    }

    pub fn on_refused(&mut self, scope: Scope<'_>, name: u64, attempt: u64, home: Option<u16>) {
        let Some(mut log) = self.take_unanswered(name, attempt) else { return };
        home.and_then(|home| scope.way_to(home));
        log.send_readers_to(scope.cluster.gateway());
        self.insert(name, log);
        self.deferred.push(name);
        self.hand_over(scope);
    }

    fn hand_over(&mut self, scope: Scope<'_>) {
        while self.unanswered.len() < UNANSWERED_MAX
            && let Some(name) = self.misplaced.pop()
        {
            let home = scope.ring.home(name);
            let Some(log) = self.logs.get_mut(&name).filter(|_| home != Some(scope.cluster.gateway())) else {
                continue;
            };
            let way = home.and_then(|home| scope.way_to(home));
            match way.as_ref().and_then(|way| scope.ring.reached_by(way).last()).zip(way) {
                Some((_, way)) if way.is_congested() && !self.unanswered.is_empty() => {
                    return self.misplaced.push(name);
                }
                Some((peer, way)) => {
                    let attempt = scope.unique();
                    way.send(&Frame::Log { name, attempt, term: peer.term.count, log: log.save() });
                    log.sent_by = Some((way, peer, attempt));
                    self.unanswered.insert(name);
                }
                None => self.deferred.push(name),
            }
        }
    }

    /// Whether it has no log that those rivals lose to their asker, who is among the ring's homes.
    pub fn is_clear_for(&self, rivals: &Rivals) -> bool {
        !self.unanswered.iter().chain(&self.misplaced).chain(&self.deferred).any(|&name| rivals.lose(name))
    }

    /// In order, so that a simulation can be replayed.
    fn names(&mut self, mut is_wanted: impl FnMut(u64, &mut Log) -> bool) -> Vec<u64> {
        let wanted = self.logs.iter_mut().filter_map(|(&name, log)| is_wanted(name, log).then_some(name));
        BTreeSet::from_iter(wanted).into_iter().collect()
    }

    pub fn follow(&mut self, scope: Scope<'_>, last: &Ring) {
        let (own, ring) = (scope.cluster.gateway(), scope.ring);
        self.may_serve_waiting = true;
        if ring.stay != last.stay {
            self.lose_all(own);
        }
        self.misplaced.append(&mut self.deferred);
        if ring.homes != last.homes {
            self.misplaced = self.names(|name, log| log.sent_by.is_none() && ring.home(name) != Some(own));
        }
        if ring.breaks != last.breaks || ring.view != last.view {
            for name in self.names(|_, log| log.follow(ring)) {
                self.log(name).into_iter().for_each(|log| log.dismiss_unreachable(ring, own));
            }
            for name in self.unanswered.clone() {
                if let Some((way, target, attempt)) = self.logs.get(&name).and_then(|log| log.sent_by.clone())
                    && !ring.reached_by(&way).any(|peer| peer == target)
                {
                    lock(&scope.cluster.groups().siblings).note_mislaid(name);
                    self.on_taken(scope, &way, name, attempt);
                }
            }
        }
        // A newcomer says on a link when it is ready for its share.
        for gateway in ring.view.iter().filter(|_| !self.is_empty()).flat_map(|view| view.gateways()) {
            if ring.homes.binary_search(&gateway).is_err() {
                scope.way_to(gateway);
            }
        }
        self.hand_over(scope);
    }

    fn lose_all(&mut self, own: u16) {
        for name in self.names(|_, _| true) {
            self.logs.remove(&name).into_iter().for_each(|log| log.end(own));
            self.lost += 1;
        }
        (self.misplaced, self.deferred, self.unanswered) = Default::default();
    }

    pub fn visit(&mut self, scope: Scope<'_>, endpoint: &Endpoint) {
        // A log that went away and came back may be listed twice.
        self.due.sort_unstable();
        self.due.dedup();
        self.due.retain(|name| {
            let Some(log) = self.logs.get_mut(name) else { return false };
            log.is_due = log.visit(scope, endpoint);
            if log.is_forsaken() { self.logs.remove(name).is_none() } else { log.is_due }
        });
        self.misplaced.append(&mut self.deferred);
        self.hand_over(scope);
    }
}
