//! A partition's part in broadcast: it sweeps large groups' members, and watches groups that have backed up.
//!
//! A sweep is one flow (Rule 7). If its members joined the run queue, a hall of 10,000 would be ahead of every neighbour.

use super::Partition;
use super::schedule::Class;
use super::tuning::LATE;
use crate::connection::Use;
use crate::driver::BATCH;
use crate::endpoint::{Key, Operation};
use crate::group::{Inspection, REVIEW_EVERY as GROUP_REVIEW_EVERY, SlowMembers, Subscription, Visit};
use crate::{Endpoint, Group, Instant, Metric, Outbox, SECOND, micros};
use std::collections::VecDeque;

/// A sweep is rising for so many members' turns, which are enough for two messages to a few hundred. Then it is heavy.
const RISING_TURNS: usize = 1024;
/// A visit counts as at least so many, for its search.
const VISIT_TURNS_MIN: usize = 8;

struct Sweep {
    group: Group,
    turns: usize,
    since: Instant,
}

#[derive(Default)]
pub(super) struct FanOut {
    /// The small groups that have something for members here. In a freeze those stay parked.
    pub called: Vec<Group>,
    /// For each class, the groups that have members to sweep, in turn.
    sweeping: [VecDeque<Sweep>; Class::ALL.len()],
    /// For each class, whether its last slice went to them. Sweeps and connections alternate.
    had_last_slice: [bool; Class::ALL.len()],
    /// For each class, the turns that connections had in their last slice.
    pub others_turns: [usize; Class::ALL.len()],
    /// Empty between visits, and kept for its capacity.
    due: Vec<(Key, Subscription)>,
    visit: Visit,
    /// Each with the time of its next review, earliest first.
    watched: VecDeque<(Instant, Group, SlowMembers)>,
    /// How many parts of the endpoint's groups the auditor has passed.
    audited: u64,
    /// When the last freeze of a take-over ended.
    pub thawed_at: Option<Instant>,
}

impl FanOut {
    pub fn queue_sweep(&mut self, since: Instant, group: Group) {
        self.sweeping[Class::Rising as usize].push_back(Sweep { group, turns: 0, since });
    }

    pub fn waiting_since(&self, class: Class) -> Option<Instant> {
        self.sweeping[class as usize].front().map(|sweep| sweep.since)
    }

    /// Whether the next slice of a class goes to its sweeps.
    pub fn takes_slice(&mut self, class: Class, connections_wait: bool) -> bool {
        let had_last = &mut self.had_last_slice[class as usize];
        *had_last = !(self.sweeping[class as usize].is_empty() || (*had_last && connections_wait));
        *had_last
    }

    pub fn watch(&mut self, now: Instant, group: Group) {
        let is_inherited = self.thawed_at.is_some_and(|at| now - at <= 2 * GROUP_REVIEW_EVERY);
        self.watched.push_back((now + GROUP_REVIEW_EVERY, group, SlowMembers::new(is_inherited)));
    }

