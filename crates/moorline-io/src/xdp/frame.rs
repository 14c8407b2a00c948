//! The Ethernet, IP and UDP headers that the kernel would have written.

use super::checksum::{fold, of_bytes, sum};
use moorline_core::Ecn;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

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
#[inline(always)]
pub(super) fn write(
    frame: &mut [u8],
    macs: &Macs,
    from: SocketAddr,
    to: SocketAddr,
    ecn: Ecn,
    payload: &[u8],
) -> usize {
    // The headers are summed as numbers, since reading back bytes that were just written stalls the processor.
    let udp_len = (UDP_LEN + payload.len()) as u32;
    frame[..12].copy_from_slice(macs);
    let (udp_at, addresses) = match (from.ip(), to.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            let first = 0x45 << 24 | (ecn as u32) << 16 | (IPV4_LEN as u32 + udp_len);
            // With DF set, the identification may be anything (RFC 6864 4.1).
            let mut header = [first, 0x4000, u32::from_be_bytes([HOP_LIMIT, UDP, 0, 0]), from.to_bits(), to.to_bits()];
            header[2] |= u32::from(!fold(sum(&header)));
            (put_ip_header(frame, libc::ETH_P_IP, &header), sum(&header[3..]))
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            let ([a, b, c, d], [e, f, g, h]) = (words(from), words(to));
            let header = [
                6 << 28 | (ecn as u32) << 20,
                udp_len << 16 | u32::from_be_bytes([0, 0, UDP, HOP_LIMIT]),
                a,
                b,
                c,
                d,
                e,
                f,
                g,
                h,
            ];
            (put_ip_header(frame, libc::ETH_P_IPV6, &header), sum(&header[2..]))
        }
        _ => unreachable!("no route joins two families"),
    };
    let (ports, of_payload) = (u32::from(from.port()) << 16 | u32::from(to.port()), of_bytes(payload));
    // The length is in the pseudo-header too. A checksum of zero would mean that there is none (RFC 768).
    let udp_sum = match !fold(addresses + sum(&[UDP.into(), 2 * udp_len, ports, of_payload.into()])) {
        0 => 0xffff,
        other => other,
    };
    let end = udp_at + UDP_LEN + payload.len();
    put(&mut frame[udp_at..], &[ports, udp_len << 16 | u32::from(udp_sum)]);
    frame[udp_at + UDP_LEN..end].copy_from_slice(payload);
    end
}

#[inline]
fn words(address: Ipv6Addr) -> [u32; 4] {
    [96, 64, 32, 0].map(|shift| (address.to_bits() >> shift) as u32)
}

#[inline]
fn put(bytes: &mut [u8], words: &[u32]) {
    bytes[..size_of_val(words)].as_chunks_mut().0.iter_mut().zip(words).for_each(|(to, word)| *to = word.to_be_bytes());
}

#[inline]
fn put_ip_header(frame: &mut [u8], ether_type: libc::c_int, header: &[u32]) -> usize {
    frame[12..ETHERNET_LEN].copy_from_slice(&(ether_type as u16).to_be_bytes());
    put(&mut frame[ETHERNET_LEN..], header);
    ETHERNET_LEN + size_of_val(header)
}

#[cfg(test)]
mod tests {
    use super::*;
    use etherparse::{PacketBuilder, SlicedPacket, TransportSlice};
    use internet_checksum::checksum;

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
                assert!(from.is_ipv6() || checksum(&frame[ETHERNET_LEN..][..IPV4_LEN]) == [0; 2]);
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
