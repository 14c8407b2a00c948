//! Which route is in use: how a server follows its client, and a client goes to a preferred address (RFC 9000 9).

use super::scope::may_follow;
use super::{Budget, Path, changes_local, same_hosts};
use crate::connection::lifecycle::Phase;
use crate::connection::{Connection, Context};
use crate::{Instant, Metric, Micros, Route};
use std::net::SocketAddr;

impl Connection {
    pub(super) fn switch_to(&mut self, cx: &mut Context, route: Route) {
        if !same_hosts(std::mem::replace(&mut self.path.route, route), route) {
            self.recovery.mtu.restart();
        }
        cx.metrics.count(Metric::PathChanges);
    }

    /// The client's newest non-probing packet came by another route (RFC 9000 9.3). Returns whether that
    /// route is now in use. It cannot be while the client has given us no ID for it.
    pub(in crate::connection) fn follow_peer(
        &mut self,
        cx: &mut Context,
        route: Route,
        size: usize,
        kept_id: bool,
    ) -> bool {
        let (old, validated) = (self.path.route, self.path.last_validated());
        if changes_local(validated, route) {
            self.approach(cx, route, size);
            return false;
        }
        let old_id = *self.peer_ids.current();
        let has_validated_id = old == validated || self.path.validation().is_some_and(|it| it.shares_id);
        // Whoever sent the packet, the validated route may be needed again, and its ID with it.
        let heir = Some(validated).filter(|_| has_validated_id && route != validated);
        if !self.adopt_id(cx, route, kept_id || (route == validated && has_validated_id), heir) {
            // Only retirements bring new IDs, and a route that the client has left earns no budget for them.
            if old != validated {
                self.revert(cx);
            }
            return false;
        }
        self.switch_to(cx, route);
        if route == validated {
            self.path.set_validated();
            self.end_validation(cx);
            return true;
        }
        let earlier = self.path.trial().validation.take();
        let resumed = earlier.as_ref().filter(|earlier| earlier.route == route);
        self.path.budget = resumed.map_or(Budget::after(size, route, validated), |earlier| earlier.budget);
        let shares_id = has_validated_id && *self.peer_ids.current() == old_id;
        let validation = self.validate(cx.now, route, validated);
        validation.shares_id = shares_id;
        if let Some(earlier) = earlier {
            validation.take_over(earlier);
        }
        if let Some(id) = self.borrow_id(cx, validated, shares_id) {
            self.challenge_old_path(cx, validated, id);
        }
        true
    }

    /// The client has gone over to our preferred address. We send from there only once that path has answered
    /// (RFC 9000 9.6.2).
    fn approach(&mut self, cx: &mut Context, route: Route, size: usize) {
        if self.path.validation_of(route).is_some() {
            return self.hurry_validation(cx.now);
        }
        let validated = self.path.last_validated();
        if self.path.route != validated && !self.revert(cx) {
            return;
        }
        self.path.trial.iter_mut().for_each(|trial| trial.validation = None);
        if self.borrow_id(cx, route, false).is_some() {
            let validation = self.validate(cx.now, route, validated);
            (validation.budget, validation.deadline) = (Budget::after(size, route, validated), Instant::NEVER);
            self.challenge_old_path(cx, validated, *self.peer_ids.current());
        }
    }

    /// Goes back to the last validated address (RFC 9000 9.3.2), if there is an ID for it. The client may really
    /// be at the other, with nothing to say, so the challenges go on until it is heard at one of them (P5).
    pub(super) fn revert(&mut self, cx: &mut Context) -> bool {
        let (left, budget, validated) = (self.path.route, self.path.budget, self.path.last_validated());
        let shares_id = self.path.validation().is_some_and(|validation| validation.shares_id);
        if !self.adopt_id(cx, validated, shares_id, Some(left)) {
            return false;
        }
        tracing::debug!(remote = %left.remote, previous = %validated.remote, "a new path has not answered");
        self.switch_to(cx, validated);
        self.path.set_validated();
        if let Some(validation) = self.path.validation_mut() {
            (validation.budget, validation.deadline) = (budget, Instant::NEVER);
        }
        true
    }

    /// The client's newest non-probing packet came by the route in use.
    #[inline]
    pub(in crate::connection) fn on_peer_stayed(&mut self, cx: &Context) {
        match self.path.validation() {
            None => {}
            Some(validation) if validation.route == self.path.route => self.hurry_validation(cx.now),
            Some(_) => self.end_validation(cx),
        }
    }

    /// The client moved while our close was on its way, so the close follows it, within the
    /// amplification limit (RFC 9000 10.2.1). Returns whether it could.
    pub(in crate::connection) fn redirect_close(
        &mut self,
        cx: &mut Context,
        route: Route,
        size: usize,
        kept_id: bool,
    ) -> bool {
        if changes_local(self.path.route, route) || !self.adopt_id(cx, route, kept_id, None) {
            return false;
        }
        self.path = Path::new(route, false);
        self.path.budget.earn(size);
        if let Phase::Ended(ending) = &mut self.phase {
            ending.owes_close = ending.farewell.is_some();
        }
        true
    }

    /// Gives a new ID to whatever waits for one.
    pub(in crate::connection) fn on_new_peer_id(&mut self, cx: &mut Context) {
        if self.path.waiting_move().is_some() {
            self.try_move(cx);
        } else if let Some(validation) = self.path.validation().filter(|it| it.route != self.path.route) {
            self.borrow_id(cx, validation.route, validation.shares_id);
        }
    }

    /// How long the peer has sent nothing, and nothing but ACKs, if the connection is open and settled on that route.
    pub fn silences_on(&self, now: Instant, route: Route) -> Option<(Micros, Micros)> {
        let is_settled = self.handshake.is_none() && self.is_open() && self.path.is_settled_on(route);
        is_settled.then(|| (now - self.idle.last_received(), self.space.received.time_since_eliciting(now)))
    }

    /// Whether a client may listen to `route` (RFC 9000 9).
    pub(in crate::connection) fn knows_server(&self, route: Route) -> bool {
        let addresses = || self.epilogue.as_ref()?.server_addresses.as_deref();
        route.remote == self.path.route.remote || addresses().is_some_and(|both| both.contains(&route.remote))
    }

    /// RFC 9000 9.6. The server goes on sending from the old address until it has validated the move.
    pub(in crate::connection) fn try_preferred_address(&mut self, cx: &Context, remote: SocketAddr) {
        let route = Route { remote, ..self.path.route };
        let is_allowed = remote != self.path.route.remote && may_follow(self.path.route.remote, remote);
        if is_allowed && self.borrow_id(cx, route, false).is_some() {
            if let Some(epilogue) = &mut self.epilogue {
                epilogue.server_addresses = Some(Box::new([self.path.route.remote, remote]));
            }
            self.validate(cx.now, route, self.path.route);
        }
    }
}
