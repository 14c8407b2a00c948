//! What lasts for the whole process, which may live in no cluster, then in one, and then in that one's recovery.

use super::Node;
use crate::book::Book;
use crate::disk::{Contents, Disk, SET_ASIDE, Starts, Write, fact};
use crate::mailbox::Mailbox;
use crate::message::{Claim, Voters};
use crate::peers::{Peers, Turn};
use crate::provenance::{Place, Provenance};
use crate::search::Seeds;
use crate::state::{ClusterId, DiskId, Process, State};
use crate::transport::Rpc;
use crate::{Settings, address, lock, raft};
use futures_util::FutureExt;
use moorline_core::cluster::Expulsion;
use moorline_log::Id;
use serde::{Deserialize, Serialize};
use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, AtomicU64};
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
    /// In any of its lives.
    pub was_admitted: AtomicBool,
    pub starts: Starts,
    place: Place,
    provenance: Mutex<Provenance>,
}

impl Host {
    /// The future ends once the gateway has left or is expelled.
    pub fn start(
        settings: Settings,
        rpc: Rpc,
        (disk, contents): (Disk, Contents),
        place: Place,
        mailbox: Arc<Mailbox>,
    ) -> io::Result<impl Future<Output = io::Result<()>> + use<>> {
        let store = raft::Store::new(&disk, &contents)?;
        let new = || Identity { disk: rand::random(), cluster: None, number: None };
        let host = Self {
            identity: Mutex::new(contents.fact("identity")?.unwrap_or_else(new)),
            book: Arc::new(Mutex::new(contents.fact("book")?.unwrap_or_default())),
            memory: Mutex::new(contents.fact("memory")?.unwrap_or_default()),
            starts: contents.fact("starts")?.expect("this start is counted"),
            provenance: Mutex::new(Provenance::Own),
            was_admitted: AtomicBool::default(),
            place,
            rpc: Arc::new(rpc),
            seeds: Seeds::default(),
            first_voters: Mutex::default(),
            beats: AtomicU64::default(),
            delivered: AtomicU64::default(),
            settings,
            mailbox,
            disk,
        };
        lock(&host.book).follow(&lock(&host.memory).roster);
        host.rpc.set_members(lock(&host.memory).roster.ips());
        host.mailbox.open().seeds = host.settings.seeds.clone();
        let last_place: Option<(Place, SocketAddr)> = contents.fact("place")?;
        if host.settings.number.is_some() || last_place.as_ref().is_none_or(|it| host.place.is_same_file(&it.0)) {
            host.publish_id();
        }
        Ok(Arc::new(host).run(store, last_place))
    }

    fn publish_id(&self) {
        let id = self.claim().number().map(|number| Id { number, process: self.starts.last().run });
        self.mailbox.tell_workers(|mail| mail.id = id);
    }

    pub fn provenance(&self) -> Provenance {
        *lock(&self.provenance)
    }

    /// From now on the disk belongs where it is.
    pub fn adopt_place(&self, address: SocketAddr) -> Write {
        *lock(&self.provenance) = Provenance::Own;
        fact("place", &(&self.place, address))
    }

