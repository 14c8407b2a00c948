//! Challenges and responses (RFC 9000 8.2).

use super::{AMPLIFICATION, Budget, Path, changes_local, same_hosts};
use crate::connection::frames::Origin;
use crate::connection::next::ACK_PACKET_SIZE;
use crate::connection::recovery::{FrameSink, INITIAL_WINDOW, MAX_ACK_DELAY, Rtt, SentFrame};
use crate::connection::{Connection, Context, Event};
use crate::wire::{self, ConnectionId, DATAGRAM_SIZE_MIN, Frame, Level, TAG_LEN};
use crate::{Instant, Micros, Route, SECOND, Side};
use rand::RngCore;

const PADDED: u64 = DATAGRAM_SIZE_MIN as u64;
const PATH_FRAME_LEN: usize = 9;
/// Older responses and challenges are forgotten (RFC 9000 21.9).
const ERRANDS_MAX: usize = 4;
const CHALLENGES_MAX: usize = 8;

pub(super) struct Validation {
    /// Differs from the path's while a preferred address is tried, and after a server has gone back.
    pub route: Route,
    /// That route's, while it differs.
    pub budget: Budget,
    /// The last validated route, until this one has answered.
    pub previous: Option<Route>,
    /// Both have the same ID, because the client kept its own.
    pub shares_id: bool,
    challenges: Vec<Challenge>,
    /// Those of the routes that this one has displaced. The client may be back at one before its answers arrive.
    set_aside: Vec<Challenge>,
    next_challenge: Instant,
    attempts: u8,
    pub deadline: Instant,
    /// What went to the old address does not count against the new one's first window (RFC 9000 9.4).
    in_flight_max: u64,
}

impl Validation {
    /// Takes over from a validation that the client has moved on from, and goes on with any challenges of this route.
    pub fn take_over(&mut self, earlier: Self) {
        let all = earlier.set_aside.into_iter().chain(earlier.challenges);
        (self.challenges, self.set_aside) = all.partition(|challenge| challenge.route == self.route);
        self.set_aside.drain(..self.set_aside.len().saturating_sub(CHALLENGES_MAX));
    }
}

struct Challenge {
    route: Route,
    token: u64,
    sent: Instant,
    packet_number: u64,
    padded: bool,
}

/// A frame to send once on some path.
pub(super) struct Errand {
    pub route: Route,
    pub id: ConnectionId,
    frame: Frame<'static>,
    budget: u64,
}

/// The packet of path frames that is due.
#[derive(Clone, Copy)]
pub(in crate::connection) struct PathPacket {
    pub route: Route,
    pub id: ConnectionId,
    pub size_max: usize,
}

impl Path {
    fn run_errand(&mut self, errand: Errand) {
        let errands = &mut self.trial().errands;
        if errands.len() == ERRANDS_MAX {
            errands.remove(0);
        }
        errands.push(errand);
    }
}

impl Connection {
    /// RFC 9000 8.2.4.
    pub(super) fn validation_patience(&self) -> Micros {
        3 * self.recovery.probe_timeout().max(Rtt::default().probe_timeout())
    }

    /// A response is never held back, however long the peer has been asked to hold ACKs (RFC 9000 8.2.2).
    /// However slow the old path had become, a new one is asked as often as by an Initial (8.2.1).
    pub(super) fn challenge_timeout(&self) -> Micros {
        self.recovery.rtt.probe_timeout().min(Rtt::default().probe_timeout()) + MAX_ACK_DELAY
    }

    pub(super) fn validate(&mut self, now: Instant, route: Route, previous: Route) -> &mut Validation {
        let validation = Validation {
            route,
            budget: Budget::UNLIMITED,
            previous: Some(previous),
            shares_id: false,
            challenges: Vec::new(),
            set_aside: Vec::new(),
            next_challenge: now,
            attempts: 0,
            deadline: now + self.validation_patience(),
            in_flight_max: self.recovery.in_flight.max(self.recovery.window()) + INITIAL_WINDOW,
        };
        self.path.trial().validation.insert(validation)
    }

    pub(super) fn end_validation(&mut self, cx: &Context) {
        self.path.trial().validation = None;
        self.end_loans(cx);
    }

    /// The peer is heard on a route that has not answered, so its response may have been lost. The next challenge
    /// comes sooner, to share a packet with the ACK that would otherwise let the peer fall silent.
    pub(super) fn hurry_validation(&mut self, now: Instant) {
        let (timeout, acked) = (self.challenge_timeout(), self.space.sent.largest_acked());
        let Some(Validation { challenges, next_challenge, attempts, .. }) = self.path.validation_mut() else { return };
        let (Some(first), Some(last)) = (challenges.first(), challenges.last()) else { return };
        let wait = if Some(last.packet_number) <= acked {
            // As with any probe, an acknowledgement ends the backoff (RFC 9002 6.2.1).
            *attempts = 0;
            timeout
        } else {
            // The path may just be long, and a challenge must not be forgotten before its answer can come.
            timeout.max(((now - first.sent) / 4).min(SECOND))
        };
        *next_challenge = (*next_challenge).min(last.sent + wait);
    }

