//! What lasts for the whole process, which may live in no cluster, then in one, and then in that one's recovery.

use super::Node;
use crate::book::Book;
use crate::disk::{Disk, STUCK_AFTER, Write, fact};
use crate::mailbox::Mailbox;
use crate::message::{Claim, Question, Voters};
use crate::peers::{Peers, Turn};
use crate::search::Seeds;
use crate::state::{ClusterId, Count, DiskId, PROMISE, Process, State};
use crate::transport::Rpc;
use crate::{Settings, lock, raft};
use futures_util::FutureExt;
use moorline_core::cluster::Expulsion;
use moorline_log::Id;
use serde::{Deserialize, Serialize};
use std::io;
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::timeout;

/// A start at a new address waits so long for an answer from the former one.
const ORIGINAL_LIMIT: Duration = Duration::from_millis(250);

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
        let running = async {
            tokio::select! {
                outcome = host.live() => outcome,
                never = host.seeds.look_up(&host) => never,
            }
        };
        let outcome = AssertUnwindSafe(running).catch_unwind().await;
        let outcome = outcome.unwrap_or_else(|_| Err(io::Error::other("its control thread has panicked")));
        if outcome.is_err() {
            // The workers would never hear of a removal, so they must take it for one.
            host.mailbox.tell_workers(|mail| _ = mail.expulsion.get_or_insert(Expulsion::Removed));
        }
        outcome
    }

    fn process(&self, address: SocketAddr) -> Process {
        Process { disk: lock(&self.identity).disk, start: self.start, run: self.run, address }
    }

    async fn live(self: &Arc<Self>) -> io::Result<()> {
        let address = self.seeds.own_address(self.settings.address).await;
        if self.does_original_run(self.process(address)).await {
            self.disk.write(self.writes_for(Turn::OldDisk)).await?;
        }
        let (mut store, mut is_disk_trusted, mut unsaved) = (raft::Store::read(&self.disk)?, false, None);
        loop {
            let (me, cluster) = (self.process(address), lock(&self.identity).cluster);
            let peers = Peers::new(me, cluster, self.rpc.clone(), self.disk.clone(), self.book.clone());
            let pending = unsaved.take();
            let saved = async move {
                match pending {
                    Some(write) => write.await,
                    None => Ok(()),
                }
            };
            let node = Node::new(self.clone(), peers, store);
            let Some(turn) = node.live(is_disk_trusted, saved).await else { return Ok(()) };
            is_disk_trusted = matches!(turn, Turn::Found(..));
            let mut write = self.disk.write(self.writes_for(turn)).boxed();
            if is_disk_trusted || cluster.is_none() {
                write.await?;
                store = raft::Store::read(&self.disk)?;
            } else {
                // A member must go on hearing plans, even if its disk has failed or is frozen.
                let outcome = timeout(STUCK_AFTER, &mut write).await;
                unsaved = Some(outcome.map_or(write, |it| std::future::ready(it).boxed()));
                store = raft::Store::erased(&self.disk);
            }
        }
    }

    /// Whether this disk is a copy of one that runs where it was last admitted. That is asked before anybody else hears
    /// of this process, since they would take a fresh copy for the successor, and tell the original that it is old.
    async fn does_original_run(&self, me: Process) -> bool {
        let former = lock(&self.memory).roster.holders.values().map(|it| it.process).find(|it| it.disk == me.disk);
        let Some(former) = former.filter(|it| it.address != me.address) else { return false };
        // With no cluster in its stamp, the question enters no book.
        let peers = Peers::new(me, None, self.rpc.clone(), self.disk.clone(), Arc::default());
        let question = Question::Hello { wanted: Vec::new(), is_to_seed: false };
        let receive = async {
            loop {
                self.rpc.receive().await;
            }
        };
        let answer = tokio::select! {
            answer = peers.ask_address(former.address, question, ORIGINAL_LIMIT) => answer,
            never = receive => never,
        };
        answer.is_some_and(|(it, _)| it.process.disk == me.disk && it.promises / PROMISE >= me.start / PROMISE)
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
