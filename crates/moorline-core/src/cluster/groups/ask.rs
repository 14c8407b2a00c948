//! Another gateway's inquiry, until this one has answered it.

use super::frame::Frame;
use super::homes::Homes;
use super::inquiry::Rivals;
use super::ring::Ring;
use super::way::Way;
use crate::cluster::{Cluster, HOLD, LEASE, lock};
use crate::{Instant, Micros};
use std::sync::Arc;

/// A term that has ended is in no view after this long.
const OUT_OF_ALL_VIEWS: Micros = HOLD + 2 * LEASE;

pub(super) struct Ask {
    way: Arc<Way>,
    came_at: Instant,
    was_leaving: bool,
    round: u64,
    rivals: Rivals,
    trusted: Vec<u16>,
}

impl Ask {
    pub fn new(
        cluster: &Cluster,
        way: &Arc<Way>,
        came_at: Instant,
        round: u64,
        rivals: Vec<u16>,
        trusted: Vec<u16>,
    ) -> Self {
        let was_leaving = lock(&cluster.groups().siblings).is_leaving(way);
        Self { way: way.clone(), came_at, was_leaving, round, rivals: Rivals::new(way.gateway, rivals), trusted }
    }

    pub fn is_on(&self, way: &Arc<Way>) -> bool {
        Arc::ptr_eq(&self.way, way)
    }

    /// Answers if it can. Every shard first follows a ring that has the asker, so none begins or takes one of its logs
    /// afterwards.
    pub fn waits(&mut self, cluster: &Cluster, ring: &Arc<Ring>, now: Instant) -> bool {
        // The release before does not ask again when a newcomer becomes its rival.
        if now >= self.came_at + OUT_OF_ALL_VIEWS {
            self.rivals.extend(ring.homes.iter().copied());
        }
        let Self { way, rivals, .. } = &*self;
        let in_all_shards = |is_so: &dyn Fn(&mut Homes) -> bool| {
            (0..cluster.groups().shards.len()).all(|it| cluster.with_shard(it, Some(ring), |_, homes, _| is_so(homes)))
        };
        // Tickets are voided only for an answer, or an ask that lingers would let nobody be recruited.
        let is_clear = in_all_shards(&|homes| homes.is_clear_for(way, rivals))
            && in_all_shards(&|homes| {
                homes.void_tickets(way.gateway, rivals);
                homes.is_clear_for(way, rivals)
            });
        if is_clear {
            way.send(&Frame::Clear { round: self.round, has_mislaid: self.heed_suspects(cluster, ring) });
        }
        // An asker that has begun to leave has no use for the answer.
        !is_clear && !way.is_down() && lock(&cluster.groups().siblings).is_leaving(way) == self.was_leaving
    }

    /// Has no replica publish to a log that the asker takes for lost. Returns whether this gateway should be a suspect too.
    fn heed_suspects(&self, cluster: &Cluster, ring: &Ring) -> bool {
        let (rivals, is_trusted) = (&self.rivals, |gateway| self.trusted.binary_search(&gateway).is_ok());
        let members = ring.view.iter().flat_map(|view| view.gateways());
        let suspects = Vec::from_iter(members.filter(|&gateway| !is_trusted(gateway)));
        for shard in (0..cluster.groups().shards.len()).filter(|_| !suspects.is_empty()) {
            cluster.with_shard(shard, None, |replicas, _, scope| {
                replicas.attach_again(scope, |name, home| suspects.contains(&home) && rivals.lose(name))
            });
        }
        let mut siblings = lock(&cluster.groups().siblings);
        siblings.note_inquiry(|gateway| is_trusted(gateway) || rivals.has(gateway));
        if suspects.contains(&cluster.gateway()) {
            siblings.forget_mislaid(rivals);
        }
        // One that has gone out serves no log, and may still be in the asker's view.
        siblings.has_mislaid(rivals) || ring.view.is_none() && ring.has_been_in()
    }
}
