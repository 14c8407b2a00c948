//! The checks that the kernel's IP and UDP layers would have made of a received packet.

use crate::xdp::checksum::{fold, of_bytes, sum};
use crate::xdp::frame::{IPV4_LEN, IPV6_LEN, UDP, UDP_LEN};
use moorline_core::Ecn;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

#[derive(Debug, PartialEq)]
pub struct Packet<'a> {
    pub remote: SocketAddr,
    pub local: IpAddr,
    pub ecn: Ecn,
    pub payload: &'a [u8],
}

/// The program has seen that it is UDP, with no options and in one piece. If GSO or GRO `has_joined` several datagrams,
/// the kernel has made or checked their checksums.
#[inline]
pub fn parse(bytes: &[u8], has_joined: bool) -> Option<Packet<'_>> {
    let number = |bytes: &[u8], at: usize| u16::from_be_bytes([bytes[at], bytes[at + 1]]);
    let (source, local, addresses, ecn, udp): (IpAddr, IpAddr, _, _, _) = if bytes.first()? >> 4 == 4 {
        let ip = bytes.first_chunk::<IPV4_LEN>().filter(|ip| of_bytes(*ip) == 0xffff)?;
        let [from, to] = [0, 1].map(|index| Ipv4Addr::from(ip[12..].as_chunks().0[index]));
        (from.into(), to.into(), of_bytes(&ip[12..]), ip[1], bytes.get(IPV4_LEN..number(ip, 2).into())?)
    } else {
        let ip = bytes.first_chunk::<IPV6_LEN>()?;
        let [from, to] = [0, 1].map(|index| Ipv6Addr::from(ip[8..].as_chunks::<16>().0[index]));
        (from.into(), to.into(), of_bytes(&ip[8..]), ip[1] >> 4, bytes[IPV6_LEN..].get(..number(ip, 4).into())?)
    };
    let header = udp.first_chunk::<UDP_LEN>()?;
    let udp = udp.get(..number(header, 4).into())?;
    let pseudo_header = sum(&[addresses.into(), UDP.into(), udp.len() as u32]);
    // A sender on this machine leaves only the pseudo-header's sum, for a device to finish.
    let is_unfinished = number(header, 6) == fold(pseudo_header);
    let adds_up = fold(pseudo_header + u64::from(of_bytes(udp))) == 0xffff;
    let is_whole = if number(header, 6) == 0 { source.is_ipv4() } else { adds_up || is_unfinished };
    ((is_whole || has_joined) && can_be_a_peer(source)).then_some(Packet {
        remote: SocketAddr::new(source, number(header, 0)),
        local,
        ecn: crate::linux::ecn_of(ecn),
        payload: udp.get(UDP_LEN..)?,
    })
}

#[inline]
fn can_be_a_peer(source: IpAddr) -> bool {
    let is_special = match source {
        IpAddr::V4(v4) => v4.is_broadcast(),
        IpAddr::V6(v6) => v6.to_ipv4_mapped().is_some(),
    };
    !(is_special || source.is_unspecified() || source.is_loopback() || source.is_multicast())
}

#[cfg(test)]
mod tests {
    use super::*;
    use etherparse::PacketBuilder;

    fn packet_from(source: &str, payload: &[u8]) -> Vec<u8> {
        let builder = match source.parse().unwrap() {
            IpAddr::V4(from) => PacketBuilder::ipv4(from.octets(), [9; 4], 1),
            IpAddr::V6(from) => PacketBuilder::ipv6(from.octets(), [9; 16], 1),
        };
        let mut bytes = Vec::new();
        builder.udp(50_000, 443).write(&mut bytes, payload).unwrap();
        bytes
    }

    #[test]
    fn padding_is_cut_off_and_no_damage_or_truncation_gets_through() {
        for (source, len) in ["100.64.0.1", "2001:db8::1"].into_iter().flat_map(|it| (0..70).map(move |len| (it, len)))
        {
            let payload = Vec::from_iter(1..=len);
            let bytes = packet_from(source, &payload);
            let packet = parse(&bytes, false).unwrap();
            assert_eq!((packet.remote, packet.payload), (SocketAddr::new(source.parse().unwrap(), 50_000), &*payload));
            assert_eq!(parse(&[&bytes[..], &[7; 9]].concat(), false).unwrap(), packet);
            for at in 0..bytes.len() {
                assert_eq!(parse(&bytes[..at], false), None);
                let mut damaged = bytes.clone();
                damaged[at] ^= 4;
                // IPv6 has fields that no checksum covers.
                assert!(parse(&damaged, false).is_none_or(|it| it == packet && it.local.is_ipv6() && at < 8), "{at}");
            }
        }
    }

    #[test]
    fn only_ipv4_may_go_without_a_checksum() {
        for (source, is_taken) in [("100.64.0.1", true), ("2001:db8::1", false)] {
            let mut bytes = packet_from(source, &[]);
            *bytes.last_chunk_mut().unwrap() = [0; 2];
            assert_eq!(parse(&bytes, false).is_some(), is_taken);
        }
    }

    #[test]
    fn no_peer_on_a_link_can_claim_a_special_address() {
        for source in "0.0.0.0 127.0.0.9 224.0.0.1 255.255.255.255 :: ::1 ff02::1 ::ffff:100.64.0.1".split(' ') {
            assert_eq!(parse(&packet_from(source, b"hello"), false), None, "{source}");
        }
    }
}
