//! What lies between the hosts.

use super::{Datagram, HostId};
use moorline_core::{Instant, Micros};
use std::cell::RefCell;
use std::rc::Rc;

/// Decides the fate of each datagram.
///
/// A closure is a network too. It may change the datagram, and returns its delay, or `None` to drop it.
pub trait Network {
    /// Calls `deliver` with a delay for each copy that is to arrive. `now` is when the datagram leaves its host.
    fn carry(&mut self, now: Instant, datagram: Datagram, deliver: &mut dyn FnMut(Micros, Datagram));

    /// Sees a datagram at the end of its flight, injected ones too. False drops it.
    fn admit(&mut self, _now: Instant, _datagram: &mut Datagram) -> bool {
        true
    }

    /// Hears of an admitted datagram that no worker will read, because its socket is full or closed.
    fn on_dropped(&mut self, _datagram: &Datagram) {}

    /// Hears of a datagram that a worker has read. Its bytes are as the worker left them.
    fn on_read(&mut self, _datagram: &Datagram) {}

    /// Hears that a worker of a slowed host spends `span` on new connections, in the step that begins now.
    fn on_slow_handshakes(&mut self, _host: HostId, _worker: usize, _span: Micros) {}

    /// Hears that a client's worker has gone over to a new socket.
    fn on_rebound(&mut self, _host: HostId) {}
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

    fn on_dropped(&mut self, datagram: &Datagram) {
        self.borrow_mut().on_dropped(datagram);
    }

    fn on_read(&mut self, datagram: &Datagram) {
        self.borrow_mut().on_read(datagram);
    }

    fn on_slow_handshakes(&mut self, host: HostId, worker: usize, span: Micros) {
        self.borrow_mut().on_slow_handshakes(host, worker, span);
    }

    fn on_rebound(&mut self, host: HostId) {
        self.borrow_mut().on_rebound(host);
    }
}
