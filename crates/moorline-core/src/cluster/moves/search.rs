//! How a source learns that a connection has ended with the gateway that it was sent to, and may be reset.
//!
//! That target's term is over, so it keeps no connection with our IDs, but it may have passed one on. A process that
//! starts has the same doubt about all of its names, and the same `inquiry` ends it. journal/lost-moves.md has the argument.

use super::inquiry::Inquiry;
use super::{Departure, Ledger, Name};
use crate::cluster::{Cluster, Link, Peer};
use crate::{Instant, Micros};
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Search {
    /// Targets that may have lost a connection. Only a lost answer or a phone's packet gives cause to ask everybody.
    pub doubted: BTreeSet<Peer>,
    /// With those of them whose terms were over when it began.
    pub inquiry: Option<(Inquiry, BTreeSet<Peer>)>,
    begun: u32,
}

impl Ledger {
    pub fn is_searching(&self) -> bool {
        self.search.inquiry.is_some() || self.term.is_some() && !self.search.doubted.is_empty()
    }

    /// A packet has come for that name. Returns whether its connection may have ended with its target.
    pub fn doubt(&mut self, cluster: &Cluster, name: Name, now: Instant) -> bool {
        let is_over = |target: &Peer| cluster.view(now).is_some_and(|view| !view.has_peer(target));
        let target = self.places.target_of(name).filter(is_over);
        let is_sought = |target: &Peer| self.search.inquiry.as_ref().is_some_and(|(_, gone)| gone.contains(target));
        target.is_some_and(|target| !is_sought(&target) && self.search.doubted.insert(target))
    }

    /// The connection is about to be restored here, outside this lock, so no search may forget its names.
    pub fn on_refusal(&mut self, link: &Link, number: u64) {
        let departure = self.departures.awaited.get(&(link.gateway(), number));
        departure.into_iter().flat_map(|it| it.record().names).for_each(|old| self.places.set_target(old.name, None));
    }

    /// Returns the departures whose names it has forgotten. No refusal may restore them now.
    pub(super) fn search(&mut self, cluster: &Cluster, now: Instant, lifetime: Micros) -> Vec<Departure> {
        let Some(view) = cluster.view(now) else { return Vec::new() };
        let Search { doubted, inquiry, begun } = &mut self.search;
        if inquiry.is_none() {
            doubted.extend(self.departures.awaited.values().map(|it| it.target).filter(|it| !view.has_peer(it)));
            let gone = BTreeSet::from_iter(doubted.extract_if(.., |target| !view.has_peer(target)));
            if !gone.is_empty() {
                *begun += 1;
                *inquiry = Some((Inquiry::numbered(*begun), gone));
            }
        }
        let is_over = |it: &mut (Inquiry, _)| it.0.go_on(cluster, Some(&view), &mut self.channels, now, lifetime);
        let Some((_, gone)) = inquiry.take_if(is_over) else { return Vec::new() };
        // This gateway's own answer: a record that is on its way back here is refused.
        self.pass += 1;
        self.places.forget_sent_to(&gone);
        self.departures.awaited.extract_if(.., |_, it| gone.contains(&it.target)).map(|(_, it)| it).collect()
    }
}
