//! The two ways to ask whether a route works that is not in use.
//!
//! A reachability probe is a packet of a version that nobody speaks, which draws Version Negotiation from any server (RFC
//! 9000 6.1). It costs no connection ID. Only a PATH_CHALLENGE shows that the connection is there, but its answer can cost
//! the server one of our IDs, and in an outage it gets no more. So a route must answer a probe before it is challenged,
//! apart from one route in each silence.

use super::{Found, Routes, TUNNEL_WAIT};
use crate::connection::{Connection, Context};
use crate::{Ecn, Instant, Micros, Outbox, Route, wire};
use rand::Rng;

const CHALLENGES_MAX: usize = 8;
const PROBES_MAX: usize = 16;
/// How many of our IDs a server holds beside the one in use.
pub(super) const SERVERS_SPARES: u32 = 3;

/// A route that is not in use.
pub(super) struct Other {
    pub route: Route,
    /// The sequence number of the server's ID that is set aside for it.
    pub id: Option<u64>,
    /// The DCID and the time of each probe since the last that was answered.
    probes: Vec<([u8; 8], Instant)>,
    pub probed_at: Instant,
    challenged_at: Instant,
    /// How many probes in a row it has answered.
    pub answers: u8,
    /// The round trip of the last of those, or 0.
    rtt: Micros,
}

impl Other {
    pub fn new(route: Route) -> Self {
        let (probed_at, challenged_at) = Default::default();
        Self { route, id: None, probes: Vec::new(), probed_at, challenged_at, answers: 0, rtt: 0 }
    }

    /// Returns whether Version Negotiation with this source ID answers one of its probes.
    fn take_answer(&mut self, now: Instant, source: &[u8]) -> bool {
        let Some(at) = self.probes.iter().position(|(id, _)| id == source) else { return false };
        (self.answers, self.rtt) = (self.answers.saturating_add(1), now - self.probes[at].1);
        self.probes.drain(..=at);
        true
    }
}

pub(super) struct Challenge {
    route: Route,
    token: u64,
    sent: Instant,
    is_return: bool,
}

impl Routes {
    pub(super) fn is_returning(&self) -> bool {
        self.challenges.iter().any(|challenge| challenge.is_return)
    }

    /// Whether a return's challenge may still be answered, going by its own route's round trip.
    pub(super) fn awaits_return(&self, now: Instant) -> bool {
        let rtt = |route| self.others.iter().find(|other| other.route == route).map_or(0, |other| other.rtt);
        self.challenges.iter().any(|it| it.is_return && now - it.sent < 2 * rtt(it.route))
    }

    /// Whether it leads to one of several addresses of the other IP version, of which most are other servers'.
    fn is_guess(&self, route: Route) -> bool {
        self.addresses.iter().filter(|it| it.is_ipv4() == route.remote.is_ipv4()).count() > 1
    }

    /// Whether the last ID is kept for a tunnel that may still be opening. Where one route drops full datagrams the others
    /// by UDP often do, and they answer probes first.
    fn awaits_tcp(&self, now: Instant) -> bool {
        let tunnels = || self.others.iter().filter(|other| other.route.is_tcp());
        self.width.failed_at.is_some()
            && self.search.as_ref().is_some_and(|search| now < search.may_move_at + TUNNEL_WAIT)
            && tunnels().next().is_some()
            && tunnels().all(|other| other.id.is_none())
    }

    pub(super) fn other_mut(&mut self, route: Route) -> Option<&mut Other> {
        self.others.iter_mut().find(|other| other.route == route)
    }
}

impl Connection {
    pub(super) fn probe_route(&mut self, cx: &mut Context, other: &mut Other, out: &mut Outbox) {
        if other.probes.first().is_some_and(|&(_, sent)| cx.now - sent >= 2 * other.rtt) {
            (other.answers, other.rtt) = (0, 0);
        }
        other.probed_at = cx.now;
        let destination = cx.rng.random();
        other.probes.drain(..other.probes.len().saturating_sub(PROBES_MAX - 1));
        other.probes.push((destination, cx.now));
        self.send_reachability_probe(cx, other.route, destination, out);
    }

    pub(in crate::connection) fn send_reachability_probe(
        &mut self,
        cx: &Context,
        route: Route,
        destination: [u8; 8],
        out: &mut Outbox,
    ) {
        let source = self.cold.ids.local.unlisted(cx.minter(self.key)).id;
        // A batch can stay whole on its way, and this must go to the server's socket for long headers.
        out.space(wire::DATAGRAM_SIZE_MIN).copy_from_slice(&wire::reachability_probe(&destination, &source));
        out.commit_alone(route, Ecn::NotEct, wire::DATAGRAM_SIZE_MIN);
    }

