//! A machine with one endpoint on it.

use super::cpu::StepClock;
use super::sockets::{Effects, Socket, Sockets, StepIo};
use super::threads::Thread;
use super::worker::Worker;
use super::{Costs, Datagram, Heap, Scheduling, Threads};
use moorline_core::driver::{self, Clock, Datapath, EndpointSetup, Partition, SendStealing, SocketId};
use moorline_core::{Endpoint, Instant, Metric, Micros};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// Something that a worker's thread does between two steps.
pub type Job<'a> = &'a mut dyn FnMut(&mut driver::Worker, &mut dyn Datapath, &mut dyn Clock);

/// A machine, numbered in the order of their starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId(pub u8);

impl HostId {
    /// A server's port. A client has a socket for each partition, on the ports from this one up.
    pub const PORT: u16 = 4000;
    /// How many ports a client uses.
    pub const PORTS: u16 = Sockets::PORTS;
    /// How many subnets a host has.
    pub const SUBNETS: u16 = 64 << 8;
    const PREFIX: u8 = 10;

    /// Its first address, which it sends from unless a route names another.
    pub fn address(self) -> SocketAddr {
        SocketAddr::new(self.ip(0, 1), Self::PORT)
    }

    /// One of its addresses. Those of host `n`'s first 256 subnets are `10.n.subnet.number`.
    pub fn ip(self, subnet: u16, number: u8) -> IpAddr {
        let [high, low] = subnet.to_be_bytes();
        Ipv4Addr::new(Self::PREFIX + high, self.0, low, number).into()
    }

    /// The host, subnet and number of an address from [`Self::ip`].
    pub fn parse(ip: IpAddr) -> Option<(Self, u16, u8)> {
        let IpAddr::V4(ip) = ip else { return None };
        let [first, host, low, number] = ip.octets();
        let subnet = u16::from_be_bytes([first.checked_sub(Self::PREFIX)?, low]);
        (subnet < Self::SUBNETS).then_some((Self(host), subnet, number))
    }

    /// The host that owns an address.
    pub fn owning(ip: IpAddr) -> Option<Self> {
        Self::parse(ip).map(|(host, ..)| host)
    }
}

/// A machine and its process. Its fields may be changed at any time.
pub struct Host {
    /// Changing it is a NAT's rebinding: the old address goes dead, and the endpoint is not told.
    pub address: SocketAddr,
    /// Where it listens as well, such as a preferred address.
    pub other_address: Option<SocketAddr>,
    /// Whether it also listens at every address that [`HostId::ip`] gives it.
    pub owns_subnets: bool,
    /// Whether it learns which of its addresses a datagram came to.
    pub sees_local_address: bool,
    /// Whether it may send to an IPv6 address. The network must then translate its own, which is IPv4.
    pub has_ipv6: bool,
    /// Its latest process.
    pub endpoint: Endpoint,
    /// While this is set its threads stand still, and datagrams wait in its sockets.
    pub paused: bool,
    /// What its work costs. Where that is nothing there is no load to measure, and a test may set one.
    pub costs: Costs,
    /// All work takes this many times as long, as under a CPU quota.
    pub slowdown: u64,
    /// The bytes that each socket holds, as Linux counts them.
    pub socket_capacity: usize,
    /// Its interface takes this long over each datagram, which has room in its socket until then.
    pub send_interval: Micros,
    /// Machines on its own subnet that are off.
    pub dead_neighbours: Vec<IpAddr>,
    /// Its link refuses a larger datagram.
    pub datagram_size_max: usize,
    /// It drops a transmit of more bytes than this, as a firewall or a driver that knows no GSO does.
    pub transmit_size_max: usize,
    /// Whether it says so, with EPERM.
    pub reports_drops: bool,
    /// The least time between one partition's handshakes, whatever time it has to spare.
    pub handshake_interval: Micros,
    /// The wall clock when the monotonic one was 0.
    pub unix_origin_s: u64,
    /// How far its monotonic clock reads behind the world's.
    pub clock_lag: Micros,
    /// The partition that gets every datagram, in place of the one that steering names.
    pub steer_to: Option<usize>,
    /// How many times its workers have come to rest.
    pub rounds: u64,
    /// How many times a worker has gone over to a new socket.
    pub rebinds: u64,
    /// Once this is set, it follows what the steps of its one worker allocate and free.
    pub heap: Option<Heap>,
    is_server: bool,
    /// Empty while the process is dead.
    pub(super) workers: Vec<Worker>,
}

