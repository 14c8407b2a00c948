//! What travels on the link. A test sees each packet's frames in the clear.

use moorline_core::wire::{Frame, Level, Reader};
use moorline_core::{Ecn, Instant, Micros};
use std::net::SocketAddr;

#[derive(Clone, Debug)]
pub struct Packet {
    pub level: Level,
    pub number: u64,
    pub size: usize,
    pub payload: Vec<u8>,
}

impl Packet {
    pub fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        let mut reader = Reader::new(&self.payload);
        std::iter::from_fn(move || Frame::parse(&mut reader).ok())
    }
}

#[derive(Clone, Debug)]
pub struct Datagram {
    pub sent: Instant,
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub ecn: Ecn,
    pub bytes: Vec<u8>,
    /// Empty for an answer that needs no connection, such as a Retry or a stateless reset.
    pub packets: Vec<Packet>,
}

impl Datagram {
    pub fn new(from: SocketAddr, to: SocketAddr, bytes: Vec<u8>) -> Self {
        Self { sent: Instant::default(), from, to, ecn: Ecn::NotEct, bytes, packets: Vec::new() }
    }

    pub fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        self.packets.iter().flat_map(Packet::frames)
    }

    pub fn has(&self, wanted: impl Fn(Frame<'_>) -> bool) -> bool {
        self.frames().any(wanted)
    }

    pub fn has_level(&self, level: Level) -> bool {
        self.packets.iter().any(|packet| packet.level == level)
    }

    /// Whether it starts with a short header that is addressed to `id`.
    pub fn is_for(&self, id: &[u8]) -> bool {
        self.bytes[0] & 0x80 == 0 && self.bytes[1..].starts_with(id)
    }
}

/// What the link does with a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Pass,
    Lose,
    /// It arrives this much later than usual.
    Delay(Micros),
    Duplicate,
    /// It goes to [`World::held`](super::World::held), for the test to deliver.
    Hold,
}
