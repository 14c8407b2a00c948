//! The state of each phone's networks. A network's ID is a subnet of its phone, and 0 is the default one.

use crate::world::{Datagram, HostId};
use moorline_core::Network;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

pub(super) const WIFI: Network = Network::unmetered(1);
pub(super) const CELLULAR: Network = Network::metered(2);
const IPV6_PREFIX: u128 = 0x2001_0db8 << 96;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Condition {
    Good,
    BlocksUdp,
    OnlyIpv4,
    OnlyIpv6,
    Dead,
    OnlyUp,
    OnlyDown,
    /// It passes TCP, and of UDP only what is smaller than QUIC needs.
    Narrow,
    /// It passes TCP, and of UDP only long headers.
    OnlyHandshakes,
}

impl Condition {
    pub const USABLE: [Self; 4] = [Self::Good, Self::BlocksUdp, Self::OnlyIpv4, Self::OnlyIpv6];
    pub const BROKEN: [Self; 3] = [Self::Dead, Self::OnlyUp, Self::OnlyDown];

    pub fn passes_tcp(self, is_ipv6: bool) -> bool {
        !Self::BROKEN.contains(&self) && self != if is_ipv6 { Self::OnlyIpv4 } else { Self::OnlyIpv6 }
    }

    pub fn passes_udp(self, datagram: &Datagram, is_ipv6: bool, is_up: bool) -> bool {
        match self {
            Self::BlocksUdp => false,
            Self::OnlyUp => is_up,
            Self::OnlyDown => !is_up,
            Self::Narrow => datagram.bytes.len() < 1000,
            Self::OnlyHandshakes => datagram.is_long(),
            _ => self.passes_tcp(is_ipv6),
        }
    }
}

/// Hosts have only IPv4 addresses, each of which stands for one of IPv6.
pub(super) const fn to_ipv6(address: SocketAddr) -> SocketAddr {
    let SocketAddr::V4(v4) = address else { return address };
    SocketAddr::new(IpAddr::V6(Ipv6Addr::from_bits(IPV6_PREFIX | v4.ip().to_bits() as u128)), v4.port())
}

pub(super) fn to_ipv4(address: SocketAddr) -> SocketAddr {
    let SocketAddr::V6(v6) = address else { return address };
    (Ipv4Addr::from_bits(v6.ip().to_bits() as u32), v6.port()).into()
}

/// The host and the network that have this address.
pub(super) fn place_of(address: SocketAddr) -> Option<(HostId, u64)> {
    HostId::parse(to_ipv4(address).ip()).map(|(host, subnet, _)| (host, subnet.into()))
}
