//! What travels on the network. A scripted test sees each packet's frames in the clear.

use super::HostId;
use moorline_core::wire::{Frame, Level, Reader};
use moorline_core::{Ecn, Instant};
use std::net::SocketAddr;

/// A QUIC packet in the clear.
#[derive(Clone, Debug)]
pub struct Packet {
    /// Its packet number space.
    pub level: Level,
    /// Its number.
    pub number: u64,
    /// Its size on the wire.
    pub size: usize,
    /// Its frames, encoded.
    pub payload: Vec<u8>,
}

impl Packet {
    /// Its frames.
    pub fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        let mut reader = Reader::new(&self.payload);
        std::iter::from_fn(move || Frame::parse(&mut reader).ok())
    }
}

/// A UDP datagram.
#[derive(Clone, Debug)]
pub struct Datagram {
    /// When it left its host.
    pub sent: Instant,
    /// Its source address.
    pub from: SocketAddr,
    /// Its destination address.
    pub to: SocketAddr,
    /// The host that gets it whatever `to` says, as behind a balancer.
    pub via: Option<HostId>,
    /// Its ECN mark.
    pub ecn: Ecn,
    /// Its payload.
    pub bytes: Vec<u8>,
    /// Known to scripted tests and raw peers. Empty for an answer that needs no connection, such as a Retry.
    pub packets: Vec<Packet>,
}

impl Datagram {
    /// An unmarked datagram for whoever listens at `to`.
    pub fn new(from: SocketAddr, to: SocketAddr, bytes: Vec<u8>) -> Self {
        Self { sent: Instant::default(), from, to, via: None, ecn: Ecn::NotEct, bytes, packets: Vec::new() }
    }

    /// Whether its first packet has a long header.
    pub fn is_long(&self) -> bool {
        self.bytes.first().is_some_and(|first| first & 0x80 != 0)
    }

    /// The host that it is bound for, among those that own their subnets.
    pub fn receiver(&self) -> Option<HostId> {
        self.via.or_else(|| HostId::owning(self.to.ip()))
    }

    /// The frames of all its packets.
    pub fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        self.packets.iter().flat_map(Packet::frames)
    }

    /// Whether it has such a frame.
    pub fn has(&self, wanted: impl Fn(Frame<'_>) -> bool) -> bool {
        self.frames().any(wanted)
    }

    /// Whether it has a packet of that level.
    pub fn has_level(&self, level: Level) -> bool {
        self.packets.iter().any(|packet| packet.level == level)
    }

    /// Whether it starts with a short header that is addressed to `id`.
    pub fn is_for(&self, id: &[u8]) -> bool {
        self.bytes[0] & 0x80 == 0 && self.bytes[1..].starts_with(id)
    }
}
