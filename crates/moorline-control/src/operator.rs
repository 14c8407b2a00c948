//! An operator's calls. Each names one gateway by its usual address, proves the keyring, and blocks for a few seconds at
//! most.

use crate::encode;
use crate::message::{Order, Outcome, Request};
use crate::state::ClusterId;
use crate::transport::{Failure, Rpc, Udp};
use moorline_core::keys::{FleetKeys, Identity, Keyring};
use serde::{Deserialize, Serialize};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;
use thiserror::Error;
use tokio::time::{Instant, sleep};

pub use moorline_log::{SHARDS, State};

/// Above the numbers that operators usually choose.
pub const FIRST_NUMBER: u16 = 1000;
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
const LEADER_LIMIT: Duration = Duration::from_secs(10);

/// A cluster as one gateway knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Status {
    /// The cluster's random ID. [`remove`] and [`recover`] take it, and only this cluster obeys them.
    pub cluster: u64,
    /// How often it has been recovered.
    pub recoveries: u8,
    /// The plan's version.
    pub version: u64,
    /// The number of the gateway that leads Raft. Without one, a gateway counts as up if it has just answered the one that
    /// was asked, and the rest may be out of date.
    pub leader: Option<u16>,
    /// How many voters there are. One that has just left may still count.
    pub voters: usize,
    /// The members, by number.
    pub gateways: Vec<Gateway>,
    /// How many shards have no, one, two and three copies that are up. A gateway that has heard no plan since it
    /// started does not know.
    pub shards_by_copies: Option<[usize; 4]>,
}

/// One member of a [`Status`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Gateway {
    /// The number in its connection IDs.
    pub number: u16,
    /// Where the others reach it.
    pub address: SocketAddr,
    /// Empty if it was given none.
    pub zone: String,
    /// Whether it is heard.
    pub state: State,
    /// Whether it keeps Raft's log. A voter that says that it cannot vote does not count.
    pub is_voter: bool,
    /// Of how many shards it has a copy.
    pub copies: usize,
    /// How many of those it leads.
    pub leads: usize,
}

/// Why a gateway has not done what it was told.
#[derive(Clone, Debug, Error, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each has its message")]
pub enum Refusal {
    #[error("the gateway at {0} already has a cluster, and a cluster is founded only once")]
    AlreadyFounded(SocketAddr),
    #[error("the gateway at {0} is being told to found a cluster too")]
    BeingFounded(SocketAddr),
    #[error("the gateway has no cluster: no seed knows one, and none has been founded there")]
    NoCluster,
    #[error("the gateway hears no leader: start most of the voters, or ask another gateway")]
    NoLeader,
    #[error("the cluster has not confirmed it in time, so it may or may not be done: see its status")]
    Unconfirmed,
    #[error("the cluster has no gateway {0}")]
    NoSuchGateway(u16),
    #[error("gateway {0} is running: stop it, and it leaves by itself")]
    IsUp(u16),
    #[error(
        "the gateway at {0} has had a leader, or has started, in the last 5 s. Recover only a cluster that stays without one"
    )]
    HasLeader(SocketAddr),
    #[error("most voters answer, so they can elect a leader once they reach each other")]
    MostVotersAnswer,
    #[error(
        "the voters that do not answer, or cannot vote, are {0:?}. Name those as lost, and only if the silent ones will never \
         run on their disks again"
    )]
    NameTheLost(Vec<u16>),
    #[error(
        "this gateway has never been a member of the cluster, or has lost its disk: ask one that still has its own"
    )]
    NothingKnown,
    #[error("the cluster has been recovered 127 times: found a new one")]
    TooManyRecoveries,
    #[error("the gateway that answers, at {0}, is not of the cluster that was named")]
    OtherCluster(SocketAddr),
    #[error("a cluster cannot have {0} shards: give a multiple of 16, from 16 to 2,048")]
    Shards(u16),
    #[error("the disk of the gateway at {0} has failed: ask another gateway")]
    DiskFailed(SocketAddr),
}

/// Why an operator's call has failed.
#[derive(Debug, Error)]
#[non_exhaustive]
pub enum Error {
    /// The gateway has answered, and says no.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A gateway never answers a stranger, so the causes cannot be told apart.
    #[error(
        "{0} does not answer. Check that a gateway listens there, that it has this keyring, and that it was started \
         with --cluster. A cluster that runs on a fixed list, as those before 0.3.0 do, takes no commands: start a \
         second cluster beside it, and drain the first"
    )]
    NoAnswer(SocketAddr),
    /// The gateway is of another release.
    #[error("the gateway speaks another version of the cluster's frames: use the program that it runs")]
    OtherVersion,
    /// The system refused a socket or a thread.
    #[error("cannot reach the gateway: {0}")]
    System(#[from] io::Error),
}

/// What [`init`] has done.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Founded {
    /// The cluster, once it has a leader. The other gateways join within a second.
    pub status: Status,
    /// The gateway that has founded it, by its own word.
    pub address: SocketAddr,
    /// Seeds that could not be asked whether they know a cluster.
    pub silent_seeds: Vec<String>,
}

