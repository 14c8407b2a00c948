//! A client's moves to another local address, each under an unused ID (RFC 9000 9.2 and 9.5).
//!
//! In an outage no new IDs come, and a client that has spent them all can only time out. So it keeps the last few
//! until a scout, which carries no ID of the server's, has shown that the new address gets answers.

use super::Budget;
use crate::connection::{Connection, Context};
use crate::wire::{self, DATAGRAM_SIZE_MIN};
use crate::{Code, ConnectionError, Ecn, FormerSocket, Instant, Micros, Outbox, Route, SECOND, Side};
use rand::Rng;
use std::net::IpAddr;

/// Even an address that answers may be left again before a new ID has come by it, so one is not enough.
const IDS_KEPT: usize = 3;
/// As often as keep-alives go unanswered.
const SCOUT_INTERVAL_MAX: Micros = 2 * SECOND;

/// A move that waits for an ID, or for a scout's answer.
pub(super) struct Move {
    pub local: Option<IpAddr>,
    /// The destination ID of this move's scouts, which their answers repeat.
    mark: [u8; 8],
    began: Instant,
    next_scout: Instant,
}

impl Connection {
    /// Moves as soon as the connection may, and has an ID for it.
    pub(crate) fn migrate(&mut self, cx: &mut Context, local: Option<IpAddr>) {
        if self.side == Side::Server || self.has_ended() {
            return;
        }
        if let Some(handshake) = &mut self.handshake {
            handshake.migration = Some(local);
            return;
        }
        if self.has_run_out_of_ids(cx.now) {
            let error = Code::NO_VIABLE_PATH.because("the network changed again, and no connection ID is left");
            return self.end_silently(cx, ConnectionError::Failed(error));
        }
        self.path.trial().migration = Some(Move { local, mark: cx.rng.random(), began: cx.now, next_scout: cx.now });
        self.try_move(cx);
    }

    pub(super) fn try_move(&mut self, cx: &mut Context) {
        if self.has_id_to_spend() {
            self.make_move(cx);
        } else if self.scouted_move().is_none() {
            // Only retirements bring another ID now, so it cannot stay mute.
            self.path.set_validated();
        }
    }

    /// The last IDs are kept back only while a retirement, which will bring another, has not got through.
    fn has_id_to_spend(&self) -> bool {
        self.peer_ids.unused() > if self.peer_ids.retiring() > 0 && self.may_change_address() { IDS_KEPT } else { 0 }
    }

    fn scouted_move(&self) -> Option<&Move> {
        self.path.waiting_move().filter(|_| self.peer_ids.unused() > 0)
    }

    /// A server need not answer scouts (RFC 9000 5.2.2), so an ID is spent in any case before it is too late: halfway
    /// through the silence. A later move waits for half of what is left, so that a run of moves cannot spend them all.
    fn scouting_ends(&self) -> Instant {
        let began = self.path.waiting_move().map_or(Instant::default(), |waiting| waiting.began);
        let halfway = self.silence_halfway();
        if began < halfway { halfway } else { began + (self.idle_deadline() - began) / 2 }
    }

    fn silence_halfway(&self) -> Instant {
        self.part_of_idle_timeout(2)
    }

    /// The last ID went to an address that has long given no answer. Only an answer there could bring another.
    fn has_run_out_of_ids(&self, now: Instant) -> bool {
        let has_spent_all = self.peer_ids.unused() == 0 && self.peer_ids.retiring() > 0;
        has_spent_all && self.may_change_address() && self.idle.is_unanswered() && now >= self.silence_halfway()
    }

    /// A mute client earns budget if its old address still reaches it, but could answer only from the new one.
    fn may_stop_scouting(&self) -> bool {
        self.has_id_to_spend() || (1..u64::MAX).contains(&self.path.budget())
    }

    #[inline]
    pub(in crate::connection) fn move_deadline(&self) -> Instant {
        match self.scouted_move() {
            None => Instant::NEVER,
            Some(_) if self.may_stop_scouting() => Instant::default(),
            Some(waiting) => waiting.next_scout.min(self.scouting_ends()),
        }
    }

