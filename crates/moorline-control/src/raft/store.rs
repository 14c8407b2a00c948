//! Raft's log, vote and snapshot on the [`Disk`]. Reads come from memory.

use super::Types;
use super::pace::Pace;
use crate::disk::{self, Disk, Write, fact};
use crate::lock;
use crate::state::{DiskId, State};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, SnapshotMetaOf, StoredMembershipOf, VoteOf};
use openraft::{EntryPayload, LogId, LogState, Membership, RaftLogReader, Vote};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::oneshot;

pub type Saved = (SnapshotMetaOf<Types>, State);

/// The newest voters that a disk has heard of, committed or not.
#[derive(Clone, Serialize, Deserialize)]
pub struct Logged {
    pub index: u64,
    /// One, or the old and the new while they change.
    pub sets: Vec<Vec<DiskId>>,
}

impl Logged {
    pub fn newest(&self) -> &[DiskId] {
        self.sets.last().map_or(&[], Vec::as_slice)
    }
}

#[derive(Clone)]
pub struct Store(Arc<Mutex<Contents>>, Arc<Mutex<Pace>>);

struct Contents {
    /// `None` once closed. openraft's tasks may outlive its shutdown, and must not write over what replaces them.
    disk: Option<Disk>,
    entries: BTreeMap<u64, EntryOf<Types>>,
    vote: Option<VoteOf<Types>>,
    purged: Option<LogIdOf<Types>>,
    snapshot: Option<Saved>,
}

/// What leaves a disk with no part in Raft.
pub fn erasure() -> Vec<Write> {
    ["vote", "purged", "snapshot"].map(Write::DropFact).into_iter().chain([Write::DropEntries(0..u64::MAX)]).collect()
}

/// What makes `voter` the only one of a group with that state. openraft has no call that forces a change of voters.
pub fn founding(voter: DiskId, version: u64, mut state: State) -> Vec<Write> {
    let vote: VoteOf<Types> = Vote::new(1, voter);
    let last: LogIdOf<Types> = LogId::new(vote.leader_id, version);
    let voters = Membership::new_with_defaults(vec![BTreeSet::from([voter])], []);
    let last_membership = StoredMembershipOf::<Types>::new(Some(last), voters);
    state.set_voters(version, vec![voter]);
    let saved: Saved = (SnapshotMetaOf::<Types> { last_log_id: Some(last), last_membership }, state);
    let facts = [fact("vote", &vote), fact("purged", &last), fact("snapshot", &saved), Write::Promise];
    erasure().into_iter().chain(facts).collect()
}

impl Store {
    pub fn new(disk: &Disk, saved: &disk::Contents) -> io::Result<Self> {
        let entries = saved.entries::<EntryOf<Types>>()?.into_iter().map(|it| (it.log_id.index, it)).collect();
        let (vote, purged, snapshot) = (saved.fact("vote")?, saved.fact("purged")?, saved.fact("snapshot")?);
        let contents = Contents { disk: Some(disk.clone()), entries, vote, purged, snapshot };
        Ok(Self(Arc::new(Mutex::new(contents)), Arc::default()))
    }

    pub fn close(&self) {
        lock(&self.0).disk = None;
    }

    pub fn pace(&self) -> MutexGuard<'_, Pace> {
        lock(&self.1)
    }

    pub fn voters(&self) -> Option<Logged> {
        let contents = lock(&self.0);
        let logged = contents.entries.iter().rev().find_map(|(&index, entry)| match &entry.payload {
            EntryPayload::Membership(membership) => Some((index, membership)),
            _ => None,
        });
        let stored = contents.snapshot.as_ref().map(|it| &it.0.last_membership);
        let stored = stored.and_then(|it| Some((it.log_id().as_ref()?.index, it.membership())));
        let (index, membership) = logged.into_iter().chain(stored).max_by_key(|it| it.0)?;
        Some(Logged {
            index,
            sets: membership.get_joint_config().iter().map(|it| it.iter().copied().collect()).collect(),
        })
    }

    pub fn snapshot(&self) -> Option<Saved> {
        lock(&self.0).snapshot.clone()
    }

    /// The write takes its place in the order at once, so it cannot replace a later snapshot.
    pub fn save_snapshot(&self, saved: Saved) -> impl Future<Output = io::Result<()>> + use<> {
        let written = self.write(vec![fact("snapshot", &saved), Write::Promise]);
        lock(&self.0).snapshot = Some(saved);
        written
    }

    fn write_behind(&self, writes: Vec<Write>, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        let (disk, pace, began) = (lock(&self.0).disk.clone(), self.1.clone(), self.pace().begin_write());
        let done = move |outcome| {
            lock(&pace).end_write(began);
            done(outcome);
        };
        match disk {
            Some(disk) => disk.write_behind(writes, done),
            None => done(Err(io::Error::other("the store is closed"))),
        }
    }

    fn write(&self, writes: Vec<Write>) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, result) = oneshot::channel();
        self.write_behind(writes, |outcome| _ = done.send(outcome));
        async { result.await.map_err(io::Error::other)? }
    }
}

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R: RangeBounds<u64>>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>> {
        Ok(lock(&self.0).entries.range(range).map(|it| it.1.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(lock(&self.0).vote)
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = lock(&self.0);
        let last = contents.entries.values().next_back().map(|it| it.log_id);
        Ok(LogState { last_purged_log_id: contents.purged, last_log_id: last.or(contents.purged) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        let began = tokio::time::Instant::now();
        self.write(vec![fact("vote", vote), Write::Promise]).await?;
        lock(&self.0).vote = Some(*vote);
        self.pace().on_vote_saved(vote.leader_id.term, began);
        Ok(())
    }

    async fn append<I: IntoIterator<Item = EntryOf<Types>>>(
        &mut self,
        new: I,
        done: IOFlushed<Types>,
    ) -> io::Result<()> {
        let mut writes = vec![Write::Promise];
        for entry in new {
            writes.push(Write::Entry(entry.log_id.index, crate::encode(&entry)));
            lock(&self.0).entries.insert(entry.log_id.index, entry);
        }
        self.write_behind(writes, |outcome| done.io_completed(outcome));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        let first = last.map_or(0, |it| it.index + 1);
        lock(&self.0).entries.split_off(&first);
        self.write(vec![Write::DropEntries(first..u64::MAX)]).await
    }

    async fn purge(&mut self, last: LogIdOf<Types>) -> io::Result<()> {
        {
            let mut contents = lock(&self.0);
            contents.entries.retain(|&index, _| index > last.index);
            contents.purged = Some(last);
        }
        self.write_behind(vec![fact("purged", &last), Write::DropEntries(0..last.index + 1)], drop);
        Ok(())
    }
}
