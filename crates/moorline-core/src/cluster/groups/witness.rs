//! How a gateway that was out learns that no group can have had a new log meanwhile.
//!
//! A log begins only after an inquiry, and a keeper does not answer one while it has a copy. So each gateway remembers
//! for each sibling since when it has known of no inquiry that left that sibling out.

use super::frame::fields;
use crate::cluster::{Peer, View};
use std::collections::BTreeMap;

/// A gateway's number and incarnation.
pub(super) type Process = (u16, u64);

pub(super) fn process_of(peer: &Peer) -> Process {
    (peer.gateway, peer.term.incarnation)
}

pub(super) fn is_replaced(process: Process, view: &View) -> bool {
    view.has(process.0) && !view.members().iter().any(|peer| process_of(peer) == process)
}

fields! {
    /// Both are counts of the receiver's terms.
    #[derive(Clone, Copy, Default, PartialEq, Eq)]
    struct Statement {
        /// The latest that the sender has heard it announce. From then on no inquiry can leave it out.
        term: Option<u32>,
        /// None has done so since this one.
        since: Option<u32>,
    }
}

/// What this gateway can say of each process, its own too.
#[derive(Default)]
pub(super) struct Witness(BTreeMap<Process, u32>);

impl Witness {
    pub fn follow(&mut self, view: &View) {
        self.0.retain(|&process, _| !is_replaced(process, view));
        for peer in view.members() {
            self.0.entry(process_of(peer)).or_insert(peer.term.count);
        }
    }

    /// A term that the asker has seen end may still be in this gateway's view.
    pub fn note_inquiry(&mut self, view: Option<&View>, has_asked: impl Fn(u16) -> bool) {
        self.0.retain(|process, _| has_asked(process.0));
        let left_out = view.iter().flat_map(|view| view.members()).filter(|peer| !has_asked(peer.gateway));
        self.0.extend(left_out.map(|peer| (process_of(peer), peer.term.count + 1)));
    }

    pub fn of(&self, process: Process, term: Option<u32>) -> Statement {
        Statement { term, since: self.0.get(&process).copied() }
    }
}

/// What each process has said of this gateway's present term.
#[derive(Default)]
pub(super) struct Testimony(BTreeMap<Process, Option<u32>>);

impl Testimony {
    pub fn new(term: u32, statements: impl Iterator<Item = (Process, Statement)>) -> Self {
        Self(statements.filter(|(_, it)| it.term == Some(term)).map(|(process, it)| (process, it.since)).collect())
    }

    /// For a copy of that term, whose last view was `last`. `None` while a witness has yet to speak.
    pub fn rules_out_another_log(&self, term: u32, last: &View, view: &View) -> Option<bool> {
        // One may have been in alone, and be in neither view.
        let Some(between) = view.sightings.since(term) else { return Some(false) };
        let mut verdict = Some(true);
        for process in last.members().iter().chain(view.members()).map(process_of).chain(between) {
            match self.0.get(&process) {
                Some(&Some(since)) if since <= term => {}
                None if !is_replaced(process, view) => verdict = None,
                _ => return Some(false),
            }
        }
        verdict
    }
}
