//! The port that a dial leaves from (journal/bugs/dials-keep-their-port.md).
//!
//! A NAT or a balancer sends a flow to the same place for as long as packets come. So once a flow has led to no server, or
//! to one that drains, later dials to that server share the next port.

use super::Routes;
use crate::connection::{Connection, Context, Dial, Target};
use crate::{ConnectionError, Refused, Route, Via};

pub(super) struct Flow {
    target: Target,
    /// As the endpoint counted them when this flow began.
    pub misses: u32,
}

impl Flow {
    pub fn new(cx: &Context, dial: &Dial) -> Box<Self> {
        let target = dial.target();
        let misses = cx.host.route_cache().server(&target).misses;
        Box::new(Self { target, misses })
    }

    /// The [`Via::port`] to begin on, and the one to try if that gets no answer. A firewall may pass only the client's own.
    pub fn ports(&self, cx: &Context) -> (u32, Option<u32>) {
        match self.misses {
            _ if !cx.route_kinds.dials_from_new_ports() => (0, None),
            0 => (0, Some(1)),
            misses => (2 + misses % (Via::PORTS / 4), Some(0)),
        }
    }
}

impl Routes {
    /// Puts first what has lately won, in a dial to a host.
    pub(super) fn favour_winners(&mut self, cx: &Context) {
        if let Some(race) = self.race.as_mut().filter(|_| self.flow.as_ref().is_some_and(|it| it.target.host.is_some()))
        {
            race.winners.extend(cx.host.route_cache().winners_among(cx.now, &self.addresses));
        }
    }

    /// The connection has begun on this route, or has moved to it.
    pub(super) fn note_winner(&self, cx: &Context, route: Route) {
        if self.flow.as_ref().is_some_and(|flow| flow.target.host.is_some()) {
            cx.host.route_cache().note_winner(cx.now, route);
        }
    }
}

impl Connection {
    /// The route in use has won the race.
    pub(in crate::connection) fn settle_flow(&mut self, cx: &Context) {
        let (key, winner) = (self.key, self.cold.path.route);
        let Some(routes) = self.routes_mut() else { return };
        if routes.naming.take().is_some() {
            cx.host.note_server(key, winner.remote);
        }
        routes.note_winner(cx, winner);
        if let Some(flow) = routes.flow.as_mut().filter(|_| !winner.is_tcp() && winner.via().port != routes.port) {
            (routes.port, flow.misses) = (winner.via().port, winner.via().port);
            cx.host.route_cache().server_mut(&flow.target).misses = flow.misses;
        }
    }

    /// Follows a silence, and the handshake's confirmation. A firewall may pass every handshake and nothing after it.
    pub(in crate::connection) fn judge_first_route(&self, cx: &Context) {
        if self.is_confirmed() {
            cx.host.route_cache().forget_loser(self.cold.path.route);
        } else if self.established {
            cx.host.route_cache().note_loser(cx.now, self.cold.path.route);
        }
    }

    /// Has later dials to this server avoid this connection's flow. All that share the flow count as one miss.
    pub fn shun_flow(&self, cx: &Context) {
        if let Some(flow) = self.routes().and_then(|routes| routes.flow.as_ref()) {
            let mut route_cache = cx.host.route_cache();
            let misses = &mut route_cache.server_mut(&flow.target).misses;
            *misses = misses.wrapping_add((*misses == flow.misses).into());
            if !self.established {
                route_cache.forget_winner(self.cold.path.route.network());
            }
        }
    }

    pub(in crate::connection) fn judge_flow(&self, cx: &Context, error: &ConnectionError) {
        let is_unanswered = matches!(error, ConnectionError::TimedOut | ConnectionError::HandshakeTimedOut);
        if is_unanswered || error.refused() == Some(Refused::Draining) {
            self.shun_flow(cx);
        }
        if is_unanswered && self.routes().is_some() && !self.is_confirmed() {
            self.judge_first_route(cx);
        }
    }

    /// Follows a change of socket. One that the application has supplied is the only one to be had.
    pub(in crate::connection) fn leave_spare_port(&mut self, cx: &mut Context) {
        let route = self.cold.path.route;
        if let Some(routes) = self.routes_mut().filter(|it| it.port != 0 && !cx.route_kinds.has_spare_ports) {
            routes.port = 0;
            if !route.is_tcp() {
                self.cold.path.route = route.by(Via::default());
            }
            self.review_routes(cx);
        }
    }
}
