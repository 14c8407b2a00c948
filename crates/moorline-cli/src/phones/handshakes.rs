//! The accounting of good handshakes, and the connections that are nothing but a handshake.

use super::clock::Micros;
use super::network::addresses::Lease;
use super::results::stats::Group;
use super::world::World;
use moorline::{Code, ConnectionError, Handler, StreamId, Turn};
use std::sync::mpsc::Sender;

/// A short name for why a connection ended.
pub fn cause(error: &ConnectionError) -> String {
    match error {
        ConnectionError::Reset => "stateless_reset".into(),
        ConnectionError::TimedOut => "idle_timeout".into(),
        ConnectionError::PeerFailed(error) => format!("gateway_transport_error_{:#x}", error.code.0),
        ConnectionError::PeerClosed { code, .. } => format!("gateway_application_close_{code}"),
        ConnectionError::Failed(error) => format!("phone_transport_error_{:#x}", error.code.0),
        _ => "other".into(),
    }
}

/// A good handshake.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub gateway: usize,
    pub started: Micros,
}

impl Attempt {
    pub fn established(self, world: &World, connection: &Turn<'_>) {
        let mut stats = world.stats(connection);
        if stats.window.contains(&self.started) {
            let took = connection.now().0.saturating_sub(self.started + 2 * world.workload.network.delay());
            stats.handshake.record(took);
            stats.at(self.started, |second| second.worst_handshake = second.worst_handshake.max(took));
        }
        if connection.peer().is_some_and(|peer| peer.resumed) {
            stats.count(Group::Handshake, "resumed");
        }
    }

    pub fn confirmed(self, world: &World, connection: &Turn<'_>) {
        let (mut stats, now) = (world.stats(connection), connection.now().0);
        stats.count(Group::Handshake, "succeeded");
        stats.at(now, |second| second.handshakes += 1);
        if now >= stats.window.start {
            stats.accepts.push((self.gateway, now));
        }
    }

    /// Counts an end before confirmation. The phone was in a blackout until `dark_until`.
    pub fn failed(self, world: &World, connection: &Turn<'_>, error: &ConnectionError, dark_until: Micros) {
        let was_out = world.targets[self.gateway].history.lock().was_out_since(self.started);
        let mut stats = world.stats(connection);
        let outcome = match error {
            ConnectionError::EndpointStopped => return,
            ConnectionError::PeerFailed(error) if error.code == Code::CONNECTION_REFUSED => {
                stats.strain(self.gateway).refusals += 1;
                "refused"
            }
            _ if was_out || self.started < dark_until => "cut_off_by_event",
            ConnectionError::HandshakeTimedOut | ConnectionError::TimedOut => "timed_out",
            _ if world.setting.expect_outages && could_be_an_outage(error) => "cut_off_by_event",
            _ => return stats.fault(Group::FailedHandshake, cause(error), connection.now().0, error),
        };
        stats.count(Group::Handshake, outcome);
    }
}

/// Whether a gateway that was killed, cut off, restarted with other keys or drained could end a
/// connection this way. Before confirmation, an application's close arrives as APPLICATION_ERROR.
pub fn could_be_an_outage(error: &ConnectionError) -> bool {
    match error {
        ConnectionError::Reset | ConnectionError::TimedOut | ConnectionError::PeerClosed { .. } => true,
        ConnectionError::PeerFailed(error) => {
            [Code::NO_ERROR, Code::APPLICATION_ERROR, Code::INVALID_TOKEN].contains(&error.code)
        }
        _ => false,
    }
}

/// Why a connection that carries no streams was dialled.
pub enum Purpose {
    /// A flood's good handshake.
    Visit(Attempt),
    /// To learn whether a gateway answers.
    Probe(usize, Sender<(usize, Result<(), ConnectionError>)>),
    /// A bad handshake that the gateway, or the phone, must refuse.
    BeRefused,
    Abandon,
    Done,
}

/// Closes as soon as it has served its purpose.
pub struct Visitor {
    pub world: &'static World,
    pub purpose: Purpose,
    pub source: Option<Lease>,
}

impl Visitor {
    fn conclude(&mut self, connection: &mut Turn<'_>, outcome: Result<(), &ConnectionError>) {
        match (std::mem::replace(&mut self.purpose, Purpose::Done), outcome) {
            (Purpose::Visit(attempt), Ok(())) => attempt.confirmed(self.world, connection),
            (Purpose::Visit(attempt), Err(error)) => attempt.failed(self.world, connection, error, 0),
            // The conductor no longer listens once every gateway has answered.
            (Purpose::Probe(gateway, answers), _) => _ = answers.send((gateway, outcome.map_err(Clone::clone))),
            (Purpose::BeRefused, Ok(())) => {
                let (cause, now) = ("bad_handshake_completed".into(), connection.now().0);
                self.world.stats(connection).fault(Group::Wrong, cause, now, "it should have failed");
            }
            (Purpose::BeRefused | Purpose::Abandon | Purpose::Done, _) => {}
        }
    }
}

impl Handler for Visitor {
    fn on_established(&mut self, connection: &mut Turn<'_>) {
        match self.purpose {
            Purpose::Visit(attempt) => attempt.established(self.world, connection),
            Purpose::Abandon => connection.abort(0, ""),
            _ => {}
        }
    }

    fn on_confirmed(&mut self, connection: &mut Turn<'_>) {
        self.conclude(connection, Ok(()));
        connection.abort(0, "");
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn on_closed(&mut self, connection: &mut Turn<'_>, error: &ConnectionError) {
        self.conclude(connection, Err(error));
        self.world.free_after_close(&mut self.source);
    }
}
