//! Real endpoints and their event loops on a virtual clock, CPU and network.
//!
//! Everything happens on the caller's thread, in an order that the seed fixes. A worker runs only when its waker, a
//! datagram or its own deadline says so, so a lost wake-up is a stall here, as it would be in production.

mod cpu;
mod credentials;
mod datagram;
mod heap;
mod host;
mod network;
mod raw;
mod sockets;
mod threads;
mod worker;

pub use cpu::Costs;
pub use credentials::Credentials;
pub use datagram::{Datagram, Packet};
pub use heap::Heap;
pub use host::{Host, HostId};
pub use moorline_core::bottleneck::Bottleneck;
pub use network::Network;
pub use raw::{RawId, RawPeer, RawSetup};
pub(crate) use sockets::DATAGRAM_OVERHEAD;
pub use threads::Threads;

use host::Job;
use moorline_core::driver::EndpointSetup;
use moorline_core::{Endpoint, Instant, Micros};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sockets::Effects;
use std::borrow::BorrowMut;
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::task::Context;
use threads::{Request, Task, Thread};

/// A millisecond of virtual time.
pub const MS: Micros = 1_000;
/// A second of virtual time.
pub const SECOND: Micros = 1_000_000;

/// How threads and the kernel behave.
#[derive(Clone, Debug)]
pub struct Scheduling {
    /// Each step of a thread comes a random time of up to this after its last one, or after its wake-up.
    /// With 0, threads run at once, and a datagram ends even a pause.
    pub step_max: Micros,
    /// The most datagrams in one `receive`.
    pub batch_max: usize,
    /// The share of a server's short-header datagrams that go to a random partition.
    pub misrouted: f64,
}

impl Default for Scheduling {
    fn default() -> Self {
        Self { step_max: 10, batch_max: 32, misrouted: 0.0 }
    }
}

enum Event {
    Arrive(Datagram),
    Poll(usize),
}

/// Hosts, raw peers, the network between them, and the clock. `H` is a [`Host`], with whatever its user keeps beside it.
pub struct World<H = Host> {
    /// How threads and the kernel behave. It may be changed at any time.
    pub scheduling: Scheduling,
    /// By [`HostId`].
    pub hosts: Vec<H>,
    /// By [`RawId`].
    pub peers: Vec<RawPeer>,
    rng: StdRng,
    threads: Threads,
    agenda: BTreeMap<(Instant, u64), Event>,
    events: u64,
    tasks: Vec<Option<Task>>,
    /// `None` while it is in use.
    network: Option<Box<dyn Network>>,
    effects: Effects,
}

impl World {
    /// The delay of the network that a world starts with, which loses nothing.
    pub const ONE_WAY: Micros = 10 * MS;

    /// An empty world.
    pub fn new(seed: u64) -> Self {
        Self::empty(seed)
    }

    /// Starts a process on a new host. The world supplies the setup's `wakers` and `seed`.
    ///
    /// # Panics
    /// If the setup is invalid, or past 256 hosts.
    pub fn add_host(&mut self, mut setup: EndpointSetup) -> HostId {
        let id = self.next_host();
        setup.seed = self.rng.random();
        self.hosts.push(Host::new(&self.threads, id, setup));
        id
    }

    /// Kills a host's process if it is alive, and starts another. The host's fields are as for a new one.
    pub fn restart(&mut self, host: HostId, setup: EndpointSetup) {
        self.restart_with_clock_lag(host, setup, 0);
    }

    /// The same, with a clock that reads behind the world's from the start.
    pub fn restart_with_clock_lag(&mut self, host: HostId, mut setup: EndpointSetup, lag: Micros) {
        self.kill(host);
        setup.seed = self.rng.random();
        self[host] = Host::with_clock_lag(&self.threads, host, setup, lag);
    }
}

