//! Closing all of a partition's connections: gently, at a set rate, or all at once.

use crate::Partition;
use crate::connection::Connection;
use crate::{Instant, MILLISECOND, Micros, SECOND, micros};
use std::time::Duration;

const STEP: Micros = 10 * MILLISECOND;
const REASON: &str = "the server is draining";

pub(super) struct Drain {
    began: Instant,
    deadline: Instant,
    per_second: u64,
    code: u64,
    closed: u64,
    cursor: u32,
    pub next_step: Instant,
}

impl Partition {
    pub(in crate::partition) fn begin_drain(&mut self, per_second: u32, deadline: Duration, code: u64) {
        let (now, period) = (self.cx.now, micros(deadline));
        // The last quarter of the time is left for the last closes to be acknowledged.
        let needed = (self.connections.len() as u64 * SECOND).div_ceil((period / 4 * 3).max(1));
        let per_second = needed.max(u64::from(per_second).div_ceil(self.cx.endpoint.partitions() as u64)).max(1);
        self.upkeep.drain =
            Some(Drain { began: now, deadline: now + period, per_second, code, closed: 0, cursor: 0, next_step: now });
    }

    pub(super) fn continue_drain(&mut self) {
        let now = self.cx.now;
        let Some(drain) = self.upkeep.drain.as_mut().filter(|drain| drain.next_step <= now) else { return };
        let code = drain.code;
        if now >= drain.deadline {
            drain.next_step = Instant::NEVER;
            self.for_all(|connection, cx| connection.abort(cx, code, REASON));
            return self.stop();
        }
        drain.next_step = drain.deadline.min(now + STEP);
        let due = (now - drain.began).saturating_mul(drain.per_second) / SECOND + 1;
        while drain.closed < due {
            // The next step starts again, for connections that arrived behind the cursor.
            let Some(slot) = self.connections.advance(&mut drain.cursor) else { return };
            // A handshake may finish first. Its client may be established already, and has then sent data.
            if self.connections.get(slot).is_some_and(|it| it.is_open() && !it.is_being_accepted()) {
                drain.closed += 1;
                self.connections.with(&mut self.cx, slot, |connection, cx| connection.close(cx, code, REASON));
            }
        }
    }

    pub(in crate::partition) fn stop(&mut self) {
        self.stopped = true;
        self.for_all(Connection::stop);
    }

    /// A connection that was on its way here ends as those did that were here.
    pub(in crate::partition) fn stop_latecomer(&mut self, slot: u32) {
        let drain = self.upkeep.drain.as_ref().filter(|drain| drain.deadline <= self.cx.now);
        self.connections.with(&mut self.cx, slot, |connection, cx| {
            if let Some(drain) = drain {
                connection.abort(cx, drain.code, REASON);
            }
            connection.stop(cx);
        });
    }

    /// Whether the endpoint has been drained or shut down, and this partition has nothing left to do.
    pub fn is_finished(&self) -> bool {
        (self.stopped || self.upkeep.drain.is_some()) && self.connections.len() == 0
    }
}

impl Drop for Partition {
    /// No connection is left without an answer, not even one that was on its way here.
    fn drop(&mut self) {
        self.cx.endpoint.directory().shut(self.cx.partition);
        self.collect_mail();
        self.stop();
        let mut unsent = crate::Outbox::default();
        while self.connections.run_next(&mut self.cx, &mut unsent) {
            unsent.clear();
        }
    }
}
