//! The Ethernet, IP and UDP headers that the kernel would have written.

use internet_checksum::{Checksum, checksum};
use moorline_core::Ecn;
use std::net::{IpAddr, SocketAddr};

pub(super) const ETHERNET_LEN: usize = 14;
pub(super) const IPV4_LEN: usize = 20;
pub(super) const IPV6_LEN: usize = 40;
pub(super) const UDP_LEN: usize = 8;
pub(super) const UDP: u8 = libc::IPPROTO_UDP as u8;
/// Linux's default.
const HOP_LIMIT: u8 = 64;

/// The destination's link address, and then the source's.
pub(super) type Macs = [u8; 12];

/// The size of the IP packet that carries this payload.
#[inline]
pub(super) fn packet_len(source: IpAddr, payload: usize) -> usize {
    payload + UDP_LEN + if source.is_ipv4() { IPV4_LEN } else { IPV6_LEN }
}

/// Returns the frame's length. The two addresses are of one family.
#[inline]
pub(super) fn write(
    frame: &mut [u8],
    macs: &Macs,
    from: SocketAddr,
    to: SocketAddr,
    ecn: Ecn,
    payload: &[u8],
) -> usize {
    let udp_len = ((UDP_LEN + payload.len()) as u16).to_be_bytes();
    let mut sum = Checksum::new();
    frame[..12].copy_from_slice(macs);
    let udp_at = match (from.ip(), to.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            let [high, low] = ((IPV4_LEN + UDP_LEN + payload.len()) as u16).to_be_bytes();
            let mut header = [0; IPV4_LEN];
            // With DF set, the identification may be anything (RFC 6864 4.1).
            header[..10].copy_from_slice(&[0x45, ecn as u8, high, low, 0, 0, 0x40, 0, HOP_LIMIT, UDP]);
            header[12..16].copy_from_slice(&from.octets());
            header[16..].copy_from_slice(&to.octets());
            let header_sum = checksum(&header);
            header[10..12].copy_from_slice(&header_sum);
            sum.add_bytes(&header[12..]);
            put_ip_header(frame, libc::ETH_P_IP, &header)
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            let mut header = [0; IPV6_LEN];
            header[..8].copy_from_slice(&[0x60, (ecn as u8) << 4, 0, 0, udp_len[0], udp_len[1], UDP, HOP_LIMIT]);
            header[8..24].copy_from_slice(&from.octets());
            header[24..].copy_from_slice(&to.octets());
            sum.add_bytes(&header[8..]);
            put_ip_header(frame, libc::ETH_P_IPV6, &header)
        }
        _ => unreachable!("no route joins two families"),
    };
    let ([from_high, from_low], [to_high, to_low]) = (from.port().to_be_bytes(), to.port().to_be_bytes());
    // The rest of the pseudo-header, and then the UDP header up to its checksum.
    let words = [0, UDP, udp_len[0], udp_len[1], from_high, from_low, to_high, to_low, udp_len[0], udp_len[1]];
    sum.add_bytes(&words);
    sum.add_bytes(payload);
    let end = udp_at + UDP_LEN + payload.len();
    let udp = &mut frame[udp_at..end];
    udp[..6].copy_from_slice(&words[4..]);
    // Zero would mean that there is none (RFC 768).
    udp[6..8].copy_from_slice(&Some(sum.checksum()).filter(|&sum| sum != [0; 2]).unwrap_or([0xff; 2]));
    udp[UDP_LEN..].copy_from_slice(payload);
    end
}

#[inline]
fn put_ip_header<const LEN: usize>(frame: &mut [u8], ether_type: libc::c_int, header: &[u8; LEN]) -> usize {
    frame[12..ETHERNET_LEN].copy_from_slice(&(ether_type as u16).to_be_bytes());
    frame[ETHERNET_LEN..][..LEN].copy_from_slice(header);
    ETHERNET_LEN + LEN
}

#[cfg(test)]
mod tests {
    use super::*;
    use etherparse::{PacketBuilder, SlicedPacket, TransportSlice};

    /// Two bytes take every value, so one of these payloads sums to zero.
    #[test]
    fn every_checksum_is_the_one_that_another_implementation_computes() {
        for (from, to) in [("192.0.2.1:443", "100.64.9.9:50000"), ("[2001:db8::1]:443", "[2001:db8:9::9]:50000")] {
            let (from, to): (SocketAddr, SocketAddr) = (from.parse().unwrap(), to.parse().unwrap());
            for word in 0..=u16::MAX {
                let (payload, mut frame) = ([&word.to_be_bytes()[..], &[0xee; 41]].concat(), [0; 200]);
                let len = write(&mut frame, &[2; 12], from, to, Ecn::Ect0, &payload);
                let builder = match (from.ip(), to.ip()) {
                    (IpAddr::V4(from), IpAddr::V4(to)) => PacketBuilder::ipv4(from.octets(), to.octets(), 1),
                    (IpAddr::V6(from), IpAddr::V6(to)) => PacketBuilder::ipv6(from.octets(), to.octets(), 1),
                    _ => unreachable!(),
                };
                let mut expected = Vec::new();
                builder.udp(from.port(), to.port()).write(&mut expected, &payload).unwrap();
                let Some(TransportSlice::Udp(udp)) = SlicedPacket::from_ethernet(&frame[..len]).unwrap().transport
                else {
                    panic!("it is not UDP")
                };
                assert!(expected.ends_with(udp.slice()) && expected.len() == len - ETHERNET_LEN, "{word}");
            }
        }
    }
}
