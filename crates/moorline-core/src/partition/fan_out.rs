//! A partition's part in broadcast: it sweeps large groups' members, and watches groups that have backed up.
//!
//! A sweep is one flow (Rule 7). If its members joined the run queue, a hall of 10,000 would be ahead of every neighbour.

use super::Partition;
use crate::endpoint::{GROUP_REVIEW_EVERY, Key, Operation, SlowMembers, Subscription};
use crate::{Endpoint, Group, Instant, Metric, Outbox, micros};
use std::collections::VecDeque;

/// With at most 32 KiB each, this is a few hundred microseconds of work.
const MEMBERS_PER_VISIT: usize = 16;

#[derive(Default)]
pub(super) struct FanOut {
    /// The groups that have members to sweep, in turn.
    sweeping: VecDeque<Group>,
    /// Empty between visits, and kept for its capacity.
    due: Vec<(Key, Subscription)>,
    /// Each with the time of its next review, earliest first.
    watched: VecDeque<(Instant, Group, SlowMembers)>,
    /// How many parts of the endpoint's groups the auditor has passed.
    audited: u64,
}

impl FanOut {
    pub fn begin_sweep(&mut self, group: Group) {
        self.sweeping.push_back(group);
    }

    pub fn watch(&mut self, now: Instant, group: Group) {
        self.watched.push_back((now + GROUP_REVIEW_EVERY, group, SlowMembers::default()));
    }

    pub fn is_sweeping(&self) -> bool {
        !self.sweeping.is_empty()
    }

    pub fn next_review(&self) -> Instant {
        self.watched.front().map_or(Instant::NEVER, |&(due, ..)| due)
    }

    pub fn review(&mut self, now: Instant) {
        while let Some((_, group, mut slow_members)) = self.watched.pop_front_if(|(due, ..)| *due <= now) {
            if group.review(&mut slow_members) {
                self.watched.push_back((now + GROUP_REVIEW_EVERY, group, slow_members));
            }
        }
    }
}

impl Partition {
    /// Gives the next few members of the first group their turns, and queues that group again.
    pub(super) fn visit_members(&mut self, out: &mut Outbox) {
        let Some(group) = self.fan_out.sweeping.pop_front() else { return };
        let goes_on = group.sweep(self.cx.partition, MEMBERS_PER_VISIT, &mut self.fan_out.due);
        for (key, subscription) in self.fan_out.due.drain(..) {
            if self.connections.holds(key) {
                out.end_train();
                self.connections.with(&mut self.cx, key.slot, |connection, cx| {
                    subscription.supply(connection, cx);
                    connection.step(cx, out);
                });
            } else {
                // The connection has moved. Its queue leads to its owner, where the member is parked next.
                group.tell(key, Operation::Supply(subscription));
            }
        }
        self.fan_out.sweeping.extend(goes_on.then_some(group));
    }

    /// Audits the groups that have come due since the last call. The partitions share them out.
    pub(super) fn continue_group_audit(&mut self) {
        let (parts, period) = (Endpoint::GROUP_PARTS as u64, micros(self.cx.endpoint.config().audit_period));
        let due = self.cx.now.0 / period.div_ceil(parts);
        let audited = std::mem::replace(&mut self.fan_out.audited, due).max(due.saturating_sub(parts));
        self.audit_groups((audited..due).map(|part| (part % parts) as usize));
    }

    /// Returns how many needed repair.
    pub(super) fn audit_groups(&self, parts: impl Iterator<Item = usize>) -> usize {
        let (endpoint, partition) = (&self.cx.endpoint, self.cx.partition);
        let groups =
            parts.filter(|part| part % endpoint.partitions() == partition).flat_map(|part| endpoint.groups_in(part));
        let repaired = groups.filter(|group| !group.audit()).inspect(|group| {
            self.cx.metrics.count(Metric::AuditRepairs);
            tracing::error!(name = group.name(), "the auditor repaired a group; please report this bug");
        });
        repaired.count()
    }
}
