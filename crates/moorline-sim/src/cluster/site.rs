//! Gateways in a cluster, whose invariant is checked after every event.

use super::{Courier, Raft, Wires};
use crate::check::{Verdict, demand};
use crate::world::{Credentials, HostId, MS, SECOND, World};
use moorline_core::cluster::{Cluster, ClusterSetup, LinkError, Peer, Purpose, View};
use moorline_core::driver::EndpointSetup;
use moorline_core::keys::{Identity, Keyring};
use moorline_core::{Handler, Instant, Metric, Micros, StreamId, Turn};
use moorline_log::{RoomId, Row};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

/// The world is this old when the first machine starts, so that each clock can have an origin of its own.
const AGE: Micros = 1000 * SECOND;
/// How often the fast clocks are put forward.
const TICK: Micros = 5 * MS;

static CREDENTIALS: LazyLock<Credentials> = LazyLock::new(|| Credentials::generate(0));

/// What says who is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    /// The lowest numbers of a list.
    Judges,
    /// A simulated [`Raft`] group. Machines join it when they start, and lists mean nothing.
    Control,
}

/// A machine that runs one gateway. Its settings last through restarts.
pub struct Machine {
    /// The gateway's number.
    pub number: u16,
    /// What its next process tells the control.
    pub zone: u8,
    /// The thousandths by which its clock runs fast.
    pub haste: u64,
    /// The users in its latest process, of purposes 1 and 2.
    pub couriers: [Arc<Courier>; 2],
    /// Whether that process lives.
    pub is_alive: bool,
    list: HashMap<u16, SocketAddr>,
    keyring: Keyring,
}

/// A world of gateways.
pub struct Site {
    /// Its hosts are the machines, and then any others. Use [`Site::run_for`] to let time pass.
    pub world: World,
    /// By [`HostId`].
    pub machines: Vec<Machine>,
    /// Its network.
    pub wires: Rc<RefCell<Wires>>,
    /// How many workers each new process has.
    pub workers: usize,
    raft: Option<Raft>,
    watch: Watch,
    processes: u64,
}

/// What the invariant's check remembers.
#[derive(Default)]
struct Watch {
    views: Vec<Option<Arc<View>>>,
    ended: BTreeSet<Peer>,
    /// By machine.
    terms_ended: BTreeMap<HostId, u64>,
}

struct Echo;

impl Handler for Echo {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _fin: bool) -> usize {
        connection.send(stream, data).unwrap_or(data.len())
    }
}

fn view_of(world: &World, host: HostId) -> Option<Arc<View>> {
    world[host].endpoint.cluster()?.view(Instant(world.now().0 - world[host].clock_lag))
}

impl Watch {
    fn check(&mut self, world: &World, layer: Layer) -> Verdict {
        let mut has_changed = false;
        for (last, host) in self.views.iter_mut().zip((0..).map(HostId)) {
            let view = view_of(world, host);
            if view.as_ref().map(Arc::as_ptr) == last.as_ref().map(Arc::as_ptr) {
                continue;
            }
            let (before, own) = (last.as_ref().map(|it| it.own()), view.as_ref().map(|it| it.own()));
            if let Some(before) = before.filter(|_| before != own) {
                self.ended.insert(before);
                *self.terms_ended.entry(host).or_default() += 1;
            }
            demand!(own.is_none_or(|own| !self.ended.contains(&own)), "cluster term", "{own:?} has come back");
            (*last, has_changed) = (view, true);
        }
        let views = || self.views.iter().flatten().filter(|_| has_changed && layer == Layer::Judges);
        for (one, other) in views().flat_map(|one| views().map(move |other| (one, other))) {
            let (own, theirs, now) = (one.own(), other.own(), world.now());
            let are_distinct = own.gateway != theirs.gateway || Arc::ptr_eq(one, other);
            demand!(are_distinct, "two homes", "at {now:?} two gateways are in as number {}", own.gateway);
            let is_known = one.members().contains(&theirs);
            demand!(is_known, "two homes", "at {now:?} {theirs:?} is in, and not in the view of {own:?}");
        }
        Ok(())
    }
}

