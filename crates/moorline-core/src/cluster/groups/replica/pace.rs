//! What replicas tell each other of their members, through the home, so that each is judged against a real one.
//!
//! The home's offsets count entries' headers, and a local log's do not. Both ends measure back from their heads, so the
//! difference only makes an old report look further behind.

use super::{Replica, Tie};
use crate::cluster::groups::frame::Frame;
use crate::cluster::groups::ring::Ring;

/// What the home has been told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Report {
    members: u32,
    /// The offset of the furthest, unless that keeps up.
    lead: Option<u64>,
}

impl Report {
    /// What a home assumes after each attach.
    pub const ASSUMED: Self = Self { members: 1, lead: None };
}

impl Replica {
    /// With whether a member here is being judged.
    fn pace(&self) -> (Report, bool) {
        let (standing, head) = (self.group.standing(), self.head.map_or(0, |head| head.offset));
        let lead = standing.least_lag.map(|lag| head.saturating_sub(lag));
        (Report { members: standing.members, lead }, standing.is_watched)
    }

    fn send_report(&mut self, report @ Report { members, lead }: Report) {
        if let Tie::Attached(way, _) = &self.tie {
            way.send(&Frame::Pace { name: self.group.name(), members, lead });
            self.reported = report;
        }
    }

    /// The home must not take the next ack for a member's progress, unless it is.
    pub(super) fn qualify_ack(&mut self) {
        if self.reported.lead.is_none() {
            Some(self.pace().0).filter(|&it| it != self.reported).into_iter().for_each(|it| self.send_report(it));
        }
    }

    /// At each visit. Every report is answered. Returns whether it needs another visit.
    pub(super) fn report_pace(&mut self, ring: &Ring) -> bool {
        let (report, is_judging) = self.pace();
        if is_judging && self.home().is_some_and(|home| ring.runs_last_release(home)) {
            // The release before does not answer, and takes the head for the furthest member.
            self.group.note_others(1, 0);
        }
        if report != self.reported || is_judging {
            self.send_report(report);
        }
        report.lead.is_some() || is_judging
    }

    pub fn on_others(&mut self, members: u32, lead: u64) {
        let lag = self.head.filter(|_| members > 0).map_or(u64::MAX, |head| head.offset.saturating_sub(lead));
        self.group.note_others(members, lag);
    }
}