/// Founds a cluster at that gateway, unless it or any of its seeds knows one. Gateways that have no number of their own
/// are given those from `first_number` up, usually [`FIRST_NUMBER`].
///
/// The count of `shards` is for good. [`SHARDS`] suits up to 16 gateways, and larger clusters want four for each.
pub fn init(gateway: SocketAddr, keyring: &Keyring, first_number: u16, shards: u16) -> Result<Founded, Error> {
    call(gateway, keyring, async |it| it.init(first_number, shards).await)
}

/// What that gateway knows of its cluster.
pub fn status(gateway: SocketAddr, keyring: &Keyring) -> Result<Status, Error> {
    call(gateway, keyring, async |it| it.status().await)
}

/// Tells the cluster that the gateway with that number has ended for good. It is refused while that one is heard.
///
/// Shards that had no other copy then begin new logs. If the gateway is only cut off, it shuts down when it hears of this.
pub fn remove(gateway: SocketAddr, keyring: &Keyring, cluster: u64, number: u16) -> Result<(), Error> {
    call(gateway, keyring, async |it| it.remove(cluster, number).await)
}

/// Makes that gateway the only voter of a cluster that has lost most of its voters' disks. **Every room begins again**,
/// and its members are told. Gateways keep their numbers and their phones.
///
/// It is refused while any gateway has a leader or most voters can vote, and unless `lost` has the voters that do not
/// answer. The refusal lists them, and those that cannot vote. If those are only cut off, there are two clusters until they are reached again.
pub fn recover(gateway: SocketAddr, keyring: &Keyring, cluster: u64, lost: &[u16]) -> Result<Status, Error> {
    call(gateway, keyring, async |it| it.recover(cluster, lost).await)
}

/// On a thread of its own, since the caller's may be inside a runtime.
fn call<T: Send>(
    gateway: SocketAddr,
    keyring: &Keyring,
    order: impl AsyncFnOnce(&Operator) -> Result<T, Error> + Send,
) -> Result<T, Error> {
    let any: IpAddr = if gateway.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let (socket, keys) = (UdpSocket::bind((any, 0))?, Arc::new(FleetKeys::new(keyring, &Identity::Numbered(0))));
    let run = || {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(async { order(&Operator { rpc: Rpc::new(Udp::new(socket.into())?, keys), gateway }).await })
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, run)?.join().unwrap_or_else(|it| std::panic::resume_unwind(it))
    })
}

pub(crate) struct Operator {
    pub rpc: Rpc,
    pub gateway: SocketAddr,
}

impl Operator {
    async fn order(&self, order: Order) -> Result<Outcome, Error> {
        let request = encode(&Request::Operator(order));
        let receive = async {
            loop {
                self.rpc.receive().await;
            }
        };
        let answer = tokio::select! {
            answer = self.rpc.ask(self.gateway, &request, ANSWER_LIMIT) => answer,
            never = receive => never,
        };
        match answer.map(|bytes| postcard::from_bytes(&bytes)) {
            Ok(Ok(Outcome::Refused(refusal))) => Err(refusal.into()),
            Ok(Ok(outcome)) => Ok(outcome),
            Ok(Err(_)) | Err(Failure::OtherVersion(_)) => Err(Error::OtherVersion),
            Err(Failure::OtherProcess) => Err(Refusal::Unconfirmed.into()),
            Err(Failure::Silence) => Err(Error::NoAnswer(self.gateway)),
        }
    }

    pub async fn status(&self) -> Result<Status, Error> {
        let Outcome::Status(status) = self.order(Order::Status).await? else { return Err(Error::OtherVersion) };
        Ok(status.ok_or(Refusal::NoCluster)?)
    }

    pub async fn init(&self, first_number: u16, shards: u16) -> Result<Founded, Error> {
        self.found(Order::Init { id: rand::random(), first_number, shards }).await
    }

    pub async fn remove(&self, cluster: u64, number: u16) -> Result<(), Error> {
        self.order(Order::Remove { cluster, number }).await.map(drop)
    }

    pub async fn recover(&self, cluster: u64, lost: &[u16]) -> Result<Status, Error> {
        Ok(self.found(Order::Recover { cluster, lost: lost.to_vec() }).await?.status)
    }

    /// Only a leader shows that the gateway's disk has the new group.
    async fn found(&self, order: Order) -> Result<Founded, Error> {
        let Outcome::Begun { cluster, address, silent_seeds } = self.order(order).await? else {
            return Err(Error::OtherVersion);
        };
        let (ClusterId { id, recoveries, .. }, began) = (cluster, Instant::now());
        while began.elapsed() < LEADER_LIMIT {
            match self.status().await {
                Ok(status) if (status.cluster, status.recoveries) == (id, recoveries) && status.leader.is_some() => {
                    return Ok(Founded { status, address, silent_seeds });
                }
                _ => sleep(Duration::from_millis(20)).await,
            }
        }
        Err(Refusal::Unconfirmed.into())
    }
}
