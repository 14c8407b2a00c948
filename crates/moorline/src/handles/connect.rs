//! Dialling for a [`Connection`].

use super::Connection;
use super::bridge::Bridge;
use super::shared::{Shared, State};
use super::watched::Topic;
use crate::{Client, ConnectionError, ConnectionRef, Dial, DialError};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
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
        self.pool.share_runtime();
        establish(|bridge| self.dial(remote, server_name, bridge)).await
    }

    /// Like [`Self::connect`], with this connection's own TLS settings, transport settings or source address.
    pub async fn connect_with(&self, dial: Dial) -> Result<Connection, ConnectError> {
        self.pool.share_runtime();
        establish(|bridge| self.endpoint().dial(dial, Box::new(bridge))).await
    }

    /// Waits until no connection is left, not even one that still repeats its close. A program that has closed its
    /// connections can then exit, and their peers have had every chance to hear of that.
    pub async fn wait_idle(&self) {
        poll_fn(|context| self.endpoint().poll_idle(context)).await;
    }
}

async fn establish(dial: impl FnOnce(Bridge) -> Result<ConnectionRef, DialError>) -> Result<Connection, ConnectError> {
    let shared = Arc::new(Shared::default());
    let connection = Connection::new(dial(Bridge::new(shared.clone()))?, shared.clone());
    // A connection that was established and then ended is still handed out.
    let outcome = |state: &mut State| state.item_or_error(shared.established.get().map(drop));
    shared.state.wait(Topic::Established, outcome).await?;
    Ok(connection)
}
