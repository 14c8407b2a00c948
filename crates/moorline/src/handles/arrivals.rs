//! What waits for a listener's `accept`, and in what order.

use super::Connection;
use super::listener::{HandshakeFailure, Stopped};
use super::shared::{Shared, pop};
use super::watched::{Topic, Watched};
use crate::ConnectionRef;
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

/// So many of a predecessor's quiet connections are given out before their tasks have had a turn. Starting theirs takes about a
/// millisecond, which is how long they then delay a connection that has a message.
const QUIET_AT_ONCE: usize = 128;

#[derive(Default)]
pub(super) struct Arrivals {
    pub connections: VecDeque<Connection>,
    /// A predecessor's connections, until the commit. Only its bridge keeps each, since a later copy may replace it.
    pub copies: Vec<(ConnectionRef, Weak<Shared>)>,
    /// Places among those.
    pub copies_with_unread: Vec<u32>,
    /// The copies after the commit, by their places, until something comes for them.
    pub quiet: BTreeMap<u32, Connection>,
    /// Those for which it has, and those from other gateways. They are no part of the backlog, or they would turn newcomers away.
    pub restored: VecDeque<Connection>,
    /// How many of the quiet have been given out since the tasks last had a turn.
    given: usize,
    pub saved: Option<Bytes>,
    pub failures: VecDeque<HandshakeFailure>,
    pub is_stopped: bool,
    /// The application has asked for a connection. A game server that only publishes never does.
    pub is_attended: bool,
    pub moves_unread: bool,
    /// A hook takes the connections whose moves have no answer.
    pub handles_unanswered: bool,
    /// How many [`Away`]s there are.
    away: usize,
}

impl Arrivals {
    pub fn next_connection(&mut self) -> Option<Result<Connection, Stopped>> {
        self.is_attended = true;
        pop(&mut self.restored)
            .or_else(|| self.quiet.pop_first().map(|(_, it)| it).inspect(|_| self.given += 1))
            .or_else(|| pop(&mut self.connections))
            .map(Ok)
            .or(self.has_ended().then_some(Err(Stopped)))
    }

    /// Whether `accept` may have given `Stopped`.
    pub fn has_ended(&self) -> bool {
        self.is_stopped && self.away == 0
    }

    pub fn next_failure(&mut self) -> Option<Result<HandshakeFailure, Stopped>> {
        pop(&mut self.failures).map(Ok).or(self.is_stopped.then_some(Err(Stopped)))
    }

    /// Whether the caller is now to let the tasks that it has spawned run.
    pub fn owes_tasks_a_turn(&mut self) -> bool {
        self.given >= QUIET_AT_ONCE && std::mem::take(&mut self.given) > 0
    }

    /// Something has come for the connection with this place.
    pub fn hurry(&mut self, place: u32) {
        self.restored.extend(self.quiet.remove(&place));
    }

    pub fn all(&self) -> impl Iterator<Item = &Connection> {
        self.restored.iter().chain(self.quiet.values()).chain(&self.connections)
    }
}

/// `accept` goes on while a connection is on its way from a layer or another gateway, or to one that may refuse it.
pub(super) struct Away(Weak<Watched<Arrivals>>);

impl Away {
    /// `None` if nobody would accept it.
    pub fn arriving(listener: &Arc<Watched<Arrivals>>) -> Option<Self> {
        let mut arrivals = listener.lock();
        (!arrivals.has_ended()).then(|| {
            arrivals.away += 1;
            Self(Arc::downgrade(listener))
        })
    }

    pub fn unless_stopped(listener: &Arc<Watched<Arrivals>>) -> Option<Self> {
        let mut arrivals = listener.lock();
        (!arrivals.is_stopped).then(|| {
            arrivals.away += 1;
            Self(Arc::downgrade(listener))
        })
    }
}

impl Drop for Away {
    fn drop(&mut self) {
        let Some(arrivals) = self.0.upgrade() else { return };
        let mut arrivals = arrivals.lock();
        arrivals.away -= 1;
        if arrivals.is_stopped {
            arrivals.wake(Topic::Connection);
        }
    }
}
