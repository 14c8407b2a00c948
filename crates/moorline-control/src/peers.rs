//! Stamps what this gateway says, and checks the stamp on what others say.

use crate::book::Book;
use crate::disk::Disk;
use crate::message::{Answer, Question, Request, Stamp};
use crate::state::{ClusterId, DiskId, Process, State};
use crate::transport::{Failure, Rpc};
use crate::{encode, lock};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;

const WARN_EVERY: Duration = Duration::from_secs(30);
/// For an answer from the address that a disk has left.
const ORIGINAL_LIMIT: Duration = Duration::from_millis(250);
const PAST_LIMIT: Duration = Duration::from_secs(1);

/// Why a gateway's life in one cluster ends, and another begins.
#[derive(Clone)]
pub enum Turn {
    /// It has found its cluster, or a recovery of it.
    Join(ClusterId),
    /// It is to be the only voter.
    Found(ClusterId, State),
    /// It may have forgotten votes and entries, so it must never vote under this ID again.
    OldDisk,
}

pub struct Peers {
    pub me: Process,
    pub cluster: Option<ClusterId>,
    pub rpc: Arc<Rpc>,
    pub disk: Disk,
    pub book: Arc<Mutex<Book>>,
    turn: watch::Sender<Option<Turn>>,
    warned: Mutex<HashMap<&'static str, Instant>>,
}

impl Peers {
    pub fn new(me: Process, cluster: Option<ClusterId>, rpc: Arc<Rpc>, disk: Disk, book: Arc<Mutex<Book>>) -> Self {
        lock(&book).learn_from_others([me]);
        Self { me, cluster, rpc, disk, book, turn: watch::Sender::new(None), warned: Mutex::default() }
    }

    /// Returns whether it came before any other.
    pub fn turn(&self, turn: Turn) -> bool {
        self.turn.send_if_modified(|first| first.is_none() && first.replace(turn).is_none())
    }

    pub fn has_turned(&self) -> bool {
        self.turn.borrow().is_some()
    }

    pub fn turned(&self) -> impl Future<Output = Option<Turn>> + use<> {
        let mut turn = self.turn.subscribe();
        async move { turn.wait_for(Option::is_some).await.ok()?.clone() }
    }

    /// Runs a task until this life ends.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let turned = self.turned();
        tokio::spawn(async {
            tokio::select! {
                biased;
                _ = turned => {}
                () = task => {}
            }
        });
    }

    /// Whether a lasting trouble is to be logged again.
    pub fn is_time_to_warn(&self, of: &'static str) -> bool {
        let mut warned = lock(&self.warned);
        let is_time = warned.get(of).is_none_or(|at| at.elapsed() > WARN_EVERY);
        if is_time {
            warned.insert(of, Instant::now());
        }
        is_time
    }

    pub fn find(&self, disk: DiskId) -> Option<Process> {
        lock(&self.book).find(disk)
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { cluster: self.cluster, process: self.me, promises: self.disk.promises() }
    }

    /// Unless the speaker is a sound gateway of this very cluster, what to answer it.
    pub async fn check(&self, stamp: Stamp) -> Result<(), Answer> {
        let Stamp { cluster, process, promises } = stamp;
        let Some((ours, theirs)) = self.cluster.zip(cluster) else { return Err(Answer::OtherCluster) };
        if theirs.id != ours.id && self.is_time_to_warn("other cluster") {
            tracing::warn!("the gateway at {} is of another cluster, and is ignored", process.address);
        } else if theirs.id == ours.id && theirs > ours {
            self.turn(Turn::Join(theirs));
        }
        if theirs != ours {
            return Err(Answer::OtherCluster);
        }
        if process.disk == self.me.disk && process.run != self.me.run {
            if stamp.rank() < self.stamp().rank() {
                return Err(Answer::OldDisk);
            }
            self.turn(Turn::OldDisk);
            return Err(Answer::Unable);
        }
        let is_current =
            !self.is_copy(stamp).await && self.has_descent(process).await? && lock(&self.book).learn(process, promises);
        if is_current { Ok(()) } else { Err(Answer::OldDisk) }
    }

    /// A disk that is heard at a new address has been moved or copied. Only an answer from the old address tells which.
    async fn is_copy(&self, new: Stamp) -> bool {
        let Process { disk, run, start, address } = new.process;
        let is_succeeded = |it: &Process| it.run != run && it.start <= start && it.address != address;
        let Some(old) = self.find(disk).filter(is_succeeded) else { return false };
        let hello = Question::Hello { wanted: Vec::new(), is_to_seed: false };
        let answer = self.ask_unchecked(old.address, hello, ORIGINAL_LIMIT).await;
        answer.is_some_and(|(it, _)| it.process.disk == disk && it.process.run != run && it.rank() > new.rank())
    }

    /// A backup that leads alone makes promises of its own, until its count passes any. Only its past gives it away.
    async fn has_descent(&self, process: Process) -> Result<bool, Answer> {
        let Some((ancestor, count)) = lock(&self.book).ancestor_to_prove(process) else { return Ok(true) };
        let answer = self.ask_unchecked(process.address, Question::Past(count), PAST_LIMIT).await;
        match answer.filter(|it| it.0.process.run == process.run).ok_or(Answer::Unable)?.1 {
            Answer::Past(Some(run)) => Ok(run == ancestor),
            _ => Ok(true),
        }
    }

    /// With no cluster in its stamp, the question is answered with no such check of its own.
    async fn ask_unchecked(&self, address: SocketAddr, question: Question, limit: Duration) -> Option<(Stamp, Answer)> {
        let stamp = Stamp { cluster: None, ..self.stamp() };
        self.call(address, Request::Gateway { stamp, to: None, question }, limit).await
    }

    /// Whoever is at the address may answer.
    pub async fn ask_address(
        &self,
        address: SocketAddr,
        question: Question,
        limit: Duration,
    ) -> Option<(Stamp, Answer)> {
        self.exchange(address, None, question, limit).await
    }

    pub async fn ask(&self, disk: DiskId, question: Question, limit: Duration) -> Option<Answer> {
        Some(self.exchange(self.find(disk)?.address, Some(disk), question, limit).await?.1)
    }

    async fn exchange(
        &self,
        address: SocketAddr,
        to: Option<DiskId>,
        question: Question,
        limit: Duration,
    ) -> Option<(Stamp, Answer)> {
        let (stamp, answer) = self.call(address, Request::Gateway { stamp: self.stamp(), to, question }, limit).await?;
        match (self.check(stamp).await, answer) {
            // The word of a gateway that is itself in doubt counts for nothing.
            (Ok(()), Answer::OldDisk) => {
                self.turn(Turn::OldDisk);
                None
            }
            (Ok(()), answer) => Some((stamp, answer)),
            // One of the two has no cluster yet.
            (Err(_), hello @ Answer::Hello(_)) if self.cluster.is_none() => Some((stamp, hello)),
            (Err(_), _) => None,
        }
    }

    async fn call(&self, address: SocketAddr, request: Request, limit: Duration) -> Option<(Stamp, Answer)> {
        let request = encode(&request);
        let reply = match self.rpc.ask(address, &request, limit).await {
            // The peer has restarted. Gateways' questions may be served twice, or else name their disk.
            Err(Failure::OtherProcess) => self.rpc.ask(address, &request, limit).await,
            reply => reply,
        };
        if let Err(Failure::OtherVersion(version)) = reply
            && self.is_time_to_warn("other version")
        {
            tracing::warn!(
                "the gateway at {address} speaks version {version} of the cluster's frames, so upgrade the older one"
            );
        }
        postcard::from_bytes(&reply.ok()?).ok()
    }
}
