//! What gateways and operators say, in postcard's form. A new variant goes last, and any other change raises the
//! transport's version.

use crate::operator::{Refusal, Status};
use crate::raft;
use crate::state::{ClusterId, Count, DiskId, News, PROMISE, Process, State};
use moorline_log::Report;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::net::SocketAddr;

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "it is encoded as soon as it is made")]
pub enum Request {
    Gateway {
        stamp: Stamp,
        /// Another disk may have come to the address, and must not answer for this one.
        to: Option<DiskId>,
        question: Question,
    },
    Operator(Order),
}

/// Who speaks. An answer to a gateway has one too.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    pub cluster: Option<ClusterId>,
    pub process: Process,
    pub promises: Count,
}

impl Stamp {
    /// Of two processes that run with one disk's ID, the lower gives that up. It has promised less, or else began later.
    pub fn rank(self) -> impl Ord {
        (self.promises / PROMISE, Reverse(self.process.start), self.process.run)
    }
}

#[derive(Serialize, Deserialize)]
pub enum Question {
    Hello {
        /// Disks whose addresses the asker wants.
        wanted: Vec<DiskId>,
        /// The asker was told that this address is of its cluster.
        is_to_seed: bool,
    },
    Beat(Beat),
    /// Passed on to the leader, for a gateway that cannot reach it.
    Relayed(Process, Beat),
    News(News),
    Raft(raft::Call),
    Remove(u16),
    /// For a recovery.
    Memory,
    Ballot,
    /// Which run had the answerer's disk at that count.
    Past(Count),
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Unable,
    /// The stamp shows which cluster the answerer is of.
    OtherCluster,
    /// The asker's disk is an old copy, or one of two.
    OldDisk,
    Hello(Hello),
    Beat(Option<Led>),
    /// The version that the answerer now has.
    News(u64),
    Raft(raft::Reply),
    Removed(Result<(), Refusal>),
    Memory {
        state: State,
        has_leader: bool,
    },
    Ballot(Ballot),
    Past(Option<u64>),
}

/// What a gateway could do in an election.
#[derive(Serialize, Deserialize)]
pub struct Ballot {
    pub can_vote: bool,
    pub logged: Option<raft::Logged>,
}

impl Ballot {
    /// Of a gateway that has answered, but not that question.
    pub const UNKNOWN: Self = Self { can_vote: true, logged: None };
}

#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub voters: Voters,
    pub processes: Vec<Process>,
    pub is_founding: bool,
}

/// Whom to beat to.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Voters {
    pub version: u64,
    pub disks: Vec<DiskId>,
}

/// The number that a process asks for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Claim {
    Any,
    /// The operator chose it.
    Chosen(u16),
    /// It was given to this disk, which then had that ID.
    Given(u16, DiskId),
}

impl Claim {
    pub fn number(self) -> Option<u16> {
        match self {
            Self::Any => None,
            Self::Chosen(number) | Self::Given(number, _) => Some(number),
        }
    }
}

/// A sign of life, with all that the leader needs to know of its sender.
#[derive(Clone, Serialize, Deserialize)]
pub struct Beat {
    pub sequence: u64,
    /// Of the plan that it has.
    pub version: u64,
    pub claim: Claim,
    pub zone: String,
    pub lease_s: u32,
    pub report: Report,
    pub was_admitted: bool,
    pub has_ended: bool,
    pub can_vote: bool,
    /// Its disk has been vetted, so it can be sent entries.
    pub has_raft: bool,
    /// No voter's answers reach it, so it is as good as silent.
    pub is_deaf: bool,
    /// The leader has not answered it lately, so this voter is to stand between them.
    pub wants_relay: bool,
    pub wants_read: bool,
}

/// The answer of a leader that has a majority.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Led {
    pub leader: DiskId,
    /// A version that was current after the beat had come.
    pub read: Option<u64>,
    pub is_number_in_use: bool,
    pub is_settled: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    Status,
    /// The operator draws the ID, so that a repeat is not taken for a rival.
    Init {
        id: u64,
        first_number: u16,
        shards: u16,
    },
    /// The orders that can do harm name their cluster, since another may have the same keyring.
    Remove {
        cluster: u64,
        number: u16,
    },
    Recover {
        cluster: u64,
        lost: Vec<u16>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Status(Option<Status>),
    /// The gateway is founding this cluster.
    Begun {
        cluster: ClusterId,
        address: SocketAddr,
        silent_seeds: Vec<String>,
    },
    Done,
    Refused(Refusal),
}
