//! A client's networks, and how a route names the socket or tunnel that carries it.
//!
//! That name lies in the route's `local`, so a server's routes are no larger for it, and no slower to compare
//! (journal/routes.md).

use super::Route;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// One of a phone's networks, such as Wi-Fi.
///
/// Its ID is an interface index, or on Android the result of `Network.getNetworkHandle()`. 0 is the system's default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Network {
    id: u64,
    is_metered: bool,
}

impl Network {
    /// A network that any connection may move to.
    pub const fn unmetered(id: u64) -> Self {
        Self { id, is_metered: false }
    }

    /// A network that a connection moves to only after [`allow_metered`](crate::Turn::allow_metered).
    pub const fn metered(id: u64) -> Self {
        Self { id, is_metered: true }
    }

    /// The system's name for it.
    pub const fn id(self) -> u64 {
        self.id
    }

    /// Whether its bytes cost the user money.
    pub const fn is_metered(self) -> bool {
        self.is_metered
    }
}

/// What carries a client's route. The default is the socket that the client is on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Via {
    pub network: Network,
    pub is_tcp: bool,
    /// Tells a network's sockets apart, and is no UDP port. A tunnel's is the slot of its connection.
    pub port: u32,
}

impl Via {
    pub const PORTS: u32 = 1 << 21;
}

/// The first 9 bits: a multicast address with the reserved flag set (RFC 4291 2.7). Then come two flags, the port, the
/// network's ID and an IPv4 source address.
const MARK: u128 = 0x1ff;

impl Route {
    /// On a client that was given networks: the one that this route is on.
    pub fn network(self) -> Option<Network> {
        Some(self.via().network).filter(|&network| network != Network::default())
    }

    /// On a client: whether this route goes by TCP, through a ferry.
    pub fn is_tcp(self) -> bool {
        self.via().is_tcp
    }

    #[inline]
    fn marked_bits(self) -> Option<u128> {
        let IpAddr::V6(local) = self.local? else { return None };
        Some(local.to_bits()).filter(|bits| bits >> 119 == MARK)
    }

    /// Whether something other than the client's own socket carries it.
    #[inline]
    pub(crate) fn has_via(self) -> bool {
        self.marked_bits().is_some()
    }

    pub(crate) fn via(self) -> Via {
        self.marked_bits().map_or_else(Via::default, |bits| Via {
            network: Network { id: (bits >> 32) as u64, is_metered: bits >> 117 & 1 == 1 },
            is_tcp: bits >> 118 & 1 == 1,
            port: (bits >> 96) as u32 % Via::PORTS,
        })
    }

    /// `local` without the [`Via`].
    #[inline]
    pub(crate) fn source(self) -> Option<IpAddr> {
        self.marked_bits()
            .map_or(self.local, |bits| (bits as u32 != 0).then(|| Ipv4Addr::from_bits(bits as u32).into()))
    }

    /// Beside any but the default `via` there is no room for an IPv6 source, which is then left to the system.
    pub(crate) fn by(self, via: Via) -> Self {
        if via == Via::default() {
            return Self { local: self.source(), ..self };
        }
        let source = if let Some(IpAddr::V4(source)) = self.source() { source.to_bits() } else { 0 };
        let head = (u32::from(via.is_tcp) << 22) | (u32::from(via.network.is_metered) << 21) | (via.port % Via::PORTS);
        let bits = MARK << 119 | u128::from(head) << 96 | u128::from(via.network.id) << 32 | u128::from(source);
        Self { local: Some(Ipv6Addr::from_bits(bits).into()), ..self }
    }

    /// The same route from another source address.
    pub(crate) fn with_source(self, local: Option<IpAddr>) -> Self {
        Self { local, ..self }.by(self.via())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_gives_back_its_via_and_its_addresses() {
        for local in [None, Some([255; 4].into())] {
            let plain = Route { remote: ([10, 0, 0, 1], 443).into(), local };
            for network in [Network::default(), Network::metered(0), Network::unmetered(u64::MAX)] {
                for (is_tcp, port) in [(false, 0), (true, 0), (false, Via::PORTS - 1)] {
                    let route = plain.by(Via { network, is_tcp, port });
                    assert_eq!((route.via(), route.last_hop()), (Via { network, is_tcp, port }, plain));
                }
            }
        }
    }
}
