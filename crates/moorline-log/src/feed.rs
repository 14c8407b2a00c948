//! What one gateway has yet to hear from one shard.

use crate::RoomId;
use crate::tape::Tape;
use crate::wire::{self, Item, PIECE};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use std::collections::VecDeque;
use std::sync::Arc;

/// A tape that doubled would take twice what a paused reader has missed. So it is cut into runs at this length, and at the
/// other whenever it is weighed.
const RUN_LEN: usize = 64 << 10;
const RUN_LEN_MIN: usize = 4 << 10;

/// Whole items, as they are sent.
pub(crate) type Run = Arc<Vec<u8>>;

/// Every copy keeps every feed until its reader has had it, so a new leader goes on where the old one stopped.
/// Copies agree on how many items there are, but not on their bytes, so a cursor counts items, and offsets are local.
#[derive(Default)]
pub(crate) struct Feed {
    counts: Counts,
    /// The offset of the first item after the floor.
    start: u64,
    /// What comes before the tape, each with its end. A long item is a run of its own, which its readers share.
    runs: VecDeque<(u64, Run)>,
    tape: Tape,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    items: u64,
    /// So many are not kept. It passes `items` on a copy that is behind the reader.
    floor: u64,
    /// How many of those answered the reader's own records.
    own_dropped: u64,
}

impl Feed {
    pub fn count(&self) -> u64 {
        self.counts.items
    }

    pub fn floor(&self) -> u64 {
        self.counts.floor
    }

    /// `None` until this copy has reached the floor.
    pub fn own_dropped(&self) -> Option<u64> {
        (self.count() >= self.floor()).then_some(self.counts.own_dropped)
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn end(&self) -> u64 {
        self.tape.end()
    }

    /// Bytes from `offset`, up to the end of an item or later.
    fn from(&self, offset: u64) -> &[u8] {
        match self.runs.get(self.runs.partition_point(|(end, _)| *end <= offset)) {
            Some((end, run)) => &run[run.len() - (end - offset) as usize..],
            None => self.tape.from(offset),
        }
    }

    pub fn piece(&self, offset: u64) -> &[u8] {
        wire::piece(self.from(offset))
    }

    /// `shared` is for all the feeds that get this very item.
    pub fn push(&mut self, room: Option<RoomId>, bytes: &[u8], shared: &mut Option<Run>) {
        let item = Item { room, bytes: Bytes::new(bytes) };
        self.counts.items += 1;
        if self.count() <= self.floor() {
            self.counts.own_dropped += u64::from(room.is_none());
        } else if bytes.len() < PIECE {
            wire::put(&item, self.tape.writer());
            if self.tape.len() > RUN_LEN {
                self.seal();
            }
        } else {
            let run = shared.get_or_insert_with(|| {
                let mut run = Vec::with_capacity(bytes.len() + 32);
                wire::put(&item, &mut run);
                Arc::new(run)
            });
            let end = self.end() + run.len() as u64;
            self.seal();
            self.runs.push_back((end, run.clone()));
            self.tape = Tape::starting_at(end);
        }
    }

    /// Makes a run of the tape.
    fn seal(&mut self) {
        self.runs.extend((!self.tape.is_empty()).then(|| (self.tape.end(), Arc::new(self.tape.all().to_vec()))));
        self.tape.forget_before(self.tape.end());
    }

    pub fn trim(&mut self, cursor: u64) {
        for _ in self.floor()..cursor {
            let all = self.from(self.start);
            let mut rest = all;
            let Some(is_own) = wire::take::<Item>(&mut rest).map(|item| item.room.is_none()) else { break };
            self.start += (all.len() - rest.len()) as u64;
            self.counts.own_dropped += u64::from(is_own);
            self.runs.pop_front_if(|(end, _)| *end <= self.start);
        }
        self.tape.forget_before(self.start);
        self.counts.floor = self.floor().max(cursor);
    }

    /// Appends its items.
    pub fn save(&self, out: &mut Vec<u8>) -> Counts {
        let mut offset = self.start;
        while offset < self.end() {
            out.extend_from_slice(self.from(offset));
            offset += self.from(offset).len() as u64;
        }
        self.counts
    }

    pub fn restore(counts: Counts, items: &[u8]) -> Option<Self> {
        let mut feed = Self { counts, ..Self::default() };
        feed.tape.writer().extend_from_slice(items);
        (counts.items.max(counts.own_dropped) < wire::NUMBER_MAX).then_some(feed)
    }

    /// Gives back the memory that it no longer needs, and counts its share of the rest.
    pub fn shrink(&mut self) -> usize {
        if self.tape.len() > RUN_LEN_MIN {
            self.seal();
        }
        self.runs.shrink_to(2 * self.runs.len());
        self.tape.shrink() + self.bytes_in_runs()
    }

    pub fn is_longer_than(&self, len: usize) -> bool {
        self.end() - self.start > len as u64
    }

    pub fn bytes_owed(&self) -> usize {
        self.tape.len() + self.bytes_in_runs()
    }

    fn bytes_in_runs(&self) -> usize {
        self.runs.iter().map(|(_, run)| run.capacity() / Arc::strong_count(run)).sum()
    }
}
