//! A simulated network at an endpoint's edge.

use moorline_core::{Instant, Route};

/// Which way a datagram crosses a [`Link`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Way {
    /// From this endpoint to the socket.
    Out,
    /// From the socket to this endpoint.
    In,
}

/// A simulated network between one worker and its socket, for tests and load generators.
pub trait Link: Send {
    /// Takes one datagram. Calling `pass` sends it on now. A link may instead drop it, or keep a
    /// copy to pass from [`Link::release`].
    fn carry(&mut self, now: Instant, way: Way, route: Route, datagram: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8]));

    /// Passes the kept datagrams that are due, and says when to call again. It is called at the end
    /// of every turn of the worker.
    fn release(&mut self, now: Instant, pass: &mut dyn FnMut(Way, Route, &[u8])) -> Instant;
}
