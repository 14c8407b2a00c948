//! Making UDP sockets, and the forms that their addresses and errors take.

#[cfg(target_os = "linux")]
pub(crate) mod linux;
pub(crate) mod refusal;

use crate::fragments;
use socket2::{Domain, Protocol, Socket, Type};
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Holds what arrives at a busy worker in about half a second, so that a hiccup loses nothing.
pub(crate) const SOCKET_BUFFER: usize = 8 << 20;

/// A child that another thread has just forked holds a closed socket until it calls `exec`.
const RELEASE_WAIT: Duration = Duration::from_secs(1);

/// What an endpoint needs from its sockets.
#[derive(Clone, Copy, Debug, Default)]
pub struct SocketOptions {
    /// Use only calls that every platform has. Local addresses and ECN marks are then not reported.
    pub portable: bool,
    /// Report the local address of each datagram.
    pub local_addresses: bool,
    /// Report ECN marks.
    pub ecn: bool,
    /// Let the kernel deliver a peer's run of datagrams as one (GRO). It saves a third of a download's CPU, but makes
    /// the batches of small datagrams shorter, so it suits a socket with few peers (journal/beside-quinn.md).
    pub coalesces: bool,
    /// The largest datagram that a worker must be able to receive.
    pub receive_size_max: usize,
}

impl SocketOptions {
    /// Whether that was asked for, or is all that this platform has.
    pub fn is_portable(self) -> bool {
        self.portable || cfg!(not(target_os = "linux"))
    }
}

/// Binds a socket that shares its port with no other.
pub fn bind(address: SocketAddr, options: SocketOptions) -> io::Result<Socket> {
    let socket = unbound(address, options)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// The same for a server, whose predecessor may have only just gone.
pub fn bind_server(address: SocketAddr, options: SocketOptions) -> io::Result<Socket> {
    let socket = unbound(address, options)?;
    bind_when_released(&socket, address).map(|()| socket)
}

pub(crate) fn bind_when_released(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    let deadline = Instant::now() + RELEASE_WAIT;
    loop {
        match socket.bind(&address.into()) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {}
            result => return result,
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

pub(crate) fn unbound(address: SocketAddr, options: SocketOptions) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, Some(Protocol::UDP))?;
    if address.is_ipv6() {
        let result = socket.set_only_v6(false);
        // A refusal matters only if it leaves the wildcard address without IPv4.
        if result.is_err() && address.ip().is_unspecified() && socket.only_v6().unwrap_or(false) {
            refusal::required("to switch IPV6_V6ONLY off", result)?;
        }
        // Any other address that the machine lacks must still fail to bind.
        #[cfg(target_os = "linux")]
        if crate::is_routed_here(address.ip()) {
            linux::allow_routed_sources(&socket);
        }
    }
    prepare(&socket, address, options)?;
    Ok(socket)
}

/// Sets the options that every socket of ours has.
pub(crate) fn prepare(socket: &Socket, address: SocketAddr, options: SocketOptions) -> io::Result<()> {
    if socket.r#type()? != Type::DGRAM {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "it is not a UDP socket"));
    }
    socket.set_nonblocking(true)?;
    #[cfg(target_os = "linux")]
    linux::clear_hindrances(socket);
    fragments::forbid(socket, address);
    // Linux cuts the request to its limit. Other systems refuse it, and keep their default.
    socket.set_recv_buffer_size(SOCKET_BUFFER).ok();
    socket.set_send_buffer_size(SOCKET_BUFFER).ok();
    match options.is_portable() {
        #[cfg(target_os = "linux")]
        false => linux::configure(socket, address, options),
        _ => Ok(()),
    }
}

/// The address that a socket is bound to.
pub fn local_addr(socket: &Socket) -> io::Result<SocketAddr> {
    socket.local_addr()?.as_socket().ok_or_else(|| io::ErrorKind::InvalidInput.into())
}

pub(crate) fn any_port(mut address: SocketAddr) -> SocketAddr {
    address.set_port(0);
    address
}

/// The form in which a socket of that family takes an address.
pub(crate) fn for_socket(address: SocketAddr, socket_is_v6: bool) -> SocketAddr {
    match address {
        SocketAddr::V4(v4) if socket_is_v6 => (v4.ip().to_ipv6_mapped(), v4.port()).into(),
        _ => address,
    }
}

/// A send's error as the loop knows it. Two have no kind of their own: EIO from a device that cannot do GSO, and
/// EAFNOSUPPORT for an IPv6 peer of an IPv4 socket.
pub fn send_error(error: io::Error) -> io::Error {
    #[cfg(unix)]
    match rustix::io::Errno::from_io_error(&error) {
        Some(rustix::io::Errno::IO) => return io::Error::new(io::ErrorKind::Unsupported, error),
        Some(rustix::io::Errno::AFNOSUPPORT) => return io::Error::new(io::ErrorKind::NetworkUnreachable, error),
        _ => {}
    }
    error
}
