//! How much of a gateway's queue may go to the log that it knows.
//!
//! **The invariant: nothing that is submitted after a log has begun is sent to an earlier one.** What a lost log was sent is in
//! doubt, and can go to no other, so it must not be owed to the next log's members. The planner begins that log once every
//! gateway knows of the end, or [`OUTWAITED`] after it. So a gateway may send for a [`TERM`] after a time at which the plan had no end.
//!
//! A fresh plan shows such a time. Rooms must go on without one, and then the gateway asks the log to show it by a commit.

use crate::Micros;

/// A silent gateway holds up the log that follows a lost one for this long: journal/leases-on-logs.md.
pub(crate) const OUTWAITED: Micros = 2_000_000;
/// A tenth less, for clocks whose rates differ.
pub(crate) const TERM: Micros = OUTWAITED / 10 * 9;

#[derive(Default)]
pub(crate) struct Lease {
    until: Micros,
    /// The queue's end, as of the last moment within the lease.
    covered: u64,
    /// The same two, once the leader has answered.
    asked: Option<(Micros, u64)>,
}

impl Lease {
    pub fn extend(&mut self, until: Micros) {
        self.until = self.until.max(until);
    }

    /// How far a queue that now ends at `end` may be sent.
    pub fn cover(&mut self, end: u64, now: Micros) -> u64 {
        if now < self.until {
            self.covered = end;
        }
        self.asked.iter_mut().filter(|asked| now < asked.0).for_each(|asked| asked.1 = end);
        self.covered
    }

    /// Whether to ask the log for more now. It asks early, so that a busy queue never waits.
    pub fn ask(&mut self, end: u64, now: Micros) -> bool {
        let is_due = self.asked.is_none() && self.until < now + TERM / 3;
        if is_due {
            self.asked = Some((now + TERM, end));
        }
        is_due
    }

    pub fn on_renewed(&mut self) {
        if let Some(asked) = self.asked.take() {
            self.extend(asked.0);
            self.covered = self.covered.max(asked.1);
        }
    }

    /// No answer will come.
    pub fn give_up_asking(&mut self) {
        self.asked = None;
    }
}
