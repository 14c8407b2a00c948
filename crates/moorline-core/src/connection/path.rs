//! The network path: the amplification limit, migration and path validation (RFC 9000 8 and 9).

use super::lifecycle::Phase;
use super::recovery::{FrameSink, MAX_ACK_DELAY, Rtt};
use super::{Connection, Context};
use crate::wire::{self, ConnectionId, DATAGRAM_SIZE_MIN, Frame, Level, TAG_LEN};
use crate::{Instant, Metric, Route, Side};
use rand::RngCore;
use std::net::IpAddr;

const AMPLIFICATION: u64 = 3;
const PADDED: u64 = DATAGRAM_SIZE_MIN as u64;
/// Budget that other packets leave for repeating a challenge.
const KEPT_FOR_CHALLENGES: u64 = 200;
const PATH_FRAME_LEN: usize = 9;
/// Older responses and challenges are forgotten (RFC 9000 21.9).
const ERRANDS_MAX: usize = 4;
const CHALLENGES_MAX: usize = 8;

pub(super) struct Path {
    pub route: Route,
    /// What may still be sent to an address that is not validated.
    budget: Option<u32>,
    trial: Option<Box<Trial>>,
}

/// What only a change of path needs.
#[derive(Default)]
struct Trial {
    validation: Option<Validation>,
    errands: Vec<Errand>,
    /// The route that has been shown the next spare ID.
    spare_seen_by: Option<Route>,
}

struct Validation {
    /// Differs from the path's only while a preferred address is tried.
    route: Route,
    challenges: Vec<Challenge>,
    next_challenge: Instant,
    attempts: u8,
    deadline: Instant,
    /// The path that was left, until the new one has answered.
    previous: Option<Route>,
}

struct Challenge {
    token: u64,
    sent: Instant,
    padded: bool,
}

/// A frame to send once on some path.
struct Errand {
    route: Route,
    id: ConnectionId,
    frame: Frame<'static>,
    budget: u64,
}

/// The packet of path frames that is due.
#[derive(Clone, Copy)]
pub(super) struct PathPacket {
    pub route: Route,
    pub id: ConnectionId,
    pub size_max: usize,
}

impl Path {
    pub fn new(route: Route, validated: bool) -> Self {
        Self { route, budget: (!validated).then_some(0), trial: None }
    }

    pub fn budget(&self) -> u64 {
        self.budget.map_or(u64::MAX, u64::from)
    }

    /// An ACK must leave budget for challenges too: a quiet peer that has its ACK sends nothing more,
    /// so nothing would earn the bytes to repeat a lost one.
    pub fn affords(&self, size: u16) -> bool {
        self.budget() >= u64::from(size) + if self.trial.is_some() { KEPT_FOR_CHALLENGES } else { 0 }
    }

    pub fn set_validated(&mut self) {
        self.budget = None;
    }

    pub fn on_received(&mut self, size: usize) {
        self.budget = self.budget.map(|budget| budget.saturating_add(AMPLIFICATION as u32 * size as u32));
    }

    pub fn on_sent(&mut self, size: usize) {
        self.budget = self.budget.map(|budget| budget - size as u32);
    }

    fn validation(&self) -> Option<&Validation> {
        self.trial.as_ref()?.validation.as_ref()
    }

    /// Whether a packet that came by `route` is on this path.
    pub fn is_on(&self, route: Route) -> bool {
        covers(self.route, route)
    }

    /// Changes our address under everything that is in progress, as a NAT does.
    pub fn rebind(&mut self, local: Option<IpAddr>) {
        self.route.local = local;
        if let Some(Trial { validation, errands, .. }) = self.trial.as_deref_mut() {
            if let Some(validation) = validation {
                validation.route.local = local;
            }
            errands.iter_mut().for_each(|errand| errand.route.local = local);
        }
    }

    fn run_errand(&mut self, errand: Errand) {
        let errands = &mut self.trial.get_or_insert_default().errands;
        if errands.len() == ERRANDS_MAX {
            errands.remove(0);
        }
        errands.push(errand);
    }

    fn set_validation(&mut self, validation: Option<Validation>) {
        self.trial.get_or_insert_default().validation = validation;
        self.tidy();
    }

    fn tidy(&mut self) {
        self.trial
            .take_if(|trial| trial.validation.is_none() && trial.errands.is_empty() && trial.spare_seen_by.is_none());
    }
}

impl Connection {
    fn validate(&mut self, now: Instant, route: Route, previous: Route) {
        // RFC 9000 8.2.4.
        let patience = 3 * self.recovery.probe_timeout().max(Rtt::default().probe_timeout());
        self.path.set_validation(Some(Validation {
            route,
            challenges: Vec::new(),
            next_challenge: now,
            attempts: 0,
            deadline: now + patience,
            previous: Some(previous),
        }));
    }

    /// The ID for packets by another route. No two routes see the same one while spares last (RFC 9000 9.5).
    fn spare_for(&mut self, route: Route) -> ConnectionId {
        let seen_by = &mut self.path.trial.get_or_insert_default().spare_seen_by;
        if !seen_by.is_some_and(|seen_by| covers(seen_by, route)) && seen_by.replace(route).is_some() {
            self.peer_ids.discard_next();
        }
        *self.peer_ids.next().unwrap_or(self.peer_ids.current())
    }

