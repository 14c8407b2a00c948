//! Gateways that each have a runtime with a paused clock, and are stepped in turn. To drop one is a power cut.

use super::net::Net;
use crate::disk::{Contents, Disk, FACTS, LOG};
use crate::mailbox::{Mailbox, Port};
use crate::node::Host;
use crate::operator::{Error, FIRST_NUMBER, Operator, Status};
use crate::provenance::Place;
use crate::transport::Rpc;
use crate::{Settings, Standing};
use moorline_core::Instant;
use moorline_core::cluster::{Control, ControlEvent, Expulsion};
use moorline_core::keys::{FleetKeys, Identity, Keyring};
use moorline_log::{Id, Plan, Report, State};
use redb::{Database, ReadableDatabase, ReadableTable};
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Waker;
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

const STEP_MS: u64 = 2;
const RENEW_EVERY_MS: u64 = 500;
/// As a machine's `sync_ms`, it fails every write.
pub const BROKEN: u64 = u64::MAX;
pub const LEASE_S: u32 = 20;
pub const SEEDS: &str = "gateways.test:4433";

pub fn keys(keyring: &Keyring) -> Arc<FleetKeys> {
    Arc::new(FleetKeys::new(keyring, &Identity::Numbered(0)))
}

pub fn empty_disk() -> Arc<Database> {
    Arc::new(Database::builder().create_with_backend(redb::backends::InMemoryBackend::new()).unwrap())
}

pub fn open(
    database: &Arc<Database>,
    sync_delay: impl Fn() -> Duration + Send + 'static,
) -> io::Result<(Disk, Contents)> {
    let database = database.clone();
    Disk::open(move || Ok(database.clone()), || Ok(()), sync_delay)
}

