//! Raft's state machine. The state lives in memory: a restart reads the snapshot, and Raft applies the rest again.

use super::Types;
use super::store::{Saved, Store};
use crate::state::State;
use futures_util::future::BoxFuture;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, Snapshot};
use std::io;
use std::sync::Mutex;
use tokio::sync::watch;

pub struct Machine {
    store: Store,
    meta: SnapshotMetaOf<Types>,
    state: watch::Sender<State>,
}

impl Machine {
    pub fn new(store: Store) -> Self {
        let (meta, state) = store.snapshot().unwrap_or_default();
        Self { store, meta, state: watch::Sender::new(state) }
    }

    pub fn watch(&self) -> watch::Receiver<State> {
        self.state.subscribe()
    }

    fn step(&mut self, EntryOf::<Types> { log_id, payload }: EntryOf<Types>) -> bool {
        self.meta.last_log_id = Some(log_id);
        self.store.pace().on_committed(log_id.leader_id.term);
        self.state.send_if_modified(|state| match payload {
            EntryPayload::Blank => false,
            EntryPayload::Normal(command) => state.apply(log_id.index, command),
            EntryPayload::Membership(membership) => {
                // A joint configuration has the new voters, but still needs most of the old.
                if let [voters] = &membership.get_joint_config()[..] {
                    state.set_voters(log_id.index, voters.iter().copied().collect());
                }
                self.meta.last_membership = StoredMembershipOf::<Types>::new(Some(log_id), membership);
                true
            }
        })
    }
}

/// A snapshot that is on its way to the disk.
pub struct Taken(Saved, Mutex<BoxFuture<'static, io::Result<()>>>);

impl RaftSnapshotBuilder<Types> for Taken {
    type SnapshotData = State;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, State>> {
        self.1.get_mut().expect("it is never locked").await?;
        let (meta, snapshot) = self.0.clone();
        Ok(Snapshot { meta, snapshot })
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = State;
    type SnapshotBuilder = Taken;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let has_applied = self.step(entry);
            responder.into_iter().for_each(|it| it.send(has_applied));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Taken {
        let saved = (self.meta.clone(), self.state.borrow().clone());
        Taken(saved.clone(), Mutex::new(Box::pin(self.store.save_snapshot(saved))))
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, state: State) -> io::Result<()> {
        self.store.save_snapshot((meta.clone(), state.clone())).await?;
        self.meta = meta.clone();
        self.state.send_replace(state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, State>>> {
        Ok(self.store.snapshot().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}
