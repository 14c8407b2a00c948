//! Dialling for a [`Connection`].

use super::Connection;
use super::bridge::Bridge;
use super::shared::Shared;
use crate::{Client, ConnectionError, ConnectionRef, Dial, DialError};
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
        establish(|bridge| self.dial(remote, server_name, bridge)).await
    }

    /// Like [`Self::connect`], with this connection's own TLS settings, transport settings or source address.
    pub async fn connect_with(&self, dial: Dial) -> Result<Connection, ConnectError> {
        establish(|bridge| self.endpoint().dial(dial, Box::new(bridge))).await
    }
}

async fn establish(dial: impl FnOnce(Bridge) -> Result<ConnectionRef, DialError>) -> Result<Connection, ConnectError> {
    let shared = Arc::new(Shared::default());
    let connection = Connection::new(dial(Bridge::new(shared.clone()))?, shared.clone());
    let outcome = |shared: &Shared| {
        // Read first, so that a connection that was established and then ended is still handed out.
        let error = shared.error.get().cloned();
        shared.established.get().map(|_| Ok(())).or(error.map(Err))
    };
    shared.wait_for(outcome).await?;
    Ok(connection)
}