pub fn copy_disk(from: &Database, to: Arc<Database>) -> Arc<Database> {
    let (reading, writing) = (from.begin_read().unwrap(), to.begin_write().unwrap());
    writing.open_table(LOG).unwrap();
    for (name, value) in reading.open_table(FACTS).unwrap().iter().unwrap().flatten() {
        writing.open_table(FACTS).unwrap().insert(name.value(), value.value()).unwrap();
    }
    for (index, value) in reading.open_table(LOG).unwrap().iter().unwrap().flatten() {
        writing.open_table(LOG).unwrap().insert(index.value(), value.value()).unwrap();
    }
    writing.commit().unwrap();
    to
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

pub struct Machine {
    pub settings: Settings,
    /// In place of the address that it has.
    pub advertised: Option<SocketAddr>,
    pub keyring: Keyring,
    pub disk: Arc<Database>,
    /// Unless a test changes it, a disk is copied block by block, and every machine has one ID.
    pub place: Place,
    pub sync_ms: Arc<AtomicU64>,
    pub process: Option<Process>,
}

/// A control thread, and a stand-in for the workers.
pub struct Process {
    task: JoinHandle<io::Result<()>>,
    runtime: Runtime,
    pub mailbox: Arc<Mailbox>,
    pub plan: Option<Arc<Plan>>,
    pub expulsion: Option<Expulsion>,
    pub is_leaving: bool,
    is_finished: bool,
    /// When the latest renewal that came was asked for.
    pub renewed_ms: Option<u64>,
    paused_at: Option<u64>,
    /// When its recruits will have caught up.
    report_at: Option<u64>,
    /// The newest version that anybody had, at each asking.
    asked: BTreeMap<u64, u64>,
}

impl Process {
    pub fn id(&self) -> Option<Id> {
        self.mailbox.open().id
    }

    pub fn has_ended(&self) -> bool {
        self.task.is_finished()
    }

    fn port(&self) -> Option<Port> {
        Some(Port(self.id()?, self.mailbox.clone()))
    }

    fn report(&self) {
        let (Some(mut port), Some(plan)) = (self.port(), &self.plan) else { return };
        let rows = (0..).zip(&plan.rows).filter(|(_, row)| row.leader() == Some(port.0) && row.recruit.is_some());
        let ready = rows.map(|(shard, row)| (shard, row.epoch)).collect();
        port.report(Report {
            version: plan.version,
            ready,
            is_leaving: self.is_leaving,
            is_finished: self.is_finished,
            ..Report::default()
        });
    }
}

pub struct World {
    pub net: Net,
    pub machines: Vec<Machine>,
    pub keyring: Keyring,
    pub now_ms: u64,
    /// Every plan that any process was given.
    pub plans: BTreeMap<u64, Arc<Plan>>,
    /// The first and last version that listed each process.
    listed: HashMap<Id, (u64, u64)>,
    /// A test with two clusters has two orders.
    pub has_one_order: bool,
    /// How long a recruit takes.
    pub catch_up_ms: u64,
    addresses: u16,
    operator: Runtime,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let (machines, plans, listed) = Default::default();
        let (net, keyring, operator) = (Net::new(seed), Keyring::random(), runtime());
        Self {
            net,
            machines,
            keyring,
            now_ms: 0,
            plans,
            listed,
            has_one_order: true,
            catch_up_ms: 0,
            addresses: 0,
            operator,
        }
    }

    /// So many gateways in three zones, with no numbers of their own, once they have settled.
    pub fn cluster(count: usize) -> Self {
        let mut world = Self::new(0);
        world.grow(count);
        world
    }

    pub fn grow(&mut self, count: usize) {
        let is_new = self.machines.is_empty();
        (0..count).for_each(|_| _ = self.add());
        self.all().into_iter().rev().take(count).for_each(|it| self.start(it));
        if is_new {
            self.order(0, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await).unwrap();
        }
        self.settle(20_000);
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.machines.len()).collect()
    }

    fn new_address(&mut self) -> SocketAddr {
        self.addresses += 1;
        let [high, low] = self.addresses.to_be_bytes();
        ([10, 0, high, low], 4433).into()
    }

    pub fn address(&self, machine: usize) -> SocketAddr {
        self.machines[machine].settings.address
    }

    /// It has yet to be started.
    pub fn add(&mut self) -> usize {
        let (index, address) = (self.machines.len(), self.new_address());
        let (seeds, zone) = (vec![SEEDS.into()], format!("zone-{}", index % 3));
        let settings = Settings {
            state_dir: "".into(),
            seeds,
            zone,
            number: None,
            address,
            shared_addresses: Vec::new(),
            lease_s: LEASE_S,
        };
        let keyring = self.keyring.clone();
        self.machines.push(Machine {
            settings,
            advertised: None,
            keyring,
            disk: empty_disk(),
            place: Place { boot: index.to_string(), ..Place::default() },
            sync_ms: Arc::default(),
            process: None,
        });
        self.net.wires().names.entry(SEEDS.into()).or_default().push(address);
        index
    }

    pub fn move_to_new_address(&mut self, machine: usize) {
        let (old, new) = (self.address(machine), self.new_address());
        self.machines[machine].settings.address = new;
        self.net.wires().names.values_mut().flatten().filter(|it| **it == old).for_each(|it| *it = new);
    }

    /// Under the process that runs there.
    pub fn renumber(&mut self, machine: usize) {
        let old = self.address(machine);
        self.move_to_new_address(machine);
        self.net.wires().renumbered.insert(old, self.address(machine));
    }

    /// Of the entries on its disk.
    pub fn last_index(&self, machine: usize) -> Option<u64> {
        let log = self.machines[machine].disk.begin_read().unwrap().open_table(LOG).unwrap();
        log.last().unwrap().map(|it| it.0.value())
    }

    pub fn start(&mut self, machine: usize) {
        self.kill(machine);
        let Machine { settings, advertised, keyring, disk, place, sync_ms, process } = &mut self.machines[machine];
        let (runtime, mailbox, sync_ms) = (runtime(), Arc::<Mailbox>::default(), sync_ms.clone());
        let entered = runtime.enter();
        let sync_delay = move || match sync_ms.load(Relaxed) {
            BROKEN => std::panic::resume_unwind(Box::new("the disk's writer fails")),
            ms => Duration::from_millis(ms),
        };
        let disk = open(disk, sync_delay).unwrap();
        let rpc = Rpc::new(self.net.bind(settings.address), keys(keyring));
        let settings = Settings { address: advertised.unwrap_or(settings.address), ..settings.clone() };
        let task = tokio::spawn(Host::start(settings, rpc, disk, place.clone(), mailbox.clone()).unwrap());
        drop(entered);
        let (plan, expulsion, is_leaving, renewed_ms, paused_at, report_at, asked) = Default::default();
        *process = Some(Process {
            task,
            runtime,
            mailbox,
            plan,
            expulsion,
            is_leaving,
            is_finished: false,
            renewed_ms,
            paused_at,
            report_at,
            asked,
        });
    }

    pub fn kill(&mut self, machine: usize) {
        self.machines[machine].process = None;
    }

    pub fn wipe(&mut self, machine: usize) {
        self.kill(machine);
        self.machines[machine].disk = empty_disk();
    }

    pub fn process(&self, machine: usize) -> &Process {
        self.machines[machine].process.as_ref().expect("it runs")
    }

    fn process_mut(&mut self, machine: usize) -> &mut Process {
        self.machines[machine].process.as_mut().expect("it runs")
    }

    pub fn pause(&mut self, machine: usize) {
        let now = self.now_ms;
        self.process_mut(machine).paused_at.get_or_insert(now);
    }

    pub fn resume(&mut self, machine: usize) {
        let now = self.now_ms;
        let Some(process) = &mut self.machines[machine].process else { return };
        if let Some(since) = process.paused_at.take() {
            process.runtime.block_on(tokio::time::advance(Duration::from_millis(now - since)));
        }
    }

    pub fn begin_leaving(&mut self, machine: usize) {
        self.process_mut(machine).is_leaving = true;
        self.process(machine).report();
    }

    pub fn finish(&mut self, machine: usize) {
        self.process_mut(machine).is_finished = true;
        self.begin_leaving(machine);
    }

    pub fn leave(&mut self, machine: usize) {
        self.process(machine).port().into_iter().for_each(|mut port| port.leave());
    }

    pub fn cut(&self, these: &[usize], from: &[usize]) {
        self.cut_one_way(these, from);
        self.cut_one_way(from, these);
    }

    pub fn cut_one_way(&self, from: &[usize], to: &[usize]) {
        let pairs = from.iter().flat_map(|&a| to.iter().filter(move |&&b| a != b).map(move |&b| (a, b)));
        self.net.wires().cuts.extend(pairs.map(|(a, b)| (self.address(a), self.address(b))));
    }

    pub fn heal(&self) {
        self.net.wires().cuts.clear();
    }

    pub fn standing(&self, machine: usize) -> Standing {
        self.process(machine).mailbox.open().standing
    }

    pub fn id(&self, machine: usize) -> Id {
        self.process(machine).id().expect("it has a number")
    }

    pub fn running(&self) -> Vec<usize> {
        let runs = |it: &Process| !it.has_ended() && it.paused_at.is_none();
        self.all().into_iter().filter(|&it| self.machines[it].process.as_ref().is_some_and(runs)).collect()
    }

    pub fn leader(&self) -> usize {
        self.running().into_iter().find(|&it| self.standing(it).is_leader).expect("somebody leads")
    }

    /// The leader first.
    pub fn voters(&self) -> Vec<usize> {
        let mut voters = Vec::from_iter(self.running().into_iter().filter(|&it| self.standing(it).is_voter));
        voters.sort_by_key(|&it| !self.standing(it).is_leader);
        voters
    }

    pub fn others(&self, than: &[usize]) -> Vec<usize> {
        self.all().into_iter().filter(|it| !than.contains(it)).collect()
    }

    /// The newest that anybody has.
    pub fn plan(&self) -> &Plan {
        self.plans.values().next_back().expect("there is a plan")
    }

    pub fn state_of(&self, id: Id) -> Option<State> {
        Some(self.plan().member(id)?.state)
    }

    pub fn logs(&self) -> Vec<u64> {
        self.plan().rows.iter().map(|row| row.log).collect()
    }

    pub fn status(&mut self, machine: usize) -> Status {
        self.order(machine, async |it| it.status().await).unwrap()
    }

    fn identity(&self, machine: usize) -> Option<crate::node::Identity> {
        let facts = self.machines[machine].disk.begin_read().unwrap().open_table(FACTS).unwrap();
        facts.get("identity").unwrap().map(|it| postcard::from_bytes(it.value()).unwrap())
    }

    /// Of the cluster that the machine's disk is in.
    pub fn cluster_id(&self, machine: usize) -> u64 {
        self.identity(machine).and_then(|it| it.cluster).map_or(0, |it| it.id)
    }

    pub fn disk_id(&self, machine: usize) -> u64 {
        self.identity(machine).expect("it has joined").disk
    }

    pub fn remove(&mut self, machine: usize, number: u16) -> Result<(), Error> {
        let cluster = self.cluster_id(machine);
        self.order(machine, async move |it| it.remove(cluster, number).await)
    }

    pub fn recover(&mut self, machine: usize, lost: Vec<u16>) -> Result<Status, Error> {
        let cluster = self.cluster_id(machine);
        self.order(machine, async move |it| it.recover(cluster, &lost).await)
    }

    pub fn begin_order<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        machine: usize,
        order: impl FnOnce(Operator) -> F,
    ) -> JoinHandle<T> {
        let address = self.new_address();
        let _entered = self.operator.enter();
        let rpc = Rpc::new(self.net.bind(address), keys(&self.keyring));
        tokio::spawn(order(Operator { rpc, gateway: self.address(machine) }))
    }

    pub fn finish_order<T>(&mut self, order: JoinHandle<T>) -> T {
        self.until(30_000, "the operator's call returns", |_| order.is_finished());
        self.operator.block_on(order).unwrap()
    }

    pub fn order<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        machine: usize,
        order: impl FnOnce(Operator) -> F,
    ) -> T {
        let order = self.begin_order(machine, order);
        self.finish_order(order)
    }

    pub fn run(&mut self, ms: u64) {
        (0..ms / STEP_MS).for_each(|_| self.step());
    }

    /// Returns how many milliseconds it took.
    #[track_caller]
    pub fn until(&mut self, limit_ms: u64, what: &str, holds: impl Fn(&Self) -> bool) -> u64 {
        let began = self.now_ms;
        while !holds(self) {
            assert!(self.now_ms < began + limit_ms, "not within {limit_ms} ms: {what}\n{}", self.describe());
            self.step();
        }
        self.now_ms - began
    }

    fn describe(&self) -> String {
        let line = |it: usize| {
            let (process, standing) = (self.process(it), self.standing(it));
            let state = process.id().and_then(|id| Some(self.plans.values().next_back()?.member(id)?.state));
            format!(
                "{it}: {:?} {state:?} at {:?} {standing:?}\n",
                process.id(),
                process.plan.as_ref().map(|it| it.version)
            )
        };
        self.running().into_iter().map(line).collect()
    }

    /// Until exactly the running processes are up and have the newest plan, its shards are whole, and enough vote.
    #[track_caller]
    pub fn settle(&mut self, limit_ms: u64) -> u64 {
        self.until(limit_ms, "the cluster settles", |world| {
            let (running, Some(plan)) = (world.running(), world.plans.values().next_back()) else { return false };
            let voters = [5, 3, 1].into_iter().find(|&it| it <= running.len()).unwrap_or(1);
            let is_in = |&it: &usize| {
                let (process, standing) = (world.process(it), world.standing(it));
                process.id().is_some_and(|id| world.state_of(id) == Some(State::Up))
                    && process.plan.as_ref().is_some_and(|it| it.version == plan.version)
                    && standing.has_leader
            };
            let is_up = |id: &Id| world.state_of(*id) == Some(State::Up);
            let is_whole = |row: &moorline_log::Row| {
                row.recruit.is_none() && row.copies.len() == running.len().min(3) && row.copies.iter().all(is_up)
            };
            running.iter().all(is_in)
                && world.voters().len() >= voters
                && running.iter().any(|&it| world.standing(it).is_leader)
                && plan.members.values().filter(|it| it.state == State::Up).count() == running.len()
                && plan.rows.iter().all(|row| row.is_stranded || is_whole(row))
        })
    }

    fn step(&mut self) {
        let sleep = || async { tokio::time::sleep(Duration::from_millis(STEP_MS)).await };
        self.now_ms += STEP_MS;
        self.net.advance(STEP_MS);
        self.operator.block_on(sleep());
        for machine in self.running() {
            self.process(machine).runtime.block_on(sleep());
            self.work(machine);
        }
    }

    fn work(&mut self, machine: usize) {
        let Some(mut port) = self.process(machine).port() else { return };
        let (now, newest) = (self.now_ms, self.plans.keys().next_back().copied().unwrap_or(0));
        if now % RENEW_EVERY_MS == 0 {
            self.process_mut(machine).asked.insert(now, newest);
            port.renew(Instant(now));
        }
        while let Some(event) = port.poll(Waker::noop()) {
            let (has_one_order, caught_up_at) = (self.has_one_order, now + self.catch_up_ms);
            let process = self.process_mut(machine);
            let version = process.plan.as_ref().map_or(0, |it| it.version);
            match event {
                ControlEvent::Plan(plan) => {
                    assert!(plan.version > version, "plans come in order");
                    process.plan = Some(plan.clone());
                    process.report_at.get_or_insert(caught_up_at);
                    if has_one_order {
                        self.check(&plan);
                    }
                    self.plans.entry(plan.version).or_insert(plan);
                }
                ControlEvent::Renewed(Instant(asked)) => {
                    assert!(version >= process.asked[&asked] || !has_one_order, "a renewal follows a current plan");
                    process.renewed_ms = Some(asked);
                }
                ControlEvent::Expelled(why) => process.expulsion = Some(why),
            }
        }
        if self.process_mut(machine).report_at.take_if(|at| *at <= now).is_some() {
            self.process(machine).report();
        }
    }

    fn check(&mut self, plan: &Plan) {
        if let Some(known) = self.plans.get(&plan.version) {
            return assert!(**known == *plan, "two plans have version {}", plan.version);
        }
        for member in plan.members.values() {
            let (first, last) = self.listed.entry(member.id).or_insert((plan.version, plan.version));
            (*first, *last) = (plan.version.min(*first), plan.version.max(*last));
            // A recovery may begin from a roster that lacks the last admissions.
            let between = self.plans.range(*first..=*last).filter(|it| it.0 >> 40 == plan.version >> 40);
            assert!(between.into_iter().all(|it| it.1.member(member.id).is_some()), "{:?} has returned", member.id);
        }
        let Some((_, before)) = self.plans.range(..plan.version).next_back() else { return };
        for (old, new) in before.rows.iter().zip(&plan.rows).filter(|_| before.version >> 40 == plan.version >> 40) {
            assert!(new.epoch > before.version || old == new, "a committed row was lost");
        }
    }
}
