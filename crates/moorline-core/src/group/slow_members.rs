//! Finding the members of a backed-up group that fall behind through their own credit or path.
//!
//! A member that waits for our sweep is never at fault. Nor is one whose ACKs or credit may be waiting for us, and only
//! its own partition knows that. So a review asks each partition to *inspect* its blocked members, and the next review
//! blames only those that were found to wait for nothing here.

use super::limits::{LOG_LEN_MAX, LOG_LEN_MIN, Limits};
use super::roster::{Effects, Entry, Index, Roster, SMALL_GROUP_MAX, SubscriptionAt};
use crate::endpoint::Key;
use crate::{MILLISECOND, Micros, StreamId};
use std::collections::BTreeMap;

pub(crate) const REVIEW_EVERY: Micros = 100 * MILLISECOND;
/// A review gives one strike to a member that its path holds back, which so has 9 s. Our own bursts can cause loss.
pub(super) const STRIKES_MAX: u8 = 90;
/// On a busy worker any member may have this many for a moment.
const STRAY_STRIKES: u8 = 6;
/// One that gives no credit has 3 s.
const STRIKES_WITHOUT_CREDIT: u8 = 3;
/// One that would soon fill the log, and so slow the publishers, has 0.3 s.
const URGENT_STRIKES: u8 = 30;
/// That is one whose own fault has put it this far behind.
const URGENT_LAG: u64 = LOG_LEN_MAX / 4;
/// One packet. While memory is short, a member within its bound has stopped unless it takes this much.
const PROGRESS_MIN: u64 = 1200;
/// The part of its lag that a member must make up in half of its time, to count as catching up. While memory is short,
/// every member must take that part of the log that it keeps in its whole time.
const SHARE: u64 = 16;
/// The same while publishers wait for it, when any reader gains.
const SHARE_IN_THE_WAY: u64 = 4;
/// A wait for us stretches the member's round trip and its probe timeouts, so it excuses this many reviews: a second.
const REVIEWS_EXCUSED: u8 = 10;

/// What a partition found of a member's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Inspection {
    /// All that its peer sent has been heard.
    Heard,
    /// It is kept waiting for a turn. The number changes with each turn.
    KeptWaiting(u16),
}

/// What a partition found of a member.
#[derive(Clone, Copy)]
pub(crate) struct Finding {
    pub inspection: Inspection,
    /// If it is out of credit: the least that one which reads eagerly would take in a review, with its waits for us.
    pub eager_pace: u32,
    /// It has acknowledged all, and no credit can still be on its way.
    pub has_stopped: bool,
    /// It is out of credit, and more will wait here for a turn, even if nothing does just now.
    pub will_wait: bool,
}

impl Inspection {
    pub fn of_member(self, eager_pace: u32, has_stopped: bool) -> Finding {
        Finding { inspection: self, eager_pace, has_stopped, will_wait: false }
    }
}

/// What one review sees of a member.
struct Sighting {
    cursor: u64,
    /// By the bytes that it is owed, or by the log that it keeps once that is full.
    behind: u64,
    /// How far the furthest member is ahead of it.
    trails_by: u64,
    /// Publishers wait for it.
    keeps_log_full: bool,
    is_blocked: bool,
    has_credit: bool,
    finding: Option<Finding>,
}

/// What the reviews have seen of a member that is behind.
struct Record {
    name: (Key, StreamId),
    /// Where it last made progress, and how far behind it was at the last verdict.
    cursor: u64,
    behind: u64,
    /// The part of its lag that grew while it waited for us. It shrinks with the lag, so that the member is judged
    /// against the best that it has done.
    excused: u64,
    /// Where it would be by now if it read eagerly, counted from its last turn.
    eager_cursor: u64,
    strikes: u8,
    /// How far behind it was when it had half of the strikes that reset it.
    behind_at_half_time: Option<u64>,
    /// Where it had last taken its share of the log that it keeps, and the strikes since, which count by themselves.
    paid_at: u64,
    arrears: u8,
    reviews_excused: u8,
    awaited_turn: Option<u16>,
    was_blocked: bool,
    /// It has kept a short log full, and has trailed ever since. The limit comes and goes with the memory that is held.
    holds_up: bool,
}

impl Record {
    fn new(name: (Key, StreamId), cursor: u64) -> Self {
        let (behind, excused, strikes, reviews_excused) = Default::default();
        let (eager_cursor, awaited_turn, was_blocked, holds_up) = (cursor, None, false, false);
        Self {
            name,
            cursor,
            behind,
            excused,
            eager_cursor,
            strikes,
            behind_at_half_time: None,
            paid_at: cursor,
            arrears: 0,
            reviews_excused,
            awaited_turn,
            was_blocked,
            holds_up,
        }
    }

