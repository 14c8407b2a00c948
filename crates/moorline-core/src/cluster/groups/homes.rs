//! The copies of logs that a gateway holds: beginning logs, serving them, and handing them to the gateway that ranks
//! first.
//!
//! Whoever leads a log's keepers serves it, whatever the ring says.

mod ended;
mod letters;
mod unkept;

pub(super) use unkept::Offer;

use super::Scope;
use super::copy::{Fate, Keeper, LogCopy};
use super::frame::Frame;
use super::inquiry::Rivals;
use super::log::{Log, Request};
use super::ring::Ring;
use super::way::Way;
use crate::Endpoint;
use crate::cluster::lock;
use ended::Ended;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

/// How many of a shard's logs may be on their way. Their groups wait meanwhile, so the others go on being served.
const MOVING_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Homes {
    copies: HashMap<u64, LogCopy>,
    due: Vec<u64>,
    /// Those that await their copies, each with the way to its home.
    tickets: BTreeMap<u64, (Keeper, Arc<Way>)>,
    pub ended: Ended,
    /// Attaches that wait for their log, its keepers or the inquiry.
    waiting: BTreeMap<u64, Vec<Request>>,
    /// The ring has changed since they were tried.
    may_serve_waiting: bool,
    /// Logs that another gateway ranks first for: those that await their turn, and those that have it.
    misplaced: BTreeSet<u64>,
    moving: BTreeSet<u64>,
    led: usize,
    pub ordered: u64,
    pub handed_over: u64,
    pub lost: u64,
}

impl Homes {
    /// How many logs it is home to.
    pub fn len(&self) -> usize {
        self.led
    }

    /// Whether it has no copy of any.
    pub fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    pub fn is_due(&self) -> bool {
        !self.due.is_empty() || !self.ended.is_empty()
    }

    #[cfg(feature = "test-hooks")]
    pub fn served(&self) -> impl Iterator<Item = (u64, u64)> {
        self.copies.iter().filter(|(_, copy)| copy.takes_attaches()).map(|(&name, copy)| (name, copy.log().epoch()))
    }

    /// In order, so that a simulation can be replayed.
    pub fn names(&self) -> BTreeSet<u64> {
        self.copies.keys().copied().collect()
    }

    /// It gets a visit, whatever is done to it.
    fn copy(&mut self, name: u64) -> Option<&mut LogCopy> {
        let copy = self.copies.get_mut(&name)?;
        if !std::mem::replace(&mut copy.is_due, true) {
            self.due.push(name);
        }
        Some(copy)
    }

    /// One that it is home to. Call [`Self::tend`] after any change.
    pub fn log(&mut self, name: u64) -> Option<&mut Log> {
        self.copy(name)?.led()
    }

    fn insert(&mut self, name: u64, copy: LogCopy) {
        self.tickets.remove(&name);
        self.copies.insert(name, copy);
        self.copy(name);
    }

    fn send_waiting_to(&mut self, name: u64, next: u16) {
        self.waiting.remove(&name).into_iter().flatten().for_each(|request| request.send_to(name, next));
    }

    /// Those who wait for it attach to that gateway.
    fn remove(&mut self, name: u64, next: u16) -> Option<LogCopy> {
        self.moving.remove(&name);
        self.send_waiting_to(name, next);
        // The visit brings the figures up to date.
        self.copy(name);
        self.copies.remove(&name).inspect(|copy| self.led -= usize::from(copy.is_counted))
    }

    pub fn on_attach(&mut self, scope: Scope<'_>, endpoint: &Endpoint, name: u64, request: Request) {
        self.ended.on_attach(name, &request);
        self.forget_waiting(name, &request.way);
        self.serve(scope, endpoint, name, request);
    }