impl Site {
    /// A site with no machines, whose gateways have judges.
    pub fn new(seed: u64) -> Self {
        Self::on(Layer::Judges, seed)
    }

    /// A site with no machines.
    pub fn on(layer: Layer, seed: u64) -> Self {
        let (mut world, wires) = (World::new(seed), Rc::new(RefCell::new(Wires::new(seed))));
        world.set_network(wires.clone());
        world.run_for(AGE);
        let raft = (layer == Layer::Control).then(|| Raft::new(seed));
        Self { world, machines: Vec::new(), wires, workers: 1, raft, watch: Watch::default(), processes: 0 }
    }

    /// What says who is in.
    pub fn layer(&self) -> Layer {
        if self.raft.is_some() { Layer::Control } else { Layer::Judges }
    }

    /// Its control plane, which only [`Layer::Control`] has.
    pub fn raft(&self) -> &Raft {
        self.raft.as_ref().expect("the site has a control")
    }

    /// The same, to give it faults and an operator's commands.
    pub fn raft_mut(&mut self) -> &mut Raft {
        self.raft.as_mut().expect("the site has a control")
    }

    /// With a control: the committed row of that group's shard.
    pub fn row(&self, name: u64) -> &Row {
        let rows = &self.raft().plan().rows;
        &rows[usize::from(RoomId::Group(name).shard(rows.len() as u16))]
    }

    /// Ends the faults of its control plane, if it has one.
    pub fn mend_raft(&mut self) {
        self.raft.iter_mut().for_each(Raft::mend);
    }

