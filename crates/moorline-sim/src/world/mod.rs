//! Real endpoints and partitions on a virtual clock and network.
//!
//! Everything happens on the caller's thread, in an order that the seed fixes. A partition runs only when its
//! waker, a datagram or its own deadline says so, so a lost wake-up is a stall here, as it would be in production.

mod bottleneck;
mod credentials;
mod host;
mod network;
mod threads;
mod worker;

pub use bottleneck::Bottleneck;
pub use credentials::Credentials;
pub use host::HostId;
pub use network::{Datagram, Network};
pub use threads::Threads;

use host::Host;
use moorline_core::{Endpoint, EndpointSetup, Instant, Micros, Outbox, Partition};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::task::Context;
use threads::{Request, Task, Thread};
use worker::{Next, Worker};

/// A millisecond of virtual time.
pub const MS: Micros = 1_000;
/// A second of virtual time.
pub const SECOND: Micros = 1_000_000;

const UNIX_START_S: u64 = 1_800_000_000;
/// Far more rounds than any backlog of mail or timers takes.
const FRUITLESS_ROUNDS_MAX: u32 = 2_000;

/// How threads and the kernel behave.
#[derive(Clone, Debug)]
pub struct Scheduling {
    /// Each step of a thread comes a random time of up to this after its last one, or after its wake-up.
    pub step_max: Micros,
    /// The most datagrams in one `receive`.
    pub batch_max: usize,
    /// How long a worker is busy with one newcomer's TLS.
    pub handshake_cost: Micros,
    /// The share of a server's short-header datagrams that go to a random partition.
    pub misrouted: f64,
}

impl Default for Scheduling {
    fn default() -> Self {
        Self { step_max: 10, batch_max: 32, handshake_cost: 100, misrouted: 0.0 }
    }
}

enum Event {
    Arrive(Datagram),
    Step { host: HostId, worker: usize, ticket: u64 },
    Poll(usize),
}

/// Hosts, the network between them, and the clock.
pub struct World {
    /// How threads and the kernel behave. It may be changed at any time.
    pub scheduling: Scheduling,
    rng: StdRng,
    threads: Threads,
    agenda: Agenda,
    hosts: Vec<Host>,
    tasks: Vec<Option<Task>>,
    network: Box<dyn Network>,
    out: Outbox,
}

#[derive(Default)]
struct Agenda {
    events: BTreeMap<(Instant, u64), Event>,
    added: u64,
}

impl Agenda {
    fn add(&mut self, at: Instant, event: Event) {
        self.added += 1;
        self.events.insert((at, self.added), event);
    }
}

impl World {
    /// The delay of the network that a world starts with, which loses nothing.
    pub const ONE_WAY: Micros = 10 * MS;

    /// An empty world.
    pub fn new(seed: u64) -> Self {
        let threads = Threads::default();
        threads.set_now(Instant(SECOND));
        Self {
            scheduling: Scheduling::default(),
            rng: StdRng::seed_from_u64(seed),
            threads,
            agenda: Agenda::default(),
            hosts: Vec::new(),
            tasks: Vec::new(),
            network: Box::new(|_: Instant, _: &mut Datagram| Some(Self::ONE_WAY)),
            out: Outbox::default(),
        }
    }

    /// The virtual time.
    pub fn now(&self) -> Instant {
        self.threads.now()
    }

    /// The clock and the application threads.
    pub fn threads(&self) -> &Threads {
        &self.threads
    }

    /// How many events have been scheduled so far: a measure of work.
    pub fn events(&self) -> u64 {
        self.agenda.added
    }

    /// Replaces the network. Datagrams in flight still arrive.
    pub fn set_network(&mut self, network: impl Network + 'static) {
        self.network = Box::new(network);
    }

    /// Delivers a datagram that no host sent, after `delay`.
    pub fn inject(&mut self, delay: Micros, datagram: Datagram) {
        self.agenda.add(self.now() + delay, Event::Arrive(datagram));
    }

