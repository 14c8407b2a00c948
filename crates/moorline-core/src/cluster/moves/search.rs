//! How a source learns that a connection has ended with the gateway that never answered its record, and may be reset.
//!
//! That target's term is over, so it keeps no connection with our IDs, but it may have passed one on. A process that
//! starts has the same doubt about all of its names, and the same `inquiry` ends it. journal/lost-moves.md has the argument.

use super::inquiry::Inquiry;
use super::{Departure, Ledger};
use crate::cluster::{Cluster, Link, Peer};
use crate::{Instant, Micros};
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Search {
    /// Targets that will never answer a record.
    pub doubted: BTreeSet<Peer>,
    /// With those of them whose terms were over when it began.
    pub inquiry: Option<(Inquiry, BTreeSet<Peer>)>,
    begun: u32,
}

impl Ledger {
    pub fn is_searching(&self) -> bool {
        self.search.inquiry.is_some() || self.term.is_some() && !self.search.doubted.is_empty()
    }

    /// The target has the connection, or it is about to be restored here. So no search may forget its names.
    pub fn take_answered(&mut self, link: &Link, number: u64) -> Option<Departure> {
        let departure = self.departures.awaited.remove(&(link.gateway(), number))?;
        departure.record().names.iter().for_each(|old| self.places.set_target(old.name, None));
        Some(departure)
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
