//! A gateway that leaves for good: its connections move, the rest are drained, and it forwards until nobody needs it.
//!
//! This decides for the whole gateway. `partition/moves/evacuation.rs` sends the connections away.

use super::lock;
use crate::{Endpoint, Instant, Metric, Micros, SECOND, micros};
use std::sync::Mutex;
use std::time::Duration;

/// With nothing to move, or nowhere to move it, for this long, the drain begins. A sibling that has just started is in by then.
const PATIENCE: Micros = 3 * SECOND;
/// A balancer tells nobody that it has dropped a gateway. This long with no packet to pass on and no dial is taken for that.
const QUIET: Micros = SECOND;

pub(crate) struct Evacuation {
    pub period: Micros,
    per_second: u32,
    pub code: u64,
    progress: Mutex<Option<Progress>>,
}

struct Progress {
    began: Instant,
    /// When a connection last had a sibling to go to, or none was left.
    wished_at: Instant,
    /// What the balancer has brought so far, and when that last grew.
    brought: (u64, Instant),
    is_over: bool,
}

impl Evacuation {
    /// Whether the balancer has dropped this gateway, or its time is up.
    pub fn has_served_out(&self) -> bool {
        lock(&self.progress).as_ref().is_some_and(|progress| progress.is_over)
    }

    /// Any partition's step. Returns [`Self::has_served_out`].
    pub fn review(&self, endpoint: &Endpoint, now: Instant, has_had_place: bool) -> bool {
        let mut guard = lock(&self.progress);
        let progress = guard.get_or_insert(Progress { began: now, wished_at: now, brought: (0, now), is_over: false });
        let signs = [Metric::Forwarded, Metric::HandshakesCompleted, Metric::RefusedDraining];
        let brought = signs.into_iter().map(|metric| endpoint.total(metric)).sum();
        if brought != progress.brought.0 {
            progress.brought = (brought, now);
        }
        let moves = endpoint.cluster().and_then(|it| it.moves());
        if has_had_place || endpoint.is_idle() || moves.is_some_and(|it| it.ledger().awaits_answers()) {
            progress.wished_at = now;
        }
        let (left, is_unneeded) =
            (progress.began + self.period - now, endpoint.is_idle() && now - progress.brought.1 >= QUIET);
        let may_move = moves.is_some() && now - progress.wished_at < PATIENCE;
        let drains = is_unneeded || left <= self.period / 2 || !may_move;
        let is_draining = endpoint.drain_code().is_some();
        progress.is_over |= is_draining && (is_unneeded || left == 0) || endpoint.is_shut_down();
        let is_over = progress.is_over;
        drop(guard);
        if drains && !is_draining {
            endpoint.drain(self.per_second, Duration::from_micros(left), self.code);
        }
        is_over
    }
}

impl Endpoint {
    /// Empties a gateway that is to exit. Every connection that [can](crate::Turn::move_to_gateway) moves to another
    /// gateway of the cluster, within a third of the `deadline`. New ones are still accepted, and move too, since a
    /// balancer may yet send them here.
    ///
    /// What is left at half time is [drained](Self::drain), with `per_second` and `code`. That begins sooner if for 3 s no
    /// connection has had anywhere to go, and at once with no shared address or no cluster. A further call changes nothing.
    pub fn evacuate(&self, per_second: u32, deadline: Duration, code: u64) {
        match self.cluster() {
            Some(_) => self.begin_leaving(per_second, deadline, code),
            None => self.drain(per_second, deadline, code),
        }
    }

    pub(crate) fn begin_leaving(&self, per_second: u32, deadline: Duration, code: u64) {
        let Some(cluster) = self.cluster() else { return };
        _ = cluster.0.evacuation.set(Evacuation {
            period: micros(deadline),
            per_second,
            code,
            progress: Mutex::default(),
        });
        cluster.hand_over_logs();
        self.wake_all();
    }

    /// Whether an evacuation or a drain has begun in a cluster, and the process [may not exit](Self::may_exit) yet. That
    /// lasts until no connection is left and the balancer has sent nothing for a second, or else until the deadline, and
    /// then for as long as anything is [owed](Self::owed). A shutdown ends it.
    pub fn is_evacuating(&self) -> bool {
        self.evacuation().is_some() && !self.is_shut_down() && !self.may_exit()
    }

    pub(crate) fn evacuation(&self) -> Option<&Evacuation> {
        self.cluster()?.0.evacuation.get()
    }
}