impl<H: BorrowMut<Host>> World<H> {
    /// An empty world for hosts of any type.
    pub fn empty(seed: u64) -> Self {
        let threads = Threads::default();
        threads.set_now(Instant(SECOND));
        Self {
            scheduling: Scheduling::default(),
            hosts: Vec::new(),
            peers: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
            threads,
            agenda: BTreeMap::new(),
            events: 0,
            tasks: Vec::new(),
            network: Some(Box::new(|_: Instant, _: &mut Datagram| Some(World::ONE_WAY))),
            effects: Effects::default(),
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

    /// How many events there have been so far: a measure of work.
    pub fn events(&self) -> u64 {
        self.events
    }

    /// The number that the next host will have.
    ///
    /// # Panics
    /// Past 256 hosts.
    pub fn next_host(&self) -> HostId {
        HostId(self.hosts.len().try_into().expect("at most 256 hosts"))
    }

    /// Replaces the network. Datagrams in flight still arrive.
    pub fn set_network(&mut self, network: impl Network + 'static) {
        self.network = Some(Box::new(network));
    }

    /// Delivers a datagram that no host sent, after `delay`.
    pub fn inject(&mut self, delay: Micros, datagram: Datagram) {
        self.schedule(self.now() + delay, Event::Arrive(datagram));
    }

    /// Ends a host's process without a packet. Its handlers see `EndpointStopped`.
    pub fn kill(&mut self, host: HostId) {
        self.host(host).workers.clear();
    }

    /// The endpoint of a host's latest process.
    pub fn endpoint(&self, host: HostId) -> &Endpoint {
        &self[host].borrow().endpoint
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
        let (end, mut network) = (self.now() + limit, self.network.take().expect("no run has panicked"));
        self.poll_peers(&mut *network);
        let mut has_time = true;
        while has_time && !is_done(self) {
            has_time = self.play_next(end, &mut *network);
        }
        self.network = Some(network);
        has_time
    }

    /// Sends what raw peers have been given to send, and has paused workers look at their mail.
    pub(crate) fn poll_peers(&mut self, network: &mut dyn Network) {
        (0..self.peers.len()).for_each(|peer| self.flush_peer(peer, network));
        if self.scheduling.step_max == 0 {
            let workers = self.hosts.iter_mut().flat_map(|host| &mut host.borrow_mut().workers);
            workers.for_each(|worker| worker.end_pause(self.threads.now()));
        }
    }

    /// Plays the next event. If there is none by `end`, it goes on to that time and returns false.
    pub(crate) fn play_next(&mut self, end: Instant, network: &mut dyn Network) -> bool {
        self.serve_requests();
        let steps = self.hosts.iter().zip(0..=u8::MAX).filter_map(|(host, id)| Some((host.borrow().next_step()?, id)));
        let ((step_at, worker), host) = steps.min_by_key(|&((at, _), _)| at).unwrap_or(((Instant::NEVER, 0), 0));
        let event_at = self.agenda.first_key_value().map_or(Instant::NEVER, |(&(at, _), _)| at);
        let at = step_at.min(event_at).max(self.now());
        self.threads.set_now(at.min(end));
        if at > end {
            return false;
        }
        match self.agenda.first_entry().filter(|_| event_at <= at).map(|entry| entry.remove()) {
            Some(Event::Arrive(datagram)) => self.arrive(datagram, network),
            Some(Event::Poll(task)) => self.poll(task),
            None => self.step(HostId(host), worker, network, None),
        }
        true
    }

    fn host(&mut self, host: HostId) -> &mut Host {
        self[host].borrow_mut()
    }

    fn schedule(&mut self, at: Instant, event: Event) {
        self.events += 1;
        self.agenda.insert((at, self.events), event);
    }

    /// Most steps come promptly, or a worker would seem busy with nothing to do.
    fn latency(&mut self) -> Micros {
        match self.scheduling.step_max {
            0 => 0,
            most if self.rng.random_ratio(1, 6) => self.rng.random_range(1..=most),
            most => self.rng.random_range(1..=most.min(4)),
        }
    }

    fn serve_requests(&mut self) {
        let now = self.now();
        for request in self.threads.take_requests() {
            let (delay, task) = match request {
                Request::Wake(Thread::Worker(host, worker)) => {
                    self.host(host).workers.get_mut(worker).into_iter().for_each(|worker| worker.notify(now));
                    continue;
                }
                Request::Wake(Thread::Task(task)) => (0, task),
                Request::Spawn(delay, task) => {
                    self.tasks.push(Some(task));
                    (delay, self.tasks.len() - 1)
                }
            };
            let at = now + delay + self.latency();
            self.schedule(at, Event::Poll(task));
        }
    }

    fn poll(&mut self, index: usize) {
        let waker = self.threads.waker(Thread::Task(index));
        self.tasks[index].take_if(|task| task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
    }

    fn arrive(&mut self, mut datagram: Datagram, network: &mut dyn Network) {
        let now = self.now();
        if !network.admit(now, &mut datagram) {
            return;
        }
        let mut hosts = self.hosts.iter_mut().map(H::borrow_mut).zip((0..=u8::MAX).map(HostId));
        let Some(((mut index, socket), host)) =
            hosts.find_map(|(host, id)| Some((host.socket_for(id, &datagram)?, host)))
        else {
            let Some(peer) = self.peers.iter().position(|peer| peer.listens_at(datagram.to)) else {
                return network.on_dropped(&datagram);
            };
            self.peers[peer].receive(now, datagram);
            return self.flush_peer(peer, network);
        };
        if host.is_server() && !datagram.is_long() && self.rng.random_bool(self.scheduling.misrouted) {
            index = self.rng.random_range(0..host.workers.len());
        }
        let worker = &mut host.workers[index];
        if let Some(refused) =
            worker.sockets.get(socket).and_then(|socket| socket.enqueue(datagram, host.socket_capacity))
        {
            network.on_dropped(&refused);
        }
        worker.poll_sockets(now);
        if self.scheduling.step_max == 0 {
            worker.end_pause(now);
        }
    }

    /// Plays a step of one worker now, or has its thread do `job` in place of that.
    pub fn step(&mut self, id: HostId, index: usize, network: &mut dyn Network, job: Option<Job<'_>>) {
        let (mut effects, latency) = (std::mem::take(&mut self.effects), self.latency());
        let host: &mut Host = self.hosts[usize::from(id.0)].borrow_mut();
        self.threads.set_running(Some((id, index)));
        let is_sound = host.step(index, &self.threads, &self.scheduling, &mut effects, job);
        self.threads.set_running(None);
        if host.slowdown > 1 && effects.handshake_work > 0 {
            network.on_slow_handshakes(id, index, effects.handshake_work);
        }
        assert!(is_sound, "partition {index} of {id:?} spins");
        host.workers[index].latency = latency;
        self.threads.begin_work(0);
        self.events += 1;
        if std::mem::take(&mut effects.has_changed_socket) {
            network.on_rebound(id);
        }
        std::mem::take(&mut effects.read).iter().for_each(|datagram| network.on_read(datagram));
        effects.dropped.drain(..).for_each(|datagram| network.on_dropped(&datagram));
        effects.sent.drain(..).for_each(|datagram| self.carry(datagram, network));
        self.effects = Effects { has_received: false, ..effects };
    }

    fn flush_peer(&mut self, peer: usize, network: &mut dyn Network) {
        for datagram in std::mem::take(&mut self.peers[peer].outbox) {
            self.carry(Datagram { sent: self.now(), ..datagram }, network);
        }
    }

    fn carry(&mut self, datagram: Datagram, network: &mut dyn Network) {
        let sent = datagram.sent;
        network.carry(sent, datagram, &mut |delay, copy| self.schedule(sent + delay, Event::Arrive(copy)));
    }
}

impl<H> Index<HostId> for World<H> {
    type Output = H;

    fn index(&self, id: HostId) -> &H {
        &self.hosts[usize::from(id.0)]
    }
}

impl<H> IndexMut<HostId> for World<H> {
    fn index_mut(&mut self, id: HostId) -> &mut H {
        &mut self.hosts[usize::from(id.0)]
    }
}