    /// Version Negotiation has come with this source ID.
    pub(in crate::connection) fn on_route_reachable(&mut self, cx: &mut Context, source: &[u8]) {
        self.with_routes(|connection, routes| {
            let mut all = routes.others.iter_mut().chain(routes.new_port.as_deref_mut());
            let Some(at) = all.position(|other| other.take_answer(cx.now, source)) else { return };
            if at == routes.others.len() || routes.found.is_some() {
                return;
            }
            let is_next = connection.is_next(cx.now, routes, &routes.others[at]);
            if let Some(number) = routes.search.as_mut().filter(|_| is_next).and_then(|it| it.follow_up(cx.now)) {
                // Earlier challenges may have cost the server its last ID. New ones go with this. Only some are
                // counted here, and a tunnel comes after all routes by UDP, so its first always has them.
                let Other { route, challenged_at, .. } = routes.others[at];
                if number % SERVERS_SPARES == 0 || (route.is_tcp() && challenged_at == Instant::default()) {
                    connection.cold.ids.local.rescue();
                }
                connection.challenge_route(cx, routes, at, false);
            } else if routes.take_trust(at) {
                connection.challenge_route(cx, routes, at, true);
            }
        });
    }

    /// The routes that answer alternate at a search's challenges, since the fastest may lead to another server.
    fn is_next(&self, now: Instant, routes: &Routes, other: &Other) -> bool {
        // Guesses leave the last ID for a route that is known to lead to this server.
        let leaves_last = |route: Route| routes.is_guess(route) || !route.is_tcp() && routes.awaits_tcp(now);
        let has_own = |it: &Other| it.id.is_some() || self.cold.ids.peer.unused() > leaves_last(it.route).into();
        let has_id = |it: &Other| has_own(it) || self.id_lender(routes, it.route) != it.route;
        let may_go = |it: &Other| it.answers > 0 && has_id(it);
        may_go(other) && routes.others.iter().all(|it| !may_go(it) || it.challenged_at >= other.challenged_at)
    }

    /// The route whose ID this one goes by. With no spare left, a tunnel has that of UDP between the same two hosts: its
    /// TLS hides the ID, and the two have no other address to link (RFC 9000 9.5).
    pub(super) fn id_lender(&self, routes: &Routes, route: Route) -> Route {
        let (peer, path) = (&self.cold.ids.peer, &self.cold.path);
        let holders = || routes.others.iter().filter(|it| it.id.is_some_and(|id| peer.spare(id).is_some()));
        if !route.is_tcp() || peer.unused() > 0 || holders().any(|it| it.route == route) {
            return route;
        }
        let mut lenders = holders().map(|it| it.route).chain(path.former_socket.is_none().then_some(path.route));
        lenders.find(|it| !it.is_tcp() && (it.remote, it.network()) == (route.remote, route.network())).unwrap_or(route)
    }

    pub(super) fn challenge_route(&mut self, cx: &mut Context, routes: &mut Routes, at: usize, is_return: bool) {
        let route = routes.others[at].route;
        routes.others[at].challenged_at = cx.now;
        let lender = self.id_lender(routes, route);
        let id = routes.other_mut(lender).map(|other| &mut other.id);
        if let Some(token) = self.with_path(cx, |path, cx| path.challenge_once(cx, route, id)) {
            routes.challenges.truncate(CHALLENGES_MAX - 1);
            routes.challenges.insert(0, Challenge { route, token, sent: cx.now, is_return });
        }
    }

    /// A PATH_RESPONSE has come.
    pub(in crate::connection) fn on_route_answered(&mut self, now: Instant, token: u64) {
        let pto = self.recovery.rtt.pto();
        let Some(routes) = self.routes_mut().filter(|routes| routes.found.is_none()) else { return };
        let Some(&Challenge { route, sent, is_return, .. }) = routes.challenges.iter().find(|it| it.token == token)
        else {
            return;
        };
        // A server that has stalled answers on every route at once, and the route in use may be the slower.
        let lateness = (now - sent).saturating_sub(routes.other_mut(route).map_or(0, |other| other.rtt));
        let move_at = routes
            .search
            .as_ref()
            .filter(|_| !is_return)
            .map_or(now, |search| search.may_move_at.max(now + lateness.min(pto)));
        routes.found = Some(Found { route, rtt: now - sent, move_at, is_return });
    }

    /// Forgets the challenges of a return, or of a search. The next network keeps its ID, since none comes in an outage.
    pub(super) fn stop_asking(&mut self, cx: &mut Context, routes: &mut Routes, is_return: bool) {
        routes.challenges.retain(|challenge| challenge.is_return != is_return);
        routes.found.take_if(|found| found.is_return == is_return);
        let next = routes.next_network(self.cold.path.route);
        for (at, other) in routes.others.iter_mut().enumerate() {
            if !is_return {
                other.challenged_at = Instant::default();
            }
            if Some(at) != next && routes.challenges.iter().all(|challenge| challenge.route != other.route) {
                self.release_id_of(cx, other);
            }
        }
    }

    pub(super) fn release_id_of(&mut self, cx: &mut Context, other: &mut Other) {
        if let Some(sequence) = other.id.take() {
            self.with_path(cx, |path, cx| path.release_id(&mut cx.ids.peer, sequence));
        }
    }
}