    /// Starts a process on a new host. The world supplies the setup's `wakers` and `seed`.
    ///
    /// # Panics
    /// If the setup is invalid, or past 256 hosts.
    pub fn add_host(&mut self, setup: EndpointSetup) -> HostId {
        let id = HostId(self.hosts.len().try_into().expect("at most 256 hosts"));
        let host = self.boot(id, setup);
        self.hosts.push(host);
        self.resume(id);
        id
    }

    /// Ends a host's process without a packet. Its handlers see `EndpointStopped`.
    pub fn kill(&mut self, host: HostId) {
        self.host(host).workers.clear();
    }

    /// Kills a host's process if it is alive, and starts another.
    pub fn restart(&mut self, host: HostId, setup: EndpointSetup) {
        self.kill(host);
        *self.host(host) = self.boot(host, setup);
        self.resume(host);
    }

    /// Freezes a host's workers. Datagrams wait in their sockets.
    pub fn pause(&mut self, host: HostId) {
        self.host(host).is_paused = true;
    }

    /// Lets a host's workers run again.
    pub fn resume(&mut self, host: HostId) {
        self.host(host).is_paused = false;
        for worker in 0..self.host(host).workers.len() {
            self.schedule_step(host, worker, self.now());
        }
    }

    /// Changes the address that a host sends from when a route names none, until its next restart.
    pub fn set_default_ip(&mut self, host: HostId, ip: IpAddr) {
        self.host(host).default_ip = ip;
    }

    /// Puts a host's wall clock this far from the true time.
    pub fn set_wall_clock_error(&mut self, host: HostId, seconds: i64) {
        self.host(host).wall_clock_error_s = seconds;
    }

    /// The endpoint of a host's latest process.
    pub fn endpoint(&self, host: HostId) -> &Endpoint {
        &self.hosts[usize::from(host.0)].endpoint
    }

    /// Calls `visit` on the thread of each of a host's partitions, and sends what it puts in the outbox.
    /// This wakes them.
    pub fn visit_partitions(&mut self, host: HostId, mut visit: impl FnMut(&mut Partition, Instant, &mut Outbox)) {
        for worker in 0..self.host(host).workers.len() {
            let partition = &mut self.hosts[usize::from(host.0)].workers[worker].partition;
            self.threads.set_reading(self.threads.now());
            visit(partition, self.threads.now(), &mut self.out);
            self.flush(host, worker);
            self.wake_worker(host, worker);
        }
    }

    /// Lets `span` pass.
    ///
    /// # Panics
    /// If a worker spins: it goes round its loop again and again without sleeping, receiving or sending.
    pub fn run_for(&mut self, span: Micros) {
        self.run_until(span, |_| false);
    }

    /// Runs until `is_done`, which is asked after every event, but for `limit` at most. False if time ran out.
    ///
    /// # Panics
    /// As [`Self::run_for`].
    pub fn run_until(&mut self, limit: Micros, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now() + limit;
        while !is_done(self) {
            self.serve_requests();
            let Some(next) = self.agenda.events.first_entry().filter(|next| next.key().0 <= end) else {
                self.threads.set_now(end);
                return false;
            };
            self.threads.set_now(next.key().0);
            match next.remove() {
                Event::Arrive(datagram) => self.arrive(datagram),
                Event::Step { host, worker, ticket } => self.step(host, worker, ticket),
                Event::Poll(task) => self.poll(task),
            }
        }
        true
    }

    fn host(&mut self, host: HostId) -> &mut Host {
        &mut self.hosts[usize::from(host.0)]
    }

    fn boot(&mut self, id: HostId, mut setup: EndpointSetup) -> Host {
        setup.seed = self.rng.random();
        setup.wakers = (0..setup.partitions).map(|worker| self.threads.waker(Thread::Worker(id, worker))).collect();
        let is_server = setup.server.is_some();
        let (endpoint, partitions) = Endpoint::new(setup).expect("the setup is valid");
        let workers = partitions.into_iter().map(Worker::new).collect();
        Host { endpoint, workers, default_ip: id.address().ip(), is_server, is_paused: false, wall_clock_error_s: 0 }
    }

