//! Dialling for a [`Connection`].

use super::Connection;
use super::bridge::Bridge;
use super::shared::Shared;
use super::watched::Topic;
use crate::{Client, ConnectionError, ConnectionRef, Dial, DialError, Direction, Handler, StreamId, Turn};
use std::fmt;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use thiserror::Error;

/// Why a connection was not established.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum ConnectError {
    /// Nothing was sent.
    #[error(transparent)]
    Dial(#[from] DialError),
    /// The handshake failed, was refused or timed out.
    #[error("the handshake failed: {0}")]
    Handshake(#[from] ConnectionError),
}

impl Client {
    /// Connects to a server whose certificate is valid for `server_name`. Cancelling ends the attempt.
    ///
    /// In TLS 1.3 the client finishes first, so a server that then rejects the client's certificate
    /// shows as an error on the connection.
    pub async fn connect(&self, remote: SocketAddr, server_name: &str) -> Result<Connection, ConnectError> {
        self.connect_with(self.plan_dial(remote, server_name)).await
    }

    /// Connects to a name or an IP address, for which the server's certificate must be valid. It races IPv6, IPv4 and, with a
    /// `tcp_port`, TCP. [`Dial::to_host`] says more, and [`Self::host_dial`] makes the same dial for the other calls.
    pub async fn connect_host(&self, host: &str, port: u16) -> Result<Connection, ConnectError> {
        self.connect_with(self.host_dial(host, port)).await
    }

    /// Like [`Self::connect`], with this connection's own TLS settings, transport settings or source address.
    pub async fn connect_with(&self, dial: Dial) -> Result<Connection, ConnectError> {
        self.pool.share_runtime();
        Ok(self.try_connect_with(dial)?.await?)
    }

    /// Starts [`Self::connect`], and returns without waiting.
    pub fn try_connect(&self, remote: SocketAddr, server_name: &str) -> Result<Connecting, DialError> {
        self.try_connect_with(self.plan_dial(remote, server_name))
    }

    /// Starts [`Self::connect_with`], and returns without waiting.
    pub fn try_connect_with(&self, dial: Dial) -> Result<Connecting, DialError> {
        Connecting::start(|bridge| self.endpoint().dial(dial, Box::new(bridge)))
    }

    /// Waits until no connection is left, not even one that still repeats its close. A program that has closed its
    /// connections can then exit, and their peers have had every chance to hear of that.
    pub async fn wait_idle(&self) {
        poll_fn(|context| self.endpoint().poll_idle(context)).await;
    }
}

/// A handshake that is under way. Await it, or ask it with [`Self::try_established`]. Dropping it ends the attempt.
#[must_use = "dropping it ends the attempt"]
pub struct Connecting(Connection);

/// For a layer that keeps some streams for itself, and passes all else on to the handles.
#[doc(hidden)]
impl Connection {
    /// Handles for an established connection, and the handler that serves them.
    pub fn with_handler(turn: &mut Turn<'_>) -> (Self, Box<dyn Handler>) {
        let shared = Arc::new(Shared::default());
        let mut bridge = Bridge::new(shared.clone());
        bridge.establish(turn);
        (Self::new(turn.handle(), shared, None), Box::new(bridge))
    }

    /// A bidirectional stream that the handles know nothing of, as `StreamOpener::open_for_handler` gives it.
    pub fn open_for_handler(&self, turn: &mut Turn<'_>) -> Option<StreamId> {
        self.state().opener.as_mut()?.open_for_handler(turn, Direction::Bidirectional)
    }
}

impl Connecting {
    fn start(dial: impl FnOnce(Bridge) -> Result<ConnectionRef, DialError>) -> Result<Self, DialError> {
        let shared = Arc::new(Shared::default());
        Ok(Self(Connection::new(dial(Bridge::new(shared.clone()))?, shared, None)))
    }

    /// The connection if it is established, or why the handshake failed. `None` means neither yet.
    pub fn try_established(&self) -> Result<Option<Connection>, ConnectionError> {
        // A connection that was established and then ended is still handed out.
        let state = self.0.state();
        state.item_or_error(self.0.hold.shared.established.get().map(|_| self.0.clone())).transpose()
    }
}

impl Future for Connecting {
    type Output = Result<Connection, ConnectionError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = self.0.poll(Topic::Established, context, |hold, state| {
            state.item_or_error(hold.shared.established.get().map(drop))
        });
        outcome.map_ok(|()| self.0.clone())
    }
}

impl fmt::Debug for Connecting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Connecting").finish_non_exhaustive()
    }
}
