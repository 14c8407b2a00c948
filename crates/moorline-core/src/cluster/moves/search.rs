//! How an issuer learns that a connection has ended with another gateway's process, so that its IDs may be reset.
//!
//! That gateway may have passed the connection on. A process that starts has the same doubt about all of its names, and
//! the same `inquiry` ends it. journal/unanswered-moves.md has the argument.

use super::inquiry::Inquiry;
use super::{CLAIMS_IN_A_MESSAGE, Ledger, Location, Name, Record};
use crate::cluster::Cluster;
use crate::{Instant, Micros};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Search {
    /// Each with the moves that its connection had made. News of a later move ends the doubt.
    doubted: BTreeMap<Name, u64>,
    /// With the doubts that it is to end.
    pub inquiry: Option<(Inquiry, BTreeMap<Name, u64>)>,
    begun: u32,
}

impl Ledger {
    pub fn is_searching(&self) -> bool {
        self.search.inquiry.is_some() || self.is_in && !self.search.doubted.is_empty()
    }

    /// Its connection is not where it should be.
    pub fn doubt(&mut self, name: Name) {
        if let Some(moves) = self.places.searchable(name).filter(|_| name.gateway == self.gateway) {
            self.search.doubted.entry(name).or_insert(moves);
        }
    }

    /// Its target has ended without an answer.
    pub(super) fn doubt_record(&mut self, record: &Record<'_>) {
        let own = record.names.iter().filter(|old| old.name.gateway == self.gateway);
        self.search.doubted.extend(own.map(|old| (old.name, record.moves)));
    }

    /// It was refused, and cannot go on here either.
    pub fn forget_record(&mut self, record: &Record<'_>) {
        record.names.iter().for_each(|old| self.places.forget(old.name));
    }

    /// Those of the names that a connection here has, or a record that a refusal may yet restore.
    pub(super) fn in_use(&self, names: impl IntoIterator<Item = Name>) -> Vec<Name> {
        let records = self.departures.awaited.values().map(|it| it.record());
        let awaited = BTreeSet::from_iter(records.flat_map(|it| it.names).map(|old| old.name));
        let is_here = |name| matches!(self.places.find(name), Some((Location::Here(_), _)));
        names.into_iter().filter(|&name| is_here(name) || awaited.contains(&name)).collect()
    }

    pub(super) fn search(&mut self, cluster: &Cluster, now: Instant, lifetime: Micros) {
        let Some(view) = cluster.view() else { return };
        let Search { doubted, inquiry, begun } = &mut self.search;
        let has_no_news = |&name: &Name, moves: &mut u64| self.places.find(name).is_some_and(|it| it.1 == *moves);
        if inquiry.is_none() {
            doubted.retain(has_no_news);
            let doubts = BTreeMap::from_iter(std::iter::from_fn(|| doubted.pop_first()).take(CLAIMS_IN_A_MESSAGE));
            if !doubts.is_empty() {
                *begun += 1;
                *inquiry = Some((Inquiry::for_names(*begun, doubts.keys().copied().collect()), doubts));
            }
        }
        let is_over = |it: &mut (Inquiry, _)| it.0.go_on(cluster, Some(&view), &mut self.channels, now, lifetime);
        let Some((Inquiry { mut unfound, .. }, mut doubts)) = inquiry.take_if(is_over) else { return };
        // This gateway's own answer: a record that is on its way back here is refused.
        self.pass += 1;
        self.in_use(unfound.clone()).iter().for_each(|name| _ = unfound.remove(name));
        doubts.retain(|name, moves| unfound.contains(name) && has_no_news(name, moves));
        doubts.into_keys().for_each(|name| self.places.forget(name));
    }
}
