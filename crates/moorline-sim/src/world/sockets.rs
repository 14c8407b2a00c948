//! A worker's sockets: the simulator's datapath.

use super::{Costs, Datagram, HostId, SECOND, Threads};
use moorline_core::driver::{Datapath, SocketId, SocketStats};
use moorline_core::{Incoming, Instant, Micros, Network, Route, Transmit};
use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};

/// What Linux charges to a socket for a datagram, besides its bytes.
pub(crate) const DATAGRAM_OVERHEAD: usize = 768;

const ARP_TIMEOUT: Micros = 3 * SECOND;
/// The datagrams that fill a stock socket's send buffer.
const UNSENT_MAX: usize = 100;

pub(super) struct Socket {
    pub id: SocketId,
    /// With none, it has whichever address its host has.
    pub ip: Option<IpAddr>,
    /// Counted from its host's port.
    pub port: u16,
    queue: VecDeque<Datagram>,
    stats: SocketStats,
}

impl Socket {
    pub fn new(id: SocketId, port: u16) -> Self {
        Self { id, ip: None, port, queue: VecDeque::new(), stats: SocketStats::default() }
    }

    pub fn is_readable(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn take_all(&mut self) -> VecDeque<Datagram> {
        self.stats.queued_bytes = 0;
        std::mem::take(&mut self.queue)
    }

    /// As on Linux, a socket that is not yet full takes a datagram of any size. Otherwise it is given back.
    pub fn enqueue(&mut self, datagram: Datagram, capacity: usize) -> Option<Datagram> {
        if self.stats.queued_bytes as usize >= capacity {
            self.stats.drops = self.stats.drops.wrapping_add(1);
            return Some(datagram);
        }
        self.stats.queued_bytes += charge(&datagram);
        self.queue.push_back(datagram);
        None
    }
}

fn charge(datagram: &Datagram) -> u32 {
    (datagram.bytes.len() + DATAGRAM_OVERHEAD) as u32
}

pub(super) struct Sockets {
    pub open: Vec<Socket>,
    /// The socket that a client is to go over to.
    pub replacement: Option<SocketId>,
    /// The datagrams that wait for ARP or for the interface: their socket, and until when.
    unsent: Vec<(SocketId, Instant)>,
    next_id: u16,
    /// How many workers share its host's ports.
    stride: u16,
}

impl Sockets {
    /// The ports that a client's host hands out in turn.
    pub const PORTS: u16 = 64;

    pub fn new(is_server: bool, worker: usize, workers: usize) -> Self {
        let open = match is_server {
            true => vec![Socket::new(SocketId::ESTABLISHED, 0), Socket::new(SocketId::HANDSHAKE, 0)],
            false => vec![Socket::new(SocketId::ESTABLISHED, worker as u16)],
        };
        Self { open, replacement: None, unsent: Vec::new(), next_id: SocketId::FIRST_FREE.0, stride: workers as u16 }
    }

    pub fn get(&mut self, id: SocketId) -> Option<&mut Socket> {
        self.open.iter_mut().find(|socket| socket.id == id)
    }

    /// From when on the socket has room to send.
    pub fn writable_at(&self, id: SocketId) -> Instant {
        let mut waiting = self.unsent.iter().rev().filter(|(socket, _)| *socket == id);
        waiting.nth(UNSENT_MAX - 1).map_or(Instant::default(), |&(_, until)| until)
    }

    pub fn bind(&mut self, port: u16) -> SocketId {
        let id = SocketId(self.next_id);
        self.next_id += 1;
        self.open.push(Socket::new(id, port));
        id
    }

    pub fn bind_any_port(&mut self) -> io::Result<SocketId> {
        let (last, span) = (self.open.last().map_or(0, |socket| socket.port), Self::PORTS - Self::PORTS % self.stride);
        let mut ports = (1..span / self.stride).map(|step| (last + step * self.stride) % span);
        let port = ports.find(|&port| self.open.iter().all(|socket| socket.port != port));
        port.map(|port| self.bind(port)).ok_or(io::ErrorKind::AddrInUse.into())
    }
}

/// What a step has done to the outside.
#[derive(Default)]
pub(super) struct Effects {
    /// Each bears the time at which the work on it was done.
    pub sent: Vec<Datagram>,
    /// What waited in a socket that was closed.
    pub dropped: Vec<Datagram>,
    pub read: Vec<Datagram>,
    pub has_received: bool,
    /// The part of the step that went into new connections.
    pub handshake_work: Micros,
    pub has_changed_socket: bool,
}

/// The sockets during one step.
pub(super) struct StepIo<'a> {
    pub sockets: &'a mut Sockets,
    pub effects: &'a mut Effects,
    pub threads: &'a Threads,
    pub costs: Costs,
    pub address: SocketAddr,
    pub sees_local_address: bool,
    pub has_ipv6: bool,
    pub send_interval: Micros,
    pub dead_neighbours: &'a [IpAddr],
    pub transmit_size_max: usize,
    pub reports_drops: bool,
    pub datagram_size_max: usize,
    pub batch_max: usize,
}

