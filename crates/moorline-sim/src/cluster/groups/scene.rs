//! A cluster behind one address, whose phones and game servers share rooms.

use super::gateway::{GameServer, Gateway};
use super::phone::Phone;
use super::record::{Journal, Record};
use crate::check::Verdict;
use crate::cluster::moves::FLEET;
use crate::cluster::{Site, Wires};
use crate::world::{Credentials, Datagram, HostId, MS, Network, SECOND};
use moorline_core::driver::EndpointSetup;
use moorline_core::{Dial, Instant, Metric, Micros};
use rand::Rng;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(6);
const TICK: Micros = 5 * MS;
/// The least delay between a phone and a gateway.
const ONE_WAY: Micros = 5 * MS;

/// Keeps each phone to one machine for as long as that is in the pool.
struct Balancer {
    pool: Vec<HostId>,
    flows: BTreeMap<HostId, HostId>,
    wires: Rc<RefCell<Wires>>,
    /// By sender and receiver.
    severed: Vec<(HostId, HostId)>,
}

impl Network for Balancer {
    fn carry(&mut self, now: Instant, mut datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        if let Some(phone) = HostId::owning(datagram.from.ip()).filter(|_| datagram.to == FLEET) {
            let known = self.flows.get(&phone).copied().filter(|it| self.pool.contains(it));
            let via = known.unwrap_or(self.pool[usize::from(phone.0) % self.pool.len()]);
            self.flows.insert(phone, via);
            datagram.via = Some(via);
        }
        let extra = if datagram.to == FLEET || datagram.from == FLEET { ONE_WAY } else { 0 };
        self.wires.carry(now, datagram, &mut |delay, copy| deliver(extra + delay, copy));
    }

    fn admit(&mut self, _now: Instant, datagram: &mut Datagram) -> bool {
        HostId::owning(datagram.from.ip()).zip(datagram.receiver()).is_none_or(|ends| !self.severed.contains(&ends))
    }
}

/// What a [`Scene`] begins with.
#[derive(Clone, Copy)]
pub struct Layout {
    /// How many gateways there are.
    pub gateways: u16,
    /// They are dealt out among so many zones.
    pub zones: u8,
    /// For each gateway.
    pub workers: usize,
    /// For each gateway.
    pub memory_budget: u64,
    /// For gateways and phones.
    pub idle_timeout: Duration,
}

impl Layout {
    /// One zone of gateways that have two workers, and memory to spare.
    pub fn new(gateways: u16) -> Self {
        Self { gateways, zones: 1, workers: 2, memory_budget: 1 << 30, idle_timeout: IDLE_TIMEOUT }
    }
}

/// Gateways, and phones that dial them.
pub struct Scene {
    /// Use [`Scene::run_for`] to let time pass.
    pub site: Site,
    /// The gateways' machines, whose numbers are their places here.
    pub gateways: Vec<HostId>,
    balancer: Rc<RefCell<Balancer>>,
    /// Of each live machine: its process's number, and that one's game server.
    processes: BTreeMap<HostId, (u64, GameServer)>,
    memory_budget: u64,
    idle_timeout: Duration,
    journal: Journal,
}

impl Scene {
    /// The gateways have just started.
    pub fn new(seed: u64, Layout { gateways, zones, workers, memory_budget, idle_timeout }: Layout) -> Self {
        let (mut site, journal) = (Site::new(seed), Journal::new(seed));
        site.workers = workers;
        let gateways = Vec::from_iter((0..gateways).map(|number| site.add(number)));
        site.machines.iter_mut().for_each(|machine| machine.zone = machine.number as u8 % zones);
        let balancer =
            Balancer { pool: gateways.clone(), flows: BTreeMap::new(), wires: site.wires.clone(), severed: Vec::new() };
        let balancer = Rc::new(RefCell::new(balancer));
        site.world.set_network(balancer.clone());
        let processes = BTreeMap::new();
        let mut scene = Self { site, gateways, balancer, processes, memory_budget, idle_timeout, journal };
        for host in scene.gateways.clone() {
            scene.restart(host);
        }
        scene
    }