    fn judge(&mut self, seen: &Sighting, bound: u64) {
        let was_asked_about = std::mem::replace(&mut self.was_blocked, seen.is_blocked);
        let Finding { inspection, eager_pace, will_wait, .. } = match seen.finding {
            Some(finding) if seen.is_blocked || finding.inspection != Inspection::Heard => finding,
            None if seen.is_blocked && !was_asked_about => return,
            // Its partition has not answered, or the member waits for its turn.
            _ => {
                self.note_lag(seen, true);
                let relief = if seen.is_blocked { 0 } else { self.weight(seen, bound) };
                return self.strikes = self.strikes.saturating_sub(relief);
            }
        };
        let is_within_bound = seen.behind <= bound;
        let has_moved = seen.cursor - self.cursor >= if is_within_bound { PROGRESS_MIN } else { 1 };
        if has_moved {
            self.cursor = seen.cursor;
        }
        let (mut is_delayed_by_us, has_had_turn) = match inspection {
            Inspection::KeptWaiting(turn) => {
                self.reviews_excused = REVIEWS_EXCUSED;
                (true, self.awaited_turn.replace(turn).is_some_and(|awaited| awaited != turn))
            }
            Inspection::Heard => {
                let is_excused = self.reviews_excused > 0;
                self.reviews_excused -= u8::from(is_excused);
                (is_excused || will_wait, true)
            }
        };
        // A peer cannot hide behind our overload by making itself heavy. That explains only so low a pace.
        self.eager_cursor += u64::from(eager_pace);
        if has_had_turn {
            is_delayed_by_us &= std::mem::replace(&mut self.eager_cursor, seen.cursor) <= seen.cursor;
        }
        self.note_lag(seen, is_delayed_by_us && (has_moved || !has_had_turn));
        let (strikes, weight) = (self.strikes, self.weight(seen, bound));
        let held_up = self.holds_up;
        self.holds_up = (held_up || seen.keeps_log_full) && is_within_bound && seen.trails_by > LOG_LEN_MIN / 2;
        let is_behind = self.holds_up || if seen.keeps_log_full { seen.trails_by } else { self.own_lag(seen) } > bound;
        self.strikes = match () {
            // One that holds a short log up comes close for a moment whenever it frees a segment.
            _ if has_moved && is_within_bound && !is_behind && !held_up => 0,
            _ if is_delayed_by_us && has_moved => strikes.saturating_sub(STRIKES_WITHOUT_CREDIT),
            _ if is_delayed_by_us => strikes + u8::from(has_had_turn),
            _ if is_behind || !has_moved => strikes + weight,
            _ => strikes.saturating_sub(weight),
        };
        self.arrears += if is_delayed_by_us { 0 } else { weight.min(STRIKES_WITHOUT_CREDIT) };
    }

    /// The budget cannot evict a log, and a member that trails nobody could otherwise keep newcomers out for good.
    fn settle_arrears(&mut self, seen: &Sighting, limits: Limits) {
        if !limits.refuses_newcomers || seen.cursor - self.paid_at > seen.behind / SHARE {
            (self.paid_at, self.arrears) = (seen.cursor, 0);
        }
    }

    /// A burst leaves every member behind a quicker one, and a shard or a link may have made the burst.
    fn spare_if_catching_up(&mut self, seen: &Sighting) {
        let share = if seen.keeps_log_full || self.holds_up { SHARE_IN_THE_WAY } else { SHARE };
        let has_gained = self.behind_at_half_time.is_some_and(|then| seen.behind < then - then / share);
        if self.strikes >= STRIKES_MAX && has_gained {
            (self.strikes, self.behind_at_half_time) = (STRIKES_MAX / 2, None);
        }
        self.behind_at_half_time =
            (self.strikes >= STRIKES_MAX / 2).then(|| self.behind_at_half_time.unwrap_or(seen.behind));
    }

    fn note_lag(&mut self, seen: &Sighting, is_our_doing: bool) {
        let growth = seen.behind.saturating_sub(std::mem::replace(&mut self.behind, seen.behind));
        self.excused = seen.behind.min(self.excused + if is_our_doing { growth } else { 0 });
    }

    fn own_lag(&self, seen: &Sighting) -> u64 {
        seen.trails_by.min(seen.behind - self.excused)
    }

