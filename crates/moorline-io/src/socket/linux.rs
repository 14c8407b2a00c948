//! Linux's socket options that `socket2` does not offer.

#![allow(unsafe_code)]

use super::refusal::{optional, required};
use super::{SOCKET_BUFFER, SocketOptions};
use libc::{IPPROTO_IP, IPPROTO_IPV6, SOL_SOCKET, c_int};
use moorline_core::driver::{BATCH, SocketStats};
use socket2::Socket;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

pub(crate) fn configure(socket: &Socket, address: SocketAddr, options: SocketOptions) -> io::Result<()> {
    // These pass the system's limits, for a process with CAP_NET_ADMIN.
    set(socket, SOL_SOCKET, libc::SO_RCVBUFFORCE, &(SOCKET_BUFFER as c_int)).ok();
    set(socket, SOL_SOCKET, libc::SO_SNDBUFFORCE, &(SOCKET_BUFFER as c_int)).ok();
    // What the system does not have is off already.
    let switch = |level, name, on: bool| match set(socket, level, name, &c_int::from(on)) {
        Err(_) if !on => Ok(()),
        result => result,
    };
    optional("UDP_GRO", "downloads cost more CPU", switch(libc::SOL_UDP, libc::UDP_GRO, options.coalesces));
    // A peer that hears of no marks stops using ECN (RFC 9000 13.4.2).
    optional("IP_RECVTOS", "ECN marks go unread over IPv4", switch(IPPROTO_IP, libc::IP_RECVTOS, options.ecn));
    // Without its local address, a datagram may be answered from another, which the peer ignores.
    if address.is_ipv4() {
        return required("IP_PKTINFO", switch(IPPROTO_IP, libc::IP_PKTINFO, options.local_addresses));
    }
    optional(
        "IPV6_DONTFRAG",
        "only IPV6_MTU_DISCOVER forbids fragments",
        switch(IPPROTO_IPV6, libc::IPV6_DONTFRAG, true),
    );
    let marks = switch(IPPROTO_IPV6, libc::IPV6_RECVTCLASS, options.ecn);
    optional("IPV6_RECVTCLASS", "ECN marks go unread over IPv6", marks);
    required("IPV6_RECVPKTINFO", switch(IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, options.local_addresses))
}

/// Linux lets an IPv6 socket bind or name a source that is on no interface only with this. A client does without, since the
/// refusal tells it that an address has gone.
pub(crate) fn allow_routed_sources(socket: &Socket) {
    if socket.domain().is_ok_and(|domain| domain == socket2::Domain::IPV6) {
        optional("IPV6_FREEBIND", "an address that is local by a route cannot answer", socket.set_freebind_v6(true));
    }
}

/// Has a read that finds the socket empty poll the device's queue once. Otherwise a datagram waits there for a deferred
/// interrupt, and a room's message in a cluster does so five times (journal/the-clusters-delay.md).
pub(crate) fn poll_device_on_reads(socket: &Socket) {
    // The last two need CAP_NET_ADMIN. The sockets never block, so the time is only a switch.
    for (name, value) in [(libc::SO_BUSY_POLL, 1), (libc::SO_PREFER_BUSY_POLL, 1), (libc::SO_BUSY_POLL_BUDGET, BATCH)] {
        if let Err(error) = set(socket, SOL_SOCKET, name, &(value as c_int)) {
            tracing::debug!(%error, option = name, "the system refuses an option of busy polling");
        }
    }
}

/// Clears what a host may have set that holds datagrams back, or that fills the queue of errors. Nothing reads that, and it
/// takes its room from the receive buffer.
pub(crate) fn clear_hindrances(socket: &Socket) {
    for (level, name) in
        [(IPPROTO_IP, libc::IP_RECVERR), (IPPROTO_IPV6, libc::IPV6_RECVERR), (libc::SOL_UDP, libc::UDP_CORK)]
    {
        set(socket, level, name, &c_int::from(false)).ok();
    }
    let of_sends =
        libc::SOF_TIMESTAMPING_TX_HARDWARE | libc::SOF_TIMESTAMPING_TX_SOFTWARE | libc::SOF_TIMESTAMPING_TX_SCHED;
    if let Some([stamps]) = get(socket, SOL_SOCKET, libc::SO_TIMESTAMPING).filter(|[stamps]| stamps & of_sends != 0) {
        set(socket, SOL_SOCKET, libc::SO_TIMESTAMPING, &(stamps & !of_sends)).ok();
    }
}

pub(crate) fn can_segment(socket: &Socket) -> bool {
    get::<1>(socket, libc::SOL_UDP, libc::UDP_SEGMENT).is_some()
}

pub(crate) fn stats(socket: &Socket) -> Option<SocketStats> {
    let memory = get::<{ libc::SK_MEMINFO_DROPS as usize + 1 }>(socket, SOL_SOCKET, libc::SO_MEMINFO)?;
    Some(SocketStats {
        capacity_bytes: memory[libc::SK_MEMINFO_RCVBUF as usize],
        queued_bytes: memory[libc::SK_MEMINFO_RMEM_ALLOC as usize],
        drops: memory[libc::SK_MEMINFO_DROPS as usize],
        ..SocketStats::default()
    })
}

pub(crate) fn set<T>(socket: &Socket, level: c_int, name: c_int, value: &T) -> io::Result<()> {
    // SAFETY: the kernel only reads, and no more than the size of `value`.
    let result =
        unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const *value).cast(), size_of::<T>() as _) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

pub(crate) fn get<const WORDS: usize>(socket: &impl AsRawFd, level: c_int, name: c_int) -> Option<[u32; WORDS]> {
    let mut words = [0; WORDS];
    let mut size = size_of_val(&words) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes, and any bytes make valid words.
    let result = unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, words.as_mut_ptr().cast(), &mut size) };
    (result == 0).then_some(words)
}
