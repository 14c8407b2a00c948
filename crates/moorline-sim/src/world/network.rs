//! What lies between the hosts.

use super::HostId;
use moorline_core::{Ecn, Instant, Micros};
use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

/// A UDP datagram in flight.
#[derive(Clone, Debug)]
pub struct Datagram {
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
}

impl Datagram {
    /// An unmarked datagram for the host that owns `to`.
    pub fn new(from: SocketAddr, to: SocketAddr, bytes: Vec<u8>) -> Self {
        Self { from, to, via: None, ecn: Ecn::NotEct, bytes }
    }

    /// Whether its first packet has a long header.
    pub fn is_long(&self) -> bool {
        self.bytes.first().is_some_and(|first| first & 0x80 != 0)
    }

    /// The host that it is bound for.
    pub fn receiver(&self) -> Option<HostId> {
        self.via.or_else(|| HostId::owning(self.to.ip()))
    }
}

/// Decides the fate of each datagram.
///
/// A closure is a network too. It may change the datagram, and returns its delay, or `None` to drop it.
pub trait Network {
    /// Calls `deliver` with a delay for each copy that is to arrive.
    fn carry(&mut self, now: Instant, datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram));

    /// Sees a datagram at the end of its flight, injected ones too. False drops it.
    fn admit(&mut self, _now: Instant, _datagram: &mut Datagram) -> bool {
        true
    }

    /// Hears how long the oldest datagram of a batch lay in a host's socket before a worker read it.
    fn on_read(&mut self, _host: HostId, _waited: Micros) {}
}

impl<F: FnMut(Instant, &mut Datagram) -> Option<Micros>> Network for F {
    fn carry(&mut self, now: Instant, mut datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        if let Some(delay) = self(now, &mut datagram) {
            deliver(delay, datagram);
        }
    }
}

/// A network that its owner goes on changing while the world uses it.
impl<N: Network> Network for Rc<RefCell<N>> {
    fn carry(&mut self, now: Instant, datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram)) {
        self.borrow_mut().carry(now, datagram, deliver);
    }

    fn admit(&mut self, now: Instant, datagram: &mut Datagram) -> bool {
        self.borrow_mut().admit(now, datagram)
    }

    fn on_read(&mut self, host: HostId, waited: Micros) {
        self.borrow_mut().on_read(host, waited);
    }
}
