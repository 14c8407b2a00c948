//! Keeps the system from fragmenting our datagrams, and has it set IPv4's DF bit where that is possible (RFC 9000 14).

use socket2::Socket;
use std::net::SocketAddr;

#[cfg(any(target_os = "linux", target_os = "android"))]
const COST: &str = "datagrams keep to 1,200 bytes";

/// Whether a sandbox refuses to forbid fragments. It would for every socket, so a fresh one speaks for those to come.
#[cfg(target_os = "linux")]
pub fn cannot_forbid_fragments() -> bool {
    use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
    use socket2::{Domain, Type};
    let open = |domain| Socket::new(domain, Type::DGRAM, None);
    open(Domain::IPV4).is_ok_and(|it| sockopt::set_ip_mtu_discover(it, Ipv4PathMtuDiscovery::PROBE).is_err())
        || open(Domain::IPV6).is_ok_and(|it| sockopt::set_ipv6_mtu_discover(it, Ipv6PathMtuDiscovery::PROBE).is_err())
}

/// The path's MTU is left to our own probes, not to ICMP. The IPv4 option also governs an IPv6 socket's IPv4 traffic.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub(super) fn forbid(socket: &Socket, address: SocketAddr) {
    use crate::socket::refusal::optional;
    use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
    optional("IP_MTU_DISCOVER", COST, sockopt::set_ip_mtu_discover(socket, Ipv4PathMtuDiscovery::PROBE));
    if address.is_ipv6() {
        optional("IPV6_MTU_DISCOVER", COST, sockopt::set_ipv6_mtu_discover(socket, Ipv6PathMtuDiscovery::PROBE));
    }
}

/// Older releases lack an option, or refuse IPv4's on an IPv6 socket.
#[cfg(any(target_vendor = "apple", target_os = "freebsd"))]
#[allow(unsafe_code)]
pub(super) fn forbid(socket: &Socket, _: SocketAddr) {
    use std::os::fd::AsRawFd;
    let on: libc::c_int = 1;
    for (level, name) in [(libc::IPPROTO_IP, libc::IP_DONTFRAG), (libc::IPPROTO_IPV6, libc::IPV6_DONTFRAG)] {
        // SAFETY: the system only reads, and no more than the size of `on`.
        unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const on).cast(), size_of_val(&on) as _) };
    }
}

/// A socket refuses the option of a family that it does not carry.
#[cfg(windows)]
#[allow(unsafe_code)]
pub(super) fn forbid(socket: &Socket, _: SocketAddr) {
    use std::os::windows::io::AsRawSocket;
    use windows_sys::Win32::Networking::WinSock::{
        IP_DONTFRAGMENT, IPPROTO_IP, IPPROTO_IPV6, IPV6_DONTFRAG, setsockopt,
    };
    let on: u32 = 1;
    for (level, name) in [(IPPROTO_IP, IP_DONTFRAGMENT), (IPPROTO_IPV6, IPV6_DONTFRAG)] {
        // SAFETY: the system only reads, and no more than the size of `on`.
        unsafe { setsockopt(socket.as_raw_socket() as _, level, name, (&raw const on).cast(), size_of_val(&on) as _) };
    }
}

/// No option for it is known here.
#[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple", target_os = "freebsd", windows)))]
pub(super) fn forbid(_: &Socket, _: SocketAddr) {}
