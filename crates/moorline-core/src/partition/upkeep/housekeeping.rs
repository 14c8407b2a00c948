//! Housekeeping: a slow sweep that replaces outdated IDs and frees memory that is not in use.

use crate::keys::Stage;
use crate::{Code, Micros, Partition, SECOND, micros};

/// A long audit period puts off neither new IDs nor the return of memory.
const PERIOD_MAX: Micros = 10 * SECOND;

impl Partition {
    pub(super) fn continue_housekeeping(&mut self) {
        // With equal periods the two sweeps stay in step, and a connection is fetched from memory once for both.
        let period = micros(self.cx.endpoint.config().audit_period).min(PERIOD_MAX);
        for _ in 0..self.upkeep.housekeeping.visits_due(self.cx.now, period, self.connections.len()) {
            let Some(slot) = self.upkeep.housekeeping.next(&self.connections) else { return };
            let overdue = self.upkeep.rotation.overdue_secrets(&self.cx);
            self.connections.with(&mut self.cx, slot, |connection, cx| {
                connection.tidy(cx, period);
                (connection.accounting.work, connection.accounting.work_since) = (0, cx.now);
                let config_id = connection.config_in_use();
                if overdue[usize::from(config_id)] && cx.keys.stage(config_id) == Some(Stage::Retired) {
                    connection.fail(cx, Code::NO_ERROR.because("its connection ID is under a retired secret"));
                }
            });
        }
    }
}
