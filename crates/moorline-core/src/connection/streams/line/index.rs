//! The sets and sums that follow from the places.

use super::place::{QueuedStream, Rank};
use crate::StreamId;
use std::collections::{BTreeMap, BTreeSet};

/// How many streams want room, and how many of those are late.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Count {
    pub wanting: u64,
    pub late: u64,
}

#[derive(Default, PartialEq)]
pub(super) struct Index {
    pub by_rank: BTreeSet<Rank>,
    pub by_ticket: BTreeMap<u64, StreamId>,
    /// Only those priorities that want room.
    pub by_priority: BTreeMap<i32, Count>,
    pub wanting: u64,
    pub late: u64,
    pub held: u64,
    /// To prompt streams, and to late ones.
    pub debts: [u64; 2],
}

impl Index {
    /// A stream with no place counts as a default one does: not at all.
    pub fn replace(&mut self, id: StreamId, old: &QueuedStream, new: &QueuedStream) {
        if let Some((rank, ticket)) = old.rank(id) {
            self.by_rank.remove(&rank);
            self.by_ticket.remove(&ticket);
        }
        if let Some((rank, ticket)) = new.rank(id) {
            self.by_rank.insert(rank);
            self.by_ticket.insert(ticket, id);
        }
        let counted = |place: &QueuedStream| place.wants_room().then_some((place.priority, place.is_late));
        if counted(old) != counted(new) {
            counted(new).into_iter().for_each(|it| self.count(it, 1));
            counted(old).into_iter().for_each(|it| self.count(it, -1));
        }
        self.held = self.held + new.held() - old.held();
        self.debts[usize::from(old.is_late)] -= old.debt();
        self.debts[usize::from(new.is_late)] += new.debt();
    }

    fn count(&mut self, (priority, is_late): (i32, bool), step: i64) {
        let count = self.by_priority.entry(priority).or_default();
        count.wanting = count.wanting.wrapping_add_signed(step);
        count.late = count.late.wrapping_add_signed(step * i64::from(is_late));
        self.wanting = self.wanting.wrapping_add_signed(step);
        self.late = self.late.wrapping_add_signed(step * i64::from(is_late));
        if count.wanting == 0 {
            self.by_priority.remove(&priority);
        }
    }
}
