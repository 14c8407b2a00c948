//! What lasts for the whole process, which may live in no cluster, then in one, and then in that one's recovery.

use super::Node;
use crate::book::Book;
use crate::disk::{Contents, Disk, Write, fact};
use crate::mailbox::Mailbox;
use crate::message::{Claim, Voters};
use crate::peers::{Peers, Turn};
use crate::search::Seeds;
use crate::state::{ClusterId, Count, DiskId, Process, State};
use crate::transport::Rpc;
use crate::{Settings, lock, raft};
use futures_util::FutureExt;
use moorline_core::cluster::Expulsion;
use moorline_log::Id;
use serde::{Deserialize, Serialize};
use std::future::ready;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// How long a leave may hold up an exit while most voters answer, and Raft writes nothing here. A leave that is not recorded
/// looks like a crash, which loses no message but may leave the others without a majority.
const LEAVE_MAX: Duration = Duration::from_secs(20);
/// To pass a vote on takes about twenty writes, so it gets up to so many times as long while they go on.
const LEAVE_ROUNDS_MAX: usize = 6;

/// What a disk knows of itself.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Identity {
    pub disk: DiskId,
    pub cluster: Option<ClusterId>,
    /// With the disk's ID at its last admission.
    pub number: Option<(u16, DiskId)>,
}

pub struct Host {
    pub settings: Settings,
    pub mailbox: Arc<Mailbox>,
    pub disk: Disk,
    pub rpc: Arc<Rpc>,
    pub book: Arc<Mutex<Book>>,
    pub seeds: Seeds,
    pub identity: Mutex<Identity>,
    /// The last state that it knew, without its rows. It serves to find the others and for a recovery, and no worker
    /// ever sees it.
    pub memory: Mutex<State>,
    /// Those that a seed named when this disk joined.
    pub first_voters: Mutex<Voters>,
    pub beats: AtomicU64,
    /// The version of the last plan that the workers were given.
    pub delivered: AtomicU64,
    run: u64,
    start: Count,
}

impl Host {
    /// The future ends once the gateway has left or is expelled.
    pub fn start(
        settings: Settings,
        rpc: Rpc,
        (disk, contents): (Disk, Contents),
        mailbox: Arc<Mailbox>,
    ) -> io::Result<impl Future<Output = io::Result<()>> + use<>> {
        let store = raft::Store::new(&disk, &contents)?;
        let new = || Identity { disk: rand::random(), cluster: None, number: None };
        let host = Self {
            identity: Mutex::new(contents.fact("identity")?.unwrap_or_else(new)),
            book: Arc::new(Mutex::new(contents.fact("book")?.unwrap_or_default())),
            memory: Mutex::new(contents.fact("memory")?.unwrap_or_default()),
            run: rand::random(),
            start: disk.promises(),
            rpc: Arc::new(rpc),
            seeds: Seeds::default(),
            first_voters: Mutex::default(),
            beats: AtomicU64::default(),
            delivered: AtomicU64::default(),
            settings,
            mailbox,
            disk,
        };
        let id = host.claim().number().map(|number| Id { number, process: host.run });
        host.mailbox.tell_workers(|mail| (mail.id, mail.seeds) = (id, host.settings.seeds.clone()));
        Ok(Arc::new(host).run(store))
    }

    pub fn claim(&self) -> Claim {
        let given = lock(&self.identity).number.map_or(Claim::Any, |(number, disk)| Claim::Given(number, disk));
        self.settings.number.map_or(given, Claim::Chosen)
    }

    pub fn change_identity(&self, change: impl FnOnce(&mut Identity)) -> Write {
        let mut identity = lock(&self.identity);
        change(&mut identity);
        fact("identity", &*identity)
    }

    async fn run(self: Arc<Self>, store: raft::Store) -> io::Result<()> {
        let leaving = async {
            self.mailbox.on_leave.notified().await;
            for _ in 0..LEAVE_ROUNDS_MAX {
                let promises = self.disk.promises();
                tokio::time::sleep(LEAVE_MAX).await;
                if self.disk.promises() == promises {
                    break;
                }
            }
            tracing::warn!("the cluster has not recorded this gateway's exit, and will take it for a crash");
        };
        let running = async {
            tokio::select! {
                outcome = self.live(store) => outcome,
                () = leaving => Ok(()),
                never = self.seeds.look_up(&self) => never,
            }
        };
        let outcome = AssertUnwindSafe(running).catch_unwind().await;
        let outcome = outcome.unwrap_or_else(|_| Err(io::Error::other("its control thread has panicked")));
        if outcome.is_err() {
            self.mailbox.tell_workers(|mail| _ = mail.expulsion.get_or_insert(Expulsion::ControlFailed));
        }
        outcome
    }

    async fn live(self: &Arc<Self>, mut store: raft::Store) -> io::Result<()> {
        let address = self.seeds.own_address(self.settings.address).await;
        let (mut is_disk_trusted, mut saved) = (false, ready(Ok(())).boxed());
        loop {
            let Identity { disk, cluster, .. } = *lock(&self.identity);
            let me = Process { disk, start: self.start, run: self.run, address };
            let peers = Peers::new(me, cluster, self.rpc.clone(), self.disk.clone(), self.book.clone());
            let Some(turn) = Node::new(self.clone(), peers, store).live(is_disk_trusted, saved).await else {
                return Ok(());
            };
            is_disk_trusted = matches!(turn, Turn::Found(..));
            // Every turn erases the log first.
            let writes = self.writes_for(turn);
            store = raft::Store::new(&self.disk, &Contents::from(&writes[..]))?;
            saved = self.disk.write(writes).boxed();
            // A member does not wait, since it must go on beating even if its disk has failed or is frozen.
            if is_disk_trusted || cluster.is_none() {
                std::mem::replace(&mut saved, ready(Ok(())).boxed()).await?;
            }
        }
    }

    fn writes_for(&self, turn: Turn) -> Vec<Write> {
        let Identity { disk, cluster: former, .. } = *lock(&self.identity);
        let (mut writes, identity) = match turn {
            Turn::Found(cluster, state) => {
                let writes = raft::founding(disk, cluster.first_version(), state);
                (writes, self.change_identity(|it| it.cluster = Some(cluster)))
            }
            Turn::Join(cluster) => {
                if former.is_some() {
                    tracing::warn!("the cluster has been recovered, so every room begins again");
                }
                // Its log may have forked from the recovered one. Its ID can stay, since that never voted there.
                (raft::erasure(), self.change_identity(|it| it.cluster = Some(cluster)))
            }
            Turn::OldDisk => {
                tracing::warn!(
                    "the state directory is an old copy, or one of two, so this gateway joins as if it were empty"
                );
                let (mut writes, mut book) = (raft::erasure(), lock(&self.book));
                book.disown(disk, self.run);
                writes.push(fact("book", &*book));
                (writes, self.change_identity(|it| it.disk = crate::state::renewed(disk)))
            }
        };
        writes.push(identity);
        writes
    }
}
