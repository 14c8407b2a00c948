//! Finding the cluster and its voters, through the seeds and the gateways that were last known.

use crate::lock;
use crate::message::{Answer, Hello, Question, Stamp, Voters};
use crate::node::{Host, Node};
use crate::peers::Turn;
use crate::raft::Store;
use crate::state::{DiskId, Roster};
use futures_util::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

const HELLO_LIMIT: Duration = Duration::from_millis(500);
const SEARCH_EVERY: Duration = Duration::from_millis(100);
/// A gateway that has a leader still greets a few seeds, which may await an invitation or have been recovered.
const GREET_EVERY: Duration = Duration::from_secs(1);
/// So many in one round, since a name may stand for every gateway.
const SEEDS_PER_ROUND: usize = 8;
const LOOK_UP_EVERY: Duration = Duration::from_secs(10);
const LOOK_UP_WHILE_LOST_EVERY: Duration = Duration::from_secs(1);
const FIRST_LOOK_UP_LIMIT: Duration = Duration::from_secs(3);
const LOOK_UP_LIMIT: Duration = Duration::from_secs(5);

pub fn split_seeds(lists: &[String]) -> Vec<String> {
    lists.iter().flat_map(|it| it.split(',')).map(|it| it.trim().to_owned()).collect()
}

/// Whether it is a `HOST:PORT` that a resolver could know.
pub fn is_seed(seed: &str) -> bool {
    let Some((host, port)) = seed.rsplit_once(':') else { return false };
    let is_name = !host.is_empty() && host.chars().all(|it| it.is_alphanumeric() || "-._".contains(it));
    // The resolver also takes an IPv6 address with no brackets, and a scope by its name.
    let is_ipv6 = host.split('%').next().is_some_and(|it| it.parse::<std::net::Ipv6Addr>().is_ok());
    port.parse::<u16>().is_ok_and(|it| it != 0) && (is_name || is_ipv6 || seed.parse::<SocketAddr>().is_ok())
}

/// Each seed's addresses, once it has been looked up. A name that stops resolving keeps those that it had.
#[derive(Default)]
pub struct Seeds(watch::Sender<BTreeMap<String, Vec<SocketAddr>>>);

impl Seeds {
    pub async fn look_up<Never>(&self, host: &Host) -> Never {
        let mut warned = BTreeSet::new();
        loop {
            let (names, began) = (host.mailbox.open().seeds.clone(), Instant::now());
            self.0.send_modify(|seeds| seeds.retain(|name, _| names.contains(name)));
            let failures = join_all(names.iter().map(async |name| {
                let found =
                    timeout(LOOK_UP_LIMIT, host.rpc.network.resolve(name)).await.unwrap_or_else(|it| Err(it.into()));
                let found = found.map_err(|it| it.to_string()).and_then(|addresses| {
                    if addresses.is_empty() {
                        Err("it has no address of the family that the gateway listens on".into())
                    } else {
                        Ok(addresses)
                    }
                });
                self.0.send_modify(|seeds| {
                    let known = seeds.entry(name.clone()).or_default();
                    found.iter().for_each(|addresses| known.clone_from(addresses));
                });
                found.err().map(|cause| (name.clone(), cause))
            }));
            let failures = BTreeMap::from_iter(failures.await.into_iter().flatten());
            for (name, cause) in failures.iter().filter(|it| !warned.contains(it.0)) {
                tracing::warn!("cannot look up the seed {name}, and will keep trying: {cause}");
            }
            warned = failures.into_keys().collect();
            loop {
                sleep(LOOK_UP_WHILE_LOST_EVERY).await;
                let mail = host.mailbox.open();
                if !mail.standing.has_leader || mail.seeds != names || began.elapsed() > LOOK_UP_EVERY {
                    break;
                }
            }
        }
    }

    /// Waits for a first answer about each of these names, but not for a resolver that hangs.
    pub async fn await_look_up(&self, names: &[String]) {
        let has_all = |seeds: &BTreeMap<_, _>| names.iter().all(|name| seeds.contains_key(name));
        timeout(FIRST_LOOK_UP_LIMIT, self.0.subscribe().wait_for(has_all)).await.ok();
    }

