//! Each partition's pass over its own members of a large group.

use super::{Effects, Index, Roster, SubscriptionAt};
use crate::cpu::prefetch::prefetch;
use std::ops::Range;

const WORD: usize = u64::BITS as usize;
/// Members examined under one hold of the lock, which keeps that to a few microseconds.
const ENTRIES_PER_SEARCH: usize = 256;

#[derive(Clone, Default)]
pub(super) struct Sweep {
    next: usize,
    /// Entries still to pass. Each message makes this a whole round again.
    pub left: usize,
    /// A bit for each entry that was parked on the partition. The sweep clears those that no longer are.
    members: Vec<u64>,
    /// The partition has the group in its mail or its queue.
    pub is_scheduled: bool,
}

impl Sweep {
    #[inline]
    pub fn add(&mut self, index: usize) {
        if self.members.len() <= index / WORD {
            self.members.resize(index / WORD + 1, 0);
        }
        self.members[index / WORD] |= 1 << (index % WORD);
    }

    /// The first member at or after `from`.
    #[inline]
    fn find(&self, mut from: usize) -> Option<usize> {
        loop {
            match self.members.get(from / WORD)? >> (from % WORD) {
                0 => from += WORD - from % WORD,
                word => return Some(from + word.trailing_zeros() as usize),
            }
        }
    }

    /// Goes on to the next member among `len` entries, unless the round ends first.
    #[inline]
    fn advance(&mut self, len: usize) -> Option<usize> {
        while self.left > 0 && len > 0 {
            let from = if self.next < len { self.next } else { 0 };
            let end = len.min(from + self.left);
            let found = self.find(from).filter(|&index| index < end);
            self.next = found.map_or(end, |index| index + 1);
            self.left -= self.next - from;
            if found.is_some() {
                return found;
            }
        }
        self.left = 0;
        None
    }
}

impl Roster {
    #[inline]
    pub(super) fn sweep_of(&mut self, partition: u16) -> &mut Sweep {
        let sweeps = &mut self.crowd.get_or_insert_default().sweeps;
        if sweeps.len() <= partition.into() {
            sweeps.resize(usize::from(partition) + 1, Sweep::default());
        }
        &mut sweeps[usize::from(partition)]
    }

    pub(super) fn restart_sweep(&mut self, partition: u16, effects: &mut Effects) {
        let entries = self.entries.len();
        let sweep = self.sweep_of(partition);
        sweep.left = entries;
        if !sweep.members.is_empty() && !std::mem::replace(&mut sweep.is_scheduled, true) {
            effects.rare().sweeps.push(partition.into());
        }
    }

    /// Activates the partition's members that are behind, for as long as `take` wants more. Returns whether the sweep
    /// goes on.
    #[inline]
    pub fn sweep(&mut self, partition: u16, mut take: impl FnMut(&mut Self, Index) -> bool) -> bool {
        let (mut sweep, head, mut taken) = (std::mem::take(self.sweep_of(partition)), self.log.head(), 0);
        for _ in 0..ENTRIES_PER_SEARCH {
            let Some(index) = sweep.advance(self.entries.len()) else { break };
            let entry = &mut self.entries[index];
            if (entry.place, entry.partition) != (SubscriptionAt::Parked, partition) {
                sweep.members[index / WORD] &= !(1 << (index % WORD));
            } else if entry.cursor != Some(head) {
                entry.activate();
                taken += 1;
                if !take(self, index as Index) {
                    break;
                }
            }
        }
        // The next search would otherwise wait for memory with the lock held.
        let coming = std::iter::successors(sweep.find(sweep.next), |index| sweep.find(index + 1));
        coming.take(taken.min(sweep.left)).filter_map(|index| self.entries.get(index)).for_each(prefetch);
        let goes_on = sweep.left > 0;
        *self.sweep_of(partition) = Sweep { is_scheduled: goes_on, ..sweep };
        goes_on
    }

    /// What the member is owed, if that is simply the rest of the log.
    #[inline]
    pub fn plain_run(&self, index: Index) -> Option<Range<u64>> {
        let entry = &self.entries[index as usize];
        Some(entry.cursor.filter(|_| entry.rare.is_none() && entry.prefix.get().is_none())?..self.log.head())
    }
}
