//! Where the [`PathManager`] meets the handshake, loss recovery, the close and the application.

use super::path::{FormerSocket, PathContext, PathManager, PathPacket, PathTerms, PathView, Validated};
use super::recovery::{FrameSink, Rtt};
use super::{Connection, Context, Event};
use crate::wire::Level;
use crate::{Code, ConnectionError, Metric, Outbox, Route, Side};
use std::net::{IpAddr, SocketAddr};

impl Connection {
    pub(super) fn path_view(&self) -> PathView<'_> {
        let terms = PathTerms {
            side: self.side,
            may_migrate: self.may_migrate(),
            is_unanswered: self.idle.is_unanswered(),
            idle_halfway: self.idle.part_of_timeout(self.idle_context(), 2),
            idle_deadline: self.idle_deadline(),
        };
        PathView { terms, ids: &self.cold.ids, recovery: &self.recovery, space: &self.space }
    }

    /// The only way to give the path manager its context, since it may change the peer's IDs in use.
    pub(super) fn with_path<R>(
        &mut self,
        cx: &mut Context,
        work: impl FnOnce(&mut PathManager, &mut PathContext<'_>) -> R,
    ) -> R {
        let (terms, tokens) = (self.path_view().terms, self.cold.ids.peer.tokens());
        let Self { cold, recovery, space, .. } = self;
        let super::cold::Parts { path, ids, .. } = &mut **cold;
        let context = &mut PathContext {
            now: cx.now,
            own_delay: cx.own_delay,
            terms,
            ids,
            recovery,
            space,
            rng: &mut cx.rng,
            metrics: &cx.metrics,
        };
        let result = work(path, context);
        self.replace_reset_tokens(cx, &tokens);
        if cfg!(debug_assertions) {
            self.cold.path.check_invariants(self.path_view());
        }
        result
    }

    /// RFC 9000 9 and 18.2. A server's ban does not cover its preferred address.
    pub(super) fn may_migrate(&self) -> bool {
        let banned = self.client_state().and_then(|client| client.no_migration_at.as_deref());
        self.side == Side::Client && self.cold.handshake.is_none() && banned != Some(&self.cold.path.route.remote)
    }

    /// Migrates as soon as the connection may, and has an ID for it.
    pub fn migrate(&mut self, cx: &mut Context, local: Option<IpAddr>) {
        if self.side == Side::Server || self.has_ended() {
            return;
        }
        if let Some(handshake) = &mut self.cold.handshake {
            handshake.deferred.migration = Some(local);
        } else {
            self.with_path(cx, |path, cx| path.migrate(cx, path.route.with_source(local).local));
            self.review_routes(cx);
        }
    }

    /// If the change has brought a new socket, the connection stays on the `former` socket until it may migrate: for
    /// ever, if the server has disabled migration.
    pub fn on_network_changed(&mut self, cx: &mut Context, former: Option<FormerSocket>) {
        if self.cold.path.route.network().is_some() {
            return self.renew_route(cx);
        }
        let had_via = self.cold.path.route.has_via();
        self.leave_spare_port(cx);
        if former.is_some() && self.is_unanswered() && !self.has_ended() {
            (self.cold.path.route, self.cold.path.former_socket) = (self.cold.path.route.with_source(None), None);
            self.dial_again(cx);
            return self.review_routes(cx);
        }
        self.cold.path.former_socket = self.cold.path.former_socket.or(former.filter(|_| !had_via));
        self.migrate_in_place(cx);
    }

    /// The route in use has another socket, or its interface may have another address. Only a packet tells the server.
    pub fn renew_route(&mut self, cx: &mut Context) {
        if self.established && !self.has_ended() {
            self.hurry_routes(cx.now);
            self.migrate_in_place(cx);
            self.owes_ping = true;
        }
    }

    fn migrate_in_place(&mut self, cx: &mut Context) {
        let asks = self.cold.handshake.is_some() || self.may_migrate();
        if asks {
            self.migrate(cx, None);
        }
        self.with_path(cx, |path, cx| path.on_network_changed(cx, asks));
    }

    pub fn stay_on(&mut self, former: FormerSocket) {
        self.cold.path.former_socket.get_or_insert(former);
    }

    pub fn former_socket(&self) -> Option<FormerSocket> {
        self.cold.path.former_socket
    }

    pub fn can_try_new_socket(&self) -> bool {
        self.has_ended() || self.cold.path.can_try_new_socket(self.path_view())
    }

    /// Each of a client's partitions has a port of its own, so a move to another partition is a migration too.
    pub(super) fn migrates_on_move(&self) -> bool {
        self.side == Side::Client && !self.config.imitate_nat
    }

    /// Whether a client may listen to `route` (RFC 9000 9).
    pub(super) fn knows_server(&self, route: Route) -> bool {
        let addresses = || self.client_state()?.server_addresses.as_deref();
        route.remote == self.cold.path.route.remote
            || addresses().is_some_and(|both| both.contains(&route.remote))
            || self.has_route_to(route.remote)
    }

    pub(super) fn try_preferred_address(&mut self, cx: &mut Context, remote: SocketAddr) {
        if self.with_path(cx, |path, cx| path.try_preferred_address(cx, remote))
            && let dialled = self.cold.path.route.remote
            && let Some(client) = self.client_state_mut()
        {
            client.server_addresses = Some(Box::new([dialled, remote]));
        }
    }

    /// `out` is the new socket's, if there is one.
    pub(super) fn on_migration_deadline(&mut self, cx: &mut Context, out: &mut Outbox) {
        if let Some((route, destination)) = self.with_path(cx, PathManager::on_migration_deadline) {
            self.send_reachability_probe(cx, route, destination, out);
        }
    }

    /// Version Negotiation has come with this source ID.
    pub(super) fn on_probe_answered(&mut self, cx: &mut Context, source: &[u8]) {
        self.on_route_reachable(cx, source);
        let heard_at = self.last_heard();
        if self.with_path(cx, |path, cx| path.on_probe_answered(cx, source, heard_at)) {
            let error = Code::NO_VIABLE_PATH.because("the network changed again, and no connection ID is left");
            self.end_silently(cx, ConnectionError::Failed(error));
        }
    }

    /// Gives up the packets below `number`. Nothing else would count them, or the unreliable datagrams in them.
    fn abandon_old_path(&mut self, cx: &Context, number: u64) {
        let abandoned = self.retransmission().abandon_before(cx.now, Level::OneRtt, number);
        cx.metrics.add(Metric::PacketsLost, abandoned as u64);
    }

    pub(super) fn on_validation_deadline(&mut self, cx: &mut Context) {
        if self.with_path(cx, PathManager::on_validation_deadline) {
            self.abandon_old_path(cx, u64::MAX);
        }
    }

    pub(super) fn on_path_response(&mut self, cx: &mut Context, token: u64) {
        self.on_route_answered(cx.now, token);
        let validated = self.with_path(cx, |path, cx| path.on_response(cx, token));
        let Some(Validated { route, previous, in_use_from, new_rtt }) = validated else { return };
        // Only now is it certain that nobody listens at the old address. If a mere copy from another
        // address had the window sent again, a run of copies would outrun congestion control.
        if previous.remote != route.remote {
            self.abandon_old_path(cx, in_use_from.unwrap_or(u64::MAX));
            // An address that soon changes again carries only the first few packets.
            self.streams.let_neglected_pass_repairs();
        }
        if in_use_from.is_none() {
            self.with_path(cx, |path, cx| path.switch_to(cx, route));
            self.owes_ping = true;
        }
        if let Some(rtt) = new_rtt {
            // The challenge may be from before a move between gateways, which counts as no time.
            let rtt = if self.accounting.has_changed_gateway { rtt.max(self.rtt()) } else { rtt };
            // Our own stall is no part of the new path either.
            let rtt = if cx.now - cx.resumed_at < rtt { rtt.min(self.rtt()) } else { rtt };
            self.recovery.carry_over_to_new_path(cx.now, Rtt::guess(rtt));
            self.publish();
            self.adapt_ack_frequency(cx, 0, false);
        }
        tracing::debug!(remote = %route.remote, previous = %previous.remote, "path changed");
        self.notify(cx, Event::PathChanged(route));
    }

    /// Returns whether an ACK may share the packet.
    pub(super) fn write_path_frames(&mut self, cx: &mut Context, packet: PathPacket, sink: &mut FrameSink<'_>) -> bool {
        // A client has left its old path. It gives up what was in flight only now, for ACKs that had already arrived.
        if self.side == Side::Client && self.cold.path.opens_route(packet) {
            self.abandon_old_path(cx, u64::MAX);
        }
        if self.cold.path.owes_response() {
            self.idle.on_path_response_sent();
        }
        self.with_path(cx, |path, cx| path.write_frames(cx, packet, sink))
    }
}
