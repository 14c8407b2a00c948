//! openraft, with the settings and calls that this crate needs.

mod machine;
mod network;
mod pace;
mod store;
#[cfg(test)]
mod tests;

pub use network::{Call, Reply};
pub use store::{Logged, Store, erasure, founding};

use crate::peers::Peers;
use crate::state::{Command, DiskId, State, Step};
use futures_util::FutureExt;
use machine::Machine;
use openraft::async_runtime::WatchReceiver;
use openraft::type_config::alias::{InstantOf, LogIdOf};
use openraft::{ChangeMembers, Config, EmptyNode, Raft, ReadPolicy, ServerState, SnapshotPolicy};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

openraft::declare_raft_types!(pub Types: D = Command, R = bool, Node = EmptyNode);

/// A follower waits out the longer timeout as its leader's lease, and then its own. The longer one must also pass two
/// round trips and a heartbeat, or the leader keeps losing its lease.
const ELECTION_MS: (u64, u64) = (150, 300);
/// Without a majority, openraft's calls wait for ever.
const CALL_LIMIT: Duration = Duration::from_secs(2);
/// A learner that is this near the log's end may vote.
const CAUGHT_UP_WITHIN: u64 = 20;

fn config() -> Config {
    Config {
        heartbeat_interval: 50,
        election_timeout_min: ELECTION_MS.0,
        election_timeout_max: ELECTION_MS.1,
        enable_pre_vote: Some(true),
        // Or a former leader that restarts skips the pre-vote, and unseats a sound one.
        enable_leader_restore: Some(false),
        // A leader without a majority never steps down. If it is still heard, only this lets the others elect.
        quorum_loss_probe_interval: Some(2 * ELECTION_MS.1 + 100),
        backoff: Some("20ms 40ms ...100ms".into()),
        install_snapshot_timeout: 3000,
        // An entry may have every row.
        max_payload_entries: 8,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(200),
        max_in_snapshot_log_to_keep: 50,
        // An old disk is caught before it takes part. Were one missed, this would keep the leader from panicking.
        allow_log_reversion: Some(true),
        ..Config::default()
    }
}

/// This gateway's part in the group. It is idle unless the leader has made it a learner or a voter.
pub struct Group {
    raft: Raft<Types, Machine>,
    store: Store,
    pub applied: watch::Receiver<State>,
}

/// What a leader knows of its group.
pub struct Lead {
    pub term: u64,
    /// One set, or the old and the new while they change.
    pub voters: Vec<BTreeSet<DiskId>>,
    pub learners: BTreeSet<DiskId>,
    pub caught_up: BTreeSet<DiskId>,
    pub are_voters_committed: bool,
    /// The state has every entry, those of earlier terms too.
    pub has_applied_all: bool,
    pub applied: Option<u64>,
}

pub enum VoterChange {
    AddLearners(BTreeSet<DiskId>),
    DropLearners(BTreeSet<DiskId>),
    SetVoters(BTreeSet<DiskId>),
    PassLead(DiskId),
}

impl Group {
    pub async fn start(peers: Arc<Peers>, store: Store) -> io::Result<Self> {
        let (config, machine) = (Arc::new(config().validate().map_err(io::Error::other)?), Machine::new(store.clone()));
        let (applied, me, network) = (machine.watch(), peers.me.disk, network::Factory(peers, store.clone()));
        let raft = Raft::new(me, config, network, store.clone(), machine).await.map_err(io::Error::other)?;
        Ok(Self { raft, store, applied })
    }

    pub async fn shut_down(&self) {
        timeout(CALL_LIMIT, self.raft.shutdown()).await.ok();
    }

    /// A panic or a failed write ends only openraft's task.
    pub fn failure(&self) -> Option<String> {
        let mut metrics = self.raft.metrics();
        let error = metrics.borrow_and_update().running_state.as_ref().err().map(ToString::to_string);
        // A panic leaves the last metrics as they were, and only closes their channel.
        error.or_else(|| matches!(metrics.changed().now_or_never(), Some(Err(_))).then(|| "it has panicked".into()))
    }

    /// Whether this gateway leads, and most voters have lately said so.
    pub fn leads(&self) -> bool {
        let (is_running, metrics) = (self.failure().is_none(), self.raft.metrics());
        let metrics = metrics.borrow_watched();
        let is_alone = metrics.membership_config.voter_ids().all(|it| it == metrics.id);
        let is_recent = |at: InstantOf<Types>| openraft::Instant::elapsed(&at) < Duration::from_millis(ELECTION_MS.1);
        let is_followed = is_alone || metrics.last_quorum_acked.is_some_and(|at| is_recent(at.into_inner()));
        metrics.state == ServerState::Leader && is_running && is_followed
    }

    pub fn term(&self) -> u64 {
        self.raft.metrics().borrow_watched().current_term
    }

    pub fn lead(&self) -> Option<Lead> {
        self.leads().then_some(())?;
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let (membership, last) = (metrics.membership_config.membership(), metrics.last_log_index?);
        let has_caught_up = |(&disk, matched): (_, &Option<LogIdOf<Types>>)| {
            (matched.as_ref()?.index + CAUGHT_UP_WITHIN >= last).then_some(disk)
        };
        Some(Lead {
            term: metrics.current_term,
            voters: membership.get_joint_config().clone(),
            learners: membership.non_write_voter_ids().collect(),
            caught_up: metrics.replication.iter().flatten().filter_map(has_caught_up).collect(),
            are_voters_committed: metrics.membership_config == metrics.committed_membership_config,
            has_applied_all: metrics.last_applied.is_some_and(|it| it.index == last),
            applied: metrics.last_applied.map(|it| it.index),
        })
    }

    /// A state that was current at some time during the call. A leader that has been replaced gets none.
    pub async fn read(&self) -> Option<State> {
        timeout(CALL_LIMIT, self.raft.ensure_linearizable(ReadPolicy::ReadIndex)).await.ok()?.ok()?;
        Some(self.applied.borrow().clone())
    }

    /// After `false` the step may yet apply, but only while the state is at `based_on`.
    pub async fn propose(&self, based_on: u64, step: Step) -> bool {
        matches!(timeout(CALL_LIMIT, self.raft.client_write(Command { based_on, step })).await, Ok(Ok(it)) if it.data)
    }

    /// The caller looks at the outcome, and asks again.
    pub async fn change_voters(&self, change: VoterChange) {
        let change = match change {
            VoterChange::PassLead(to) => {
                self.store.pace().on_lead_passed();
                return self.raft.trigger().transfer_leader(to).await.unwrap_or_default();
            }
            VoterChange::AddLearners(new) => {
                ChangeMembers::AddNodes(new.into_iter().map(|it| (it, EmptyNode {})).collect())
            }
            VoterChange::DropLearners(spare) => ChangeMembers::RemoveNodes(spare),
            VoterChange::SetVoters(voters) => ChangeMembers::ReplaceAllVoters(voters),
        };
        if let Ok(Err(error)) = timeout(CALL_LIMIT, self.raft.change_membership(change, false)).await {
            tracing::debug!(%error, "the voters have not changed");
        }
    }
}
