//! What a worker's loop runs against: sockets and a clock. The kernel's UDP, AF_XDP and the simulator each supply them.

use crate::{Incoming, Instant, Network, Route, Transmit};
use std::io;
use std::net::SocketAddr;

/// The most datagrams in a received batch.
pub const BATCH: usize = 64;

/// A worker's source of time.
pub trait Clock {
    /// The monotonic time.
    fn now(&mut self) -> Instant;
    /// The wall clock in microseconds, for tokens and for Keel's dips. No timer depends on it.
    fn unix_us(&mut self) -> u64;
}

/// Names one of a worker's sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SocketId(pub u16);

impl SocketId {
    /// A server's socket for established connections, in and out, and the socket that a client starts with.
    pub const ESTABLISHED: Self = Self(0);
    /// A server's socket for long-header packets. It sends for unfinished handshakes, and the answers that need no
    /// connection (Rule 5). Without steering nothing arrives on it, and the datapath sends by the other.
    pub const HANDSHAKE: Self = Self(1);
    /// Only sends envelopes, which may leave from any port. The datapath must not let those for a dead sibling fill it.
    pub const SIBLINGS: Self = Self(2);
    /// The lowest name that a datapath may give to a client's further sockets.
    pub const FIRST_FREE: Self = Self(3);
    /// Where a datapath may receive besides the established socket. It is read with that one, and only named to be watched.
    pub const INBOX: Self = Self(u16::MAX);
}

/// The state of a socket. The counts wrap.
#[derive(Clone, Copy, Debug, Default)]
pub struct SocketStats {
    /// The kernel memory that waiting datagrams take.
    pub queued_bytes: u32,
    /// The most that they may take.
    pub capacity_bytes: u32,
    /// Datagrams that found the socket full.
    pub drops: u32,
    /// Datagrams that were too large to receive.
    pub truncated: u32,
    /// Datagrams that left by AF_XDP in place of this socket.
    pub xdp_sent: u32,
    /// Datagrams that arrived past the UDP stack.
    pub xdp_received: u32,
    /// AF_XDP rings that were given up.
    pub xdp_stalls: u32,
}

/// What a sleeping worker awaits from one socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interest {
    /// The socket.
    pub socket: SocketId,
    /// Whether a datagram should wake the worker.
    pub read: bool,
    /// Whether room to send should.
    pub write: bool,
}

/// One worker's sockets. No call blocks. A datapath reports failures, and the loop decides what they mean.
pub trait Datapath {
    /// Lends `take` the datagrams that wait, up to a [`BATCH`]. Returns whether more may wait.
    fn receive(&mut self, from: SocketId, take: &mut dyn FnMut(&mut [Incoming<'_>])) -> io::Result<bool>;

    /// Sends the first few transmits, at least one, and says how many. An error is about the very first. `WouldBlock`
    /// means that the socket is full. `InvalidInput` and `Unsupported` may mean that it refuses GSO or ECN.
    fn send(&mut self, by: SocketId, transmits: &[Transmit<'_>]) -> io::Result<usize>;

    /// Whether a datagram would leave without waiting for a neighbour's link address. False if the system does not say.
    /// It may take system calls.
    fn knows_next_hop(&mut self, _route: Route) -> bool {
        false
    }

    /// A packet that was sent by this route has been acknowledged. It is told of one in each round.
    fn note_acknowledgement(&mut self, _route: Route) {}

    /// Whether a transmit may hold several datagrams (GSO).
    fn can_segment(&self) -> bool {
        true
    }

    /// Zeros where the system does not say.
    fn stats(&self, _socket: SocketId) -> SocketStats {
        SocketStats::default()
    }

    /// Gives a client another socket on a network, at its present address with any port.
    fn open(&mut self, _network: Network) -> io::Result<SocketId> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Whether [`Self::open`] gives sockets that can stand in for the one that a client is on.
    fn has_spare_ports(&self) -> bool {
        false
    }

    /// Closes a client's socket.
    fn close(&mut self, _socket: SocketId) {}

    /// Asks that a client's socket be replaced. The new one comes from [`Self::take_replacement`].
    fn request_rebind(&mut self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// A socket that a client is to go over to now, as after a change of network. The loop closes the old one.
    fn take_replacement(&mut self) -> Option<SocketId> {
        None
    }
}

/// The form in which the protocol knows an address: IPv4 is never IPv6-mapped.
#[inline]
pub fn canonical(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V6(mut v6) if v6.ip().to_ipv4_mapped().is_none() => {
            v6.set_flowinfo(0);
            v6.into()
        }
        _ => SocketAddr::new(address.ip().to_canonical(), address.port()),
    }
}
