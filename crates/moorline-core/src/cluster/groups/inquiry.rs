//! How a gateway learns that no other has a log of the groups that it ranks first for.
//!
//! It asks every member, on a way that has already said that it serves. Each answers once it has handed over what the
//! asker wins, and has heard that those logs were taken. From then on that member neither begins nor takes such a log.
//! It has also left the homes that the asker counts out.

use super::frame::Frame;
use super::way::Way;
use crate::cluster::View;
use crate::cluster::view::first_for;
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

    pub fn lose(&self, name: u64) -> bool {
        self.winner(name).is_none()
    }
}

pub(super) struct Inquiry {
    round: u64,
    pub rivals: Rivals,
    asked: BTreeMap<u16, Arc<Way>>,
    /// The processes that have answered, by number and incarnation.
    clear: BTreeSet<(u16, u64)>,
}

impl Inquiry {
    pub fn new(round: u64, rivals: Rivals) -> Self {
        Self { round, rivals, asked: BTreeMap::new(), clear: BTreeSet::new() }
    }

    pub fn on_clear(&mut self, process: (u16, u64), round: u64) {
        self.clear.extend((round == self.round).then_some(process));
    }

    /// Asks whoever has not been asked on a way that is still up. Returns whether all have answered.
    pub fn go_on(&mut self, view: &View, way_to: impl Fn(u16) -> Option<Arc<Way>>) -> bool {
        let mut is_done = true;
        for peer in view.members().iter().filter(|peer| peer.gateway != self.rivals.own) {
            if self.clear.contains(&(peer.gateway, peer.term.incarnation)) {
                continue;
            }
            is_done = false;
            if self.asked.get(&peer.gateway).is_none_or(|way| way.is_down())
                && let Some(way) = way_to(peer.gateway)
            {
                let (rivals, members) = (self.rivals.all.iter().copied().collect(), view.gateways().collect());
                way.send(&Frame::Ask { round: self.round, rivals, members });
                self.asked.insert(peer.gateway, way);
            }
        }
        is_done
    }
}
