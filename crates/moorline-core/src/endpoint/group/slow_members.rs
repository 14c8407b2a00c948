//! Finding the members of a backed-up group that fall behind through their own credit or path.
//!
//! A member that waits for our sweep is never at fault. Nor is one whose ACKs or credit may be waiting for us, and only
//! its own partition knows that. So a review asks each partition to *inspect* its blocked members, and the next review
//! blames only those that were found to wait for nothing here.

use super::limits::{LOG_LEN_MAX, LOG_LEN_MIN, Limits};
use super::roster::{Effects, Entry, Index, Place, Roster};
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
    /// Once it is here, the bytes that it was owed have gone.
    cursor: u64,
    /// In reviews at which it waited for nothing here.
    age: u64,
    strikes: u8,
}

impl Record {
    /// `strikes` is its score: the log that it keeps, in bounds, times the age of the oldest byte of that.
    fn judge(&mut self, seen: &Sighting, bound: u64) {
        if seen.cursor >= self.cursor {
            (self.cursor, self.age) = (seen.cursor + seen.behind, 0);
        }
        let waits_for_us = seen.finding.is_none_or(|it| it.inspection != Inspection::Heard || it.will_wait);
        self.age += u64::from(seen.is_blocked && !waits_for_us);
        self.strikes = (self.age * seen.behind / bound).min(STRIKES_MAX.into()) as u8;
    }
}

/// By the member's place, in order.
#[derive(Default)]
pub(crate) struct SlowMembers(Vec<(Index, Record)>);

impl SlowMembers {
    /// Resets members that stay blocked more than the bound behind the others, or behind the head without moving.
    /// Returns whether one that keeps the log full is on its way to that.
    pub(super) fn review(&mut self, roster: &mut Roster, limits: Limits, effects: &mut Effects) -> bool {
        let mut is_blamed = false;
        let (head, leaders) = (roster.log.head(), Leaders::of(roster, limits.bound));
        let mut before = std::mem::take(&mut self.0).into_iter().peekable();
        for index in 0..roster.entries.len() as Index {
            let entry = roster.entry(index);
            let (name, finding) = ((entry.connection, entry.stream), entry.take_finding());
            let (strikes, own_lag) = (std::mem::take(&mut entry.strikes), entry.take_own_lag());
            let last = before.next_if(|(at, _)| *at == index).map(|(_, it)| it).filter(|it| it.name == name);
            let Some((cursor, behind)) = entry.cursor.zip(lag_to_judge(entry, head, limits)) else { continue };
            let seen = Sighting {
                cursor,
                behind,
                trails_by: leaders.for_member_on(entry.partition) - cursor,
                keeps_log_full: keeps_log_full(head - cursor, limits),
                is_blocked: entry.place == Place::Blocked,
                has_credit: entry.out_of_credit_at().is_none(),
                finding,
            };
            let mut record = last.unwrap_or_else(|| Record { name, cursor: head, age: u64::from(strikes) * limits.bound_if_stopped / own_lag.max(behind), strikes });
            record.judge(&seen, limits.bound_if_stopped);
            if record.strikes >= STRIKES_MAX {
                roster.cut_off(index, effects);
                continue;
            }
            entry.strikes = record.strikes;
            entry.note_own_lag(seen.trails_by);
            is_blamed |= seen.keeps_log_full && record.strikes > strikes.max(STRAY_STRIKES);
            if seen.is_blocked {
                effects.ask_to_inspect(entry.partition);
            }
            self.0.push((index, record));
        }
        is_blamed
    }
}

/// A log stays about full while its publishers refill it, and is freed a segment at a time.
fn keeps_log_full(kept: u64, limits: Limits) -> bool {
    kept > limits.log_max - LOG_LEN_MIN / 2
}

/// `None` for a member that is in nobody's way. One that is owed little keeps all the log after its cursor too, which
/// counts once that holds others up.
fn lag_to_judge(entry: &Entry, head: u64, limits: Limits) -> Option<u64> {
    let kept = head - entry.cursor?;
    let is_in_the_way = keeps_log_full(kept, limits) || limits.bound_if_stopped < limits.bound;
    Some(if is_in_the_way { kept } else { entry.owed(head) }).filter(|&behind| behind > limits.bound_if_stopped)
}

/// A small group's member that does not read is reset at its bound, as it would be for posts. It has given no credit
/// while that much was published, and another member is that far ahead.
fn without_credit(roster: &Roster, bound: u64) -> impl Fn(&Entry) -> bool + use<> {
    let entries = if roster.is_small() { &roster.entries[..] } else { &[] };
    let (head, leader) = (roster.log.head(), entries.iter().filter_map(|entry| entry.cursor).max().unwrap_or(0));
    let leader = if roster.spans_cluster { head } else { leader };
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
    let (head, is_without_credit) = (roster.log.head(), without_credit(roster, limits.bound));
    for index in 0..roster.entries.len() as Index {
        let entry = roster.entry(index);
        let is_behind = lag_to_judge(entry, head, limits).is_some();
        if !is_behind || (entry.place, entry.partition) != (Place::Blocked, partition) {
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
            *is_late |= entry.place == Place::Parked && roster.log.head() - cursor > bound;
        }
        let furthest = by_partition.values().map(|&(leader, _)| leader).max().unwrap_or(0);
        Self { overall: if roster.spans_cluster { roster.log.head() } else { furthest }, by_partition }
    }

    /// On a partition that is late, all members trail those of the other partitions through no fault of their own.
    fn for_member_on(&self, partition: u16) -> u64 {
        self.by_partition.get(&partition).filter(|(_, is_late)| *is_late).map_or(self.overall, |&(leader, _)| leader)
    }
}
