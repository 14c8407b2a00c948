//! A route through a ferry.
//!
//! Its `remote` is the player's. Its `local` holds the ferry's socket beside our own address, so whatever carries a route
//! carries the way back too: an envelope, a record, a restart hint (journal/ferry-address.md).

use crate::Route;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

/// The first 48 bits. No datagram arrives for a multicast address of scope 0 (RFC 4291 2.7).
const MARK: u128 = 0xff00_6665_7272;

/// The ferry's socket, and our address.
#[inline]
fn split(local: IpAddr) -> Option<(SocketAddrV4, Ipv4Addr)> {
    let IpAddr::V6(local) = local else { return None };
    let (bits, ip) = (local.to_bits(), |bits: u128| Ipv4Addr::from_bits(bits as u32));
    (bits >> 80 == MARK).then(|| (SocketAddrV4::new(ip(bits >> 48), (bits >> 32) as u16), ip(bits)))
}

/// The address of ours that a route's `local` stands for.
pub(crate) fn own_address(local: IpAddr) -> IpAddr {
    split(local).map_or(local, |(_, own)| own.into())
}

impl Route {
    /// The two ends of the UDP datagrams. They are the route's own, unless a ferry has vouched for the peer's address:
    /// `remote` is then the ferry's. On a client it leaves out the network and TCP.
    #[inline]
    #[must_use]
    pub fn last_hop(self) -> Self {
        self.local.and_then(split).map_or(Self { local: self.source(), ..self }, |(ferry, own)| Self {
            remote: ferry.into(),
            local: (!own.is_unspecified()).then_some(own.into()),
        })
    }

    /// Whether a ferry has vouched for `remote`, which may then equal that of a route by UDP.
    pub(crate) fn is_stamped(self) -> bool {
        self.local.and_then(split).is_some()
    }

    /// The reverse of [`Self::last_hop`]. There is room only for a last hop of IPv4.
    pub(super) fn extended_to(self, player: SocketAddr) -> Option<Self> {
        let (SocketAddr::V4(ferry), IpAddr::V4(own)) = (self.remote, self.local.unwrap_or([0; 4].into())) else {
            return None;
        };
        let ferry = u128::from(ferry.ip().to_bits()) << 16 | u128::from(ferry.port());
        let local = Ipv6Addr::from_bits(MARK << 80 | ferry << 32 | u128::from(own.to_bits()));
        Some(Self { remote: player, local: Some(local.into()) })
    }
}
