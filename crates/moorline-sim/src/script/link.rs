//! The link of a scripted test, which records each datagram with its packets in the clear.

use super::{Datagram, Packet};
use crate::world::Network;
use moorline_core::wire::{Header, Level, LongType};
use moorline_core::{Instant, Micros};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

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

/// The packets that have been sealed and not yet matched with their datagrams, and where each is bound.
pub(super) type Sealed = Arc<Mutex<VecDeque<(SocketAddr, Packet)>>>;

pub(super) struct Link<'a> {
    pub decide: &'a mut dyn FnMut(&mut Datagram) -> Fate,
    pub one_way: Micros,
    pub sealed: &'a Sealed,
    pub wire: Option<&'a mut Vec<Datagram>>,
    pub held: &'a mut Vec<Datagram>,
}

impl Link<'_> {
    /// An answer that needs no connection was never sealed, and so matches nothing.
    fn reveal(&self, datagram: &mut Datagram) {
        let (mut sealed, mut rest) = (self.sealed.lock().unwrap(), &datagram.bytes[..]);
        loop {
            let shape = match Header::parse(rest) {
                Some(Header::Long { kind: LongType::Initial, length, .. }) => (Level::Initial, length),
                Some(Header::Long { length, .. }) => (Level::Handshake, length),
                _ if rest.first().is_some_and(|first| first & 0xc0 == 0x40) => (Level::OneRtt, rest.len()),
                _ => return,
            };
            let at = sealed.iter().position(|(to, packet)| *to == datagram.to && (packet.level, packet.size) == shape);
            let Some((_, packet)) = at.and_then(|at| sealed.remove(at)) else { return };
            rest = &rest[packet.size..];
            datagram.packets.push(packet);
        }
    }
}

impl Network for Link<'_> {
    fn carry(&mut self, _: Instant, mut datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        if datagram.packets.is_empty() {
            self.reveal(&mut datagram);
        }
        if let Some(wire) = &mut self.wire {
            wire.push(datagram.clone());
        }
        match (self.decide)(&mut datagram) {
            Fate::Pass => deliver(self.one_way, datagram),
            Fate::Delay(delay) => deliver(self.one_way + delay, datagram),
            Fate::Duplicate => [datagram.clone(), datagram].into_iter().for_each(|copy| deliver(self.one_way, copy)),
            Fate::Hold => self.held.push(datagram),
            Fate::Lose => {}
        }
    }
}
