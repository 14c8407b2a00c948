//! Which dial of a run an address belongs to, on either side of its NAT.

use crate::world::HostId;
use std::net::{IpAddr, SocketAddr};

/// A public address is `PUBLIC_PREFIX + high, changes of address, low, number`, where the dial has those two bytes.
pub(crate) const PUBLIC_PREFIX: u8 = 100;

/// The dial and number of an address that a NAT has given out.
pub(crate) fn parse_public(ip: IpAddr) -> Option<(u16, u8)> {
    let IpAddr::V4(ip) = ip else { return None };
    let [first, _, low, number] = ip.octets();
    Some((u16::from_be_bytes([first.checked_sub(PUBLIC_PREFIX)?, low]), number))
        .filter(|(dial, _)| *dial < HostId::SUBNETS)
}

pub(crate) fn is_public(address: SocketAddr) -> bool {
    parse_public(address.ip()).is_some()
}

/// The dial that a phone's private or public address belongs to. 0 for a stranger's or a gateway's.
pub(crate) fn dial_of(ip: IpAddr) -> u16 {
    HostId::parse(ip).map(|(_, dial, number)| (dial, number)).or(parse_public(ip)).map_or(0, |(dial, _)| dial)
}
