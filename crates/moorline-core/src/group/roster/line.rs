//! The publishers that wait for room in a full log.
//!
//! They are woken in order, and each is then let in once, even if others have filled the log again meanwhile.
//!
//! A log's bound falls when memory gets short, and a busy worker may need minutes to get down to it. So a log above its
//! bound takes in half of what it frees: it shrinks, and its group does not stand still. Half of that is kept for the
//! first in line, and relays' shorter messages may pass with the rest.
//!
//! Earning a long message can take any time. So once a log has taken nothing for a second while a member has heard all of
//! it, it takes one message unearned, for as long as the budget has room (P5).

use super::{Effects, Index, Roster};
use crate::group::limits::Limits;
use crate::group::log::SEGMENT_LEN;
use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;

/// A task that has not come for its room within this many reviews has probably been cancelled.
const REVIEWS_TO_COME: u8 = 100;

/// A second, which leaves the publisher and the listener a turn each within P5's 3 s.
const STILL_REVIEWS_MAX: u8 = 10;

/// What a message of unknown length is taken to need.
const LEN_IF_UNKNOWN: u64 = SEGMENT_LEN as u64;

/// Somebody who may have to wait.
#[derive(Clone, Copy)]
pub(in crate::group) enum Publisher<'a> {
    /// With the member for which it publishes.
    Task(&'a Waker, Option<Index>),
    Member(Index),
}

enum Waiter {
    /// With its member, and the length of its message.
    Task(Waker, Option<Index>, u64),
    Member(Index),
}

impl Waiter {
    fn member(&self) -> Option<Index> {
        match *self {
            Self::Task(_, member, _) => member,
            Self::Member(index) => Some(index),
        }
    }

    fn is_member(&self, index: Index) -> bool {
        matches!(*self, Self::Member(it) if it == index)
    }
}

#[derive(Default)]
pub(super) struct PublisherQueue {
    waiting: VecDeque<Waiter>,
    /// The length of each waiting member's latest message. A relay's grows while it waits. One whose place is from a
    /// predecessor has none until it comes again.
    lens: BTreeMap<Index, u64>,
    /// Tasks that were woken and have yet to come, each with the reviews since. A member's entry says so itself.
    woken: VecDeque<(Waker, Option<Index>, u8)>,
    /// The messages of those that were woken since the last review, and have yet to come.
    promised: u64,
    /// What a log above its bound may take for what it has freed since a review found it so. A message that was
    /// longer than promised is a debt.
    earned: Option<i64>,
    /// The part of that which is kept for the first in line.
    kept: u64,
    /// What it has paid from that for each member that has yet to come, which on a busy worker takes many reviews.
    paid: BTreeMap<Index, u64>,
    /// It earns nothing until the next review.
    is_paused: bool,
    /// The head, and how many reviews have found it there.
    still: (u64, u8),
    /// One message may come in unearned.
    is_due_one: bool,
}

/// Returns whether enough had been earned beyond what is `kept`.
fn pay(earned: &mut Option<i64>, len: u64, kept: u64) -> bool {
    earned.as_mut().filter(|earned| **earned >= (len + kept) as i64).map(|earned| *earned -= len as i64).is_some()
}

impl Roster {
    pub fn await_room(&mut self, publisher: Publisher<'_>, len: usize) {
        self.has_had_line = true;
        let PublisherQueue { waiting, lens, .. } = &mut self.crowd.get_or_insert_default().line;
        // A task comes for the place that its member had in a predecessor's line.
        if let Publisher::Task(waker, Some(index)) = publisher
            && self.entries[index as usize].awaits_room
            && !lens.contains_key(&index)
            && let Some(place) = waiting.iter_mut().find(|waiter| waiter.is_member(index))
        {
            self.entries[index as usize].awaits_room = false;
            return *place = Waiter::Task(waker.clone(), Some(index), len as u64);
        }
        match (publisher, waiting.back()) {
            (Publisher::Task(waker, _), Some(Waiter::Task(last, ..))) if waker.will_wake(last) => {}
            (Publisher::Task(waker, member), _) => waiting.push_back(Waiter::Task(waker.clone(), member, len as u64)),
            (Publisher::Member(index), _) => {
                lens.insert(index, len as u64);
                if !std::mem::replace(&mut self.entries[index as usize].awaits_room, true) {
                    waiting.push_back(Waiter::Member(index));
                }
            }
        }
    }

