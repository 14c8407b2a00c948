//! How a server follows its client to another address (RFC 9000 9.3 and 9.6.2).

use super::{AmplificationBudget, Origin, PathContext, PathManager, changes_local};
use crate::{Instant, Route, Side};

impl PathManager {
    /// The client's newest non-probing packet came by another route. Returns whether that route is now in use. It cannot
    /// be while the client has given us no ID for it.
    pub fn follow_peer(&mut self, cx: &mut PathContext<'_>, origin: Origin<'_>) -> bool {
        let Origin { route: &route, datagram_size, kept_id, .. } = origin;
        debug_assert!(cx.terms.side == Side::Server && !self.is_on(route));
        let (old, validated) = (self.route, self.last_validated());
        if changes_local(validated, route) {
            self.validate_preferred_address(cx, route, datagram_size);
            return false;
        }
        let old_id = *cx.ids.peer.current();
        let has_validated_id = old == validated || self.validation().is_some_and(|it| it.shares_id);
        // Whoever sent the packet, the validated route may be needed again, and its ID with it.
        let old_id_for = Some(validated).filter(|_| has_validated_id && route != validated);
        if !self.adopt_id(cx, route, kept_id || (route == validated && has_validated_id), old_id_for) {
            // Only retirements bring new IDs, and a route that the client has left earns no budget to send them.
            if old != validated {
                self.revert(cx);
            }
            return false;
        }
        self.switch_to(cx, route);
        if route == validated {
            self.set_validated();
            self.end_validation(cx);
            return true;
        }
        self.change().unproved_since.get_or_insert(cx.now);
        let earlier = self.change().validation.take();
        let resumed = earlier.as_ref().filter(|earlier| earlier.route == route);
        self.budget = resumed.map_or(AmplificationBudget::after(datagram_size, route, validated), |it| it.budget);
        let shares_id = has_validated_id && *cx.ids.peer.current() == old_id;
        let validation = self.validate(cx, route, validated);
        validation.shares_id = shares_id;
        if let Some(earlier) = earlier {
            validation.succeed(earlier);
        }
        if let Some(id) = self.assign_id(cx, validated, shares_id) {
            self.challenge_old_path(cx, validated, id);
        }
        true
    }

    /// The client has gone over to our preferred address. We send from there only once that path has answered.
    fn validate_preferred_address(&mut self, cx: &mut PathContext<'_>, route: Route, size: usize) {
        if self.validation_of(route).is_some() {
            return self.hurry_validation(cx);
        }
        let validated = self.last_validated();
        if self.route != validated && !self.revert(cx) {
            return;
        }
        self.change.iter_mut().for_each(|change| change.validation = None);
        if self.assign_id(cx, route, false).is_some() {
            let validation = self.validate(cx, route, validated);
            validation.budget = AmplificationBudget::after(size, route, validated);
            validation.deadline = Instant::NEVER;
            let id = *cx.ids.peer.current();
            self.challenge_old_path(cx, validated, id);
        }
    }

    /// Goes back to the last validated address (RFC 9000 9.3.2), if there is an ID for that. The client may really be at
    /// the new address with nothing to say, so the challenges go on until it is heard at one of the two (P5).
    pub(super) fn revert(&mut self, cx: &mut PathContext<'_>) -> bool {
        let (abandoned, budget, validated) = (self.route, self.budget, self.last_validated());
        debug_assert_ne!(abandoned, validated);
        let shares_id = self.validation().is_some_and(|validation| validation.shares_id);
        if !self.adopt_id(cx, validated, shares_id, Some(abandoned)) {
            return false;
        }
        tracing::debug!(remote = %abandoned.remote, previous = %validated.remote, "a new path has not answered");
        self.switch_to(cx, validated);
        self.set_validated();
        if let Some(validation) = self.validation_mut() {
            (validation.budget, validation.deadline) = (budget, Instant::NEVER);
        }
        true
    }

    /// The client's newest non-probing packet came by the route in use.
    pub fn on_peer_stayed(&mut self, cx: &mut PathContext<'_>) {
        match self.validation() {
            None => {}
            Some(validation) if validation.route == self.route => self.hurry_validation(cx),
            Some(_) => self.end_validation(cx),
        }
    }

    /// The client migrated while our close was on its way, so the close follows the client, within the amplification
    /// limit (RFC 9000 10.2.1). Returns whether it could.
    pub fn redirect_close(&mut self, cx: &mut PathContext<'_>, origin: Origin<'_>) -> bool {
        let is_elsewhere = changes_local(self.route, *origin.route);
        // A client that only tries our preferred address still hears the old one (RFC 9000 9.6.2).
        let is_in_reach = is_elsewhere && self.route.last_hop().remote == origin.route.last_hop().remote;
        if is_in_reach || !self.adopt_id(cx, *origin.route, origin.kept_id && !is_elsewhere, None) {
            return false;
        }
        *self = Self::new(*origin.route, false);
        self.budget.earn(origin.datagram_size);
        true
    }
}
