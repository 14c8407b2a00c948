//! One connection's hint, as the file holds it.
//!
//! | bytes | field |
//! |---|---|
//! | 16, 2 | the peer's address and port |
//! | 16 | our address, or zeros |
//! | 17 | the connection ID that the peer sends to |
//! | 5 | zeros |
//! | 8 | checksum, which catches a write cut short by a kill |

use moorline_core::Route;
use moorline_core::wire::LOCAL_ID_LEN;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

pub(super) const RECORD_LEN: usize = 64;
/// Seeds the checksum, so that another version's records count as corrupt.
const FORMAT: u64 = u64::from_le_bytes(*b"moorhnt1");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hint {
    pub route: Route,
    pub id: [u8; LOCAL_ID_LEN],
}

impl Hint {
    /// That of the secret under which the ID was issued: QUIC-LB's first three bits.
    pub fn config_id(&self) -> u8 {
        self.id[0] >> 5
    }

    pub fn encode(&self) -> [u8; RECORD_LEN] {
        let octets = |ip| match ip {
            IpAddr::V4(v4) => v4.to_ipv6_mapped().octets(),
            IpAddr::V6(v6) => v6.octets(),
        };
        let mut record = [0; RECORD_LEN];
        record[..16].copy_from_slice(&octets(self.route.remote.ip()));
        record[16..18].copy_from_slice(&self.route.remote.port().to_be_bytes());
        record[18..34].copy_from_slice(&self.route.local.map_or([0; 16], octets));
        record[34..51].copy_from_slice(&self.id);
        let checksum = checksum(&record[..56]);
        record[56..].copy_from_slice(&checksum);
        record
    }

    pub fn decode(record: &[u8; RECORD_LEN]) -> Option<Self> {
        if record[56..] != checksum(&record[..56]) {
            return None;
        }
        let ip = |at: usize| record[at..].first_chunk::<16>().map(|&octets| Ipv6Addr::from(octets).to_canonical());
        let remote = SocketAddr::new(ip(0)?, u16::from_be_bytes([record[16], record[17]]));
        let local = ip(18).filter(|local| !local.is_unspecified());
        Some(Self { route: Route { remote, local }, id: *record[34..].first_chunk()? })
    }
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    let mix = |sum: u64, &word| (sum ^ u64::from_le_bytes(word)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    bytes.as_chunks().0.iter().fold(FORMAT, mix).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_reads_back_only_while_every_bit_is_intact() {
        for (remote, local) in [("192.0.2.1:4433", None), ("[2001:db8::1]:9", Some("2001:db8::2"))] {
            let route = Route { remote: remote.parse().unwrap(), local: local.map(|local| local.parse().unwrap()) };
            let hint = Hint { route, id: std::array::from_fn(|index| index as u8) };
            assert_eq!(Hint::decode(&hint.encode()), Some(hint));
            for bit in 0..RECORD_LEN * 8 {
                let mut record = hint.encode();
                record[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(Hint::decode(&record), None);
            }
        }
        assert_eq!(Hint::decode(&[0; RECORD_LEN]), None);
    }
}
