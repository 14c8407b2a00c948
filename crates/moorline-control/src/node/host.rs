//! What lasts for the whole process, which may live in no cluster, then in one, and then in that one's recovery.

use super::Node;
use crate::book::Book;
use crate::disk::{Disk, Write, fact};
use crate::mailbox::Mailbox;
use crate::message::{Claim, Voters};
use crate::peers::{Peers, Turn};
use crate::search::Seeds;
use crate::state::{ClusterId, DiskId, Process, State};
use crate::transport::Rpc;
use crate::{Settings, lock, raft};
use moorline_log::Id;
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};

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
    start: u64,
}

impl Host {
    pub fn new(settings: Settings, rpc: Rpc, disk: Disk, mailbox: Arc<Mailbox>) -> io::Result<Self> {
        // A damaged log is refused now, while the starter can still hear of it.
        raft::Store::read(&disk)?;
        let new = || Identity { disk: rand::random(), cluster: None, number: None };
        let host = Self {
            identity: Mutex::new(disk.read("identity")?.unwrap_or_else(new)),
            book: Arc::new(Mutex::new(disk.read("book")?.unwrap_or_default())),
            memory: Mutex::new(disk.read("memory")?.unwrap_or_default()),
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
        Ok(host)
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

    /// Ends once the gateway has left or is expelled.
    pub async fn run(self) -> io::Result<()> {
        let host = Arc::new(self);
        tokio::select! {
            outcome = host.live() => outcome,
            never = host.seeds.look_up(&host) => never,
        }
    }

    async fn live(self: &Arc<Self>) -> io::Result<()> {
        let address = self.seeds.own_address(self.settings.address).await;
        let mut is_disk_trusted = false;
        loop {
            let Identity { disk, cluster, .. } = *lock(&self.identity);
            let me = Process { disk, start: self.start, run: self.run, address };
            let peers = Peers::new(me, cluster, self.rpc.clone(), self.disk.clone(), self.book.clone());
            let Some(turn) = Node::new(self.clone(), peers)?.live(is_disk_trusted).await else { return Ok(()) };
            is_disk_trusted = matches!(turn, Turn::Found(..));
            self.disk.write(self.writes_for(turn)).await?;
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
                (raft::erasure(), self.change_identity(|it| it.disk = crate::state::renewed(disk)))
            }
        };
        writes.push(identity);
        writes
    }
}
