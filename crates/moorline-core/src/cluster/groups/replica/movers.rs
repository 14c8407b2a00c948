//! Members between gateways. The source acknowledges nothing past such a member's place until the target says that the
//! home keeps it, so a move may take any time.

#[cfg(test)]
mod tests;

use super::forerunners::Copies;
use super::{Replica, Serial, Tie};
use crate::cluster::groups::frame::{Entry, Frame, Mark};
use crate::cluster::groups::ring::Ring;
use crate::cluster::groups::seat::SeatIndex;
use crate::cluster::groups::way::Way;
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) struct Kept {
    pub offset: u64,
    /// The latest entry of its neighbours'.
    pub behind: Option<Serial>,
    /// To the target.
    pub way: Arc<Way>,
    /// That will not answer, so the place serves only a member that comes back.
    is_cut_off: bool,
}

/// Each is known by a ticket.
#[derive(Default)]
pub(super) struct Movers {
    pub gone: BTreeMap<u64, Kept>,
    /// With the way to the source.
    come: Vec<(u64, Arc<Way>)>,
    /// The seats that wait for their sources' queues.
    pub behind: Vec<SeatIndex>,
    /// Those that have gone, and wait until this one has passed that message.
    pub askers: Vec<(Option<Serial>, u64, Arc<Way>)>,
    pub copies: Copies,
}

impl Replica {
    /// The first entry that any seat needs, or any member that has left.
    pub(super) fn kept(&self) -> Option<Mark> {
        let gone = self.movers.iter().flat_map(|movers| movers.gone.values()).map(|place| place.offset);
        self.needed().map(|needed| Mark { offset: gone.fold(needed.offset, u64::min), ..needed })
    }

    pub(super) fn keeps_places(&self) -> bool {
        self.movers.as_ref().is_some_and(|movers| !movers.gone.is_empty())
    }

    pub(super) fn keeps_places_for_targets(&self) -> bool {
        self.movers.iter().flat_map(|movers| movers.gone.values()).any(|place| !place.is_cut_off)
    }

    pub(super) fn review_places(&mut self, ring: &Ring, may_come_back: bool) {
        for place in self.movers.iter_mut().flat_map(|movers| movers.gone.values_mut()) {
            place.is_cut_off |= !ring.is_open(&place.way);
        }
        // The release before does not say when a replica is in the way.
        if !may_come_back || self.home().is_some_and(|home| ring.runs_last_release(home)) {
            self.give_up_cut_off_places();
        }
        if self.movers.iter().flat_map(|movers| movers.gone.values()).any(|place| place.is_cut_off) {
            self.way().into_iter().for_each(|way| way.send(&Frame::Pinned { name: self.group.name() }));
        }
    }

    /// A target may stay away for good, so the group never waits for it.
    pub fn give_up_cut_off_places(&mut self) {
        self.give_up_places(|place| place.is_cut_off);
    }

    /// Whether the member has come back to entries that it left here. Each further return would add a copy.
    pub fn has_second_copy(&self, index: SeatIndex) -> bool {
        let holders = |sender| self.awaiting.range((sender, 0)..=(sender, SeatIndex::MAX));
        Entry::all_in(&self.seats[index as usize].unconfirmed)
            .any(|entry| holders(entry.sender).any(|&(_, holder)| holder != index))
    }

    pub fn keep_place(&mut self, index: SeatIndex, at: Mark, way: Arc<Way>) {
        if self.head.is_some_and(|head| head.epoch == at.epoch) {
            let place = Kept { offset: at.offset, behind: self.queue.last_of_others(index), way, is_cut_off: false };
            self.movers.get_or_insert_default().gone.insert(self.seats[index as usize].sender, place);
        }
    }

    pub fn on_seated(&mut self, ticket: u64) {
        self.movers.iter_mut().for_each(|movers| _ = movers.gone.remove(&ticket));
        self.acknowledge();
    }

    pub(super) fn give_up_places(&mut self, is_hopeless: impl Fn(&Kept) -> bool) {
        self.movers.iter_mut().for_each(|movers| movers.gone.retain(|_, place| !is_hopeless(place)));
    }

    /// For a member that has been added.
    pub fn take_over_place(&mut self, ticket: u64, way: Arc<Way>) {
        self.movers.get_or_insert_default().come.push((ticket, way));
        if matches!(self.tie, Tie::Attached(..)) {
            self.relieve_sources();
        }
    }

    pub(super) fn relieve_sources(&mut self) {
        for (ticket, way) in self.movers.iter_mut().flat_map(|movers| movers.come.drain(..)) {
            way.send(&Frame::Seated { name: self.group.name(), ticket });
        }
    }
}