    /// If the packet that showed a new address was a copy, this draws a newer one from the real peer (RFC 9000 9.3.3).
    pub(super) fn challenge_old_path(&mut self, cx: &mut Context, route: Route, id: ConnectionId) {
        if self.path.validation().is_some_and(|validation| validation.route.remote != route.remote) {
            self.path.run_errand(Errand { route, id, frame: Frame::PathChallenge(cx.rng.next_u64()), budget: PADDED });
        }
    }

    /// A route for which no ID is left cannot be answered (RFC 9000 9.5).
    pub(in crate::connection) fn on_path_challenge(&mut self, cx: &Context, origin: Origin, token: u64) {
        let (route, id) = if self.path.is_on(origin.route) {
            (self.path.route, Some(*self.peer_ids.current()))
        } else {
            let is_rebinding = origin.kept_id && !changes_local(self.path.route, origin.route);
            let may_share = self.side == Side::Server && is_rebinding;
            let shared = self.id_left_with_peer(origin.route).filter(|_| may_share).map(|(_, id)| id);
            (origin.route, shared.or_else(|| self.borrow_id(cx, origin.route, may_share)))
        };
        let Some(id) = id else { return };
        // All of a route's errands fit the smallest budget and leave in one packet, so budgets never add up.
        let budget = PADDED.min(u64::from(AMPLIFICATION) * origin.datagram_size as u64);
        self.path.run_errand(Errand { route, id, frame: Frame::PathResponse(token), budget });
        // Only a server is ever drawn to a route that was probed.
        if self.side == Side::Client {
            self.end_loans(cx);
        }
    }

    pub(in crate::connection) fn on_path_response(&mut self, cx: &mut Context, token: u64) {
        let Some(validation) = self.path.validation() else { return };
        let Some(answered) = validation.challenges.iter().find(|challenge| challenge.token == token) else { return };
        let (rtt, padded) = (cx.now - answered.sent, answered.padded);
        let (route, previous, shares_id) = (validation.route, validation.previous, validation.shares_id);
        let (moves, deadline) = (route != self.path.route, cx.now + self.validation_patience());
        // What followed the first challenge went to the new address already, unless that is only now taken up.
        let on_route_from = if moves { u64::MAX } else { validation.challenges[0].packet_number };
        if moves && !self.adopt_id(cx, route, shares_id, None) {
            return;
        }
        if padded {
            self.end_validation(cx);
        } else if let Some(validation) = self.path.validation_mut().filter(|_| previous.is_some()) {
            // The address is real, but the path has yet to carry a full datagram (RFC 9000 8.2.1).
            (validation.next_challenge, validation.attempts) = (cx.now, 0);
            (validation.previous, validation.deadline) = (None, deadline);
            self.end_loans(cx);
        }
        let Some(previous) = previous else { return };
        // Only now is it certain that nobody listens at the old address. If a mere copy from another
        // address had the window sent again, a run of them would outrun congestion control.
        if previous.remote != route.remote {
            self.abandon_before(cx.now, Level::OneRtt, on_route_from);
        }
        self.path.set_validated();
        if moves {
            self.switch_to(cx, route);
            self.owes_ping = true;
        }
        if !same_hosts(previous, route) {
            self.recovery.on_new_path(Rtt::guess(rtt));
            self.publish();
            self.adapt_ack_frequency(cx, 0, false);
        }
        tracing::debug!(remote = %route.remote, previous = %previous.remote, "path changed");
        self.notify(cx, Event::PathChanged(route));
    }

    #[inline]
    pub(in crate::connection) fn validation_deadline(&self) -> Instant {
        let Some(trial) = &self.path.trial else { return Instant::NEVER };
        let loans_end = if trial.loans.is_empty() { Instant::NEVER } else { trial.loans_end };
        trial.validation.as_ref().map_or(loans_end, |validation| validation.deadline)
    }

    pub(in crate::connection) fn on_validation_deadline(&mut self, cx: &mut Context) {
        if self.side == Side::Server && self.path.last_validated() != self.path.route {
            if self.revert(cx) {
                self.abandon_in_flight(cx.now, Level::OneRtt);
            } else {
                let deadline = cx.now + self.validation_patience();
                self.path.validation_mut().into_iter().for_each(|validation| validation.deadline = deadline);
            }
            return;
        }
        // A client has nowhere to go back to. The server may be silent because it has no ID for the new path.
        if self.side == Side::Client && self.path.last_validated() != self.path.route {
            self.local_ids.replace_all();
        }
        self.end_validation(cx);
    }