    /// `out` is the new socket's, if there is one.
    pub(in crate::connection) fn on_move_deadline(&mut self, cx: &mut Context, out: &mut Outbox) {
        if self.may_stop_scouting() || cx.now >= self.scouting_ends() {
            return self.make_move(cx);
        }
        let timeout = self.challenge_timeout();
        let Some(waiting) = &mut self.path.trial().migration else { return };
        waiting.next_scout = cx.now + timeout.max((cx.now - waiting.began).min(SCOUT_INTERVAL_MAX));
        let (local, mark) = (waiting.local, waiting.mark);
        out.space(DATAGRAM_SIZE_MIN).copy_from_slice(&wire::scout(&mark, &self.local_ids.unlisted(cx, self.key).id));
        out.commit(Route { local, ..self.path.route }, Ecn::NotEct, DATAGRAM_SIZE_MIN);
    }

    /// Version Negotiation has come with this source ID.
    pub(in crate::connection) fn on_scout_answered(&mut self, cx: &mut Context, source: &[u8]) {
        if self.scouted_move().is_some_and(|waiting| waiting.mark == source) && !self.has_ended() {
            self.make_move(cx);
        }
    }

    /// A client that has fallen mute has no more use for the IDs that it kept back, and needs one for its close.
    pub(in crate::connection) fn move_for_close(&mut self, cx: &mut Context) {
        if self.scouted_move().is_some() && self.path.budget() < u64::MAX {
            self.make_move(cx);
        }
    }

    /// There must be an unused ID.
    fn make_move(&mut self, cx: &mut Context) {
        let Some(Move { local, .. }) = self.path.trial().migration.take() else { return };
        let old = self.path.route;
        let route = if self.may_change_address() { Route { local, ..old } } else { old };
        self.former_socket = self.former_socket.filter(|_| !self.may_change_address());
        // The server may have followed the unanswered moves, and spent its own IDs on them (RFC 9000 9.5).
        if self.peer_ids.retiring() >= 2 {
            self.local_ids.replace_all();
        }
        // The route may be the same and the socket new, so nothing of the old one is kept.
        self.path.trial().errands.clear();
        self.path.set_validated();
        self.end_validation(cx);
        self.adopt_id(cx, route, false, None);
        self.switch_to(cx, route);
        self.validate(cx.now, route, old);
    }

    /// Each of a client's partitions has a port of its own, so going to another is a move too.
    pub(in crate::connection) fn may_change_partition(&self) -> bool {
        !self.moves_with_partition() || (self.may_change_address() && self.has_id_to_spend())
    }

    pub(in crate::connection) fn on_partition_changed(&mut self, cx: &mut Context) {
        if self.moves_with_partition() {
            self.migrate(cx, self.path.waiting_move().map_or(self.path.route.local, |waiting| waiting.local));
        }
    }

    fn moves_with_partition(&self) -> bool {
        self.side == Side::Client && !self.config.imitate_nat
    }

    /// A second guess at a new socket in one silence must leave an ID for a real move.
    pub fn can_try_new_socket(&self) -> bool {
        self.has_ended() || !self.has_moved_unheard || self.peer_ids.unused() >= 2
    }

    /// If that has brought a new socket, the connection keeps to the `former` one until it may move, which is never
    /// if its server forbids that.
    pub fn on_network_changed(&mut self, cx: &mut Context, former: Option<FormerSocket>) {
        if former.is_some() && self.is_unanswered() && !self.has_ended() {
            (self.path.route.local, self.former_socket) = (None, None);
            return self.dial_again(cx);
        }
        self.former_socket = self.former_socket.or(former);
        if self.handshake.is_some() || self.may_change_address() {
            self.migrate(cx, None);
            self.has_moved_unheard = true;
        }
        // The system may have changed this very socket's address, so no old ID may leave by it meanwhile.
        if self.former_socket.is_none() && self.path.route.local.is_none() && self.scouted_move().is_some() {
            self.path.trial().errands.clear();
            self.end_validation(cx);
            self.path.budget = Budget(Some(0));
        }
    }

    /// RFC 9000 9 and 18.2. A server's ban does not cover its preferred address.
    pub(in crate::connection) fn may_change_address(&self) -> bool {
        let banned = self.epilogue.as_ref().and_then(|epilogue| epilogue.no_migration_at.as_deref());
        self.side == Side::Client && self.handshake.is_none() && banned != Some(&self.path.route.remote)
    }
}
