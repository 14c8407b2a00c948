//! Who is in a reuseport group, by sock_diag(7).
//!
//! `/proc/net/udp` cannot tell: it skips rows when any of the host's sockets closes between two reads.

use super::netlink::{Message, Netlink, parse_address};
use socket2::Socket;
use std::io;
use std::net::SocketAddr;

/// From linux/sock_diag.h.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The sizes of `inet_diag_req_v2` and `inet_diag_msg`.
const REQUEST_LEN: usize = 56;
const REPLY_LEN: usize = 72;
const READINGS_MAX: usize = 8;

/// Whether other sockets than `ours` are bound to their address.
pub(super) fn has_strangers(ours: &[Socket], address: SocketAddr) -> io::Result<bool> {
    let inodes = ours.iter().map(|socket| Ok(rustix::fs::fstat(socket)?.st_ino as u32));
    let ours = inodes.collect::<io::Result<Vec<_>>>()?;
    for _ in 0..READINGS_MAX {
        let bound = inodes_at(address)
            .map_err(|error| io::Error::other(format!("the kernel's udp_diag does not list sockets: {error}")))?;
        if bound.iter().any(|inode| !ours.contains(inode)) {
            return Ok(true);
        }
        // A large group's list comes in pieces, and one that lacks a socket of ours may lack others.
        if ours.iter().all(|inode| bound.contains(inode)) {
            return Ok(false);
        }
    }
    Err(io::Error::other("the kernel's list of sockets keeps changing"))
}

fn inodes_at(address: SocketAddr) -> io::Result<Vec<u32>> {
    let (family, ip_len) = if address.is_ipv4() { (libc::AF_INET, 4) } else { (libc::AF_INET6, 16) };
    let (port, every_state) = (address.port().to_be_bytes(), u32::MAX.to_ne_bytes());
    let mut filter = [&[family as u8, libc::IPPROTO_UDP as u8, 0, 0], &every_state, &port[..]].concat();
    filter.resize(REQUEST_LEN, 0);
    let mut inodes = Vec::new();
    let take = |socket: Message<'_>| {
        if socket.fixed[4..6] == port && parse_address(&socket.fixed[8..][..ip_len]) == Some(address.ip()) {
            inodes.push(socket.word(68));
        }
    };
    Netlink::open(Some(rustix::net::netlink::SOCK_DIAG))?.dump_matching(
        SOCK_DIAG_BY_FAMILY,
        &filter,
        REPLY_LEN,
        take,
    )?;
    Ok(inodes)
}
