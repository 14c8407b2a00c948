//! All the replicas under one lock.

use super::{Cx, Outcomes, Replica, Tie};
use crate::Group;
use crate::cluster::groups::frame::Reading;
use crate::cluster::groups::{Ring, Scope};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::task::Waker;

/// A shard's replicas.
#[derive(Default)]
pub(in crate::cluster::groups) struct Replicas {
    pub all: HashMap<u64, Box<Replica>>,
    due: Vec<u64>,
    pub outcomes: Outcomes,
    is_stopped: bool,
}

impl Replicas {
    pub fn is_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn take_wakers(&mut self) -> Vec<Waker> {
        std::mem::take(&mut self.outcomes.wakers)
    }

    /// In bytes.
    pub fn unconfirmed(&self) -> usize {
        self.due.iter().map(|name| self.all[name].unconfirmed()).sum()
    }

    pub fn have_doubt(&self) -> bool {
        self.due
            .iter()
            .flat_map(|name| &self.all[name].seats)
            .any(|(_, seat)| seat.stream.is_some() && seat.sent.len > 0)
    }

    pub fn keep_places(&self) -> bool {
        self.due.iter().any(|name| self.all[name].keeps_places_for_targets())
    }

    /// `None` while a replica may read more of that log.
    pub fn reading(&self, scope: Scope<'_>, name: u64, epoch: u64) -> Option<Reading> {
        let head = self.all.get(&name).and_then(|replica| replica.head);
        head.is_none_or(|head| head.epoch != epoch).then(|| self.outcomes.trail.of(scope, epoch))
    }

    pub fn open(&mut self, group: &Group) {
        if !self.is_stopped {
            self.all.entry(group.name()).or_insert_with(|| Box::new(Replica::new(group)));
        }
    }

    /// It gets a visit, whatever is done to it.
    pub fn with<R>(
        &mut self,
        scope: Scope<'_>,
        name: u64,
        work: impl FnOnce(&mut Replica, &mut Cx<'_>) -> R,
    ) -> Option<R> {
        let replica = self.all.get_mut(&name)?;
        if !std::mem::replace(&mut replica.is_due, true) {
            self.due.push(name);
        }
        Some(work(replica, &mut Cx { scope, outcomes: &mut self.outcomes }))
    }

    pub fn follow(&mut self, scope: Scope<'_>, last: &Ring) {
        if scope.ring.has_been_in() && !last.has_been_in() {
            self.all.values_mut().for_each(|replica| replica.visits = 0);
        }
        if scope.ring.breaks != last.breaks || scope.ring.view != last.view {
            let cut = self.all.iter().filter(|(_, replica)| replica.way().is_some_and(|way| !scope.ring.is_open(way)));
            for name in BTreeSet::from_iter(cut.map(|(&name, _)| name)) {
                self.with(scope, name, |replica, _| {
                    if scope.ring.view.is_some() || replica.way().is_some_and(|way| way.is_down()) {
                        replica.detach();
                    }
                });
            }
        }
        // No inquiry asked it while it was out, so any of its logs may have been followed by another.
        if scope.ring.stay != last.stay && scope.ring.view.is_some() {
            self.attach_again(scope, |_, _| true);
        }
        for name in &self.due {
            if let Some(replica) = self.all.get_mut(name)
                && let Tie::Loose(next) = replica.tie
            {
                replica.attach(scope, next);
            }
        }
    }

    /// Those publish nothing until their homes have answered. `is_doubted` gets each group's name and home.
    pub fn attach_again(&mut self, scope: Scope<'_>, is_doubted: impl Fn(u64, u16) -> bool) {
        let tied = self.all.iter().filter_map(|(&name, replica)| Some((name, replica.way()?)));
        let doubted = tied.filter(|&(name, way)| is_doubted(name, way.gateway));
        for (name, way) in BTreeMap::from_iter(doubted.map(|(name, way)| (name, way.clone()))) {
            self.with(scope, name, |replica, _| replica.attach_by(scope, way));
        }
    }

    /// While a move has no answer, its members `may_come_back`.
    pub fn visit(&mut self, scope: Scope<'_>, may_come_back: bool) {
        let cx = &mut Cx { scope, outcomes: &mut self.outcomes };
        self.due.retain(|name| {
            let Some(replica) = self.all.get_mut(name) else { return false };
            replica.review_places(scope.ring, may_come_back);
            replica.is_due = replica.visit(cx);
            if !replica.seats.is_empty() || replica.keeps_places() {
                return replica.is_due;
            }
            replica.relieve_sources();
            replica.detach();
            replica.head.into_iter().for_each(|head| cx.outcomes.trail.note(scope, head));
            self.all.remove(name);
            false
        });
    }

    /// They hold their groups, which hold the endpoint, which holds them.
    pub fn stop(&mut self, scope: Scope<'_>) {
        (self.is_stopped, self.due) = (true, Vec::new());
        let cx = &mut Cx { scope, outcomes: &mut self.outcomes };
        self.all.drain().for_each(|(_, mut replica)| replica.give_up_all(cx));
    }
}
