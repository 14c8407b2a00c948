//! Finding the members of a backed-up group that fall behind through their own credit or path.
//!
//! A member that waits for our sweep is never at fault. Nor is one whose ACKs or credit may be waiting for us, and only
//! its own partition knows that. So a review asks each partition to *inspect* its blocked members, and the next review
//! blames only those that were found to wait for nothing here.

use super::roster::{Effects, Entry, Index, Place, Roster};
use crate::endpoint::Key;
use crate::{MILLISECOND, Micros, StreamId};
use std::collections::{BTreeMap, HashMap};

pub(crate) const REVIEW_EVERY: Micros = 100 * MILLISECOND;
/// A review gives one strike to a member that its path holds back, which so has 9 s. Our own bursts can cause loss.
const STRIKES_MAX: u8 = 90;
/// One that gives no credit has 3 s.
const STRIKES_WITHOUT_CREDIT: u8 = 3;
/// One that would soon fill the log, and so slow the publishers, has 0.3 s.
const URGENT_STRIKES: u8 = 30;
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

/// What the reviews have seen of a member that was lately blocked far behind.
#[derive(Clone, Copy, Default)]
struct Record {
    cursor: Option<u64>,
    strikes: u8,
    reviews_excused: u8,
    awaited_turn: Option<u16>,
}

impl Record {
    /// `weight` is what the member's state deserves if nothing here has delayed it.
    fn judge(&mut self, inspection: Inspection, has_moved: bool, is_behind: bool, weight: u8) {
        let (strikes, excused) = (self.strikes, self.reviews_excused);
        (self.strikes, self.reviews_excused) = match inspection {
            // A peer cannot hide behind our overload by making itself heavy: each turn in which it takes nothing counts.
            Inspection::KeptWaiting(turn) => {
                let has_had_turn = self.awaited_turn.replace(turn).is_some_and(|awaited| awaited != turn);
                (if has_moved { 0 } else { strikes + u8::from(has_had_turn) }, REVIEWS_EXCUSED)
            }
            Inspection::Heard if excused > 0 => (if has_moved { 0 } else { strikes + 1 }, excused - 1),
            Inspection::Heard if is_behind || !has_moved => (strikes + weight, 0),
            Inspection::Heard => (strikes.saturating_sub(weight), 0),
        };
    }
}

#[derive(Default)]
pub(crate) struct SlowMembers(HashMap<(Key, StreamId), Record>);

impl SlowMembers {
    /// Resets members that stay blocked more than `bound` behind the others, or behind the head without moving.
    pub(super) fn review(&mut self, roster: &mut Roster, bound: u64, log_max: u64, effects: &mut Effects) {
        let (head, leaders) = (roster.log.head(), Leaders::of(roster, bound));
        let before = std::mem::take(&mut self.0);
        let mut overflowed = Vec::new();
        for (entry, index) in roster.entries.iter_mut().zip(0 as Index..) {
            let inspection = entry.take_inspection();
            let Some(cursor) = entry.cursor.filter(|cursor| head - cursor > bound) else { continue };
            let (name, is_blocked) = ((entry.connection, entry.stream), entry.place == Place::Blocked);
            if !is_blocked && before.is_empty() {
                continue;
            }
            let mut record = before.get(&name).copied().unwrap_or_default();
            let lag = leaders.for_member_on(entry.partition) - cursor;
            let weight = match entry.out_of_credit_at() {
                _ if lag > bound.max(log_max / 4) => URGENT_STRIKES,
                None if is_blocked => 1,
                _ => STRIKES_WITHOUT_CREDIT,
            };
            match inspection {
                Some(inspection) if is_blocked || inspection != Inspection::Heard => {
                    let has_moved = record.cursor.replace(cursor) != Some(cursor);
                    record.judge(inspection, has_moved, lag > bound, weight);
                }
                // Its partition has not answered.
                None if is_blocked => {}
                _ => record.strikes = record.strikes.saturating_sub(weight),
            }
            if record.strikes >= STRIKES_MAX {
                overflowed.push(index);
            } else if is_blocked || record.strikes > 0 || record.reviews_excused > 0 {
                self.0.insert(name, record);
            }
            if is_blocked {
                effects.ask_to_inspect(entry.partition);
            }
        }
        overflowed.into_iter().for_each(|index| roster.cut_off(index, effects));
    }
}

/// A small group's member that does not read is reset at its bound, as it would be for posts. It has given no credit
/// while that much was published, and another member is that far ahead.
fn without_credit(roster: &Roster, bound: u64) -> impl Fn(&Entry) -> bool + use<> {
    let entries = if roster.is_small() { &roster.entries[..] } else { &[] };
    let (head, leader) = (roster.log.head(), entries.iter().filter_map(|entry| entry.cursor).max().unwrap_or(0));
    move |entry| {
        let lag = |(since, cursor): (u64, u64)| (head - since).min(leader.saturating_sub(cursor));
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
    bound: u64,
    find: impl Fn(Key) -> Inspection,
    effects: &mut Effects,
) {
    let (head, is_without_credit) = (roster.log.head(), without_credit(roster, bound));
    for index in 0..roster.entries.len() as Index {
        let entry = roster.entry(index);
        let is_behind = entry.cursor.is_some_and(|cursor| head - cursor > bound);
        if !is_behind || (entry.place, entry.partition) != (Place::Blocked, partition) {
            continue;
        }
        match find(entry.connection) {
            Inspection::Heard if is_without_credit(entry) => roster.cut_off(index, effects),
            inspection => entry.note_inspection(inspection),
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
        Self { overall: by_partition.values().map(|&(leader, _)| leader).max().unwrap_or(0), by_partition }
    }

    /// On a partition that is late, all members trail those of the other partitions through no fault of their own.
    fn for_member_on(&self, partition: u16) -> u64 {
        self.by_partition.get(&partition).filter(|(_, is_late)| *is_late).map_or(self.overall, |&(leader, _)| leader)
    }
}
