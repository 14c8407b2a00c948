//! Packets that overtook their keys.

use crate::snapshot::saved;
use crate::{Ecn, Route};

/// A client's whole first window, which it sends with its Finished.
const PACKETS_MAX: usize = 16;
const BYTES_MAX: usize = 14_720;

/// A received datagram, or one packet of it, that is kept for later.
pub(crate) struct OwnedDatagram {
    pub bytes: Vec<u8>,
    pub route: Route,
    pub ecn: Ecn,
}

#[derive(Default)]
pub(in crate::connection) struct EarlyPackets {
    packets: Vec<OwnedDatagram>,
    /// Keys have come since the packets were last tried.
    has_new_keys: bool,
}

impl EarlyPackets {
    pub fn keep(&mut self, bytes: &[u8], route: Route, ecn: Ecn) {
        let held: usize = self.packets.iter().map(|packet| packet.bytes.len()).sum();
        if self.packets.len() < PACKETS_MAX && held + bytes.len() <= BYTES_MAX {
            self.packets.push(OwnedDatagram { bytes: bytes.to_vec(), route, ecn });
        }
    }

    pub fn on_new_keys(&mut self) {
        self.has_new_keys = true;
    }

    /// The packets, even if there are none, once for each time that keys have come.
    pub fn take_after_new_keys(&mut self) -> Option<Vec<OwnedDatagram>> {
        std::mem::take(&mut self.has_new_keys).then(|| std::mem::take(&mut self.packets))
    }

    pub fn clear(&mut self) {
        self.packets = Vec::new();
    }
}

saved!(OwnedDatagram => EarlyPacket<'a> { bytes, route, ecn });
saved!(EarlyPackets => EarlyPackets<'a> { packets, has_new_keys });
