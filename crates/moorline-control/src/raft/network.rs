//! Raft's own messages, at both ends.

use super::{Group, Store, Types};
use crate::message::{Answer, Question};
use crate::peers::Peers;
use crate::sightings::TICK;
use crate::state::{DiskId, State};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, VoteOf};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2, Snapshot};
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// openraft's own limit for an append is one heartbeat, which a sync on a busy disk overruns. A call may wait for two syncs.
const LIMIT: Duration = Duration::from_secs(4);

#[derive(Serialize, Deserialize)]
pub enum Call {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Snapshot(VoteOf<Types>, SnapshotMetaOf<Types>, State),
    Transfer(TransferLeaderRequest<Types>),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Append(StreamAppendResult<Types>),
    Vote(VoteResponse<Types>),
    Snapshot(SnapshotResponse<Types>),
    Transfer(TransferLeaderResponse<Types>),
}

impl Group {
    pub async fn serve(&self, call: Call) -> Option<Reply> {
        let raft = &self.raft;
        Some(match call {
            Call::Append(request) => Reply::Append(raft.append_entries(request).await.ok()?.map_err(Into::into)),
            Call::Vote(request) => Reply::Vote(raft.vote(request).await.ok()?),
            Call::PreVote(_) if !self.store.pace().may_grant_pre_vote() => return None,
            Call::PreVote(request) => Reply::Vote(raft.pre_vote(request).await.ok()?),
            Call::Transfer(request) => Reply::Transfer(raft.handle_transfer_leader(request).await.ok()?),
            Call::Snapshot(vote, meta, snapshot) => {
                Reply::Snapshot(raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok()?)
            }
        })
    }
}

pub struct Factory(pub Arc<Peers>, pub Store);

pub struct Peer {
    peers: Arc<Peers>,
    store: Store,
    disk: DiskId,
}

impl RaftNetworkFactory<Types> for Factory {
    type Network = Peer;

    async fn new_client(&mut self, disk: DiskId, _: &EmptyNode) -> Peer {
        Peer { peers: self.0.clone(), store: self.1.clone(), disk }
    }
}

impl Peer {
    /// openraft sends a voter no heartbeat and no entry while the last is open, so a call ends once the disk has moved.
    async fn call(&self, call: Call) -> Option<Reply> {
        let address = || self.peers.find(self.disk).map(|it| it.address);
        let (dialled, answer) = (address(), self.peers.ask(self.disk, Question::Raft(call), LIMIT));
        let moved = async {
            while address() == dialled {
                sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            answer = answer => if let Answer::Raft(reply) = answer? { Some(reply) } else { None },
            () = moved => None,
        }
    }
}

fn unanswered<T, E: From<Unreachable<Types>>>() -> Result<T, E> {
    Err(Unreachable::new(&io::Error::other("no answer")).into())
}

type Rpc<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = State;

    async fn append_entries(&mut self, request: AppendEntriesRequest<Types>, _: RPCOption) -> Rpc<AppendResult<Types>> {
        if self.store.pace().is_standing_down() {
            return unanswered();
        }
        let Some(Reply::Append(result)) = self.call(Call::Append(request)).await else { return unanswered() };
        Ok(result.map_err(Into::into))
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        let Some(Reply::Vote(response)) = self.call(Call::Vote(request)).await else { return unanswered() };
        Ok(response)
    }

    /// The trait's own always grants.
    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        if !self.store.pace().may_campaign() {
            return unanswered();
        }
        let Some(Reply::Vote(response)) = self.call(Call::PreVote(request)).await else { return unanswered() };
        Ok(response)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Rpc<TransferLeaderResponse<Types>> {
        let Some(Reply::Transfer(response)) = self.call(Call::Transfer(request)).await else { return unanswered() };
        Ok(response)
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        Snapshot { meta, snapshot }: SnapshotOf<Types, State>,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.call(Call::Snapshot(vote, meta, snapshot)) => match reply {
                Some(Reply::Snapshot(response)) => Ok(response),
                _ => unanswered(),
            },
            closed = cancelled => Err(closed.into()),
        }
    }
}
