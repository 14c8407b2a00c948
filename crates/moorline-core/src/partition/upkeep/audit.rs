//! The auditor (Rule 2): a slow sweep that recomputes, for every connection, what should come next.

use crate::Partition;
use crate::keys::Stage;
use crate::{Code, Instant, MILLISECOND, Metric, micros};

/// Connections visited together, so that an endpoint with few of them seldom wakes for it.
const VISITS_MIN: u64 = 16;

pub(super) struct Sweep {
    cursor: u32,
    /// `NEVER` while there is nobody to visit.
    pub due: Instant,
}

impl Default for Sweep {
    fn default() -> Self {
        Self { cursor: 0, due: Instant::NEVER }
    }
}

impl Partition {
    pub(in crate::partition) fn sweep(&mut self) {
        let (count, now) = (self.connections.len() as u64, self.cx.now);
        if count == 0 {
            self.upkeep.sweep.due = Instant::NEVER;
            return;
        }
        let period = micros(self.cx.endpoint.config().audit_period);
        let visits = (count * MILLISECOND).div_ceil(period).max(VISITS_MIN).min(count);
        let next = now + period.saturating_mul(visits) / count;
        if self.upkeep.sweep.due > now {
            // A growing partition must not wait out an interval that was set when it was small.
            self.upkeep.sweep.due = self.upkeep.sweep.due.min(next);
            return;
        }
        self.upkeep.sweep.due = next;
        for _ in 0..visits {
            let Some(slot) =
                self.connections.first_from(self.upkeep.sweep.cursor).or_else(|| self.connections.first_from(0))
            else {
                return;
            };
            self.upkeep.sweep.cursor = slot + 1;
            self.audit(slot);
        }
    }

    /// Audits every connection at once, and returns how many needed repair.
    pub fn audit_all(&mut self, now: Instant) -> usize {
        self.advance_to(now);
        (0..self.connections.slots()).filter(|&slot| !self.audit(slot)).count()
    }

    /// Returns whether all was right.
    fn audit(&mut self, slot: u32) -> bool {
        let Some(key) = self.connections.get(slot).map(|connection| connection.key) else { return true };
        // Whoever queued an operation has told this partition by now, so the inbox must show it.
        let mut woken = self.connections.is_queued(slot) || !self.cx.endpoint.directory().has_operations(key);
        if !woken {
            self.collect_mail();
            woken = self.connections.is_queued(slot) || self.posts.holds(slot) || !self.connections.holds(key);
        }
        let filed = self.connections.is_filed_rightly(slot, self.cx.now);
        let (mut sound, overdue) = (true, self.upkeep.rotation.overdue_secrets(&self.cx));
        self.connections.with(&mut self.cx, slot, |connection, cx| {
            if !woken {
                cx.endpoint.directory().take(key).into_iter().for_each(|operation| connection.apply(cx, operation));
            }
            sound = connection.audit(cx);
            (connection.accounting.work, connection.accounting.work_since) = (0, cx.now);
            let config_id = connection.config_in_use();
            if overdue[usize::from(config_id)] && cx.keys.stage(config_id) == Some(Stage::Retired) {
                connection.fail(cx, Code::NO_ERROR.because("its connection ID is under a retired secret"));
            }
        });
        self.cx.metrics.count(Metric::Audits);
        let right = woken && filed && sound;
        if !right {
            self.cx.metrics.count(Metric::AuditRepairs);
            tracing::error!(slot, woken, filed, sound, "the auditor repaired a connection; please report this bug");
        }
        right
    }
}