    /// What the gateways present to players.
    pub fn credentials() -> &'static Credentials {
        &CREDENTIALS
    }

    /// The keyring that machines start with.
    pub fn first_keyring() -> Keyring {
        Keyring::single([7; 32])
    }

    /// Adds a machine, whose gateway is on no list and has none. It has a process, since every host has.
    pub fn add(&mut self, number: u16) -> HostId {
        let (couriers, keyring) = (self.couriers(), Self::first_keyring());
        self.machines.push(Machine {
            number,
            zone: 0,
            haste: 0,
            couriers,
            is_alive: true,
            list: HashMap::new(),
            keyring,
        });
        self.watch.views.push(None);
        let host = self.world.add_host(EndpointSetup::new(1));
        assert_eq!(usize::from(host.0) + 1, self.machines.len(), "machines come before other hosts");
        self.world[host].clock_lag = u64::from(number % 97) * AGE / 200 + AGE / 4;
        self.restart(host, |_| {});
        host
    }

    fn couriers(&mut self) -> [Arc<Courier>; 2] {
        self.processes += 1;
        [1, 2].map(|purpose| Arc::new(Courier::new(Purpose(purpose), 2 * self.processes + u64::from(purpose))))
    }

    /// Kills the machine's process if it has one, and starts another, which has only the list and the keyring.
    pub fn restart(&mut self, host: HostId, adjust: impl FnOnce(&mut EndpointSetup)) {
        let (couriers, mut setup) = (self.couriers(), EndpointSetup::new(self.workers));
        let machine = &mut self.machines[usize::from(host.0)];
        (setup.identity, setup.keyring) = (Identity::Numbered(machine.number), machine.keyring.clone());
        setup.server =
            Some((CREDENTIALS.server().build().expect("the key matches"), Arc::new(|_: &mut Turn<'_>| Echo)));
        setup.cluster.insert(Default::default()).users.extend(couriers.iter().map(|courier| courier.clone() as _));
        setup.config.retired_secret_grace = std::time::Duration::from_secs(3);
        adjust(&mut setup);
        if let Some((raft, cluster)) = self.raft.as_mut().zip(setup.cluster.as_mut()) {
            let lease = ClusterSetup::lease_for(setup.config.transport.idle_timeout);
            cluster.shards = raft.plan().rows.len() as u16;
            cluster.control = Some(raft.start(host, machine, lease.as_secs() as u32));
        }
        (machine.couriers, machine.is_alive) = (couriers, true);
        self.world.restart_with_clock_lag(host, setup, self.world[host].clock_lag);
        self.world[host].endpoint.set_siblings(machine.list.clone());
    }

    /// Ends the machine's process without a packet.
    pub fn kill(&mut self, host: HostId) {
        self.world.kill(host);
        self.machines[usize::from(host.0)].is_alive = false;
    }

    /// Gives a machine a list of these machines.
    pub fn set_list(&mut self, host: HostId, listed: &[HostId]) {
        if self.raft.is_some() {
            return;
        }
        let list = HashMap::from_iter(listed.iter().map(|&it| (self.machine(it).number, it.address())));
        self.world[host].endpoint.set_siblings(list.clone());
        self.machines[usize::from(host.0)].list = list;
    }

    /// Gives a machine a keyring.
    pub fn set_keyring(&mut self, host: HostId, keyring: &Keyring) {
        self.world[host].endpoint.set_keyring(keyring).expect("it can follow the last");
        self.machines[usize::from(host.0)].keyring = keyring.clone();
    }

    /// One of the machines.
    pub fn machine(&self, host: HostId) -> &Machine {
        &self.machines[usize::from(host.0)]
    }

    /// The cluster of a machine's latest process.
    pub fn cluster(&self, host: HostId) -> &Cluster {
        self.world[host].endpoint.cluster().expect("it is in a cluster")
    }

    /// Its view now, even if it is paused.
    pub fn view(&self, host: HostId) -> Option<Arc<View>> {
        view_of(&self.world, host)
    }

    /// Whether these machines are in, and are the only members of their views.
    pub fn are_the_cluster(&self, hosts: &[HostId]) -> bool {
        let peers = BTreeSet::from_iter(hosts.iter().filter_map(|&host| Some(self.view(host)?.own())));
        hosts.iter().all(|&host| self.view(host).is_some_and(|view| view.members().iter().eq(&peers)))
    }

    /// How many of a machine's terms have ended, in any of its processes.
    pub fn terms_ended(&self, host: HostId) -> u64 {
        self.watch.terms_ended.get(&host).copied().unwrap_or(0)
    }

    /// Has one of a machine's couriers send a message to another machine.
    pub fn send(&self, from: HostId, to: HostId, courier: usize, len: usize) -> Result<(), LinkError> {
        self.machine(from).couriers[courier].send(self.cluster(from), self.machine(to).number, len)
    }

    /// Lets `span` pass, and returns the first rule that is broken.
    pub fn run_for(&mut self, span: Micros) -> Verdict {
        self.run_until(span, |_| false).map(drop)
    }

    /// Runs until `is_done`, which is asked every few milliseconds. False if `limit` passes first.
    pub fn run_until(
        &mut self,
        limit: Micros,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, crate::Violation> {
        let end = self.world.now() + limit;
        while !is_done(self) {
            if self.world.now() >= end {
                return Ok(false);
            }
            self.tick(TICK.min(end - self.world.now()))?;
        }
        Ok(true)
    }

    fn tick(&mut self, span: Micros) -> Verdict {
        let (mut verdict, layer) = (Ok(()), self.layer());
        self.world.run_until(span, |world| {
            verdict = self.watch.check(world, layer);
            verdict.is_err()
        });
        verdict?;
        self.raft.iter_mut().for_each(|raft| raft.step(span, &self.world, &self.machines, &self.wires.borrow()));
        for (machine, host) in self.machines.iter().zip(&mut self.world.hosts) {
            host.clock_lag -= span * machine.haste / 1000;
            machine.couriers.iter().find_map(|courier| courier.diary().violation.clone()).map_or(Ok(()), Err)?;
            let faults = host.count(Metric::Panics) + host.count(Metric::AuditRepairs);
            demand!(faults == 0, "P4 panic", "gateway {} has panicked, or repaired a connection", machine.number);
        }
        Ok(())
    }
}
