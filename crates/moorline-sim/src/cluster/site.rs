//! Gateways in a cluster, beside a simulated control.

use super::{Courier, Raft, Wires};
use crate::check::{Verdict, demand};
use crate::world::{Credentials, HostId, MS, SECOND, World};
use moorline_core::cluster::{Cluster, ClusterSetup, LinkError, Purpose, View};
use moorline_core::driver::EndpointSetup;
use moorline_core::keys::{Identity, Keyring};
use moorline_core::{Handler, Metric, Micros, StreamId, Turn};
use moorline_log::{RoomId, Row};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

/// The world is this old when the first machine starts, so that each clock can have an origin of its own.
const AGE: Micros = 1000 * SECOND;
/// How often the fast clocks are put forward.
const TICK: Micros = 5 * MS;

static CREDENTIALS: LazyLock<Credentials> = LazyLock::new(|| Credentials::generate(0));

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
    /// Whether its gateway was in at the last look, and how often it has ceased to be.
    departures: (bool, u64),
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
    raft: Raft,
    processes: u64,
}

struct Echo;

impl Handler for Echo {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _fin: bool) -> usize {
        connection.send(stream, data).unwrap_or(data.len())
    }
}

impl Site {
    /// A site with no machines.
    pub fn new(seed: u64) -> Self {
        let (mut world, wires) = (World::new(seed), Rc::new(RefCell::new(Wires::new(seed))));
        world.set_network(wires.clone());
        world.run_for(AGE);
        Self { world, machines: Vec::new(), wires, workers: 1, raft: Raft::new(seed), processes: 0 }
    }

    /// Its control plane.
    pub fn raft(&self) -> &Raft {
        &self.raft
    }

    /// The same, to give it faults and an operator's commands.
    pub fn raft_mut(&mut self) -> &mut Raft {
        &mut self.raft
    }

    /// The committed row of that group's shard.
    pub fn row(&self, name: u64) -> &Row {
        let rows = &self.raft().plan().rows;
        &rows[usize::from(RoomId::Group(name).shard(rows.len() as u16))]
    }

    /// Ends the faults of its control plane.
    pub fn mend_raft(&mut self) {
        self.raft.mend();
    }

    /// What the gateways present to players.
    pub fn credentials() -> &'static Credentials {
        &CREDENTIALS
    }

    /// The keyring that machines start with.
    pub fn first_keyring() -> Keyring {
        Keyring::single([7; 32])
    }

    /// Adds a machine. It has a process, since every host has.
    pub fn add(&mut self, number: u16) -> HostId {
        let (couriers, keyring) = (self.couriers(), Self::first_keyring());
        self.machines.push(Machine {
            number,
            zone: 0,
            haste: 0,
            couriers,
            is_alive: true,
            departures: (false, 0),
            keyring,
        });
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

    /// Kills the machine's process if it has one, and starts another, which has only the disk and the keyring.
    pub fn restart(&mut self, host: HostId, adjust: impl FnOnce(&mut EndpointSetup)) {
        let (couriers, mut setup) = (self.couriers(), EndpointSetup::new(self.workers));
        let machine = &mut self.machines[usize::from(host.0)];
        (setup.identity, setup.keyring) = (Identity::Numbered(machine.number), machine.keyring.clone());
        setup.server =
            Some((CREDENTIALS.server().build().expect("the key matches"), Arc::new(|_: &mut Turn<'_>| Echo)));
        setup.cluster.insert(Default::default()).users.extend(couriers.iter().map(|courier| courier.clone() as _));
        setup.config.retired_secret_grace = std::time::Duration::from_secs(3);
        adjust(&mut setup);
        if let Some(cluster) = &mut setup.cluster {
            let lease = ClusterSetup::lease_for(setup.config.transport.idle_timeout);
            cluster.control = Some(self.raft.start(host, machine, lease.as_secs() as u32));
        }
        (machine.couriers, machine.is_alive) = (couriers, true);
        self.world.restart_with_clock_lag(host, setup, self.world[host].clock_lag);
    }

    /// Ends the machine's process without a packet.
    pub fn kill(&mut self, host: HostId) {
        self.world.kill(host);
        self.machines[usize::from(host.0)].is_alive = false;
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
        self.world[host].endpoint.cluster()?.view()
    }

    /// Whether these machines are in, and are the only members of their views.
    pub fn are_the_cluster(&self, hosts: &[HostId]) -> bool {
        let peers =
            BTreeSet::from_iter(hosts.iter().filter_map(|&host| self.view(host).map(|_| self.cluster(host).id())));
        hosts.iter().all(|&host| self.view(host).is_some_and(|view| view.members().iter().eq(&peers)))
    }

    /// How often a machine's gateway has been in and then not, in any of its processes.
    pub(super) fn departures(&self, host: HostId) -> u64 {
        self.machine(host).departures.1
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
            let span = TICK.min(end - self.world.now());
            self.world.run_for(span);
            self.tick(span)?;
        }
        Ok(true)
    }

    /// The same, but it stops at the very event after which `is_done`, before control has seen it.
    pub fn run_to_event(
        &mut self,
        limit: Micros,
        mut is_done: impl FnMut(&World) -> bool,
    ) -> Result<bool, crate::Violation> {
        let end = self.world.now() + limit;
        while self.world.now() < end {
            let span = TICK.min(end - self.world.now());
            if self.world.run_until(span, &mut is_done) {
                return Ok(true);
            }
            self.tick(span)?;
        }
        Ok(false)
    }

    /// Stops at the instant at which that gateway has sealed so many records in all, and holds none of them back.
    pub fn run_to_release(&mut self, limit: Micros, source: HostId, records: u64) -> Result<bool, crate::Violation> {
        let cluster = self.cluster(source).clone();
        let has_sealed = |world: &World| world[source].count(Metric::ClusterMovesSent) >= records;
        self.run_to_event(limit, |world| has_sealed(world) && !cluster.holds_records())
    }

    /// All but the world follows it by `span`.
    fn tick(&mut self, span: Micros) -> Verdict {
        self.raft.step(span, &self.world, &self.machines, &self.wires.borrow());
        for (machine, host) in self.machines.iter_mut().zip(&mut self.world.hosts) {
            let (is_in, (was_in, count)) =
                (host.endpoint.cluster().and_then(Cluster::view).is_some(), machine.departures);
            machine.departures = (is_in, count + u64::from(was_in && !is_in));
            host.clock_lag -= span * machine.haste / 1000;
            machine.couriers.iter().find_map(|courier| courier.diary().violation.clone()).map_or(Ok(()), Err)?;
            let faults = host.count(Metric::Panics) + host.count(Metric::AuditRepairs);
            demand!(faults == 0, "P4 panic", "gateway {} has panicked, or repaired a connection", machine.number);
        }
        Ok(())
    }
}