    /// Path frames on the route in use count as in flight, and wait for the window (RFC 9002 7).
    fn has_window_for_path_frames(&self) -> bool {
        let new = self.path.validation().filter(|it| it.previous.is_some() && it.route == self.path.route);
        self.recovery.window_is_open()
            || self.space.sent.probes > 0
            || new.is_some_and(|new| self.recovery.in_flight + PADDED <= new.in_flight_max)
    }

    /// The next packet of path frames that the amplification limit and the window allow, and when it is due.
    #[inline]
    pub(in crate::connection) fn path_packet(&self) -> Option<(Instant, PathPacket)> {
        let trial = self.path.trial.as_deref()?;
        let errand = trial.errands.iter().find_map(|it| self.packet_for(it.route, Some(it.id), it.budget));
        errand.map(|packet| (Instant::default(), packet)).or_else(|| {
            let validation = trial.validation.as_ref()?;
            let packet = self.packet_for(validation.route, self.id_of(validation.route, validation.shares_id), 0)?;
            Some((validation.next_challenge, packet))
        })
    }

    /// `id` and `size_max` apply to a route that has none of its own.
    fn packet_for(&self, route: Route, id: Option<ConnectionId>, size_max: u64) -> Option<PathPacket> {
        let within = |budget: Budget| budget.left().min(PADDED);
        let (id, size_max) = match self.path.validation() {
            _ if route == self.path.route => {
                self.has_window_for_path_frames().then(|| (*self.peer_ids.current(), within(self.path.budget)))?
            }
            Some(validation) if route == validation.route => (id?, within(validation.budget)),
            _ => (id?, size_max),
        };
        let number_len = wire::packet_number_len(self.space.sent.next_number(), self.space.sent.largest_acked());
        let size_min = 1 + id.len() + number_len + PATH_FRAME_LEN + TAG_LEN;
        Some(PathPacket { route, id, size_max: size_max as usize }).filter(|packet| packet.size_max >= size_min)
    }

    /// Returns whether an ACK may share the packet.
    pub(in crate::connection) fn write_path_frames(
        &mut self,
        cx: &mut Context,
        packet: PathPacket,
        sink: &mut FrameSink<'_>,
    ) -> bool {
        // A client has left its old path. It waits until now to say so, for ACKs that had already arrived.
        let is_first = |it: &mut Validation| it.challenges.is_empty() && it.previous.is_some();
        let is_client_on_path = self.side == Side::Client && packet.route == self.path.route;
        if is_client_on_path && self.path.validation_of(packet.route).is_some_and(is_first) {
            self.abandon_in_flight(cx.now, Level::OneRtt);
        }
        let (timeout, packet_number) = (self.challenge_timeout(), self.space.sent.next_number());
        self.path.trial().errands.retain(|errand| errand.route != packet.route || !sink.put_once(errand.frame));
        let (token, mut challenges) = (cx.rng.next_u64(), false);
        if let Some(validation) = self.path.validation_of(packet.route).filter(|it| it.next_challenge <= cx.now)
            && sink.put_once(Frame::PathChallenge(token))
        {
            if validation.challenges.len() == CHALLENGES_MAX {
                validation.challenges.remove(0);
            }
            let padded = packet.size_max >= DATAGRAM_SIZE_MIN;
            validation.challenges.push(Challenge { route: packet.route, token, sent: cx.now, packet_number, padded });
            validation.next_challenge = cx.now + (timeout << validation.attempts.min(8));
            (validation.attempts, challenges) = (validation.attempts.saturating_add(1), true);
        }
        self.path.tidy();
        if packet.route != self.path.route {
            // It is not in flight on this path, and must not touch its window or round trip (RFC 9000 9.4).
            sink.ack_eliciting = false;
            return false;
        }
        sink.record(SentFrame::PathProbe);
        // Only a non-probing packet makes the server follow, or come back (RFC 9000 9.3).
        if self.side == Side::Client {
            sink.put_once(Frame::Ping);
        }
        // However small the budget: the ACK ends the peer's backoff, and the challenge keeps it from falling silent.
        challenges || self.path.affords(ACK_PACKET_SIZE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn challenged(port: u16) -> Validation {
        let (route, now) = (Route::from(std::net::SocketAddr::from(([10, 0, 0, 1], port))), Instant(0));
        Validation {
            route,
            budget: Budget::UNLIMITED,
            previous: None,
            shares_id: false,
            challenges: vec![Challenge { route, token: port.into(), sent: now, packet_number: 0, padded: true }],
            set_aside: Vec::new(),
            next_challenge: now,
            attempts: 0,
            deadline: now,
            in_flight_max: 0,
        }
    }

    #[test]
    fn only_the_newest_challenges_are_set_aside_however_many_routes_a_client_passes() {
        let last = (1..=100).fold(challenged(0), |earlier, port| {
            let mut next = challenged(port);
            next.take_over(earlier);
            next.challenges = challenged(port).challenges;
            next
        });
        assert!(last.set_aside.iter().map(|challenge| challenge.token).eq(92..100));
    }
}