impl Host {
    /// The true wall clock when the world's was 0.
    pub const UNIX_ORIGIN_S: u64 = 1_800_000_000;

    /// Starts a process on the host that has, or will have, this `id`. The world supplies the setup's `wakers`.
    ///
    /// # Panics
    /// If the setup is invalid.
    pub fn new(threads: &Threads, id: HostId, setup: EndpointSetup) -> Self {
        Self::with_clock_lag(threads, id, setup, 0)
    }

    pub(super) fn with_clock_lag(threads: &Threads, id: HostId, mut setup: EndpointSetup, clock_lag: Micros) -> Self {
        let (is_server, count, now) = (setup.server.is_some(), setup.partitions, threads.now());
        setup.wakers = (0..count).map(|worker| threads.waker(Thread::Worker(id, worker))).collect();
        let (endpoint, partitions) = Endpoint::new(setup).expect("the setup is valid");
        let mut stealing = SendStealing::among(count).filter(|_| is_server && count > 1);
        let start = |(index, partition)| {
            let event_loop =
                driver::Worker::new(partition, Instant(now.0 - clock_lag)).with_send_stealing(stealing.next());
            Worker::new(event_loop, Sockets::new(is_server, index, count), now)
        };
        Self {
            address: id.address(),
            other_address: None,
            owns_subnets: true,
            sees_local_address: true,
            has_ipv6: false,
            endpoint,
            paused: false,
            costs: Costs::FREE,
            slowdown: 1,
            socket_capacity: 8 << 20,
            send_interval: 0,
            dead_neighbours: Vec::new(),
            datagram_size_max: usize::MAX,
            transmit_size_max: usize::MAX,
            reports_drops: false,
            handshake_interval: 0,
            unix_origin_s: Self::UNIX_ORIGIN_S,
            clock_lag,
            steer_to: None,
            rounds: 0,
            rebinds: 0,
            heap: None,
            is_server,
            workers: partitions.into_iter().enumerate().map(start).collect(),
        }
    }

    /// A metric's total over its partitions.
    pub fn count(&self, metric: Metric) -> u64 {
        self.endpoint.total(metric)
    }

    /// One of its partitions, between steps.
    pub fn partition(&mut self, index: usize) -> &mut Partition {
        self.workers[index].event_loop().partition_mut()
    }

    /// All of them, unless the process is dead.
    pub fn partitions(&mut self) -> impl Iterator<Item = &mut Partition> {
        self.workers.iter_mut().map(|worker| worker.event_loop().partition_mut())
    }

    /// Changes each worker's options, and wakes it.
    pub fn configure_workers(&mut self, now: Instant, mut configure: impl FnMut(driver::Worker) -> driver::Worker) {
        for worker in &mut self.workers {
            worker.event_loop = worker.event_loop.take().map(&mut configure);
            worker.end_sleep(now);
        }
    }

    /// Gives each of a client's workers a socket with a new port, as `Client::rebind` does.
    pub fn rebind(&mut self, now: Instant) {
        for worker in self.workers.iter_mut().filter(|worker| worker.sockets.replacement.is_none()) {
            worker.sockets.replacement = worker.sockets.bind_any_port().ok();
            worker.end_sleep(now);
        }
    }

    /// The same with a socket at another `address`. The old sockets keep theirs for as long as they are open.
    pub fn rebind_to(&mut self, now: Instant, address: SocketAddr) {
        let old = std::mem::replace(&mut self.address, address).ip();
        for (port, worker) in (0..).zip(&mut self.workers) {
            worker.sockets.open.iter_mut().for_each(|socket| _ = socket.ip.get_or_insert(old));
            worker.sockets.replacement = Some(worker.sockets.bind(port));
            worker.end_sleep(now);
        }
    }

    /// Takes the datagrams that wait in its sockets.
    pub fn take_unread(&mut self) -> Vec<Datagram> {
        self.workers.iter_mut().flat_map(|worker| &mut worker.sockets.open).flat_map(Socket::take_all).collect()
    }

