//! Keeping a socket to one of a phone's networks.

use moorline_core::Network;
use socket2::Socket;
use std::io;
use std::net::SocketAddr;

/// Has a socket that is not connected use only this network. `address` is any of the socket's IP version.
pub fn bind_to_network(socket: &Socket, address: SocketAddr, network: Network) -> io::Result<()> {
    let named =
        |error: io::Error| io::Error::new(error.kind(), format!("cannot use network {}: {error}", network.id()));
    if network.id() == 0 { Ok(()) } else { bind(socket, address, network.id()).map_err(named) }
}

#[cfg(any(target_os = "linux", target_vendor = "apple"))]
fn bind(socket: &Socket, address: SocketAddr, id: u64) -> io::Result<()> {
    let index =
        u32::try_from(id).map_err(|_| io::Error::new(io::ErrorKind::InvalidInput, "it is no interface index"))?;
    // By name, since Linux binds to an index that no interface has, and emulators lack that newer option.
    #[cfg(target_os = "linux")]
    {
        _ = address;
        socket.bind_device(Some(rustix::net::netdevice::index_to_name(socket, index)?.as_bytes()))
    }
    #[cfg(target_vendor = "apple")]
    {
        let index = std::num::NonZeroU32::new(index);
        if address.is_ipv6() { socket.bind_device_by_index_v6(index) } else { socket.bind_device_by_index_v4(index) }
    }
}

#[cfg(target_os = "android")]
#[allow(unsafe_code)]
fn bind(socket: &Socket, _: SocketAddr, handle: u64) -> io::Result<()> {
    // SAFETY: this is the declaration in the NDK's <android/multinetwork.h>, and it takes no pointer.
    #[link(name = "android")]
    unsafe extern "C" {
        safe fn android_setsocknetwork(network: u64, fd: libc::c_int) -> libc::c_int;
    }
    let status = android_setsocknetwork(handle, std::os::fd::AsRawFd::as_raw_fd(socket));
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple")))]
fn bind(_: &Socket, _: SocketAddr, _: u64) -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "only Linux, Android and Apple's systems can choose one"))
}