    fn take_spare_for(&mut self, cx: &Context, route: Route) {
        self.spare_for(route);
        self.change_peer_id(cx, |ids| ids.advance());
    }

    fn switch_to(&mut self, cx: &mut Context, route: Route) {
        let old = std::mem::replace(&mut self.path.route, route);
        if let Some(trial) = &mut self.path.trial {
            trial.spare_seen_by.take_if(|seen| covers(*seen, route));
        }
        self.path.tidy();
        if !same_hosts(old, route) {
            self.recovery.mtu.restart();
        }
        cx.metrics.count(Metric::PathChanges);
    }

    /// The client's newest non-probing packet came by another route (RFC 9000 9.3).
    pub(super) fn follow_peer(&mut self, cx: &mut Context, route: Route, size: usize, peer_changed_id: bool) {
        let unanswered = self.path.validation().and_then(|validation| validation.previous);
        let (validated, old_id) = (unanswered.unwrap_or(self.path.route), *self.peer_ids.current());
        if peer_changed_id {
            self.take_spare_for(cx, route);
        }
        self.switch_to(cx, route);
        self.path.budget = (route.remote != validated.remote).then_some(0);
        self.path.on_received(size);
        if route == validated {
            return self.path.set_validation(None);
        }
        self.validate(cx.now, route, validated);
        if route.remote != validated.remote {
            // If the packet was a copy, this draws a newer one from the real peer (RFC 9000 9.3.3).
            let frame = Frame::PathChallenge(cx.rng.next_u64());
            self.path.run_errand(Errand { route: validated, id: old_id, frame, budget: PADDED });
        }
    }

    /// The client moved while our close was on its way, so the close follows it, within the
    /// amplification limit (RFC 9000 10.2.1).
    pub(super) fn redirect_close(&mut self, cx: &mut Context, route: Route, size: usize, peer_changed_id: bool) {
        if peer_changed_id {
            self.take_spare_for(cx, route);
        }
        self.path = Path::new(route, false);
        self.path.on_received(size);
        if let Phase::Ended(ending) = &mut self.phase {
            ending.owes_close = ending.farewell.is_some();
        }
    }

    /// A client moves to a new local address (RFC 9000 9.2), as soon as it may.
    pub(crate) fn migrate(&mut self, cx: &mut Context, local: Option<IpAddr>) {
        if let Some(handshake) = &mut self.handshake {
            handshake.migration = Some(local);
        } else if self.side == Side::Client && !self.has_ended() {
            let old = self.path.route;
            let route = if self.may_change_address() { Route { local, ..old } } else { old };
            self.take_spare_for(cx, route);
            self.switch_to(cx, route);
            self.abandon_in_flight(cx.now, Level::OneRtt);
            self.validate(cx.now, route, old);
        }
    }

    /// RFC 9000 9 and 18.2. A server's ban does not cover its preferred address.
    pub(super) fn may_change_address(&self) -> bool {
        let banned = self.epilogue.as_ref().and_then(|epilogue| epilogue.no_migration_at.as_deref());
        self.side == Side::Client && self.handshake.is_none() && banned != Some(&self.path.route.remote)
    }

    /// Whether a client may listen to `route` (RFC 9000 9).
    pub(super) fn knows_server(&self, route: Route) -> bool {
        let addresses = || self.epilogue.as_ref()?.server_addresses.as_deref();
        route.remote == self.path.route.remote || addresses().is_some_and(|both| both.contains(&route.remote))
    }

    /// RFC 9000 9.6. The server goes on sending from the old address until it sees the move.
    pub(super) fn try_preferred_address(&mut self, now: Instant, remote: std::net::SocketAddr) {
        if remote != self.path.route.remote && self.peer_ids.next().is_some() {
            if let Some(epilogue) = &mut self.epilogue {
                epilogue.server_addresses = Some(Box::new([self.path.route.remote, remote]));
            }
            let route = Route { remote, ..self.path.route };
            self.spare_for(route);
            self.validate(now, route, self.path.route);
        }
    }

    pub(super) fn on_path_challenge(&mut self, route: Route, token: u64, size: usize) {
        let route = if self.path.is_on(route) { self.path.route } else { route };
        let id = if route == self.path.route { *self.peer_ids.current() } else { self.spare_for(route) };
        // All of a route's errands fit the smallest budget and leave in one packet, so budgets never add up.
        let budget = PADDED.min(AMPLIFICATION * size as u64);
        self.path.run_errand(Errand { route, id, frame: Frame::PathResponse(token), budget });
    }

