//! How a ferry vouches for a player's address.
//!
//! ```text
//! form(1) 0111010 | the datagram but its first byte | that byte | port | address | MAC
//! ```
//!
//! The header's form and its ID stay where the kernel's steering looks for them, so handshakes keep to their own sockets.
//! A replay is a duplicate packet, which QUIC drops.

use crate::keys::as_ipv6;
use crate::keys::kdf::{Hash, Kdf};
use crate::wire::Reader;
use crate::{Incoming, Metric, Metrics};
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::{fmt, mem};
use subtle::ConstantTimeEq;

const LONG_FORM: u8 = 0x80;
/// To a gateway that knows no stamps, it is an envelope under a config ID that no secret has.
const MARKER: u8 = 0x3a;
/// A forger can only guess online.
const MAC_LEN: usize = 8;
/// How much longer a stamp makes a datagram.
pub const STAMP_LEN: usize = 1 + 2 + 16 + MAC_LEN;

/// The key by which a ferry proves players' addresses to a gateway. It opens nothing else.
#[derive(Clone)]
pub struct FerryKey(Arc<Kdf>);

impl FerryKey {
    /// Takes random bytes that are in no keyring.
    pub fn new(bytes: &[u8; 32]) -> Self {
        Self(Arc::new(Kdf::new(Hash::Sha256, bytes)))
    }

    /// Says that `player` has sent `datagram`.
    pub fn stamp(&self, datagram: &mut Vec<u8>, player: SocketAddr) {
        let Some(&first) = datagram.first() else { return };
        datagram[0] = first & LONG_FORM | MARKER;
        datagram.push(first);
        datagram.extend(player.port().to_be_bytes());
        datagram.extend(as_ipv6(player.ip()).octets());
        datagram.extend(self.mac(datagram));
    }

    fn mac(&self, covered: &[u8]) -> [u8; MAC_LEN] {
        let mut mac = [0; MAC_LEN];
        self.0.sign([b"moorline ferry v1", covered], &mut mac);
        mac
    }
}

impl fmt::Debug for FerryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FerryKey").finish_non_exhaustive()
    }
}

/// Takes the stamp off, if there is one. Unless one of `keys` proves it, the datagram is its UDP sender's own.
#[inline]
pub(crate) fn unstamp(datagram: &mut Incoming<'_>, keys: &[FerryKey], metrics: &Metrics) {
    // Another version may begin with any byte.
    if let [MARKER, ..] | [0xba, 0, 0, 0, 1, ..] = datagram.bytes
        && let Some(is_proved) = take_off(datagram, keys)
    {
        metrics.count(if is_proved { Metric::FerriedProved } else { Metric::FerriedUnproved });
    }
}

fn take_off(datagram: &mut Incoming<'_>, keys: &[FerryKey]) -> Option<bool> {
    let len = datagram.bytes.len().checked_sub(STAMP_LEN).filter(|&len| len > 0)?;
    let (covered, mac) = datagram.bytes.split_last_chunk::<MAC_LEN>()?;
    let mut stamp = Reader::new(&covered[len..]);
    let (first, port, ip) = (stamp.u8()?, stamp.u16()?, Ipv6Addr::from(stamp.array::<16>()?).to_canonical());
    // Only a QUIC packet, and none that has gone round the steering.
    if first & 0xc0 != covered[0] & LONG_FORM | 0x40 {
        return None;
    }
    let is_authentic = keys.iter().any(|key| key.mac(covered).ct_eq(mac).into());
    let proved = datagram.route.extended_to(SocketAddr::new(ip, port)).filter(|_| is_authentic);
    datagram.route = proved.unwrap_or(datagram.route);
    datagram.bytes = &mut mem::take(&mut datagram.bytes)[..len];
    datagram.bytes[0] = first;
    Some(proved.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ecn, Route};

    #[test]
    fn only_a_whole_stamp_under_a_known_key_changes_the_route() {
        let keys = [[1; 32], [2; 32]].map(|bytes| FerryKey::new(&bytes));
        let last_hop = Route { remote: "10.0.0.7:50000".parse().unwrap(), local: Some([192, 0, 2, 1].into()) };
        for (player, packet) in [("198.51.100.9:7", &b"\x41short"[..]), ("[2001:db8::9]:7", b"\xc3\0\0\0\x01long")] {
            let open = |mut bytes: Vec<u8>, keys: &[FerryKey]| {
                let mut datagram = Incoming { bytes: &mut bytes, route: last_hop, ecn: Ecn::NotEct };
                unstamp(&mut datagram, keys, &Metrics::default());
                (datagram.route, datagram.bytes.to_vec())
            };
            let (player, mut stamped) = (player.parse().unwrap(), packet.to_vec());
            keys[1].stamp(&mut stamped, player);
            let (route, bytes) = open(stamped.clone(), &keys);
            assert_eq!((route.remote, route.last_hop(), &*bytes), (player, last_hop, packet));
            assert_eq!(open(stamped.clone(), &keys[..1]), (last_hop, packet.to_vec()));
            for at in 0..stamped.len() {
                let mut damaged = stamped.clone();
                damaged[at] ^= 1;
                assert_eq!([damaged, stamped[..at].to_vec()].map(|bytes| open(bytes, &keys).0), [last_hop; 2]);
            }
        }
    }
}
