//! What a gateway that leaves still owes. Its own messages hold it until they are confirmed, however long that takes.
//!
//! **The invariant: a leaver gives up only what nobody who may be alive needs.** The planner moves its copies to gateways that
//! stay, and no deadline cuts that short. If all leave, those with copies stay for as long as a sibling may yet publish, and beside
//! one that is silent, until the planner has closed the logs. Without a majority nothing can move. Then the deadline releases the
//! copies only if every member that may be staying has its own.

use super::links::tell_status;
use super::{STRIPES, Shards};
use crate::cluster::Cluster;
use crate::endpoint::lock;
use crate::{Endpoint, Instant};
use moorline_log::{Id, Row, State};
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// What a gateway tells its siblings, once it has begun to leave.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Status {
    #[default]
    Staying,
    Leaving,
    /// It will publish nothing more, and all that it has published is confirmed.
    Finished,
}

impl From<u8> for Status {
    fn from(code: u8) -> Self {
        [Self::Leaving, Self::Finished].into_iter().find(|&it| it as u8 == code).unwrap_or_default()
    }
}

#[derive(Default)]
pub(super) struct Exit {
    is_leaving: AtomicBool,
    /// A shutdown has dropped a message.
    has_dropped: AtomicBool,
    /// As of the last tick: its copies need not hold it.
    is_released: AtomicBool,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    deadline: Option<Instant>,
    /// The last status, and the siblings that have been told it.
    status: Status,
    told: BTreeSet<Id>,
    /// Their links may have ended since.
    finished: BTreeSet<Id>,
    leavers: BTreeSet<Id>,
}

impl Exit {
    pub fn is_leaving(&self) -> bool {
        self.is_leaving.load(Relaxed)
    }

    pub fn is_finished(&self) -> bool {
        self.is_leaving() && lock(&self.progress).status == Status::Finished
    }

    /// A link has begun.
    pub fn tell_again(&self) {
        lock(&self.progress).told.clear();
    }
}

impl Shards {
    pub(crate) fn begin_leaving(&self) {
        self.0.exit.is_leaving.store(true, Relaxed);
        self.mark(0);
    }

    pub(super) fn note_dropped(&self) {
        if !self.0.exit.has_dropped.swap(true, Relaxed) {
            tracing::warn!("shutting down with messages that a room's log has not confirmed");
        }
    }

    /// Players keep their own messages, so those do not count.
    pub(crate) fn has_confirmed_all(&self) -> bool {
        (0..STRIPES).all(|index| self.with(index, |stripe| stripe.rooms.posts == 0) != Some(false))
            && !self.0.exit.has_dropped.load(Relaxed)
    }

    pub(crate) fn has_handed_over_logs(&self) -> bool {
        let holds_copies = |index| self.with(index, |stripe| stripe.node.holds_copies()) == Some(true);
        self.0.exit.is_leaving() && (self.0.exit.is_released.load(Relaxed) || !(0..STRIPES).any(holds_copies))
    }

    /// At each tick.
    pub(super) fn tend_exit(&self, endpoint: &Endpoint, cluster: &Cluster, now: Instant) {
        let Some(plan) = cluster.plan().filter(|_| self.0.exit.is_leaving()) else { return };
        let owes_only_logs = || crate::Owed { logs: false, ..endpoint.owed() }.is_nothing();
        let is_finished = endpoint.drain_code().is_some() && !endpoint.is_accepting() && endpoint.is_idle();
        let status = if is_finished && owes_only_logs() { Status::Finished } else { Status::Leaving };
        let said = Vec::from_iter(self.0.links.peers().iter().map(|(&id, peer)| (id, peer.status)));
        let is_leaving = |id| said.contains(&(id, Status::Leaving));

        let mut progress = lock(&self.0.exit.progress);
        if std::mem::replace(&mut progress.status, status) != status {
            progress.told.clear();
        }
        progress.finished.retain(|&id| !is_leaving(id));
        progress.finished.extend(said.iter().filter(|it| it.1 == Status::Finished).map(|it| it.0));
        progress.deadline = progress.deadline.or(endpoint.evacuation().map(|it| now + it.period));
        progress.leavers.extend(said.iter().filter(|it| it.1 != Status::Staying).map(|it| it.0).chain([cluster.id()]));
        let stayers = || plan.members.values().map(|it| it.id).filter(|id| !progress.leavers.contains(id));
        let is_needed = |row: &Row| row.copies.contains(&cluster.id()) && stayers().any(|id| !row.copies.contains(&id));
        let is_overdue = progress.deadline.is_some_and(|deadline| deadline <= now)
            && !cluster.hears_most_voters()
            && !plan.rows.iter().any(is_needed);
        let mut is_released = true;
        for sibling in plan.members.values().filter(|it| it.id != cluster.id()) {
            if sibling.state != State::Lapsed
                && !progress.told.contains(&sibling.id)
                && cluster.link_to(sibling.id).is_ok_and(|it| tell_status(&it, status))
            {
                progress.told.insert(sibling.id);
            }
            is_released &= progress.finished.contains(&sibling.id)
                || is_overdue && !(is_leaving(sibling.id) && sibling.state != State::Lapsed);
        }
        drop(progress);
        if self.0.exit.is_released.swap(is_released, Relaxed) != is_released {
            endpoint.wake_all();
        }
    }
}