    /// The members that have a turn coming, in order. One may be named more than once.
    pub fn members_in_line(&self) -> impl Iterator<Item = Index> {
        let woken = self.entries.iter().zip(0..).filter(|(entry, _)| entry.was_woken).map(|(_, index)| index);
        let others = self.crowd.iter().flat_map(|crowd| {
            let waiting = crowd.line.waiting.iter().map(Waiter::member);
            crowd.line.woken.iter().map(|&(_, member, _)| member).chain(waiting).flatten()
        });
        // A task that was cancelled may have outlived its member.
        woken.chain(others).filter(|&index| self.entries.get(index as usize).is_some_and(|entry| entry.has_handle))
    }

    /// Gives the member the place that it had in a predecessor's line. Its handler or its task will come for it.
    pub(super) fn restore_to_line(&mut self, index: Index, effects: &mut Effects) {
        if !std::mem::replace(&mut self.entry(index).awaits_room, true) {
            self.has_had_line = true;
            self.crowd.get_or_insert_default().line.waiting.push_back(Waiter::Member(index));
            self.watch(effects);
        }
    }

    pub(super) fn leave_line(&mut self, index: Index) {
        if std::mem::take(&mut self.entry(index).awaits_room)
            && let Some(crowd) = &mut self.crowd
        {
            crowd.line.waiting.retain(|waiter| !waiter.is_member(index));
            crowd.line.lens.remove(&index);
        }
        self.crowd.iter_mut().for_each(|crowd| _ = crowd.line.paid.remove(&index));
    }

    #[inline]
    pub fn has_waiting_publishers(&self) -> bool {
        self.crowd.as_ref().is_some_and(|crowd| !crowd.line.waiting.is_empty())
    }

    pub fn expects_tasks(&self) -> bool {
        self.crowd.as_ref().is_some_and(|crowd| !crowd.line.woken.is_empty())
    }

    /// At each review. A log that is full for less than that has no need to earn. Nor does one earn while a member
    /// that keeps it full `is_blamed`: that one would need twice as long to catch up, and is soon reset if it does not.
    pub fn review_earnings(&mut self, limits: Limits, is_blamed: bool) {
        let Some(crowd) = &mut self.crowd else { return };
        let (line, head) = (&mut crowd.line, self.log.head());
        line.earned = (self.log.len() >= limits.log_max).then(|| line.earned.unwrap_or(0));
        line.is_paused = is_blamed;
        line.still = (head, if line.still.0 == head { line.still.1.saturating_add(1) } else { 0 });
        let is_one_coming = !line.paid.is_empty() || !line.woken.is_empty();
        let is_still = line.still.1 >= if is_one_coming { REVIEWS_TO_COME } else { STILL_REVIEWS_MAX };
        // A member does not get its own messages.
        let would_hear = |index| line.waiting.is_empty() || line.waiting.iter().any(|it| it.member() != Some(index));
        let has_listener = || {
            crowd.others.lead == head
                || self.entries.iter().zip(0..).any(|(entry, index)| entry.cursor == Some(head) && would_hear(index))
        };
        line.is_due_one = is_still && line.earned.is_some() && limits.has_room && has_listener();
    }

    /// Whether a full log takes one more message, because its group stands still.
    pub fn takes_unearned(&mut self) -> bool {
        self.crowd.as_mut().is_some_and(|crowd| std::mem::take(&mut crowd.line.is_due_one))
    }

    /// Notes that the log has become shorter. Room that nobody waits for is not saved up beyond its bound.
    pub fn earn(&mut self, freed: u64, log_max: u64) {
        let Some(line) = self.crowd.as_mut().map(|crowd| &mut crowd.line) else { return };
        let most = if line.waiting.is_empty() { log_max as i64 } else { i64::MAX };
        let share = if line.is_paused { 0 } else { freed as i64 / 2 };
        line.earned = line.earned.filter(|_| self.log.len() >= log_max).map(|earned| most.min(earned + share));
        line.kept = if line.earned.is_none() || line.waiting.is_empty() { 0 } else { line.kept + share as u64 / 2 };
    }