impl StepIo<'_> {
    fn spend(&self, fixed_ns: u64, bytes: usize) {
        self.threads.spend(fixed_ns + self.costs.kilobyte_ns * bytes as u64 / 1000);
    }

    /// A datagram for a machine that is off takes room in its socket until ARP gives up.
    fn check_route(&mut self, by: SocketId, transmit: &Transmit<'_>) -> io::Result<()> {
        let (now, remote) = (self.threads.now(), transmit.route.remote);
        let unsent = &mut self.sockets.unsent;
        unsent.retain(|&(_, until)| until > now);
        if remote.is_ipv6() && !self.has_ipv6 {
            return Err(io::ErrorKind::NetworkUnreachable.into());
        } else if transmit.segment_size > self.datagram_size_max {
            return Err(io::Error::other("message too long"));
        } else if transmit.bytes.len() > self.transmit_size_max && self.reports_drops {
            return Err(io::ErrorKind::PermissionDenied.into());
        } else if self.sockets.writable_at(by) > now {
            return Err(io::ErrorKind::WouldBlock.into());
        } else if self.dead_neighbours.contains(&remote.ip()) {
            self.sockets.unsent.push((by, now + ARP_TIMEOUT));
        } else if self.send_interval > 0 {
            let free_at = self.sockets.unsent.last().map_or(now, |&(_, until)| until);
            let ends = (1..).zip(transmit.datagrams()).map(|(count, _)| (by, free_at + count * self.send_interval));
            self.sockets.unsent.extend(ends);
        }
        Ok(())
    }
}

impl Datapath for StepIo<'_> {
    fn receive(&mut self, from: SocketId, take: &mut dyn FnMut(&mut [Incoming<'_>])) -> io::Result<bool> {
        let Some(socket) = self.sockets.get(from).filter(|socket| socket.is_readable()) else { return Ok(false) };
        let mut datagrams: Vec<_> = socket.queue.drain(..self.batch_max.min(socket.queue.len())).collect();
        socket.stats.queued_bytes -= datagrams.iter().map(charge).sum::<u32>();
        let has_more = socket.is_readable();
        self.effects.has_received = true;
        datagrams.iter().for_each(|datagram| self.spend(self.costs.receive_ns, datagram.bytes.len()));
        let mut batch: Vec<_> = datagrams
            .iter_mut()
            .map(|Datagram { from, to, ecn, bytes, .. }| Incoming {
                bytes,
                route: Route { remote: *from, local: self.sees_local_address.then(|| to.ip()) },
                ecn: *ecn,
            })
            .collect();
        take(&mut batch);
        self.effects.read.append(&mut datagrams);
        Ok(has_more)
    }

    fn send(&mut self, by: SocketId, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        let (ip, port) = self.sockets.get(by).map_or((None, 0), |socket| (socket.ip, socket.port));
        for (taken, transmit) in transmits.iter().enumerate() {
            if let Err(error) = self.check_route(by, transmit) {
                return if taken > 0 { Ok(taken) } else { Err(error) };
            }
            self.spend(self.costs.send_ns, transmit.bytes.len());
            if transmit.bytes.len() > self.transmit_size_max {
                continue;
            }
            let ip = transmit.route.local.or(ip).unwrap_or(self.address.ip());
            let (from, sent) = (SocketAddr::new(ip, self.address.port() + port), self.threads.worked_until());
            let datagram = |bytes: &[u8]| Datagram::new(from, transmit.route.remote, bytes.into());
            let datagrams = transmit.datagrams().map(|bytes| Datagram { sent, ecn: transmit.ecn, ..datagram(bytes) });
            self.effects.sent.extend(datagrams);
        }
        Ok(transmits.len())
    }

    fn knows_next_hop(&mut self, route: Route) -> bool {
        !self.dead_neighbours.contains(&route.remote.ip())
    }

    fn stats(&self, id: SocketId) -> SocketStats {
        self.sockets.open.iter().find(|socket| socket.id == id).map(|socket| socket.stats).unwrap_or_default()
    }

    /// A network's ID is a subnet of the host's.
    fn open(&mut self, network: Network) -> io::Result<SocketId> {
        let id = self.sockets.bind_any_port()?;
        let host = HostId::owning(self.address.ip()).filter(|_| network.id() != 0);
        self.sockets.get(id).expect("it is new").ip = host.map(|host| host.ip(network.id() as u16, 1));
        Ok(id)
    }

    fn has_spare_ports(&self) -> bool {
        true
    }

    fn close(&mut self, id: SocketId) {
        let closed = self.sockets.open.extract_if(.., |socket| socket.id == id);
        self.effects.dropped.extend(closed.flat_map(|socket| socket.queue));
    }

    fn request_rebind(&mut self) -> io::Result<()> {
        if self.sockets.replacement.is_none() {
            self.sockets.replacement = Some(self.sockets.bind_any_port()?);
        }
        Ok(())
    }

    fn take_replacement(&mut self) -> Option<SocketId> {
        self.sockets.replacement.take().inspect(|_| self.effects.has_changed_socket = true)
    }
}