    pub fn expel(&self, reason: Expulsion) {
        self.mailbox.tell_workers(|mail| (mail.expulsion, mail.failure) = (Some(reason), Some(reason.to_string())));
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

    async fn run(self: Arc<Self>, store: raft::Store, last_place: Option<(Place, SocketAddr)>) -> io::Result<()> {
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
        let living = async {
            let address = address::choose(&self).await?;
            let store = self.look_at_disk(store, address, last_place).await?;
            tokio::select! {
                outcome = self.live(store, address) => outcome,
                new = address::await_change(&self, address.ip()) => {
                    tracing::error!("the other gateways look for this one at {address}, but its IP is now {new}");
                    self.expel(Expulsion::AddressChanged);
                    Ok(())
                }
            }
        };
        let running = async {
            tokio::select! {
                outcome = living => outcome,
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

    /// A copy gives up its original's vote and number before it says a word.
    async fn look_at_disk(
        &self,
        mut store: raft::Store,
        address: SocketAddr,
        last_place: Option<(Place, SocketAddr)>,
    ) -> io::Result<raft::Store> {
        let Identity { disk, number, .. } = *lock(&self.identity);
        let is_named = self.settings.number.is_some() && self.settings.number == number.map(|it| it.0);
        let provenance = last_place.map_or(Provenance::Own, |last| self.place.provenance(address, &last, is_named));
        *lock(&self.provenance) = provenance;
        if provenance == Provenance::Copied {
            lock(&self.identity).number = None;
            self.disk.write(self.writes_for(Turn::OldDisk, address)).await?;
            if self.settings.number.is_none() {
                return Err(io::Error::other(
                    "its state directory is a copy of another gateway's, which may still run. The next start joins as \
                     a new gateway. To move a gateway, start it at the new place with its number as `--id`",
                ));
            }
            store = raft::Store::new(&self.disk, &Contents::default())?;
        }
        let had_address = lock(&self.book).find(disk).is_some_and(|it| it.address == address);
        let has_kept = |(number, _): (u16, _)| {
            let is_untaken = lock(&self.memory).roster.holders.get(&number).is_none_or(|it| it.process.disk == disk);
            self.claim().number() == Some(number) && is_untaken
        };
        self.mailbox.open().is_plain_restart =
            provenance == Provenance::Own && had_address && number.is_some_and(has_kept);
        self.publish_id();
        Ok(store)
    }

    async fn live(self: &Arc<Self>, mut store: raft::Store, address: SocketAddr) -> io::Result<()> {
        let (mut is_disk_trusted, mut saved) = (false, ready(Ok(())).boxed());
        loop {
            let (Identity { disk, cluster, .. }, start) = (*lock(&self.identity), self.starts.last());
            let me = Process { disk, start: start.count, run: start.run, address };
            let peers = Peers::new(me, cluster, self.rpc.clone(), self.disk.clone(), self.book.clone());
            let node = Node::new(self.clone(), peers, store);
            let Some(turn) = node.clone().live(is_disk_trusted, saved).await else { return Ok(()) };
            is_disk_trusted = matches!(turn, Turn::Found(..));
            let is_fork = matches!(turn, Turn::OldDisk) && node.has_led_alone();
            // Every turn erases the log first.
            let writes = self.writes_for(turn, address);
            store = raft::Store::new(&self.disk, &Contents::from(&writes[..]))?;
            saved = self.disk.write(writes).boxed();
            if is_fork {
                self.expel(Expulsion::Superseded);
                return saved.await;
            }
            // A member does not wait, since it must go on beating even if its disk has failed or is frozen.
            if is_disk_trusted || cluster.is_none() {
                tokio::select! {
                    outcome = std::mem::replace(&mut saved, ready(Ok(())).boxed()) => outcome?,
                    // Or a rival's `init` would take it for absent.
                    () = node.serve(), if cluster.is_none() => unreachable!("it serves for ever"),
                }
            }
        }
    }

    fn writes_for(&self, turn: Turn, address: SocketAddr) -> Vec<Write> {
        let Identity { disk, cluster: former, .. } = *lock(&self.identity);
        let (mut book, mut writes) = (lock(&self.book), Vec::from_iter(former.map(|_| Write::SetAside)));
        if former.is_some() && !matches!(turn, Turn::OldDisk) {
            book.forget_promises();
        }
        let identity = match turn {
            Turn::Found(cluster, state) => {
                writes.extend(raft::founding(disk, cluster.first_version(), state));
                self.change_identity(|it| it.cluster = Some(cluster))
            }
            Turn::Join(cluster) => {
                if former.is_some() {
                    tracing::warn!("the cluster has been recovered, so every room begins again");
                }
                // Its log may have forked from the recovered one. Its ID can stay, since that never voted there.
                writes.extend(raft::erasure());
                self.change_identity(|it| it.cluster = Some(cluster))
            }
            Turn::OldDisk => {
                tracing::warn!(
                    "the state directory is an old copy, or one of two, so this gateway joins as if it were empty, \
                     and keeps what it had as {SET_ASIDE}"
                );
                book.disown(disk, self.starts.last().run);
                writes.extend(raft::erasure());
                writes.push(self.discount_memory(disk));
                self.change_identity(|it| it.disk = crate::state::renewed(disk))
            }
        };
        writes.extend([identity, fact("book", &*book), self.adopt_place(address)]);
        writes
    }

    /// A sole voter may have made versions that its cluster never had, so any other word of the voters is newer.
    fn discount_memory(&self, disk: DiskId) -> Write {
        let mut memory = lock(&self.memory);
        if memory.roster.voters == [disk] {
            Arc::make_mut(&mut memory.roster).version = 1;
            *lock(&self.first_voters) = Voters::default();
        }
        fact("memory", &*memory)
    }
}