    /// Whether a log above its bound pays for a message that has not waited, and passes nobody who has.
    pub fn pays_for(&mut self, len: usize) -> bool {
        let line = self.crowd.as_mut().map(|crowd| &mut crowd.line);
        let line = line.filter(|line| line.waiting.is_empty());
        line.is_some_and(|line| pay(&mut line.earned, len as u64, 0) | std::mem::take(&mut line.is_due_one))
    }

    /// Wakes as many publishers as have messages to fill the log, so that they overfill it by one message at most, or
    /// as it has earned.
    pub fn wake_publishers(&mut self, log_max: u64, effects: &mut Effects) {
        let Some(crowd) = &mut self.crowd else { return };
        let (PublisherQueue { waiting, lens, woken, promised, earned, kept, paid, still, is_due_one, .. }, room) =
            (&mut crowd.line, log_max.saturating_sub(self.log.len()));
        let mut place = 0;
        while let Some(next) = waiting.get(place) {
            let len = match next {
                Waiter::Task(.., len) => *len,
                Waiter::Member(index) => lens.get(index).copied().unwrap_or(LEN_IF_UNKNOWN),
            };
            // Only a member's length is kept up to date. A task has a place for each time that it has polled.
            let may_pass = matches!(next, Waiter::Member(index) if lens.contains_key(index));
            let is_paid = room == 0
                && match place {
                    0 => pay(earned, len, 0) | std::mem::take(is_due_one),
                    _ => may_pass && pay(earned, len, *kept),
                };
            let Some(waiter) = (is_paid || *promised < room).then(|| waiting.remove(place)).flatten() else {
                if room > 0 || earned.is_none_or(|earned| earned <= *kept as i64) {
                    return;
                }
                place += 1;
                continue;
            };
            if place == 0 {
                (*kept, still.1) = (0, 0);
            }
            *promised += len;
            match waiter {
                Waiter::Task(waker, member, _) => {
                    woken.push_back((waker.clone(), member, 0));
                    effects.rare().wakers.push(waker);
                }
                Waiter::Member(index) => {
                    lens.remove(&index);
                    paid.extend(is_paid.then_some((index, len)));
                    let entry = &mut self.entries[index as usize];
                    (entry.awaits_room, entry.was_woken) = (false, true);
                    effects.rare().resumed.push((entry.connection, entry.stream));
                }
            }
        }
    }

    /// Whether this is the publisher's first message since it was woken.
    #[inline]
    pub fn let_in_woken(&mut self, publisher: Publisher<'_>, len: usize) -> bool {
        let Some(crowd) = self.crowd.as_mut().filter(|_| self.has_had_line) else { return false };
        let PublisherQueue { woken, promised, earned, paid, .. } = &mut crowd.line;
        let mut came = |index: Index| {
            if let Some((paid, earned)) = paid.remove(&index).zip(earned.as_mut()) {
                *earned -= (len as u64).saturating_sub(paid) as i64;
            }
            std::mem::take(&mut self.entries[index as usize].was_woken)
        };
        let was_woken = match publisher {
            Publisher::Member(index) => came(index),
            Publisher::Task(waker, member) => {
                woken.iter().position(|(it, ..)| it.will_wake(waker)).and_then(|at| woken.remove(at)).is_some()
                    || member.is_some_and(came)
            }
        };
        if was_woken {
            *promised = promised.saturating_sub(len as u64);
        }
        was_woken
    }

    /// At each review. A publisher that was woken may never come, so its room is offered to the next.
    pub fn lapse_promises(&mut self, effects: &mut Effects) {
        let Some(PublisherQueue { woken, promised, .. }) = self.crowd.as_mut().map(|crowd| &mut crowd.line) else {
            return;
        };
        *promised = 0;
        woken.iter_mut().for_each(|(.., reviews)| *reviews += 1);
        // Dropping a waker may run the application's code, which must not have the lock.
        while let Some((waker, ..)) = woken.pop_front_if(|(.., reviews)| *reviews >= REVIEWS_TO_COME) {
            effects.rare().wakers.push(waker);
        }
    }
}
