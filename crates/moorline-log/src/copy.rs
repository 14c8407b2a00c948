//! One copy of a shard's log.
//!
//! **The invariant: each copy in the newest row has every committed entry.** A leader commits only what all copies of
//! its row have acknowledged in that row's epoch, and a copy acknowledges no older epoch than it knows. So any one of
//! them can lead next, with no vote and no clock.

use crate::machine::{Machine, Workspace};
use crate::tape::Tape;
use crate::wire::{self, Entry};
use crate::{Micros, Millis, Room};

pub(crate) struct Copy<R> {
    /// Entries are kept only until they have been applied and passed on.
    pub log: Tape,
    /// The log is known to be committed up to here.
    pub commit: u64,
    /// `machine` is as of this offset, which is always an entry's end.
    pub applied: u64,
    pub machine: Machine<R>,
    /// The log's clock less this process's. Gateways' clocks need not agree.
    skew: i64,
}

impl<R: Room> Copy<R> {
    pub fn new(machine: Machine<R>, offset: u64, clock: Millis, now: Micros) -> Self {
        let skew = clock as i64 - (now / 1000) as i64;
        Self { log: Tape::starting_at(offset), commit: offset, applied: offset, machine, skew }
    }

    pub fn clock(&self, now: Micros) -> Millis {
        (now / 1000).saturating_add_signed(self.skew)
    }

    /// Takes the leader's bytes, and returns how far the two logs now agree, or `None` if no leader could have sent them.
    ///
    /// It drops bytes only for others at their offset: what this copy does not know to be committed may be.
    pub fn append(&mut self, offset: u64, commit: u64, bytes: &[u8]) -> Option<u64> {
        if offset > self.log.end() {
            return None;
        }
        let (from, end) = (offset.max(self.applied), offset + bytes.len() as u64);
        let theirs = bytes.get((from - offset) as usize..).unwrap_or_default();
        let same = self.log.from(from).iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
        if same < theirs.len() {
            (from + same as u64 >= self.commit).then_some(())?;
            self.log.truncate(from + same as u64);
            self.log.writer().extend_from_slice(&theirs[same..]);
        }
        self.commit = self.commit.max(commit.min(end));
        Some(end)
    }

    /// For a new leader. An entry of which it has only the beginning cannot have been applied anywhere.
    pub fn drop_partial_entry(&mut self) {
        let mut rest = self.log.from(self.applied);
        while wire::take::<Entry>(&mut rest).is_some() {}
        self.log.truncate(self.log.end() - rest.len() as u64);
        self.commit = self.commit.min(self.log.end());
    }

    /// Applies about a frame's worth of the whole entries before `limit`, and says whether more may be left.
    pub fn apply(&mut self, limit: u64, now: Micros, space: &mut Workspace<R>) -> bool {
        let mut rest = &self.log.from(self.applied)[..limit.saturating_sub(self.applied) as usize];
        let pause_at = self.applied + wire::PIECE as u64;
        while self.applied < pause_at
            && let Some(entry) = wire::take(&mut rest)
        {
            self.machine.apply(entry, space);
            self.applied = limit - rest.len() as u64;
        }
        self.commit = self.commit.max(self.applied);
        self.skew = self.skew.max(self.machine.now as i64 - (now / 1000) as i64);
        self.applied >= pause_at
    }

    /// For a follower, as `apply`.
    pub fn catch_up(&mut self, now: Micros, space: &mut Workspace<R>) -> bool {
        let mut ahead = self.log.piece(self.applied);
        while let Some(Entry::Queued { bytes, .. }) = wire::take(&mut ahead) {
            self.machine.prefetch_all(bytes);
        }
        let has_more = self.apply(self.commit, now, space);
        self.log.forget_before(self.applied);
        has_more
    }
}