    pub fn is_sweeping(&self) -> bool {
        !self.called.is_empty() || self.sweeping.iter().any(|sweeps| !sweeps.is_empty())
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
    /// Queues small groups' members for turns of their own.
    pub(super) fn fetch_members(&mut self) {
        let FanOut { called, due, .. } = &mut self.fan_out;
        called.drain(..).for_each(|group| group.fetch(self.cx.partition, due));
        due.iter().for_each(|(key, _)| self.connections.prefetch_position(key.slot));
        due.iter().for_each(|(key, _)| _ = self.connections.prefetch_entry(key.slot));
        due.drain(..).for_each(|(key, subscription)| self.connections.schedule_supply(key, subscription));
    }

    /// Gives a class's sweeps a slice.
    pub(super) fn serve_sweeps(&mut self, class: Class, out: &mut Outbox) {
        // A member's turn counts as much as a connection's, however dear they are.
        let others = self.connections.scheduler.waiting_since(class).map(|_| self.fan_out.others_turns[class as usize]);
        let mut left = others.map_or(BATCH, |turns| turns.clamp(1, BATCH));
        while left > 0
            && let Some(mut sweep) = self.fan_out.sweeping[class as usize].pop_front_if(|_| !out.is_full())
        {
            let (turns, goes_on) = self.visit_members(&sweep.group, left, class, out);
            let turns = turns.max(VISIT_TURNS_MIN);
            (left, sweep.turns) = (left.saturating_sub(turns), sweep.turns.saturating_add(turns));
            if goes_on && sweep.turns < RISING_TURNS {
                // Sweeps that took turns would all end as late as the last.
                self.fan_out.sweeping[class as usize].push_front(sweep);
            } else if goes_on {
                self.fan_out.sweeping[Class::Heavy as usize].push_back(Sweep { since: self.cx.now, ..sweep });
            }
        }
    }

    /// Gives up to `count` members their turns. Returns how many, and whether the sweep goes on.
    fn visit_members(&mut self, group: &Group, count: usize, class: Class, out: &mut Outbox) -> (usize, bool) {
        let Self { fan_out: FanOut { visit, due, .. }, connections, cx, .. } = self;
        let goes_on = visit.begin(group, cx.partition, count, due);
        let (seats, mut positions) = (visit.connections().len(), [None; BATCH]);
        let turns = seats + due.len();
        visit.connections().for_each(|key| connections.prefetch_position(key.slot));
        for (position, key) in positions.iter_mut().zip(visit.connections()) {
            *position = connections.prefetch_entry(key.slot);
        }
        let lead = connections.begin_run(Use::Turn, positions[..seats].iter().copied());
        for seat in 0..seats {
            connections.look_ahead(Use::Turn, &lead, seat);
            if let Some(position) = connections.find(visit.connection(seat)) {
                connections.visit(cx, position, class, out, |connection, _| visit.send(seat, connection));
            }
        }
        visit.end(group, cx.partition, due);
        for (key, subscription) in due.drain(..) {
            match connections.find(key) {
                Some(position) => connections.visit(cx, position, class, out, |it, cx| _ = subscription.supply(it, cx)),
                // The connection has moved. Its queue leads to its owner, where the member is parked next.
                None => group.tell(key, Operation::Supply(subscription)),
            }
        }
        (turns, goes_on)
    }

    /// Tells a group's next review whether its blocked members here have been waiting for us.
    pub(super) fn inspect_members(&self, group: &Group) {
        // What piled up in a stall is first looked at two reviews later. Nothing is published in a take-over's freeze.
        let has_stalled = self.cx.now - self.cx.resumed_at <= 3 * GROUP_REVIEW_EVERY
            && self.fan_out.thawed_at != Some(self.cx.resumed_at);
        let scheduler = &self.connections.scheduler;
        let wait = Class::ALL.into_iter().map(|class| scheduler.wait(class)).fold(scheduler.socket_wait, u64::max);
        group.inspect(self.cx.partition, |key, stream| {
            let connection = self.connections.get(key.slot).filter(|it| it.key == key);
            let Some(connection) = connection.filter(|it| !has_stalled || it.had_stopped_before(&self.cx, stream))
            else {
                return Inspection::KeptWaiting(0).of_member(0, false);
            };
            // It gives credit for half of its window or more, for a round trip and a wait at each end of that.
            let (window, cycle) = (connection.streams.exhausted_window(stream), 2 * (wait + connection.rtt()) + LATE);
            let eager_pace = (window / 2).saturating_mul(GROUP_REVIEW_EVERY) / cycle;
            // Lost credit comes again after the peer's probe timeout, which our own delays may have stretched.
            let has_stopped =
                connection.streams.is_without_credit(stream, connection.patience().max(SECOND), self.cx.now);
            let mut finding =
                self.connections.inspect(key).of_member(eager_pace.try_into().unwrap_or(u32::MAX), has_stopped);
            finding.will_wait = eager_pace > 0 && self.connections.would_wait(key);
            finding
        });
    }

    /// Audits the groups that have come due since the last call. The partitions share them out.
    pub(super) fn continue_group_audit(&mut self) {
        let (parts, period) = (Endpoint::GROUP_PARTS as u64, micros(self.endpoint.config().audit_period));
        let due = self.cx.now.0 / period.div_ceil(parts);
        let audited = std::mem::replace(&mut self.fan_out.audited, due).max(due.saturating_sub(parts));
        self.audit_groups((audited..due).map(|part| (part % parts) as usize));
    }

    /// Returns how many needed repair.
    pub(super) fn audit_groups(&self, parts: impl Iterator<Item = usize>) -> usize {
        let (endpoint, partition) = (&self.endpoint, self.cx.partition);
        let groups =
            parts.filter(|part| part % endpoint.partitions() == partition).flat_map(|part| endpoint.groups_in(part));
        let repaired = groups.filter(|group| !group.audit()).inspect(|group| {
            self.cx.metrics.count(Metric::AuditRepairs);
            tracing::error!(name = group.name(), "the auditor repaired a group; please report this bug");
        });
        repaired.count()
    }
}