    /// The strikes that the member's state deserves if nothing here has delayed it.
    fn weight(&self, seen: &Sighting, bound: u64) -> u8 {
        match () {
            _ if self.own_lag(seen) > bound.max(URGENT_LAG) => URGENT_STRIKES,
            _ if seen.is_blocked && seen.has_credit => 1,
            _ => STRIKES_WITHOUT_CREDIT,
        }
    }
}

pub(crate) struct SlowMembers {
    /// By the member's place, in order.
    records: Vec<(Index, Record)>,
    /// The next review is the first after a take-over. Lag that the predecessor had not blamed a member for is excused.
    is_inherited: bool,
}

impl SlowMembers {
    pub fn new(is_inherited: bool) -> Self {
        Self { records: Vec::new(), is_inherited }
    }

    /// Resets members that stay blocked more than the bound behind the others, or behind the head without moving.
    /// Returns whether one that keeps the log full is on its way to that.
    pub(super) fn review(
        &mut self,
        roster: &mut Roster,
        limits: Limits,
        spans_cluster: bool,
        effects: &mut Effects,
    ) -> bool {
        let mut is_blamed = false;
        let (head, leaders) = (roster.log.head(), Leaders::of(roster, limits.bound));
        let mut before = std::mem::take(&mut self.records).into_iter().peekable();
        let is_inherited = std::mem::take(&mut self.is_inherited);
        for index in 0..roster.entries.len() as Index {
            let lag = lag_to_judge(roster, index, limits);
            let entry = roster.entry(index);
            let (name, finding) = ((entry.connection, entry.stream), entry.take_finding());
            let (strikes, own_lag) = (std::mem::take(&mut entry.strikes), entry.take_own_lag());
            let last = before.next_if(|(at, _)| *at == index).map(|(_, it)| it).filter(|it| it.name == name);
            let Some((cursor, behind)) = entry.cursor.zip(lag) else { continue };
            let seen = Sighting {
                cursor,
                behind,
                trails_by: leaders.for_member_on(entry.partition) - cursor,
                keeps_log_full: keeps_log_full(head - cursor, limits),
                is_blocked: entry.place == SubscriptionAt::Blocked,
                has_credit: entry.out_of_credit_at().is_none(),
                finding,
            };
            let mut record = last.unwrap_or_else(|| Record { strikes, behind: own_lag, ..Record::new(name, cursor) });
            if is_inherited {
                record.note_lag(&seen, true);
            }
            record.judge(&seen, limits.bound);
            if spans_cluster {
                record.spare_if_catching_up(&seen);
            }
            record.settle_arrears(&seen, limits);
            if record.strikes.max(record.arrears) >= STRIKES_MAX {
                roster.cut_off(index, effects);
                continue;
            }
            entry.strikes = record.strikes;
            entry.note_own_lag(seen.trails_by.min(record.behind - record.excused));
            is_blamed |= seen.keeps_log_full && record.strikes > strikes.max(STRAY_STRIKES);
            if seen.is_blocked {
                effects.ask_to_inspect(entry.partition);
            }
            self.records.push((index, record));
        }
        is_blamed
    }
}

/// A log stays about full while its publishers refill it, and is freed a segment at a time.
fn keeps_log_full(kept: u64, limits: Limits) -> bool {
    kept > limits.log_max - LOG_LEN_MIN / 2
}

/// `None` for a member that is in nobody's way. One that is owed little keeps all the log after its cursor too, which
/// counts once that holds others up. While memory is short, so does the rest of its cursor's segment.
fn lag_to_judge(roster: &Roster, index: Index, limits: Limits) -> Option<u64> {
    let (entry, head) = (&roster.entries[index as usize], roster.log.head());
    let kept = head - entry.cursor?;
    let is_in_the_way = keeps_log_full(kept, limits) || limits.bound_if_stopped < limits.bound;
    let lag = if is_in_the_way { kept } else { entry.owed(head) };
    let passed = if limits.evicts_stopped && lag > 0 { roster.log.kept_before(entry.cursor?) } else { 0 };
    (lag + passed > limits.bound_if_stopped).then_some(lag)
}

/// A small group's member that does not read is reset at its bound, as it would be for posts. It has given no credit
/// while that much was published, and another member is that far ahead.
fn without_credit(roster: &Roster, bound: u64) -> impl Fn(&Entry) -> bool + use<> {
    let is_small = roster.entries.len() + roster.others().members as usize <= SMALL_GROUP_MAX;
    let (head, leader) = (roster.log.head(), if is_small { roster.lead() } else { 0 });
    move |entry| {
        let lag = |(since, cursor): (u64, u64)| (head - since).min(leader.saturating_sub(cursor)).min(entry.owed(head));
        entry.out_of_credit_at().zip(entry.cursor).map_or(0, lag) > bound
    }
}