    /// The plan, and what has come of it.
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.journal.open()
    }

    /// Has the balancer use those machines.
    pub fn set_pool(&self, pool: Vec<HostId>) {
        self.balancer.borrow_mut().pool = pool;
    }

    /// Cuts two machines apart, and drops even the datagrams that are on their way.
    pub fn sever(&self, one: HostId, other: HostId) {
        self.balancer.borrow_mut().severed.extend([(one, other), (other, one)]);
    }

    /// Undoes every [`Self::sever`].
    pub fn rejoin(&self) {
        self.balancer.borrow_mut().severed.clear();
    }

    /// Ends a machine's process without a packet. If it says that all is confirmed, it is held to that.
    pub fn kill(&mut self, host: HostId) {
        let process = self.processes.remove(&host).filter(|_| !self.site.cluster(host).has_confirmed_all());
        self.record().killed.extend(process.map(|(number, _)| number));
        self.record().is_killing = true;
        self.site.kill(host);
        self.record().is_killing = false;
    }

    /// Kills a machine's process, and starts another with an empty disk.
    pub fn restart(&mut self, host: HostId) {
        self.kill(host);
        let (journal, process) = (self.journal.clone(), self.record().moment());
        self.site.restart(host, |setup| {
            setup.server.as_mut().expect("it is a server").1 = Arc::new(Gateway { journal, host, process });
            setup.cluster.as_mut().expect("it is in a cluster").shared_addresses = vec![FLEET.ip()];
            setup.config.transport.idle_timeout = self.idle_timeout;
            setup.config.memory_budget = self.memory_budget;
        });
        self.processes.insert(host, (process, GameServer::default()));
        let orders = self.record().orders.clone();
        self.site.cluster(host).watch_entries(Arc::new(move |log, index, it| orders.note(log, index, it)));
    }

    pub(super) fn processes_of(&self, hosts: &[HostId]) -> Vec<u64> {
        hosts.iter().map(|host| self.processes[host].0).collect()
    }

    /// The machine that the balancer gives a phone's packets to.
    pub(super) fn way_in(&self, phone: HostId) -> Option<HostId> {
        self.balancer.borrow().flows.get(&phone).copied()
    }

    /// Adds a phone, which dials once.
    pub fn dial(&mut self) -> HostId {
        let mut setup = EndpointSetup::new(1);
        (setup.config.transport.idle_timeout, setup.config.transport.keep_alive) =
            (self.idle_timeout, Some(IDLE_TIMEOUT / 6));
        let host = self.site.world.add_host(setup);
        self.record().phone(host);
        let dial = Dial::new(Site::credentials().client().build().expect("it is sound"), FLEET, Credentials::NAME);
        self.site.world[host]
            .endpoint
            .dial(dial, Box::new(Phone::new(self.journal.clone(), host)))
            .expect("it is the first");
        host
    }

    /// The same, and the balancer gives it to that machine of the pool.
    pub fn dial_through(&mut self, gateway: HostId) -> HostId {
        let phone = self.dial();
        self.balancer.borrow_mut().flows.insert(phone, gateway);
        phone
    }

    /// A metric of the gateways' latest processes.
    pub fn count(&self, metric: Metric) -> u64 {
        self.gateways.iter().map(|&host| self.site.world[host].count(metric)).sum()
    }

    /// The plan has one log for each shard. That nothing is confirmed in another is judged by the messages' places.
    fn note_shards_logs(&self) {
        let mut record = self.record();
        let rooms = record.logs_begun.keys().chain(&record.plan.rooms);
        let logs = Vec::from_iter(rooms.map(|&room| (room, self.site.row(room).log)).filter(|&(_, log)| log != 0));
        record.note_logs(logs);
    }

    /// The live machines that have a copy of that group's log.
    pub fn copies(&self, name: u64) -> Vec<HostId> {
        let is_named = |host: &HostId| self.site.row(name).names(self.site.cluster(*host).id());
        self.processes.keys().copied().filter(is_named).collect()
    }

    /// Lets `span` pass, and returns the first rule that is broken.
    pub fn run_for(&mut self, span: Micros) -> Verdict {
        self.run_until(span, |_| false).map(drop)
    }

    /// Runs until `is_done`. False if `limit` passes first.
    pub fn run_until(&mut self, limit: Micros, is_done: impl Fn(&Self) -> bool) -> Result<bool, crate::Violation> {
        let end = self.site.world.now() + limit;
        while self.site.world.now() < end && !is_done(self) {
            self.run_game_servers();
            self.site.run_for(TICK.min(end - self.site.world.now()))?;
            self.record().violation.clone().map_or(Ok(()), Err)?;
            self.note_shards_logs();
        }
        Ok(is_done(self))
    }

    /// Links all gateways, and has every link fall that far behind, slowly enough that none ends.
    pub fn back_up_links(&mut self, backlog: Micros) -> Verdict {
        for step in (0..=backlog).step_by(100 * MS as usize) {
            self.site.wires.borrow_mut().backlog = step;
            for &from in &self.gateways {
                self.gateways.iter().for_each(|&to| _ = self.site.send(from, to, 0, 10));
            }
            self.run_for(300 * MS)?;
        }
        Ok(())
    }

    /// Those of machines that the balancer has dropped publish no more.
    fn run_game_servers(&mut self) {
        let record = &mut *self.journal.open();
        for (&host, (process, server)) in self.processes.iter_mut().filter(|(host, _)| !self.site.world[**host].paused)
        {
            server.note_outcomes(&self.site.world[host].endpoint, record);
            if !record.plan.is_quiet && self.balancer.borrow().pool.contains(&host) && record.rng.random_ratio(1, 15) {
                server.publish(&self.site.world[host].endpoint, *process, record);
            }
        }
    }

    /// Has everybody fall quiet, waits, and judges the whole record. Faults must have been mended.
    pub fn settle(&mut self) -> Verdict {
        self.record().plan.is_quiet = true;
        self.run_for(5 * SECOND)?;
        self.record().plan.targets.clear();
        self.run_for(SECOND)?;
        self.record().judge()
    }
}
