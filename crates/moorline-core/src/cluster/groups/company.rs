//! The processes that a gateway's views have had in its present term. It has not been out, so nobody else has been in.

use super::frame::fields;
use super::witness::{Process, process_of};
use crate::cluster::{Peer, View};
use std::collections::BTreeMap;

/// How many that have gone are remembered.
const GONE_MAX: usize = 1024;

fields! {
    /// A process, and the count of the latest term that it was seen in.
    #[derive(Clone, Copy)]
    struct Companion {
        gateway: u16,
        incarnation: u64,
        term: u32,
    }
}

#[derive(Clone)]
struct Seen {
    /// Counts of its terms, and of this gateway's views.
    terms: [u32; 2],
    views: [u64; 2],
    is_upgraded: bool,
}

#[derive(Clone, Default)]
pub(super) struct Company {
    seen: BTreeMap<Process, Seen>,
    views: u64,
    /// The last view that had a process which is forgotten.
    forgotten: u64,
}

impl Company {
    pub fn follow(&mut self, view: &View, is_upgraded: impl Fn(&Process) -> bool) {
        self.views += 1;
        for peer in view.members() {
            let first = Seen { terms: [peer.term.count; 2], views: [self.views; 2], is_upgraded: false };
            let seen = self.seen.entry(process_of(peer)).or_insert(first);
            (seen.terms[1], seen.views[1]) = (seen.terms[1].max(peer.term.count), self.views);
        }
        self.seen.iter_mut().for_each(|(process, seen)| seen.is_upgraded |= is_upgraded(process));
        if self.seen.len() > view.members().len() + GONE_MAX {
            self.forgotten = self.seen.values().map(|seen| seen.views[1]).min().unwrap_or(0);
            self.seen.retain(|_, seen| seen.views[1] > self.forgotten);
        }
    }

    /// All that may have been in since that term ended, if it can say. It counts from when that process came, since two
    /// views need not lose their members in one order.
    pub fn since(&self, peer: Peer) -> Option<Vec<Companion>> {
        let came_in = self.seen.get(&process_of(&peer)).filter(|it| it.terms[0] <= peer.term.count)?.views[0];
        let later = self.seen.iter().filter(|(_, seen)| seen.views[1] >= came_in);
        let later =
            later.map(|(&(gateway, incarnation), seen)| Companion { gateway, incarnation, term: seen.terms[1] });
        (self.forgotten < came_in).then(|| later.collect())
    }

    /// Whether that term had ended by the latest view. A home goes on alone while its own view has the release before, so
    /// one that may have run that must have been replaced too.
    pub fn has_outlasted(&self, Companion { gateway, incarnation, term }: Companion) -> bool {
        let is_present = |seen: &Seen| seen.views[1] == self.views;
        let is_replaced = self.seen.range((gateway, 0)..=(gateway, u64::MAX)).any(|(_, seen)| is_present(seen));
        let seen = self.seen.get(&(gateway, incarnation));
        seen.is_some_and(|it| !is_present(it) && term <= it.terms[1] && (it.is_upgraded || is_replaced))
    }
}