/// Called at each message to a small group that has backed up. It asks once for each review.
pub(super) fn suspect_those_without_credit(roster: &mut Roster, bound: u64, effects: &mut Effects) {
    let is_without_credit = without_credit(roster, bound);
    for entry in roster.entries.iter_mut().filter(|entry| is_without_credit(entry)) {
        if entry.suspect() {
            effects.ask_to_inspect(entry.partition);
        }
    }
}

/// Notes what `find` says of each blocked member of `partition` that is far behind.
pub(super) fn inspect(
    roster: &mut Roster,
    partition: u16,
    limits: Limits,
    find: impl Fn(Key, StreamId) -> Finding,
    effects: &mut Effects,
) {
    let is_without_credit = without_credit(roster, limits.bound);
    for index in 0..roster.entries.len() as Index {
        let is_behind = lag_to_judge(roster, index, limits).is_some();
        let entry = roster.entry(index);
        if !is_behind || (entry.place, entry.partition) != (SubscriptionAt::Blocked, partition) {
            continue;
        }
        match find(entry.connection, entry.stream) {
            Finding { inspection: Inspection::Heard, has_stopped: true, .. } if is_without_credit(entry) => {
                roster.cut_off(index, effects)
            }
            finding => entry.note_finding(finding),
        }
    }
}

/// The furthest cursors, with which a member is compared.
struct Leaders {
    overall: u64,
    /// Each partition's, and whether its sweep is late.
    by_partition: BTreeMap<u16, (u64, bool)>,
}

impl Leaders {
    fn of(roster: &Roster, bound: u64) -> Self {
        let mut by_partition = BTreeMap::<u16, (u64, bool)>::new();
        for entry in &roster.entries {
            let Some(cursor) = entry.cursor else { continue };
            let (leader, is_late) = by_partition.entry(entry.partition).or_default();
            *leader = cursor.max(*leader);
            *is_late |= entry.place == SubscriptionAt::Parked && roster.log.head() - cursor > bound;
        }
        Self { overall: roster.lead(), by_partition }
    }

    /// On a partition that is late, all members trail those of the other partitions through no fault of their own.
    fn for_member_on(&self, partition: u16) -> u64 {
        self.by_partition.get(&partition).filter(|(_, is_late)| *is_late).map_or(self.overall, |&(leader, _)| leader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each inspection falls between its turns. An eager reader would take 8,000 bytes in a review.
    #[test]
    fn a_member_whose_credit_waits_for_every_turn_is_blamed_only_if_it_also_reads_slowly() {
        for (pace, will_wait, is_reset) in [(66_000, true, false), (2_000, true, true), (66_000, false, true)] {
            let mut record = Record::new((Key { slot: 0, tag: 0 }, StreamId(0)), 0);
            let finding = Some(Finding { will_wait, ..Inspection::Heard.of_member(8_000, false) });
            let has_struck_out = (1..100).any(|review| {
                let (behind, trails_by, keeps_log_full) = (200_000, 200_000, true);
                let (cursor, is_blocked, has_credit) = (review * pace, true, false);
                record.judge(
                    &Sighting { cursor, behind, trails_by, keeps_log_full, is_blocked, has_credit, finding },
                    64 << 10,
                );
                record.strikes >= STRIKES_MAX
            });
            assert_eq!(has_struck_out, is_reset, "{pace}, {will_wait}");
        }
    }

    /// A successor's first review can find it waiting for its turn.
    #[test]
    fn a_slow_member_that_comes_with_strikes_is_not_excused_its_old_lag() {
        let seen = |review: u64| Sighting {
            cursor: review * 5_000,
            behind: 600_000,
            trails_by: 600_000,
            keeps_log_full: false,
            is_blocked: review > 0,
            has_credit: true,
            finding: (review > 0).then(|| Inspection::Heard.of_member(0, false)),
        };
        let mut record =
            Record { strikes: 60, behind: 600_000, ..Record::new((Key { slot: 0, tag: 0 }, StreamId(0)), 0) };
        (0..=40).for_each(|review| record.judge(&seen(review), 256 << 10));
        assert!(record.strikes >= STRIKES_MAX, "its strikes ran down to {}", record.strikes);
    }
}
