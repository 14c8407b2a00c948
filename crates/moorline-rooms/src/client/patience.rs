//! When to leave a gateway that acknowledges packets, as one that is cut off from its cluster still does.
//!
//! It is left only if it owes an answer, and has given none in any room. A silent gateway is the failover's business.

use moorline_core::{Instant, Micros};

/// A timer that is later than this was held up by a suspend, and the answer may be in the socket.
const LATENESS_MAX: Micros = 500_000;
/// Well within the 10 s that a gateway gives a login.
const PROBE_EVERY: Micros = 2_500_000;

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Wait(Instant),
    /// Ask whether the login or the join is in a queue that moves, and wait.
    Probe(Instant),
    Leave,
}

#[derive(Default)]
pub(super) struct Patience {
    /// No wait counts from before this.
    answered_at: Instant,
    probed_at: Instant,
}

impl Patience {
    pub fn restart(&mut self, now: Instant) {
        self.answered_at = now;
    }

    /// An answer has been owed since `owed_since`, and may take `span`.
    pub fn poll(&mut self, now: Instant, owed_since: Instant, span: Micros) -> Step {
        if now - (owed_since.max(self.answered_at) + span) > LATENESS_MAX {
            self.restart(now);
        }
        let since = owed_since.max(self.answered_at);
        let (end, period) = (since + span, (span / 2).min(PROBE_EVERY));
        let probe_at = since.max(self.probed_at) + period;
        if now >= end {
            Step::Leave
        } else if now < probe_at {
            Step::Wait(probe_at.min(end))
        } else {
            self.probed_at = now;
            Step::Probe((now + period).min(end))
        }
    }
}
