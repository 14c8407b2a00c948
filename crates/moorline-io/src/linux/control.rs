//! Control messages: a datagram's local address, its ECN mark, and the size of a GSO batch's segments.
//!
//! They are read and written as plain bytes, in the layout of cmsg(3): a word of length, two
//! `int`s for level and type, and the data, padded to a word.

use libc::{IPPROTO_IP, IPPROTO_IPV6, c_int};
use moorline_core::{Ecn, Transmit};
use std::net::IpAddr;

const WORD: usize = size_of::<usize>();
const HEADER: usize = WORD + 2 * size_of::<c_int>();

/// Room for our three messages, and for all of fixed size that a host can have asked for on a socket that it supplies.
/// Timestamps come first, and would cut the size of segments off.
#[derive(Clone, Copy)]
#[repr(C, align(8))]
pub(super) struct Control(pub [u8; 576]);

impl Control {
    /// Writes what the transmit needs, usually nothing, and returns the length.
    pub fn write(&mut self, transmit: &Transmit<'_>) -> usize {
        let mut len = 0;
        let mut add = |level: c_int, kind: c_int, parts: &[&[u8]]| {
            let size = HEADER + parts.iter().map(|part| part.len()).sum::<usize>();
            let mut at = len;
            for part in [&size.to_ne_bytes()[..], &level.to_ne_bytes(), &kind.to_ne_bytes()].iter().chain(parts) {
                self.0[at..at + part.len()].copy_from_slice(part);
                at += part.len();
            }
            len += size.next_multiple_of(WORD);
        };
        let any_interface = &[0; 4];
        match transmit.route.local {
            Some(IpAddr::V4(local)) => add(IPPROTO_IP, libc::IP_PKTINFO, &[any_interface, &local.octets(), &[0; 4]]),
            Some(IpAddr::V6(local)) => add(IPPROTO_IPV6, libc::IPV6_PKTINFO, &[&local.octets(), any_interface]),
            None => {}
        }
        if transmit.ecn != Ecn::NotEct {
            let is_v4 = transmit.route.remote.is_ipv4();
            let (level, kind) = if is_v4 { (IPPROTO_IP, libc::IP_TOS) } else { (IPPROTO_IPV6, libc::IPV6_TCLASS) };
            add(level, kind, &[&(transmit.ecn as c_int).to_ne_bytes()]);
        }
        if transmit.bytes.len() > transmit.segment_size {
            add(libc::SOL_UDP, libc::UDP_SEGMENT, &[&(transmit.segment_size as u16).to_ne_bytes()]);
        }
        len
    }

    /// The local address, the mark and the size of coalesced datagrams in the first `len` bytes.
    pub fn read(&self, len: usize) -> (Option<IpAddr>, Ecn, Option<usize>) {
        let (mut local, mut traffic_class, mut segment_size) = (None, None, None);
        let mut rest = &self.0[..len];
        while let Some((level, kind, data)) = take_message(&mut rest) {
            match (level, kind) {
                (IPPROTO_IP, libc::IP_PKTINFO) => local = data.last_chunk::<4>().map(|&ip| IpAddr::from(ip)),
                (IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                    local = data.first_chunk::<16>().map(|&ip| IpAddr::from(ip).to_canonical());
                }
                (IPPROTO_IP, libc::IP_TOS) => traffic_class = data.first().copied(),
                (IPPROTO_IPV6, libc::IPV6_TCLASS) => {
                    traffic_class = data.first_chunk().map(|&int| c_int::from_ne_bytes(int) as u8);
                }
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    segment_size = data.first_chunk().map(|&int| c_int::from_ne_bytes(int) as usize);
                }
                _ => {}
            }
        }
        (local, ecn_of(traffic_class.unwrap_or(0)), segment_size.filter(|&size| size > 0))
    }
}

pub(crate) fn ecn_of(traffic_class: u8) -> Ecn {
    [Ecn::NotEct, Ecn::Ect1, Ecn::Ect0, Ecn::Ce][usize::from(traffic_class & 3)]
}

fn take_message<'a>(rest: &mut &'a [u8]) -> Option<(c_int, c_int, &'a [u8])> {
    let size = usize::from_ne_bytes(*rest.first_chunk()?);
    let (level, body) = rest.get(WORD..size)?.split_first_chunk()?;
    let (kind, data) = body.split_first_chunk()?;
    *rest = rest.get(size.next_multiple_of(WORD)..).unwrap_or_default();
    Some((c_int::from_ne_bytes(*level), c_int::from_ne_bytes(*kind), data))
}