    /// How many sockets its workers have open.
    pub fn sockets(&self) -> usize {
        self.workers.iter().map(|worker| worker.sockets.open.len()).sum()
    }

    pub(super) fn is_server(&self) -> bool {
        self.is_server
    }

    /// The worker and socket to which the kernel gives a datagram, if it is for this host, whose number is `id`.
    pub(super) fn socket_for(&self, id: HostId, datagram: &Datagram) -> Option<(usize, SocketId)> {
        let (ip, is_other) = (datagram.to.ip(), self.other_address == Some(datagram.to));
        let is_ours = match datagram.via {
            Some(via) => via == id,
            None => is_other || ip == self.address.ip() || self.owns_subnets && HostId::owning(ip) == Some(id),
        };
        let port = if is_other { 0 } else { datagram.to.port().wrapping_sub(self.address.port()) };
        if self.is_server {
            let (id_start, socket) =
                if datagram.is_long() { (6, SocketId::HANDSHAKE) } else { (1, SocketId::ESTABLISHED) };
            let steer = |id| self.endpoint.steering().partition_of(id);
            let worker =
                || self.steer_to.unwrap_or_else(|| datagram.bytes.get(id_start..id_start + 8).map_or(0, steer));
            return (is_ours && port == 0 && !self.workers.is_empty()).then(|| (worker(), socket));
        }
        let mut sockets = (0..).zip(&self.workers).flat_map(|(at, it)| it.sockets.open.iter().map(move |it| (at, it)));
        let found = sockets.find(|(_, socket)| socket.port == port && socket.ip.map_or(is_ours, |own| own == ip));
        found.map(|(worker, socket)| (worker, socket.id))
    }

    /// When a worker's next step is, and which worker's.
    pub(super) fn next_step(&self) -> Option<(Instant, usize)> {
        self.workers.iter().filter(|_| !self.paused).map(|worker| worker.due(self.clock_lag)).zip(0..).min()
    }

    /// Runs `job` in place of the loop's own step, if there is one. Returns false if the worker spins.
    pub(super) fn step(
        &mut self,
        index: usize,
        threads: &Threads,
        scheduling: &Scheduling,
        effects: &mut Effects,
        job: Option<Job<'_>>,
    ) -> bool {
        let worker = &mut self.workers[index];
        threads.begin_work(self.slowdown);
        let mut io = StepIo {
            sockets: &mut worker.sockets,
            effects,
            threads,
            costs: self.costs,
            address: self.address,
            sees_local_address: self.sees_local_address,
            has_ipv6: self.has_ipv6,
            send_interval: self.send_interval,
            dead_neighbours: &self.dead_neighbours,
            transmit_size_max: self.transmit_size_max,
            reports_drops: self.reports_drops,
            datagram_size_max: self.datagram_size_max,
            batch_max: scheduling.batch_max,
        };
        let mut clock = StepClock {
            threads,
            endpoint: &self.endpoint,
            partition: index,
            handshake_ns: self.costs.handshake_ns,
            connections: self.endpoint.metrics(index).get(Metric::Connections),
            new_connections: 0,
            lag: self.clock_lag,
            unix_origin_s: self.unix_origin_s,
        };
        let event_loop = worker.event_loop.as_mut().expect("it is put back at once");
        event_loop.imposed.handshake_interval = self.handshake_interval;
        event_loop.imposed.load = self.costs == Costs::FREE;
        if event_loop.imposed.load {
            // The loop would notice a step of the wall clock only with its next measurement.
            event_loop.partition_mut().set_unix_time(clock.now(), clock.unix_us());
        }
        let next = match job {
            Some(job) => {
                job(event_loop, &mut io, &mut clock);
                driver::Next::Again
            }
            None => match &mut self.heap {
                Some(heap) => heap.follow(&mut io, |io| event_loop.step(io, &mut clock)),
                None => event_loop.step(&mut io, &mut clock),
            },
        };
        let end = clock.now() + self.clock_lag;
        effects.handshake_work = clock.new_connections * self.costs.handshake_ns * self.slowdown / 1_000;
        self.rounds += u64::from(next != driver::Next::Again);
        self.rebinds += u64::from(effects.has_changed_socket);
        worker.finish_step(next, end, self.clock_lag, effects.has_received || !effects.sent.is_empty())
    }
}
