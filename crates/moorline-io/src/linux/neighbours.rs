//! The kernel's next hop to an address, and whether it knows that hop's link address.

use super::netlink::{Message, Netlink, parse_address};
use crate::socket::linux::get;
use libc::{NDA_DST, RTA_DST, RTA_GATEWAY, RTA_MARK, RTA_OIF, RTA_SRC};
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;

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

/// What a socket carries that steers its routes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Scope {
    /// A VRF or a card that it is bound to, or 0.
    device: u32,
    mark: u32,
}

impl Scope {
    pub fn of(socket: &impl AsRawFd) -> Self {
        let option = |name| get(socket, libc::SOL_SOCKET, name).map_or(0, |[value]| value);
        Self { device: option(libc::SO_BINDTOIFINDEX), mark: option(libc::SO_MARK) }
    }

    /// `ip vrf exec` binds each socket that the process makes.
    pub fn of_new_sockets() -> io::Result<Self> {
        Ok(Self::of(&Socket::new(Domain::IPV4, Type::DGRAM, None)?))
    }

    /// As `ip route get` does, for two addresses of one family. A multipath route may hash the ports.
    fn ask<T>(
        self,
        netlink: &mut Netlink,
        [source, destination]: [SocketAddr; 2],
        read: impl Fn(Message<'_>) -> Option<T>,
    ) -> Option<T> {
        let ((family, to), (_, from)) = (family_and_octets(destination.ip()), family_and_octets(source.ip()));
        let mut fixed = [0; ROUTE_LEN];
        fixed[..3].copy_from_slice(&[family, 8 * to.len() as u8, 8 * from.len() as u8]);
        let attributes = [
            (RTA_DST, &to[..]),
            (RTA_SRC, &from),
            (RTA_OIF, &self.device.to_ne_bytes()),
            (RTA_MARK, &self.mark.to_ne_bytes()),
            (RTA_IP_PROTO, &[libc::IPPROTO_UDP as u8]),
            (RTA_SPORT, &source.port().to_be_bytes()),
            (RTA_DPORT, &destination.port().to_be_bytes()),
        ];
        let mut answer = None;
        netlink.get(libc::RTM_GETROUTE, &fixed, &attributes, |route| answer = read(route)).ok().and(answer)
    }

    /// An error, a local address and a tunnel have none.
    pub fn next_hop(self, netlink: &mut Netlink, source: SocketAddr, destination: SocketAddr) -> Option<NextHop> {
        self.ask(netlink, [source, destination], |route| {
            let router =
                route.address(RTA_GATEWAY).or(route.attribute(RTA_VIA).and_then(|via| parse_address(via.get(2..)?)));
            let is_plain = route_kind(route) == libc::RTN_UNICAST && route.attribute(RTA_ENCAP).is_none();
            route.number(RTA_OIF).filter(|_| is_plain).map(|device| (device, router))
        })
    }

    /// Whether what is sent there arrives here. A cloud's agent makes a balancer's address so by a route alone.
    pub fn is_local(self, netlink: &mut Netlink, address: IpAddr) -> bool {
        let any = if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { IpAddr::from(Ipv6Addr::UNSPECIFIED) };
        // A socket that is bound to a card is sent out of it, but still receives for all of the machine's addresses.
        [self, Self { device: 0, ..self }].into_iter().any(|scope| {
            scope.ask(netlink, [(any, 0).into(), (address, 0).into()], |route| Some(route_kind(route)))
                == Some(libc::RTN_LOCAL)
        })
    }
}

pub(crate) fn route_kind(route: Message<'_>) -> u8 {
    route.fixed[7]
}

/// Whether the kernel's routes deliver that address to this machine, although it may be on no interface.
pub fn is_routed_here(address: IpAddr) -> bool {
    let ask = || Some(Scope::of_new_sockets().ok()?.is_local(&mut Netlink::open(None).ok()?, address));
    !address.is_unspecified() && ask().unwrap_or(false)
}

/// Whether the kernel has learnt this neighbour's link address, or been told it.
pub(crate) fn is_known(neighbour: Message<'_>) -> bool {
    use libc::{NUD_DELAY, NUD_PERMANENT, NUD_PROBE, NUD_REACHABLE, NUD_STALE};
    neighbour.half_word(8) & (NUD_REACHABLE | NUD_STALE | NUD_DELAY | NUD_PROBE | NUD_PERMANENT) != 0
}

/// A host may have many routers, of which some are dead. One that the kernel has never asked for gets this datagram,
/// which makes it ask. Neighbours do not, since a flood can name any number of them.
pub(super) fn knows_next_hop(netlink: &mut Netlink, scope: Scope, source: SocketAddr, destination: SocketAddr) -> bool {
    let Some((device, router)) = scope.next_hop(netlink, source, destination) else {
        return destination.ip().is_loopback();
    };
    let ((family, hop), mut fixed) = (family_and_octets(router.unwrap_or(destination.ip())), [0; NEIGHBOUR_LEN]);
    fixed[0] = family;
    fixed[4..8].copy_from_slice(&device.to_ne_bytes());
    let mut knows = false;
    let judge = |it: Message<'_>| knows = is_known(it) || it.half_word(8) & libc::NUD_NOARP != 0;
    match netlink.get(libc::RTM_GETNEIGH, &fixed, &[(NDA_DST, &hop)], judge) {
        Ok(()) => knows,
        Err(error) => router.is_some() && error.kind() == io::ErrorKind::NotFound,
    }
}
