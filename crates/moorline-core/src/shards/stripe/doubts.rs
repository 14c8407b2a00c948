//! A raw message that went to a lost log is in doubt, and can go to no other. A lease keeps such a message from being owed to
//! the next log's members, but only while this gateway's clock runs. So unless that log has waited for this gateway, the room is
//! closed there, and its members get an error.

use super::Stripe;
use crate::shards::STRIPES;
use moorline_log::ledger::Command;
use moorline_log::{Plan, State};

/// What this gateway's plans have shown of a shard's log.
#[derive(Clone, Copy, Default)]
pub(super) struct Lineage {
    log: u64,
    is_lost: bool,
    /// It began after this gateway had stopped sending to the one before.
    has_waited: bool,
}

impl Stripe {
    pub fn note_lineages(&mut self, plan: &Plan) {
        // A planner that does not wait for this gateway has found it silent.
        let is_heard = plan.member(self.id).is_some_and(|it| it.state == State::Up);
        for (shard, row) in self.rooms.shards.iter_mut().zip(plan.rows.iter().skip(self.rooms.stripe).step_by(STRIPES))
        {
            let Lineage { log, is_lost, has_waited } = shard.lineage;
            let has_waited = if row.log == log { has_waited } else { is_lost && is_heard && row.epoch == plan.version };
            shard.lineage = Lineage { log: row.log, is_lost: plan.has_lost(row), has_waited };
        }
    }

    /// The node may hear of the next log from a sibling, so a doubt can wait for the plan.
    pub(super) fn close_doubted_rooms(&mut self) {
        for room in std::mem::take(&mut self.rooms.doubted) {
            let lineage = self.rooms.shard(room).lineage;
            if lineage.log != self.node.row(room.shard(self.rooms.shard_count)).log {
                self.rooms.doubted.insert(room);
            } else if !lineage.has_waited {
                self.rooms.submit_unawaited(room, Command::Close);
            }
        }
    }
}