    pub(super) fn on_path_response(&mut self, cx: &mut Context, token: u64) {
        let Some(validation) = self.path.trial.as_mut().and_then(|trial| trial.validation.as_mut()) else { return };
        let Some(answered) = validation.challenges.iter().find(|challenge| challenge.token == token) else { return };
        let (rtt, padded) = (cx.now - answered.sent, answered.padded);
        let (route, previous) = (validation.route, validation.previous.take());
        if padded {
            self.path.set_validation(None);
        } else if previous.is_some() {
            // The address is real, but the path has yet to carry a full datagram (RFC 9000 8.2.1).
            (validation.next_challenge, validation.attempts) = (cx.now, 0);
        }
        let Some(previous) = previous else { return };
        // Only now is it certain that nobody listens at the old address. If a mere copy from another
        // address had the window sent again, a run of them would outrun congestion control.
        if self.path.budget.is_some() || route != self.path.route {
            self.abandon_in_flight(cx.now, Level::OneRtt);
        }
        self.path.set_validated();
        if route != self.path.route {
            self.take_spare_for(cx, route);
            self.switch_to(cx, route);
            self.owes_ping = true;
        }
        if !same_hosts(previous, route) {
            self.recovery.on_new_path(Rtt::guess(rtt));
            self.adapt_ack_frequency(0, true);
        }
        tracing::debug!(remote = %route.remote, previous = %previous.remote, "path changed");
        self.call(cx, |handler, turn| handler.on_path_changed(turn, route));
    }

    pub(super) fn validation_deadline(&self) -> Instant {
        self.path.validation().map_or(Instant::NEVER, |validation| validation.deadline)
    }

    /// A server goes back to the last validated address (RFC 9000 9.3.2). A client has nowhere to go.
    pub(super) fn on_validation_failed(&mut self, cx: &mut Context) {
        let previous = self.path.validation().and_then(|validation| validation.previous);
        self.path.set_validation(None);
        if let (Some(previous), Side::Server) = (previous, self.side) {
            self.switch_to(cx, previous);
            self.abandon_in_flight(cx.now, Level::OneRtt);
            self.path.set_validated();
        }
    }

    /// The next packet of path frames that the amplification limit allows, and when it is due.
    pub(super) fn path_packet(&self) -> Option<(Instant, PathPacket)> {
        let trial = self.path.trial.as_deref()?;
        let sent = &self.space.sent;
        let overhead = 1 + wire::packet_number_len(sent.next_number(), sent.largest_acked()) + PATH_FRAME_LEN + TAG_LEN;
        let packet = |route: Route, other_id: ConnectionId, other_budget: u64| {
            let (id, size_max) = match self.path.budget() {
                _ if route != self.path.route => (other_id, other_budget),
                budget if budget >= PADDED + KEPT_FOR_CHALLENGES => (*self.peer_ids.current(), PADDED),
                budget => (*self.peer_ids.current(), budget.min(PADDED - 1)),
            };
            Some(PathPacket { route, id, size_max: size_max as usize }).filter(|it| it.size_max >= overhead + id.len())
        };
        let errand = trial.errands.iter().find_map(|errand| packet(errand.route, errand.id, errand.budget));
        errand.map(|packet| (Instant::default(), packet)).or_else(|| {
            let (validation, spare) = (trial.validation.as_ref()?, self.peer_ids.next());
            let packet = packet(validation.route, *spare.unwrap_or(self.peer_ids.current()), PADDED)?;
            Some((validation.next_challenge, packet))
        })
    }

    pub(super) fn write_path_frames(&mut self, cx: &mut Context, packet: PathPacket, sink: &mut FrameSink<'_>) {
        let Some(trial) = &mut self.path.trial else { return };
        trial.errands.retain(|errand| errand.route != packet.route || !sink.put_once(errand.frame));
        let is_due =
            |validation: &&mut Validation| validation.route == packet.route && validation.next_challenge <= cx.now;
        let token = cx.rng.next_u64();
        if let Some(validation) = trial.validation.as_mut().filter(is_due)
            && sink.put_once(Frame::PathChallenge(token))
        {
            if validation.challenges.len() == CHALLENGES_MAX {
                validation.challenges.remove(0);
            }
            validation.challenges.push(Challenge { token, sent: cx.now, padded: packet.size_max >= DATAGRAM_SIZE_MIN });
            // A response is never held back, however long the peer has been asked to hold ACKs (RFC 9000 8.2.2).
            let timeout = self.recovery.rtt.probe_timeout() + MAX_ACK_DELAY;
            validation.next_challenge = cx.now + (timeout << validation.attempts.min(8));
            validation.attempts = validation.attempts.saturating_add(1);
        }
        // Only a non-probing packet makes the server follow, or come back (RFC 9000 9.3).
        if packet.route == self.path.route && self.side == Side::Client {
            sink.put_once(Frame::Ping);
        }
        self.path.tidy();
    }
}

/// Whether a packet that came by `arrived` is on `ours`, which may leave our address to the socket.
fn covers(ours: Route, arrived: Route) -> bool {
    ours.remote == arrived.remote && (ours.local == arrived.local || ours.local.is_none())
}

/// A change of port alone is a NAT's doing, and leaves the path as it was (RFC 9000 9.4).
fn same_hosts(one: Route, other: Route) -> bool {
    one.remote.ip() == other.remote.ip() && one.local == other.local
}
