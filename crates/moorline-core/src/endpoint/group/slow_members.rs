//! Finding the members of a backed-up group that fall behind through their own credit or path.
//!
//! A member that waits for our sweep is never at fault, so a lack of CPU here resets nobody.

use super::roster::{Effects, Index, Place, Roster};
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

/// What the reviews have seen of each member that was lately blocked far behind: its cursor, and its strikes.
#[derive(Default)]
pub(crate) struct SlowMembers(HashMap<(Key, StreamId), (u64, u8)>);

impl SlowMembers {
    /// Resets members that stay blocked more than `bound` behind the others, or behind the head without moving.
    pub(super) fn review(&mut self, roster: &mut Roster, bound: u64, log_max: u64, effects: &mut Effects) {
        let (head, leaders) = (roster.log.head(), Leaders::of(roster, bound));
        let before = std::mem::take(&mut self.0);
        let mut overflowed = Vec::new();
        for (seat, index) in roster.seats.iter().zip(0 as Index..) {
            let Some(cursor) = seat.cursor.filter(|cursor| head - cursor > bound) else { continue };
            let (name, is_blocked) = ((seat.connection, seat.stream), seat.place == Place::Blocked);
            if !is_blocked && before.is_empty() {
                continue;
            }
            let (last_cursor, strikes) = before.get(&name).copied().unwrap_or((u64::MAX, 0));
            let lag = leaders.for_member_on(seat.partition) - cursor;
            let weight = match seat.out_of_credit_at() {
                _ if lag > bound.max(log_max / 4) => URGENT_STRIKES,
                None if is_blocked => 1,
                _ => STRIKES_WITHOUT_CREDIT,
            };
            let is_at_fault = is_blocked && (lag > bound || cursor == last_cursor);
            let strikes = if is_at_fault { strikes + weight } else { strikes.saturating_sub(weight) };
            if strikes >= STRIKES_MAX {
                overflowed.push(index);
                effects.rare().overflowed.push(name);
            } else if is_blocked || strikes > 0 {
                self.0.insert(name, (cursor, strikes));
            }
        }
        overflowed.into_iter().for_each(|index| roster.remove_cursor(index));
    }
}

/// A small group is judged at each message as well, so that a member which does not read is reset at its bound, as it
/// would be for posts. It has given no credit while that much was published, and another member is that far ahead.
pub(super) fn reset_those_without_credit(roster: &mut Roster, bound: u64, effects: &mut Effects) {
    let (head, leader) = (roster.log.head(), roster.seats.iter().filter_map(|seat| seat.cursor).max().unwrap_or(0));
    for index in 0..roster.seats.len() as Index {
        let seat = roster.seat(index);
        if seat
            .out_of_credit_at()
            .zip(seat.cursor)
            .is_some_and(|(since, cursor)| (head - since).min(leader - cursor) > bound)
        {
            effects.rare().overflowed.push((seat.connection, seat.stream));
            roster.remove_cursor(index);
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
        for seat in &roster.seats {
            let Some(cursor) = seat.cursor else { continue };
            let (leader, is_late) = by_partition.entry(seat.partition).or_default();
            *leader = cursor.max(*leader);
            *is_late |= seat.place == Place::Parked && roster.log.head() - cursor > bound;
        }
        Self { overall: by_partition.values().map(|&(leader, _)| leader).max().unwrap_or(0), by_partition }
    }

    /// On a partition that is late, all members trail those of the other partitions through no fault of their own.
    fn for_member_on(&self, partition: u16) -> u64 {
        self.by_partition.get(&partition).filter(|(_, is_late)| *is_late).map_or(self.overall, |&(leader, _)| leader)
    }
}