    fn soon_after(&mut self, moment: Instant) -> Instant {
        moment.max(self.now()) + self.rng.random_range(1..=self.scheduling.step_max.max(1))
    }

    fn schedule_step(&mut self, host: HostId, worker: usize, after: Instant) {
        let (at, ticket) = (self.soon_after(after), self.agenda.added + 1);
        self.host(host).workers[worker].ticket = ticket;
        if after != Instant::NEVER {
            self.agenda.add(at, Event::Step { host, worker, ticket });
        }
    }

    fn wake_worker(&mut self, host: HostId, worker: usize) {
        if self.host(host).workers.get_mut(worker).is_some_and(Worker::wake) {
            self.schedule_step(host, worker, self.now());
        }
    }

    fn serve_requests(&mut self) {
        for request in self.threads.take_requests() {
            let (delay, task) = match request {
                Request::Wake(Thread::Worker(host, worker)) => {
                    self.wake_worker(host, worker);
                    continue;
                }
                Request::Wake(Thread::Task(task)) => (0, task),
                Request::Spawn(delay, task) => {
                    self.tasks.push(Some(task));
                    (delay, self.tasks.len() - 1)
                }
            };
            let at = self.soon_after(self.now() + delay);
            self.agenda.add(at, Event::Poll(task));
        }
    }

    fn poll(&mut self, index: usize) {
        let waker = self.threads.waker(Thread::Task(index));
        self.tasks[index].take_if(|task| task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
    }

    fn arrive(&mut self, mut datagram: Datagram) {
        if !self.network.admit(self.threads.now(), &mut datagram) {
            return;
        }
        let Some(id) = datagram.receiver() else { return };
        let Some(host) = self.hosts.get_mut(usize::from(id.0)).filter(|host| !host.workers.is_empty()) else { return };
        let is_misrouted = host.is_server && !datagram.is_long() && self.rng.random_bool(self.scheduling.misrouted);
        let worker = if is_misrouted { self.rng.random_range(0..host.workers.len()) } else { host.steer(&datagram) };
        host.workers[worker].enqueue(self.threads.now(), datagram);
        self.wake_worker(id, worker);
    }

    fn step(&mut self, id: HostId, index: usize, ticket: u64) {
        let now = self.now();
        let host = &mut self.hosts[usize::from(id.0)];
        let Some(worker) = host.workers.get_mut(index).filter(|worker| worker.ticket == ticket) else { return };
        if host.is_paused {
            return;
        }
        if let Some(arrival) = worker.about_to_read() {
            self.network.on_read(id, now - arrival);
        }
        let unix_s = (UNIX_START_S + now.0 / SECOND).saturating_add_signed(host.wall_clock_error_s);
        self.threads.set_reading(worker.reading_at(now));
        let next = match worker.step(now, unix_s, &self.scheduling, &mut self.out) {
            Next::Step(work) => now + work,
            Next::SleepUntil(deadline) => deadline,
        };
        assert!(worker.fruitless_rounds < FRUITLESS_ROUNDS_MAX, "partition {index} of {id:?} spins");
        self.flush(id, index);
        self.schedule_step(id, index, next);
    }

    fn flush(&mut self, host: HostId, worker: usize) {
        let (now, default_ip, port) = (self.now(), self.host(host).default_ip, self.host(host).port_of(worker));
        for transmit in self.out.transmits() {
            let from = SocketAddr::new(transmit.route.local.unwrap_or(default_ip), port);
            for bytes in transmit.datagrams() {
                let datagram =
                    Datagram { ecn: transmit.ecn, ..Datagram::new(from, transmit.route.remote, bytes.into()) };
                self.network.carry(now, datagram, &mut |delay, copy| self.agenda.add(now + delay, Event::Arrive(copy)));
            }
        }
        self.out.clear();
    }
}
