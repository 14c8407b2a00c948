//! A [`Connection`] to whichever server works.

use super::Connection;
use super::bridge::Bridge;
use super::shared::Shared;
use super::watched::{Topic, Watched};
use crate::{Client, ConnectionError, Dial, DialError, FailoverConfig, FailoverRef, Handler, Service, Turn};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use thiserror::Error;

/// A [`Failover`] will dial no more.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("no more servers are dialled{}", .last_failure.as_ref().map(|(at, error)| format!("; {at}: {error}")).unwrap_or_default())]
#[non_exhaustive]
pub struct FailoverEnded {
    /// The last dial that failed, unless a connection came after it. That one's own end is then the cause.
    pub last_failure: Option<(SocketAddr, ConnectionError)>,
}

impl Client {
    /// Connects to the first of `addresses` that works, and to the next whenever that one falls silent, drains or
    /// fails. Every server's certificate must be valid for `server_name`.
    pub fn connect_any(&self, addresses: &[SocketAddr], server_name: &str) -> Result<Failover, DialError> {
        self.connect_any_with(self.dials(addresses, server_name), FailoverConfig::default())
    }

    /// Like [`Self::connect_any`], with settings of one's own for each server and for the whole.
    pub fn connect_any_with(&self, dials: Vec<Dial>, config: FailoverConfig) -> Result<Failover, DialError> {
        let outcomes = Arc::new(Outcomes::default());
        Ok(Failover { failover: self.endpoint().dial_any(dials, config, outcomes.clone())?, outcomes })
    }
}

/// Gives out one [`Connection`] after another, each when the one before has ended. A connection that is silent is kept
/// unless another server answers while it does not, and is then closed. Nothing is sent again on its successor.
///
/// It ends when the application closes or drops the connection, when the server closes that with a code other than 0,
/// or when every server has failed in TLS. Dropping it ends the dialling, and not the connection.
pub struct Failover {
    failover: FailoverRef,
    outcomes: Arc<Outcomes>,
}

impl Failover {
    /// The next connection. It waits for as long as no server can be reached, and is cancel-safe.
    pub async fn connection(&self) -> Result<Connection, FailoverEnded> {
        self.outcomes.0.wait(Topic::Connection, State::take).await
    }

    /// [`Self::connection`] without waiting.
    pub fn try_connection(&self) -> Result<Option<Connection>, FailoverEnded> {
        self.outcomes.0.lock().take().transpose()
    }

    /// The last dial that has failed since a connection was made. [`ConnectionError::refused`] tells a drain from an
    /// overload.
    pub fn last_failure(&self) -> Option<(SocketAddr, ConnectionError)> {
        self.outcomes.0.lock().last_failure.clone()
    }

    /// Replaces the list, as for a new match. The connection in use stays.
    pub fn set_dials(&self, dials: Vec<Dial>) -> Result<(), DialError> {
        self.failover.set_dials(dials)
    }
}

impl Drop for Failover {
    fn drop(&mut self) {
        self.failover.stop();
        // The failover's connections hold `outcomes`, so one that nobody has taken would hold itself open.
        let untaken = self.outcomes.0.lock().connection.take();
        drop(untaken);
    }
}

impl fmt::Debug for Failover {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.failover.fmt(formatter)
    }
}

#[derive(Default)]
struct Outcomes(Watched<State>);

#[derive(Default)]
struct State {
    /// A newer one takes the place of one that has ended untaken.
    connection: Option<Connection>,
    last_failure: Option<(SocketAddr, ConnectionError)>,
    has_ended: bool,
}

impl State {
    fn take(&mut self) -> Option<Result<Connection, FailoverEnded>> {
        let ended = self.has_ended.then(|| Err(FailoverEnded { last_failure: self.last_failure.clone() }));
        self.connection.take().map(Ok).or(ended)
    }
}

impl Service for Outcomes {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        let shared = Arc::new(Shared::default());
        let bridge = Bridge::new(shared.clone());
        bridge.establish(turn);
        let mut state = self.0.lock();
        if state.has_ended {
            turn.abort(0, "");
        } else {
            (state.connection, state.last_failure) = (Some(Connection::new(turn.handle(), shared)), None);
            state.wake(Topic::Connection);
        }
        Box::new(bridge)
    }

    fn on_handshake_failed(&self, remote: SocketAddr, error: &ConnectionError) {
        self.0.lock().last_failure = Some((remote, error.clone()));
    }

    fn on_stopped(&self) {
        let mut state = self.0.lock();
        state.has_ended = true;
        state.wake_all();
    }
}
