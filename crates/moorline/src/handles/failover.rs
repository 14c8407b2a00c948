//! A [`Connection`] to whichever server works.

use super::bridge::Bridge;
use super::shared::{Shared, push_evicting};
use super::watched::{Topic, Watched};
use super::{Connection, HandshakeFailure};
use crate::{Client, ConnectionError, Dial, DialError, FailoverConfig, FailoverRef, Handler, Service, Turn};
use std::collections::VecDeque;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use thiserror::Error;

/// Connections that may wait to be taken. One more ends the failover, so that memory stays bounded.
const UNTAKEN_MAX: usize = 64;
const FAILURES_MAX: usize = 64;

/// A [`Failover`] will dial no more.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("no more servers are dialled; {}{cause}", .last_failure.as_ref().map(|(at, _)| format!("{at}: ")).unwrap_or_default())]
#[non_exhaustive]
pub struct FailoverEnded {
    /// The dial whose failure ended it, if one did.
    pub last_failure: Option<(SocketAddr, ConnectionError)>,
    /// How its last connection or dial ended.
    pub cause: ConnectionError,
}

impl Client {
    /// Connects to the first of `addresses` that works, and to the next whenever that one falls silent, drains or
    /// fails. Every server's certificate must be valid for `server_name`.
    ///
    /// Outside a cluster, give a match's players the same list, so that they meet again, and give different matches
    /// different second choices. Each dead address in a list costs a dial's 2 s. In a cluster, set `dials_ahead`, as sessions
    /// do. In a match with ten messages a second, a keep-alive of 300 ms and a `silence_threshold` of 500 ms find a dead
    /// gateway sooner.
    pub fn connect_any(&self, addresses: &[SocketAddr], server_name: &str) -> Result<Failover, DialError> {
        self.connect_any_with(self.dials(addresses, server_name), FailoverConfig::default())
    }

    /// Like [`Self::connect_any`], with names and ports. Each dial is that of [`Self::connect_host`], and looks its name up anew.
    pub fn connect_any_host(&self, hosts: &[(&str, u16)]) -> Result<Failover, DialError> {
        let dials = hosts.iter().map(|&(host, port)| self.host_dial(host, port));
        self.connect_any_with(dials.collect(), FailoverConfig::default())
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
/// A connection that ends before it is taken is still given out if a stream or a datagram has arrived on it. When 64
/// wait so, the next is aborted, and the failover ends.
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
        self.outcomes.0.wait(Topic::Connection, State::take).await.ok_or_else(|| self.ended())
    }

    /// [`Self::connection`] without waiting.
    pub fn try_connection(&self) -> Result<Option<Connection>, FailoverEnded> {
        let next = self.outcomes.0.lock().take();
        next.map(|connection| connection.ok_or_else(|| self.ended())).transpose()
    }

    fn ended(&self) -> FailoverEnded {
        let cause = self.failover.end_cause().expect("a failover records its cause before it tells of its end");
        FailoverEnded { last_failure: self.last_failure().filter(|(_, error)| *error == cause), cause }
    }

    /// The last dial that has failed since a connection was made. [`ConnectionError::refused`] tells a drain from an
    /// overload.
    pub fn last_failure(&self) -> Option<(SocketAddr, ConnectionError)> {
        self.outcomes.0.lock().last_failure.clone()
    }

    /// The next dial that failed. Only the newest 64 wait to be read. A name that could not be resolved has the address 0.0.0.0.
    pub async fn dial_failure(&self) -> Result<HandshakeFailure, FailoverEnded> {
        let next = |state: &mut State| state.failures.pop_front().map(Some).or(state.has_ended.then_some(None));
        self.outcomes.0.wait(Topic::HandshakeFailure, next).await.ok_or_else(|| self.ended())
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
        let untaken = std::mem::take(&mut self.outcomes.0.lock().untaken);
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
    /// All but the last have ended.
    untaken: VecDeque<Connection>,
    last_failure: Option<(SocketAddr, ConnectionError)>,
    failures: VecDeque<HandshakeFailure>,
    has_ended: bool,
}

impl State {
    /// `Some(None)` is the end.
    fn take(&mut self) -> Option<Option<Connection>> {
        self.untaken.pop_front().map(Some).or(self.has_ended.then_some(None))
    }
}

/// Its server may count that as delivered.
fn holds_unread(untaken: &Connection) -> bool {
    let state = untaken.state();
    state.accepted.iter().any(|streams| !streams.is_empty()) || state.datagrams.has_unread()
}

impl Service for Outcomes {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        let shared = Arc::new(Shared::default());
        let mut bridge = Bridge::new(shared.clone());
        bridge.establish(turn);
        let mut state = self.0.lock();
        let useless = state.untaken.pop_back_if(|ended| !holds_unread(ended));
        if state.has_ended || state.untaken.len() == UNTAKEN_MAX {
            turn.abort(0, "");
        } else {
            state.untaken.push_back(Connection::new(turn.handle(), shared, None));
            state.last_failure = None;
            state.wake(Topic::Connection);
        }
        drop((state, useless));
        Box::new(bridge)
    }

    fn on_handshake_failed(&self, remote: SocketAddr, error: &ConnectionError) {
        let mut state = self.0.lock();
        state.last_failure = Some((remote, error.clone()));
        push_evicting(&mut state.failures, HandshakeFailure { remote, error: error.clone() }, FAILURES_MAX);
        state.wake(Topic::HandshakeFailure);
    }

    fn on_stopped(&self) {
        let mut state = self.0.lock();
        state.has_ended = true;
        state.wake_all();
    }
}
