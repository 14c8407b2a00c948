//! A connection that has had `GroupLost` and joins again gets the next log's prelude, and then that log from its start.

use super::{Cx, Replica};
use crate::cluster::groups::frame::{Mark, Sequel};
use crate::cluster::groups::prelude::MISSED_LEN_MAX;
use crate::cluster::groups::seat::{Feed, SeatIndex};
use crate::connection::Key;
use std::collections::BTreeMap;

/// How long a member has to join again. It needs a round trip.
const REJOIN_VISITS: u8 = 30;

#[derive(Default)]
pub(super) struct Rejoining {
    /// The seats that are kept for their marks, after their connections' slots. Each has had so many visits.
    lost: BTreeMap<(u32, SeatIndex), u8>,
    sequel: Option<(Sequel, u8)>,
}

impl Replica {
    pub(super) fn sequel(&self) -> Option<&Sequel> {
        self.rejoining.as_ref()?.sequel.as_ref().map(|(sequel, _)| sequel)
    }

    pub(super) fn set_sequel(&mut self, sequel: Option<Sequel>) {
        self.rejoining.get_or_insert_default().sequel = sequel.map(|sequel| (sequel, 0));
    }

    pub(super) fn add_to_missed(&mut self, message: &[u8]) {
        if let Some((Sequel { missed, .. }, _)) = self.rejoining.as_mut().and_then(|it| it.sequel.as_mut()) {
            missed.take_if(|missed| missed.len() + message.len() > MISSED_LEN_MAX);
            missed.iter_mut().for_each(|missed| missed.extend_from_slice(message));
        }
    }

    fn key_of(&self, index: SeatIndex) -> Option<(u32, SeatIndex)> {
        self.seats[index as usize].stream.map(|(connection, _)| (connection.slot, index))
    }

    pub(super) fn await_rejoin(&mut self, index: SeatIndex) {
        if let Some(key) = self.key_of(index).filter(|_| self.seats[index as usize].lost_at.is_some()) {
            self.rejoining.get_or_insert_default().lost.insert(key, 0);
        }
    }

    pub(super) fn awaits_rejoin(&self, index: SeatIndex) -> bool {
        self.rejoining.as_ref().zip(self.key_of(index)).is_some_and(|(it, key)| it.lost.contains_key(&key))
    }

    /// Whether the seat's connection would get anything by joining again here.
    pub fn keeps_missed_for(&self, index: SeatIndex) -> bool {
        let missed = self.seats[index as usize].lost_at.and_then(|at| self.missed_after(at));
        self.awaits_rejoin(index) && missed.is_some_and(|missed| !missed.is_empty())
    }

    /// How far the connection had read when it was lost. Only its next stream learns that.
    pub fn take_lost_mark(&mut self, cx: &mut Cx<'_>, connection: Key) -> Option<Mark> {
        let of_slot = (connection.slot, 0)..=(connection.slot, SeatIndex::MAX);
        let lost = Vec::from_iter(self.rejoining.as_mut()?.lost.extract_if(of_slot, |_, _| true));
        let mut marks = Vec::new();
        for ((_, index), _) in lost {
            let seat = self.seat(index);
            marks.extend(seat.lost_at.filter(|_| seat.stream.is_some_and(|(own, _)| own == connection)));
            self.free_if_unused(cx, index);
        }
        let furthest = marks.iter().copied().max_by_key(|mark| mark.offset)?;
        marks.iter().all(|mark| mark.epoch == furthest.epoch).then_some(furthest)
    }

    /// One that had read further than the prelude's replicas may have had some of it.
    fn missed_after(&self, at: Mark) -> Option<&[u8]> {
        self.sequel().filter(|it| it.end.epoch == at.epoch && at.offset <= it.end.offset)?.missed.as_deref()
    }

    /// Each member gets a copy, so they stop at a quarter of the budget, as histories do.
    fn has_memory_for(&self, len: usize) -> bool {
        let endpoint = self.group.endpoint();
        endpoint.held() + len as u64 <= endpoint.config().memory_budget / 4
    }

    /// For newcomers that are about to reach the head.
    pub(super) fn give_missed(&mut self, newcomers: impl IntoIterator<Item = SeatIndex>) {
        let mut given = 0;
        for index in newcomers {
            let missed = self.seats[index as usize].lost_at.and_then(|at| self.missed_after(at));
            if let Some(mut missed) = missed.filter(|it| self.has_memory_for(given + it.len())).map(<[u8]>::to_vec)
                && let Feed::Owed(owed) = &mut self.seat(index).feed
            {
                given += missed.len();
                owed.append(&mut missed);
            }
        }
    }

    pub(super) fn visit_rejoining(&mut self, cx: &mut Cx<'_>) {
        let Some(Rejoining { lost, sequel }) = self.rejoining.as_deref_mut() else { return };
        let is_over = |visits: &mut u8| {
            *visits += 1;
            *visits > REJOIN_VISITS
        };
        sequel.take_if(|(_, visits)| is_over(visits));
        let late = Vec::from_iter(lost.extract_if(.., |_, visits| is_over(visits)));
        self.rejoining.take_if(|it| it.lost.is_empty() && it.sequel.is_none());
        late.into_iter().for_each(|((_, index), _)| self.free_if_unused(cx, index));
    }
}
