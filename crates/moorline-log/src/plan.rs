//! Who is in the cluster, and who holds each shard. The Raft group stores this, and every gateway reads it.

use crate::Source;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// One run of one gateway. A restart gives another, so an empty memory is never taken for the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    /// The gateway's number.
    pub number: u16,
    /// No other run with that number has had it.
    pub process: u64,
}

/// What the cluster has lately heard of a member. In every state the process may be alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// It is heard.
    Up,
    /// It has not been heard for [`SILENT_AFTER`](crate::SILENT_AFTER).
    Silent,
    /// It has been `Silent` in the committed plan for the whole of its lease.
    Lapsed,
}

/// A process that is not known to have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The process.
    pub id: Id,
    /// The version that admitted it. [`Plan::apply`] sets this.
    pub since: u64,
    /// Gateways that may fail together share a zone.
    pub zone: u8,
    /// Where its links are dialled.
    pub address: SocketAddr,
    /// How many seconds pass between `Silent` and `Lapsed`.
    pub lease_s: u32,
    /// See [`State`].
    pub state: State,
}

/// Who holds a shard. Only committed rows are ever seen, so anybody may pass one on, and the higher epoch wins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The version that last changed it, or 0 before the shard's first log. [`Plan::apply`] sets this.
    pub epoch: u64,
    /// The log's random ID. It changes only when every listed copy's process has ended, or the log is closed. 0 is no log.
    pub log: u64,
    /// Each of these has every committed entry. The first leads.
    pub copies: SmallVec<[Id; 3]>,
    /// It is catching up, and counts for nothing yet.
    pub recruit: Option<Id>,
    /// No copy is heard, but one may be alive, so the shard waits.
    pub is_stranded: bool,
    /// All that are heard are stopping, so the leader takes no more commands, and reports the log's [`End`].
    pub is_sealed: bool,
    /// The shard's earlier logs that were closed, for as long as a process that may have used them is a member.
    pub closed: Vec<End>,
}

/// How far a log had got in each gateway's queue when it was closed. A gateway that was cut off then learns from this which of
/// its commands to give to the next log, so no copy has to wait for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    /// The log's ID.
    pub log: u64,
    /// Of the row that sealed it.
    pub epoch: u64,
    /// The offset after each gateway's last whole record. One that is not listed had none.
    pub taken: Vec<(Source, u64)>,
}

impl Row {
    /// `None` only while the shard has no log.
    pub fn leader(&self) -> Option<Id> {
        self.copies.first().copied()
    }

    /// Whether that process is a copy or the recruit.
    pub fn names(&self, id: Id) -> bool {
        self.copies.contains(&id) || self.recruit == Some(id)
    }
}

/// The cluster's state at one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// It rises with each change, by any amount, and stays below 2^48.
    pub version: u64,
    /// By number. A process that was here and is not has **ended**: it left, restarted, or an operator removed it.
    pub members: BTreeMap<u16, Member>,
    /// By shard. Their count is fixed for the cluster's life.
    pub rows: Vec<Row>,
}

/// A step from one plan to the next. **It may be applied only to the very version that it was made for.**
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Processes that have ended.
    pub ended: Vec<Id>,
    /// Members to add or to alter. One with another's number ends that other.
    pub members: Vec<Member>,
    /// New rows, by shard.
    pub rows: Vec<(u16, Row)>,
}

impl Change {
    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.ended.is_empty() && self.members.is_empty() && self.rows.is_empty()
    }
}

impl Plan {
    /// A cluster with no members and no logs.
    pub fn new(shards: u16) -> Self {
        Self { version: 0, members: BTreeMap::new(), rows: vec![Row::default(); shards.into()] }
    }

    /// That very process, unless it has ended or is not yet admitted.
    pub fn member(&self, id: Id) -> Option<&Member> {
        self.members.get(&id.number).filter(|member| member.id == id)
    }

    /// Whether that row has a log, all of whose copies have ended.
    pub fn has_lost(&self, row: &Row) -> bool {
        row.log != 0 && row.copies.iter().all(|&id| self.member(id).is_none())
    }

    /// Makes this the plan at `version`.
    pub fn apply(&mut self, version: u64, change: &Change) {
        self.version = version;
        self.members.retain(|_, member| !change.ended.contains(&member.id));
        for member in &change.members {
            let since = self.member(member.id).map_or(version, |known| known.since);
            self.members.insert(member.id.number, Member { since, ..*member });
        }
        for (shard, row) in &change.rows {
            if let Some(old) = self.rows.get_mut(usize::from(*shard)) {
                *old = Row { epoch: version, ..row.clone() };
            }
        }
    }
}

/// What a gateway tells the planner. Each report replaces the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Of the plan that it follows.
    pub version: u64,
    /// Peers that are slow to answer it. One that its plan calls silent is here only after [`GONE_AFTER`](crate::GONE_AFTER).
    pub late: Vec<Id>,
    /// Peers with which it sees a snapshot move, in either direction. That makes them late, and is no fault.
    pub copying_from: Vec<Id>,
    /// Shards that it leads and whose recruit has caught up, each with its row's epoch. Any may be left for later.
    pub ready: Vec<(u16, u64)>,
    /// It wants to hold no copies.
    pub is_leaving: bool,
    /// It is leaving, and has nothing more to publish.
    pub is_finished: bool,
    /// The ends of the sealed logs that it leads, by shard.
    pub ends: Vec<(u16, End)>,
    /// Its own workers have lately been late.
    pub is_slow: bool,
}

impl Report {
    /// Adds the report of another node of the same gateway.
    pub fn merge(&mut self, other: &Report) {
        self.version = self.version.min(other.version);
        for (ours, theirs) in [(&mut self.late, &other.late), (&mut self.copying_from, &other.copying_from)] {
            ours.extend(theirs);
            ours.sort_unstable();
            ours.dedup();
        }
        self.ready.extend(&other.ready);
        self.ends.extend_from_slice(&other.ends);
        self.is_leaving |= other.is_leaving;
        self.is_finished |= other.is_finished;
        self.is_slow |= other.is_slow;
    }
}
