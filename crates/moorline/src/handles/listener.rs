//! Accepting [`Connection`]s.

use super::Connection;
use super::bridge::Bridge;
use super::shared::{Shared, pop, push_evicting};
use super::watched::{Ticket, Topic, Watched};
use crate::{Admission, BindError, ConnectionError, Endpoint, Handler, Server, ServerBuilder, Service, Turn};
use moorline_io::Local;
use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use thiserror::Error;

const FAILURES_MAX: usize = 256;

/// The listener was stopped, and has nothing more to give.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error("the listener was stopped")]
pub struct Stopped;

/// An incoming connection whose handshake failed.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct HandshakeFailure {
    /// The address that it claimed.
    pub remote: SocketAddr,
    /// What went wrong.
    pub error: ConnectionError,
}

/// Whom a [`Listener`] lets in.
pub struct ListenerOptions {
    backlog: usize,
    admit: Box<dyn Fn(SocketAddr, bool) -> Admission + Send + Sync>,
}

impl Default for ListenerOptions {
    fn default() -> Self {
        Self { backlog: 1024, admit: Box::new(|_, _| Admission::Accept) }
    }
}

impl ListenerOptions {
    /// Incoming connections are refused while this many connections wait for `accept`. Handshakes already
    /// under way still finish. 1,024 by default, and at least 1.
    pub fn backlog(self, connections: usize) -> Self {
        Self { backlog: connections.max(1), ..self }
    }

    /// Decides on each incoming connection before any TLS work, from its address and whether it has proved
    /// that address. It runs on a worker, so it must be quick.
    pub fn admit(self, hook: impl Fn(SocketAddr, bool) -> Admission + Send + Sync + 'static) -> Self {
        Self { admit: Box::new(hook), ..self }
    }
}

impl ServerBuilder {
    /// Starts a server whose connections are taken with [`Listener::accept`].
    pub fn listen(self, address: SocketAddr) -> Result<Listener, BindError> {
        self.listen_with(address, ListenerOptions::default())
    }

    /// Like [`Self::listen`], with a backlog or an admission hook of one's own.
    pub fn listen_with(self, address: SocketAddr, options: ListenerOptions) -> Result<Listener, BindError> {
        self.start_listener(Local::Address(address), options)
    }

    /// Like [`Self::listen_with`], on a socket that is bound already. See [`Self::serve_on`].
    pub fn listen_on(self, socket: UdpSocket, options: ListenerOptions) -> Result<Listener, BindError> {
        self.start_listener(Local::Supplied(socket), options)
    }

    fn start_listener(self, local: Local, options: ListenerOptions) -> Result<Listener, BindError> {
        let arrivals = Arc::new(Watched::default());
        let server = self.start(local, Door { options, arrivals: arrivals.clone() })?;
        Ok(Listener { server, arrivals, ticket: Ticket::default() })
    }
}

/// A server that hands out [`Connection`]s. Dropping it ends them all at once.
///
/// Every `async` method is cancel-safe, and any number of tasks may call them.
pub struct Listener {
    server: Server,
    arrivals: Arc<Watched<Arrivals>>,
    ticket: Ticket,
}

impl Listener {
    /// The next established connection. A failed handshake never shows here.
    pub async fn accept(&self) -> Result<Connection, Stopped> {
        self.server.pool.share_runtime();
        self.arrivals.wait(Topic::Connection, Arrivals::next_connection).await
    }

    /// [`Self::accept`] for hand-written futures. It wakes the task that polled last.
    pub fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<Result<Connection, Stopped>> {
        self.server.pool.share_runtime();
        self.arrivals.lock().poll(Topic::Connection, &mut self.ticket, context, Arrivals::next_connection)
    }

    /// [`Self::accept`] without waiting.
    pub fn try_accept(&self) -> Result<Option<Connection>, Stopped> {
        self.arrivals.lock().next_connection().transpose()
    }

    /// The next handshake that failed. Only the newest 256 wait to be read; the metrics count all.
    pub async fn handshake_failure(&self) -> Result<HandshakeFailure, Stopped> {
        self.arrivals.wait(Topic::HandshakeFailure, Arrivals::next_failure).await
    }

    /// The address that it listens on.
    pub fn local_addr(&self) -> SocketAddr {
        self.server.local_addr()
    }

    /// Metrics, and settings that can change while it runs.
    pub fn endpoint(&self) -> &Endpoint {
        self.server.endpoint()
    }

    /// Refuses incoming connections from now on. Established connections go on, and those that were waiting
    /// can still be accepted. A handshake that finishes later is closed with code 0.
    pub fn stop(&self) {
        self.server.stop();
    }

    /// Stops, then closes the connections gracefully with code 0, `per_second` at a time or as much
    /// faster as `deadline` needs. Returns when all have ended. Cancelling does not halt it.
    pub async fn drain(&self, per_second: u32, deadline: Duration) {
        self.drain_with_code(per_second, deadline, 0).await;
    }

    /// [`Self::drain`] with the code that the peers are given.
    pub async fn drain_with_code(&self, per_second: u32, deadline: Duration, code: u64) {
        self.endpoint().drain(per_second, deadline, code);
        self.wait_idle().await;
    }

    /// Waits until no connection is left, not even one that is in its handshake or still repeats its close.
    pub async fn wait_idle(&self) {
        poll_fn(|context| self.endpoint().poll_idle(context)).await;
    }
}

impl fmt::Debug for Listener {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Listener").field("address", &self.local_addr()).finish_non_exhaustive()
    }
}

#[derive(Default)]
struct Arrivals {
    connections: VecDeque<Connection>,
    failures: VecDeque<HandshakeFailure>,
    is_stopped: bool,
}

impl Arrivals {
    fn next_connection(&mut self) -> Option<Result<Connection, Stopped>> {
        pop(&mut self.connections).map(Ok).or(self.is_stopped.then_some(Err(Stopped)))
    }

    fn next_failure(&mut self) -> Option<Result<HandshakeFailure, Stopped>> {
        pop(&mut self.failures).map(Ok).or(self.is_stopped.then_some(Err(Stopped)))
    }
}

/// The service behind a listener.
struct Door {
    options: ListenerOptions,
    arrivals: Arc<Watched<Arrivals>>,
}

impl Service for Door {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        let shared = Arc::new(Shared::default());
        let bridge = Bridge::new(shared.clone());
        bridge.establish(turn);
        let mut arrivals = self.arrivals.lock();
        if arrivals.is_stopped {
            // Nobody can accept it any more, so none of its data may be acknowledged as delivered (P1).
            turn.abort(0, "the listener was stopped");
        } else {
            arrivals.connections.push_back(Connection::new(turn.handle(), shared));
            arrivals.wake(Topic::Connection);
        }
        Box::new(bridge)
    }

    fn admit(&self, remote: SocketAddr, address_validated: bool) -> Admission {
        if self.arrivals.lock().connections.len() >= self.options.backlog {
            return Admission::Refuse;
        }
        (self.options.admit)(remote, address_validated)
    }

    fn on_handshake_failed(&self, remote: SocketAddr, error: &ConnectionError) {
        let mut arrivals = self.arrivals.lock();
        if !arrivals.is_stopped {
            push_evicting(&mut arrivals.failures, HandshakeFailure { remote, error: error.clone() }, FAILURES_MAX);
            arrivals.wake(Topic::HandshakeFailure);
        }
    }

    fn on_stopped(&self) {
        let mut arrivals = self.arrivals.lock();
        arrivals.is_stopped = true;
        arrivals.wake_all();
    }
}
