//! The boundary with the operating system. Nothing outside this module depends on the platform.
//!
//! A [`Backend`] makes system calls and reports what they said. What to do about a failure is the
//! worker's business, so that it is the same on every platform.

mod clock;
mod fragments;
mod host;
mod inbox;
#[cfg(target_os = "linux")]
mod linux;
mod portable;
#[cfg(test)]
mod tests;

pub use clock::now;
pub(crate) use host::{AddressLock, Cpus, create_private_file, default_state_dir, make_private_dir, write_at};
pub(crate) use inbox::Inbox;

use moorline_core::Transmit;
use moorline_core::keys::Steering;
use socket2::{Domain, Protocol, Socket, Type};
use std::io;
use std::net::SocketAddr;
use std::task::Waker;
use std::time::Duration;

/// The most datagrams that one system call moves.
pub(crate) const BATCH: usize = 64;
/// Holds what arrives at a busy worker in about half a second, so that a hiccup loses nothing.
const SOCKET_BUFFER: usize = 8 << 20;

/// One of a worker's two sockets (Rule 5). Without kernel steering everything is `Established`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Established,
    Handshake,
}

/// Socket conditions, either awaited or found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ready {
    pub established: bool,
    pub handshake: bool,
    pub writable: bool,
}

impl Ready {
    pub const ALL: Self = Self { established: true, handshake: true, writable: true };
}

/// The state of a socket's receive queue.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Queue {
    /// The kernel memory that waiting datagrams take.
    pub bytes: u32,
    /// Datagrams dropped since the socket was opened. It wraps.
    pub drops: u32,
}

/// One worker's sockets, and its way to sleep. No call but `wait` blocks.
pub(crate) trait Backend: Send {
    /// Adds up to [`BATCH`] datagrams to the empty inbox. Fewer means that no more wait.
    fn receive(&mut self, lane: Lane, inbox: &mut Inbox) -> io::Result<()>;
    /// Sends the first few transmits and says how many. An error is about the very first.
    fn send(&mut self, transmits: &[Transmit<'_>]) -> io::Result<usize>;
    /// Sleeps until a wanted condition holds, the waker is called or the time is up.
    fn wait(&mut self, wanted: Ready, timeout: Option<Duration>) -> io::Result<Ready>;
    /// Ends the current or next `wait`, from any thread.
    fn waker(&self) -> Waker;
    /// Whether a transmit may hold several datagrams.
    fn can_segment(&self) -> bool;
    /// `None` if there is no such socket, or the system does not say.
    fn queue(&self, lane: Lane) -> Option<Queue>;
    /// Goes over to a socket from [`bind`].
    fn replace_socket(&mut self, socket: Socket) -> io::Result<()>;
}

/// What an endpoint needs from its sockets.
#[derive(Clone, Copy, Debug, Default)]
#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
pub(crate) struct SocketOptions {
    /// Use only calls that every platform has. The other options are then ignored.
    pub portable: bool,
    /// Report the local address of each datagram.
    pub local_addresses: bool,
    /// Report ECN marks.
    pub ecn: bool,
}

impl SocketOptions {
    pub fn is_portable(self) -> bool {
        self.portable || cfg!(not(target_os = "linux"))
    }
}

/// Binds a socket that shares its port with no other.
pub(crate) fn bind(address: SocketAddr, options: SocketOptions) -> io::Result<Socket> {
    let socket = unbound(address, options)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

fn unbound(address: SocketAddr, options: SocketOptions) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, Some(Protocol::UDP))?;
    socket.set_nonblocking(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    fragments::forbid(&socket, address)?;
    // Linux cuts the request to its limit. Other systems refuse it, and keep their default.
    socket.set_recv_buffer_size(SOCKET_BUFFER).ok();
    socket.set_send_buffer_size(SOCKET_BUFFER).ok();
    match options.is_portable() {
        #[cfg(target_os = "linux")]
        false => linux::configure(&socket, address, options)?,
        _ => {}
    }
    Ok(socket)
}

pub(crate) fn local_addr(socket: &Socket) -> io::Result<SocketAddr> {
    socket.local_addr()?.as_socket().ok_or_else(|| io::ErrorKind::InvalidInput.into())
}

/// The back end of a worker that has a socket to itself.
pub(crate) fn open(socket: Socket, options: SocketOptions) -> io::Result<Box<dyn Backend>> {
    Ok(match options.is_portable() {
        #[cfg(target_os = "linux")]
        false => Box::new(linux::Linux::new(socket, None, options)?),
        _ => Box::new(portable::Portable::new(socket, true)?),
    })
}

/// Makes the kernel deliver each datagram to the worker that its connection ID names.
pub(crate) type Steer = Box<dyn FnOnce(&Steering) -> io::Result<()>>;

/// The back ends of workers that share the address of `socket`.
pub(crate) fn open_shared(
    socket: Socket,
    workers: usize,
    options: SocketOptions,
) -> io::Result<(Vec<Box<dyn Backend>>, Steer)> {
    match options.is_portable() {
        #[cfg(target_os = "linux")]
        false => linux::open_group(socket, workers, options),
        // Only the first worker receives, so that one client's Initials all reach one partition.
        _ => {
            let open = |worker| Ok(Box::new(portable::Portable::new(socket.try_clone()?, worker == 0)?) as _);
            Ok(((0..workers).map(open).collect::<io::Result<_>>()?, Box::new(|_| Ok(()))))
        }
    }
}

/// The form in which the protocol knows an address: IPv4 is never IPv6-mapped.
pub(crate) fn canonical(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V6(mut v6) if v6.ip().to_ipv4_mapped().is_none() => {
            v6.set_flowinfo(0);
            v6.into()
        }
        _ => SocketAddr::new(address.ip().to_canonical(), address.port()),
    }
}

/// The form in which a socket of that family takes an address.
pub(crate) fn for_socket(address: SocketAddr, socket_is_v6: bool) -> SocketAddr {
    match address {
        SocketAddr::V4(v4) if socket_is_v6 => (v4.ip().to_ipv6_mapped(), v4.port()).into(),
        _ => address,
    }
}

/// Whether a send may have failed for its segmentation or ECN option, and not for its content.
pub(crate) fn may_be_refused_option(error: &io::Error) -> bool {
    #[cfg(unix)]
    if rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO) {
        return true;
    }
    matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported)
}