    pub fn by_name(&self) -> BTreeMap<String, Vec<SocketAddr>> {
        self.0.borrow().clone()
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        BTreeSet::from_iter(self.by_name().into_values().flatten()).into_iter().collect()
    }
}

pub struct Search(Mutex<Found>);

#[derive(Default)]
struct Found {
    /// The newest that anybody has named.
    voters: Voters,
    /// Gateways that have answered in this life, and so do not take this disk for an old copy.
    vouchers: BTreeSet<DiskId>,
    /// Where greetings were answered.
    answered_at: BTreeSet<SocketAddr>,
    /// A gateway that has this one among its seeds.
    inviter: Option<SocketAddr>,
    founders: usize,
    /// Those that owe an answer to a greeting get no other.
    greeting: BTreeSet<SocketAddr>,
}

/// While it lives, this gateway says that it is founding a cluster.
pub struct Founding<'a>(&'a Search);

impl Drop for Founding<'_> {
    fn drop(&mut self) {
        lock(&self.0.0).founders -= 1;
    }
}

impl Search {
    pub fn new(host: &Host, store: &Store) -> Self {
        let search = Self(Mutex::default());
        search.on_voters(lock(&host.first_voters).clone());
        search.on_roster(&lock(&host.memory).roster);
        if let Some((_, state)) = store.snapshot() {
            search.on_roster(&state.roster);
        }
        search
    }

    pub fn voters(&self) -> Voters {
        lock(&self.0).voters.clone()
    }

    pub fn on_roster(&self, roster: &Roster) {
        self.on_voters(Voters { version: roster.version, disks: roster.voters.clone() });
    }

    fn on_voters(&self, voters: Voters) {
        let mut found = lock(&self.0);
        if voters.version > found.voters.version {
            found.voters = voters;
        }
    }

    pub fn on_answer_from(&self, disk: DiskId) {
        lock(&self.0).vouchers.insert(disk);
    }

    pub fn has_answered(&self, disk: DiskId) -> bool {
        lock(&self.0).vouchers.contains(&disk)
    }

    pub fn has_answered_at(&self, address: SocketAddr) -> bool {
        lock(&self.0).answered_at.contains(&address)
    }

    pub fn on_invitation(&self, from: SocketAddr) {
        lock(&self.0).inviter = Some(from);
    }

    pub fn inviter(&self) -> Option<SocketAddr> {
        lock(&self.0).inviter
    }

