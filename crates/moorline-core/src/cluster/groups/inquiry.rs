//! How a gateway learns that no other has a log of the groups that it ranks first for.
//!
//! It asks every member, on a way that has already said that it serves. Each answers once it has no copy of a log that
//! the asker wins, unless the asker is its home. From then on it neither begins such a log, nor keeps one for another home.
//!
//! Nor may it go on publishing to one that is lost. So the question names the gateways that the asker trusts to have lost
//! none, and all are asked again if that turns out wrong.

use super::frame::Frame;
use super::way::Way;
use crate::cluster::view::first_for;
use crate::cluster::{Peer, View};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Every gateway that may have been a home since an inquiry began. The inquiry says nothing of groups that they win.
#[derive(Clone)]
pub(super) struct Rivals {
    own: u16,
    all: BTreeSet<u16>,
}

impl Rivals {
    pub fn new(own: u16, others: impl IntoIterator<Item = u16>) -> Self {
        Self { own, all: others.into_iter().chain([own]).collect() }
    }

    pub fn extend(&mut self, others: impl Iterator<Item = u16>) {
        self.all.extend(others);
    }

    /// The rival that ranks first for that group, unless the asker does.
    pub fn winner(&self, name: u64) -> Option<u16> {
        first_for(name, self.all.iter().copied()).filter(|&first| first != self.own)
    }

    pub fn has(&self, gateway: u16) -> bool {
        self.all.contains(&gateway)
    }

    pub fn lose(&self, name: u64) -> bool {
        self.winner(name).is_none()
    }
}

pub(super) struct Inquiry {
    round: u64,
    pub rivals: Rivals,
    /// The terms that it has told anybody to trust, and whose processes have yet to answer.
    vouched_for: BTreeSet<Peer>,
    /// The gateways that may have lost a log, and how many they were when this round began.
    suspects: BTreeSet<u16>,
    suspects_named: usize,
    /// Each with the number of rivals that it was told of.
    asked: BTreeMap<u16, (Arc<Way>, usize)>,
    /// The processes that have answered, by number and incarnation.
    clear: BTreeSet<(u16, u64)>,
}

impl Inquiry {
    pub fn new(round: u64, rivals: Rivals) -> Self {
        let (vouched_for, suspects, suspects_named, asked, clear) = Default::default();
        Self { round, rivals, vouched_for, suspects, suspects_named, asked, clear }
    }

    pub fn on_clear(&mut self, process: (u16, u64), round: u64, has_mislaid: bool) {
        if round == self.round {
            self.clear.insert(process);
            self.suspects.extend(has_mislaid.then_some(process.0));
        }
    }

    /// Begins that round if it has a new suspect, and returns whether it did. `has_mislaid` is the asker's own answer.
    pub fn review(&mut self, view: &View, has_mislaid: bool, round: u64) -> bool {
        let ended = self.vouched_for.iter().filter(|peer| view.members().binary_search(peer).is_err());
        let has_lost_one = ended.clone().next().is_some();
        self.suspects.extend(ended.map(|peer| peer.gateway).chain(has_mislaid.then_some(self.rivals.own)));
        self.vouched_for.retain(|peer| !self.clear.contains(&(peer.gateway, peer.term.incarnation)));
        let is_void = has_lost_one || self.suspects.len() > self.suspects_named;
        if is_void {
            let suspects = std::mem::take(&mut self.suspects);
            *self = Self { suspects_named: suspects.len(), suspects, ..Self::new(round, self.rivals.clone()) };
        }
        is_void
    }

    /// Asks whoever has not been asked on a way that is still up, and with all the rivals. Returns whether all have answered.
    pub fn go_on(&mut self, view: &View, way_to: impl Fn(u16) -> Option<Arc<Way>>) -> bool {
        let mut is_done = true;
        for peer in view.members().iter().filter(|peer| peer.gateway != self.rivals.own) {
            if self.clear.contains(&(peer.gateway, peer.term.incarnation)) {
                continue;
            }
            is_done = false;
            self.vouched_for.insert(*peer);
            if self.asked.get(&peer.gateway).is_none_or(|(way, told)| way.is_down() || *told < self.rivals.all.len())
                && let Some(way) = way_to(peer.gateway)
            {
                let trusted = view.gateways().filter(|gateway| !self.suspects.contains(gateway)).collect();
                way.send(&Frame::Ask { round: self.round, rivals: self.rivals.all.iter().copied().collect(), trusted });
                self.asked.insert(peer.gateway, (way, self.rivals.all.len()));
            }
        }
        is_done
    }
}
