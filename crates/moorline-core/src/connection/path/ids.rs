//! Which of the peer's connection IDs (DCIDs) each route is sent. No ID is used on two routes (RFC 9000 9.5).
//!
//! The route in use has the current ID. Another route is assigned a spare, which is released afterwards.

use super::{PathContext, PathManager, changes_local, covers};
use crate::connection::ids::{ConnectionIds, PeerIds};
use crate::snapshot::saved;
use crate::wire::ConnectionId;
use crate::{Route, Side};

/// A spare that is assigned to a route.
pub(super) struct PathId {
    pub route: Route,
    pub sequence: u64,
}

impl PathManager {
    /// `None` too if the peer has had the ID retired meanwhile.
    fn assigned_id(&self, peer: &PeerIds, route: Route) -> Option<(u64, ConnectionId)> {
        let ids = self.change.iter().flat_map(|change| &change.ids).filter(|id| covers(id.route, route));
        ids.filter_map(|id| Some((id.sequence, *peer.spare(id.sequence)?))).next()
    }

    /// The ID that a route other than the one in use already has. `may_share` is the rule's one exception:
    /// the peer's address changed while its ID and our address did not.
    pub(super) fn id_of(&self, peer: &PeerIds, route: Route, may_share: bool) -> Option<ConnectionId> {
        let current = Some(*peer.current()).filter(|current| may_share || current.is_empty());
        self.assigned_id(peer, route).map(|(_, id)| id).or(current)
    }

    /// A server has reverted from route B to route A, and its client now shows up at `route` under the ID that it used
    /// at B. The client has so linked `route` with B and not with A, and it is B's ID that `route` may share.
    pub(super) fn id_of_abandoned_route(&self, peer: &PeerIds, route: Route) -> Option<(u64, ConnectionId)> {
        let (abandoned, in_use) = (self.validation()?.route, self.route);
        let has_reverted = abandoned != in_use && !changes_local(abandoned, in_use);
        self.assigned_id(peer, abandoned).filter(|_| has_reverted && route != in_use)
    }

    /// A client that has not answered at its new address is not replacing the server's spares either. With more IDs it
    /// could migrate further than the server can follow, whereas a client that keeps its ID costs the server none.
    #[inline(always)]
    pub fn may_mint_ids(&self, ids: &ConnectionIds, side: Side) -> bool {
        let is_unanswered = || self.validation().is_some_and(|validation| validation.previous.is_some());
        ids.local.wants_minting() && !(side == Side::Server && ids.local.has_few_spares() && is_unanswered())
    }

    /// Assigns the route an ID if it has none. That releases earlier ones, or probes could hold every spare.
    pub(super) fn assign_id(
        &mut self,
        cx: &mut PathContext<'_>,
        route: Route,
        may_share: bool,
    ) -> Option<ConnectionId> {
        if self.id_of(&cx.ids.peer, route, may_share).is_none() {
            // The last spare is kept for a pending migration.
            if self.pending_migration().is_some() && cx.ids.peer.unused() <= 1 {
                return None;
            }
            self.release_ids(&mut cx.ids.peer);
            let (sequence, expiry) = (cx.ids.peer.take_unused()?, cx.now + cx.view().validation_timeout());
            let change = self.change();
            change.ids.reserve_exact(1);
            change.ids.push(PathId { route, sequence });
            change.ids_expire = expiry;
        }
        self.id_of(&cx.ids.peer, route, may_share)
    }

    /// Makes the route's ID current, and returns false if the route can get none. The old ID is assigned to
    /// `old_id_for`, or else released.
    pub(super) fn adopt_id(
        &mut self,
        cx: &mut PathContext<'_>,
        route: Route,
        may_share: bool,
        old_id_for: Option<Route>,
    ) -> bool {
        if let Some((shared, _)) = self.id_of_abandoned_route(&cx.ids.peer, route).filter(|_| may_share) {
            self.change().ids.iter_mut().filter(|it| it.sequence == shared).for_each(|it| it.route = route);
        }
        if self.assign_id(cx, route, may_share).is_none() {
            return false;
        }
        if let Some((sequence, _)) = self.assigned_id(&cx.ids.peer, route) {
            self.change().ids.retain(|id| id.sequence != sequence);
            let old = cx.ids.peer.switch_to(sequence);
            match old_id_for {
                Some(route) => self.change().ids.push(PathId { route, sequence: old }),
                None => self.release_id(&mut cx.ids.peer, old),
            }
        }
        true
    }

    /// IDs are scarce while a client keeps migrating, so one that nothing was or will be sent to is not retired.
    pub fn release_id(&self, peer: &mut PeerIds, sequence: u64) {
        let mut frames = self.change.iter().flat_map(|change| &change.frames);
        if frames.any(|frame| Some(&frame.id) == peer.spare(sequence)) {
            peer.retire_spare(sequence);
        } else {
            peer.give_back(sequence);
        }
    }

    /// Releases the assigned IDs, except those of a validation that has had no answer.
    pub(super) fn release_ids(&mut self, peer: &mut PeerIds) {
        let Some(change) = self.change.as_deref_mut() else { return };
        let needed = change.validation.as_ref().and_then(|it| Some([it.route, it.previous?]));
        let is_needless = |id: &mut PathId| !needed.is_some_and(|needed| needed.contains(&id.route));
        // The peer may have any number retired while one validation lasts.
        change.ids.retain(|id| peer.spare(id.sequence).is_some());
        for id in change.ids.extract_if(.., is_needless).collect::<Vec<_>>() {
            self.release_id(peer, id.sequence);
        }
        self.free_finished_change();
    }
}

saved!(PathId => PathId { route, sequence });