    pub fn begin_founding(&self) -> Founding<'_> {
        lock(&self.0).founders += 1;
        Founding(self)
    }

    pub fn hello(&self, node: &Node, wanted: Vec<DiskId>) -> Hello {
        let voters = self.voters();
        let disks = BTreeSet::from_iter(wanted.into_iter().chain(voters.disks.iter().copied()));
        let processes = disks.into_iter().filter_map(|disk| node.peers.find(disk)).collect();
        // Its cluster shows only once the disk has it.
        Hello { voters, processes, is_founding: lock(&self.0).founders > 0 || node.peers.has_turned() }
    }

    /// The voters that it has heard of, and those of its own log.
    pub fn contacts(&self, node: &Node) -> BTreeSet<DiskId> {
        let logged = node.store.voters().filter(|it| it.index > self.voters().version);
        self.voters().disks.into_iter().chain(logged.iter().flat_map(|it| it.newest()).copied()).collect()
    }

    pub async fn greet(&self, node: &Node, address: SocketAddr, is_to_seed: bool) -> Option<(Stamp, Hello)> {
        let question = Question::Hello { wanted: self.contacts(node).into_iter().collect(), is_to_seed };
        let (stamp, Answer::Hello(hello)) = node.peers.ask_address(address, question, HELLO_LIMIT).await? else {
            return None;
        };
        if node.peers.cluster.is_some() {
            lock(&node.peers.book).learn_from_others(hello.processes.iter().copied());
            self.on_voters(hello.voters.clone());
            self.on_answer_from(stamp.process.disk);
            lock(&self.0).answered_at.insert(address);
        }
        Some((stamp, hello))
    }

    pub fn addresses_of(node: &Node, disks: impl IntoIterator<Item = DiskId>) -> impl Iterator<Item = SocketAddr> {
        disks.into_iter().filter(|&it| it != node.peers.me.disk).filter_map(|it| Some(node.peers.find(it)?.address))
    }

    pub fn members(node: &Node) -> Vec<DiskId> {
        node.latest().roster.holders.values().map(|it| it.process.disk).collect()
    }

    pub async fn run(&self, node: &std::sync::Arc<Node>) {
        if node.peers.cluster.is_none() {
            return self.join(node).await;
        }
        let mut greeted = None::<Instant>;
        let mut round = usize::from(rand::random::<u16>());
        loop {
            let is_lost = node.watcher.leader().is_none();
            if is_lost || greeted.is_none_or(|at| at.elapsed() > GREET_EVERY) {
                (greeted, round) = (Some(Instant::now()), round + 1);
                let seeds = in_turn(node.host.seeds.addresses(), round, if is_lost { SEEDS_PER_ROUND } else { 1 });
                let others = self.contacts(node).into_iter().chain(in_turn(Self::members(node), round, 1));
                let others = Self::addresses_of(node, others).filter(|it| is_lost && !seeds.contains(it));
                for (address, is_to_seed) in seeds.iter().map(|&it| (it, true)).chain(others.map(|it| (it, false))) {
                    let its_node = node.clone();
                    if lock(&self.0).greeting.insert(address) {
                        node.peers.spawn(async move {
                            its_node.search.greet(&its_node, address, is_to_seed).await;
                            lock(&its_node.search.0).greeting.remove(&address);
                        });
                    }
                }
            }
            sleep(SEARCH_EVERY).await;
        }
    }

    /// An empty disk only ever joins.
    async fn join(&self, node: &Node) {
        let began = Instant::now();
        for round in rand::random::<u16>().into().. {
            let mut seeds = in_turn(node.host.seeds.addresses(), round, SEEDS_PER_ROUND);
            seeds.extend(self.inviter());
            // No seed's name resolves, so a cluster may well be there.
            let is_blind = seeds.is_empty() && !node.host.mailbox.open().seeds.is_empty();
            let greetings = join_all(seeds.iter().map(|&address| self.greet(node, address, false))).await;
            let silent = Vec::from_iter(seeds.iter().zip(&greetings).filter(|it| it.1.is_none()).map(|it| *it.0));
            let found = Vec::from_iter(greetings.into_iter().flatten().filter_map(|it| Some((it.0.cluster?, it))));
            let newest = found.iter().reduce(|best, it| if it.0 > best.0 { it } else { best });
            if let Some((cluster, (stamp, hello))) = newest {
                let Some((_, (other, _))) = found.iter().find(|it| it.0.id != cluster.id) else {
                    lock(&node.peers.book).learn_from_others(hello.processes.iter().copied());
                    *lock(&node.host.first_voters) = hello.voters.clone();
                    node.peers.turn(Turn::Join(*cluster));
                    return tracing::info!("joining the cluster of {}", stamp.process.address);
                };
                if node.peers.is_time_to_warn("two clusters") {
                    let addresses = (stamp.process.address, other.process.address);
                    tracing::error!(
                        "the seeds {} and {} are of two clusters, so this gateway joins neither",
                        addresses.0,
                        addresses.1
                    );
                }
            } else if began.elapsed() > GREET_EVERY && !is_blind && node.peers.is_time_to_warn("no cluster") {
                let me = node.peers.me.address;
                tracing::warn!(
                    "no seed knows a cluster. If this is a new one, found it once: moorline cluster init {me} --secret-file FILE"
                );
                if !silent.is_empty() {
                    tracing::warn!(
                        "the seeds {silent:?} do not answer. They are stopped, have another keyring, or are of a \
                         cluster with a list. That kind cannot be joined: start a second cluster, and drain the first"
                    );
                }
            }
            sleep(SEARCH_EVERY).await;
        }
    }
}

fn in_turn<T: Copy>(all: Vec<T>, round: usize, count: usize) -> Vec<T> {
    all.iter().copied().cycle().skip(round * count % all.len().max(1)).take(count.min(all.len())).collect()
}
