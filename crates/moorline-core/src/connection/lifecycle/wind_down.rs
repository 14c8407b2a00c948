//! A drain's hold on one connection, which is served as usual until its requests have finished.

use crate::connection::streams::Requests;
use crate::snapshot::saved;
use crate::{Instant, MILLISECOND, Micros, SECOND};

/// How long a message on a lasting stream has for its answer, and how long an upload may pause.
pub(in crate::connection) const ANSWER_TIME: Micros = SECOND;
/// Looking at every stream after every packet would cost more than waiting for this.
const CHECK_INTERVAL: Micros = 100 * MILLISECOND;

pub(super) struct WindDown {
    began: Instant,
    deadline: Instant,
    pub next_check: Instant,
}

pub(in crate::connection) enum Verdict {
    Serve,
    Close,
    /// Something is still under way, and may be stuck.
    CutShort,
}

impl WindDown {
    pub fn new(now: Instant, deadline: Instant) -> Self {
        Self { began: now, deadline, next_check: now }
    }

    pub fn check(&mut self, now: Instant, requests: Requests) -> Verdict {
        let serves_until = match requests {
            Requests::None => now,
            Requests::Possible => self.deadline.min(self.began + ANSWER_TIME),
            Requests::UnderWay => self.deadline,
        };
        self.next_check = serves_until.min(now + CHECK_INTERVAL);
        match requests {
            _ if now < serves_until => Verdict::Serve,
            Requests::UnderWay => Verdict::CutShort,
            Requests::None | Requests::Possible => Verdict::Close,
        }
    }
}

saved!(WindDown { began, deadline, next_check });
