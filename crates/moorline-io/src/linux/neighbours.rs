//! The kernel's next hop to an address, and whether it knows that hop's link address.

use super::netlink::{Message, Netlink, parse_address};
use libc::{NDA_DST, RTA_DST, RTA_GATEWAY, RTA_OIF, RTA_SRC};
use std::net::{IpAddr, SocketAddr};

/// The sizes of `rtmsg` (and `fib_rule_hdr`) and `ndmsg`.
pub(crate) const ROUTE_LEN: usize = 12;
pub(crate) const NEIGHBOUR_LEN: usize = 12;
/// From linux/rtnetlink.h.
const RTA_VIA: u16 = 18;
const RTA_ENCAP: u16 = 22;
const RTA_IP_PROTO: u16 = 27;
const RTA_SPORT: u16 = 28;
const RTA_DPORT: u16 = 29;

/// A device's index, and the router unless the destination is on the link.
pub(crate) type NextHop = (u32, Option<IpAddr>);

fn family_and_octets(address: IpAddr) -> (u8, Vec<u8>) {
    match address {
        IpAddr::V4(v4) => (libc::AF_INET as u8, v4.octets().into()),
        IpAddr::V6(v6) => (libc::AF_INET6 as u8, v6.octets().into()),
    }
}

/// As `ip route get` does, for two addresses of one family. An error, a local address and a tunnel have none.
/// A multipath route may hash the ports.
pub(crate) fn next_hop(netlink: &mut Netlink, source: SocketAddr, destination: SocketAddr) -> Option<NextHop> {
    let ((family, to), (_, from)) = (family_and_octets(destination.ip()), family_and_octets(source.ip()));
    let mut fixed = [0; ROUTE_LEN];
    fixed[..3].copy_from_slice(&[family, 8 * to.len() as u8, 8 * from.len() as u8]);
    let attributes = [
        (RTA_DST, &to[..]),
        (RTA_SRC, &from),
        (RTA_IP_PROTO, &[libc::IPPROTO_UDP as u8]),
        (RTA_SPORT, &source.port().to_be_bytes()),
        (RTA_DPORT, &destination.port().to_be_bytes()),
    ];
    let mut answer = None;
    let take = |route: Message<'_>| {
        let router =
            route.address(RTA_GATEWAY).or(route.attribute(RTA_VIA).and_then(|via| parse_address(via.get(2..)?)));
        let is_plain = route.fixed[7] == libc::RTN_UNICAST && route.attribute(RTA_ENCAP).is_none();
        answer = route.number(RTA_OIF).filter(|_| is_plain).map(|device| (device, router));
    };
    netlink.get(libc::RTM_GETROUTE, &fixed, &attributes, take).ok().and(answer)
}

/// Whether the kernel has learnt this neighbour's link address, or been told it.
pub(crate) fn is_known(neighbour: Message<'_>) -> bool {
    use libc::{NUD_DELAY, NUD_PERMANENT, NUD_PROBE, NUD_REACHABLE, NUD_STALE};
    neighbour.half_word(8) & (NUD_REACHABLE | NUD_STALE | NUD_DELAY | NUD_PROBE | NUD_PERMANENT) != 0
}

/// A host may have many routers, of which some are dead. One that the kernel has never asked for gets this datagram,
/// which makes it ask. Neighbours do not, since a flood can name any number of them.
pub(super) fn knows_next_hop(netlink: &mut Netlink, source: SocketAddr, destination: SocketAddr) -> bool {
    let Some((device, router)) = next_hop(netlink, source, destination) else { return destination.ip().is_loopback() };
    let ((family, hop), mut fixed) = (family_and_octets(router.unwrap_or(destination.ip())), [0; NEIGHBOUR_LEN]);
    fixed[0] = family;
    fixed[4..8].copy_from_slice(&device.to_ne_bytes());
    let mut knows = false;
    let judge = |it: Message<'_>| knows = is_known(it) || it.half_word(8) & libc::NUD_NOARP != 0;
    match netlink.get(libc::RTM_GETNEIGH, &fixed, &[(NDA_DST, &hop)], judge) {
        Ok(()) => knows,
        Err(error) => router.is_some() && error.kind() == std::io::ErrorKind::NotFound,
    }
}