    /// `None` while a copy here may yet turn out to be the last, or has yet to hear how far it was read.
    pub fn answer_doubt(&mut self, name: u64, epoch: u64, asker: u16, senders: &[u64]) -> Option<Frame<'static>> {
        self.copies_of(name, epoch).for_each(|copy| copy.note_doubt(asker, true));
        let has_copy = self.copies_of(name, epoch).next().is_some();
        self.ended.answer_doubt(name, epoch, senders, has_copy)
    }

    pub fn on_no_doubt(&mut self, name: u64, epoch: u64, gateway: u16) {
        self.copies_of(name, epoch).for_each(|copy| copy.note_doubt(gateway, false));
        self.ended.on_no_doubt(name, epoch, gateway);
    }

    fn copies_of(&mut self, name: u64, epoch: u64) -> impl Iterator<Item = &mut LogCopy> {
        let all = self.copies.get_mut(&name).into_iter().chain(self.ended.copies_of(name));
        all.filter(move |copy| copy.log().epoch() == epoch)
    }

    fn serve(&mut self, scope: Scope<'_>, endpoint: &Endpoint, name: u64, request: Request) {
        let put_off = Frame::PutOff { name, attempt: request.attempt, is_sound: scope.ring.is_sound };
        match (self.copies.get(&name), scope.ring.home(name)) {
            (Some(copy), _) if copy.takes_attaches() => {
                return self.log(name).into_iter().zip([request]).for_each(|(log, request)| log.attach(request));
            }
            (Some(copy), _) if copy.leads() || copy.has_lapsed() => {}
            (_, Some(home)) if !scope.is_home(name) => {
                request.way.send(&put_off);
                return request.send_to(name, home);
            }
            (Some(_), _) | (None, None) => {}
            (None, Some(_)) => match Keeper::new(scope).filter(|_| scope.ring.is_cleared(name)) {
                Some(own) => self.insert(name, LogCopy::first(Log::new(endpoint, name, scope.unique()), own)),
                None => lock(&scope.cluster.groups().siblings).inquire_about(scope.cluster, name),
            },
        }
        request.way.send(&put_off);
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
                live.for_each(|request| self.serve(scope, endpoint, name, request));
                self.tend(scope, name);
            }
        }
    }

    /// Acts on whatever has changed for that group's copy.
    pub fn tend(&mut self, scope: Scope<'_>, name: u64) {
        self.tend_copy(scope, name);
        while self.moving.len() < MOVING_MAX
            && let Some(name) = self.misplaced.pop_first()
        {
            self.moving.extend(self.copies.contains_key(&name).then_some(name));
            self.tend_copy(scope, name);
        }
    }

    fn tend_copy(&mut self, scope: Scope<'_>, name: u64) {
        let (own, may_move) = (scope.cluster.gateway(), self.moving.contains(&name));
        let Some(copy) = self.copies.get_mut(&name) else { return };
        let fate = copy.tend(scope, may_move);
        if fate != Fate::Stays {
            self.remove(name, own).into_iter().for_each(|copy| self.ended.add(copy, fate));
            return self.lost += u64::from(fate != Fate::Spare);
        }
        let leads = copy.leads();
        let was_counted = std::mem::replace(&mut copy.is_counted, leads);
        self.led = self.led + usize::from(leads) - usize::from(was_counted);
        if copy.takes_attaches()
            && let Some((requests, log)) = self.waiting.remove(&name).zip(copy.led())
        {
            requests.into_iter().filter(|it| !it.way.is_down()).for_each(|request| log.attach(request));
            self.copy(name);
            return self.tend_copy(scope, name);
        }
        let is_restless = copy.is_restless();
        let heir = (leads && is_restless).then(|| scope.ring.home(name)).flatten().filter(|&home| home != own);
        match heir.and_then(|heir| scope.way_to(heir)).filter(|way| scope.ring.is_open(way)) {
            Some(way) if may_move => self.send_if_unkept(scope, name, way),
            Some(_) => _ = self.misplaced.insert(name),
            None => _ = self.moving.remove(&name),
        }
        if was_counted && !leads {
            self.send_waiting_to(name, own);
        }
        if is_restless || leads != was_counted {
            self.copy(name);
        }
    }

    /// Whether each log here that those rivals lose to their asker, who is at the other end, has that for its home.
    pub fn is_clear_for(&self, way: &Way, rivals: &Rivals) -> bool {
        self.copies.iter().all(|(&name, copy)| copy.follows(way) || !rivals.lose(name))
    }

    /// A copy that is still on its way would be a second log.
    pub fn void_tickets(&mut self, asker: u16, rivals: &Rivals) {
        self.tickets.retain(|&name, (_, way)| way.gateway == asker || !rivals.lose(name));
    }

    pub fn follow(&mut self, scope: Scope<'_>, last: &Ring) {
        let (own, ring) = (scope.cluster.gateway(), scope.ring);
        self.may_serve_waiting = true;
        // One that is leaving may already have said that it holds nothing.
        self.tickets.retain(|_, (_, way)| !way.is_down() && ring.takes_copies());
        let concerns_all = (ring.stay, ring.breaks, &ring.view, &ring.homes, &ring.keepers)
            != (last.stay, last.breaks, &last.view, &last.homes, &last.keepers);
        let names: BTreeSet<u64> = if concerns_all { self.names() } else { self.due.iter().copied().collect() };
        let known = last.view.iter().filter(|_| concerns_all).flat_map(|view| view.gateways());
        let departed = Vec::from_iter(known.filter(|&it| !ring.has(it)));
        for &name in names.iter().filter(|_| concerns_all) {
            self.give_up_if_unanswered(scope, name, ring.stay != last.stay);
            let Some(copy) = self.copies.get_mut(&name) else { continue };
            copy.note_departures(&departed);
            if ring.stay != last.stay {
                if copy.leads() {
                    lock(&scope.cluster.groups().siblings).note_mislaid(name);
                }
                copy.lapse(last.view.clone());
            } else if copy.led().is_some_and(|log| log.follow(ring)) {
                self.log(name).into_iter().for_each(|log| log.dismiss_unreachable(ring, own));
            }
        }
        names.into_iter().for_each(|name| self.tend(scope, name));
        // A newcomer says on a link when it is ready for its share.
        for gateway in
            ring.view.iter().filter(|_| !self.is_empty() || ring.homes.is_empty()).flat_map(|view| view.gateways())
        {
            if ring.homes.binary_search(&gateway).is_err() {
                scope.way_to(gateway);
            }
        }
    }

    pub fn visit(&mut self, scope: Scope<'_>, endpoint: &Endpoint) {
        // A copy that went away and came back may be listed twice.
        for name in BTreeSet::from_iter(std::mem::take(&mut self.due)) {
            let Some(copy) = self.copies.get_mut(&name) else { continue };
            copy.is_due = false;
            if copy.visit(scope, endpoint) {
                self.copy(name);
            }
            self.tend(scope, name);
        }
        self.ended.visit(scope, endpoint);
    }
}
