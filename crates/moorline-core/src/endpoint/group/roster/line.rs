//! The publishers that wait for room in a full log.
//!
//! They are woken in order, and each is then let in once, even if others have filled the log again meanwhile.

use super::{Effects, Index, Roster};
use std::collections::VecDeque;
use std::task::Waker;

/// A task that has not come for its room within this many reviews has probably been cancelled.
const REVIEWS_TO_COME: u8 = 100;

/// Somebody who may have to wait.
#[derive(Clone, Copy)]
pub(in crate::endpoint::group) enum Publisher<'a> {
    Task(&'a Waker),
    Member(Index),
}

enum Waiter {
    Task(Waker),
    Member(Index),
}

#[derive(Default)]
pub(super) struct Line {
    /// Each with the length of its message.
    waiting: VecDeque<(Waiter, u64)>,
    /// Tasks that were woken and have yet to come, each with the reviews since. A member's entry says so itself.
    woken: VecDeque<(Waker, u8)>,
    /// The messages of those that were woken since the last review, and have yet to come.
    promised: u64,
}

impl Roster {
    pub fn await_room(&mut self, publisher: Publisher<'_>, len: usize) {
        let waiting = &mut self.crowd.get_or_insert_default().line.waiting;
        let waiter = match (publisher, waiting.back()) {
            (Publisher::Task(waker), Some((Waiter::Task(last), _))) if waker.will_wake(last) => return,
            (Publisher::Task(waker), _) => Waiter::Task(waker.clone()),
            (Publisher::Member(index), _) if self.entries[index as usize].awaits_room => return,
            (Publisher::Member(index), _) => {
                self.entries[index as usize].awaits_room = true;
                Waiter::Member(index)
            }
        };
        waiting.push_back((waiter, len as u64));
    }

    pub(super) fn leave_line(&mut self, index: Index) {
        if std::mem::take(&mut self.entry(index).awaits_room)
            && let Some(crowd) = &mut self.crowd
        {
            crowd.line.waiting.retain(|(waiter, _)| !matches!(waiter, Waiter::Member(it) if *it == index));
        }
    }

    #[inline]
    pub fn has_waiting_publishers(&self) -> bool {
        self.crowd.as_ref().is_some_and(|crowd| !crowd.line.waiting.is_empty())
    }

    pub fn expects_tasks(&self) -> bool {
        self.crowd.as_ref().is_some_and(|crowd| !crowd.line.woken.is_empty())
    }

    /// Wakes as many publishers as have messages to fill `room`, so that they overfill it by one message at most.
    pub fn wake_publishers(&mut self, room: u64, effects: &mut Effects) {
        let Some(Line { waiting, woken, promised }) = self.crowd.as_mut().map(|crowd| &mut crowd.line) else { return };
        while let Some((waiter, len)) = waiting.pop_front_if(|_| *promised < room) {
            *promised += len;
            match waiter {
                Waiter::Task(waker) => {
                    woken.push_back((waker.clone(), 0));
                    effects.rare().wakers.push(waker);
                }
                Waiter::Member(index) => {
                    let entry = &mut self.entries[index as usize];
                    (entry.awaits_room, entry.was_woken) = (false, true);
                    effects.rare().resumed.push((entry.connection, entry.stream));
                }
            }
        }
    }

    /// Whether this is the publisher's first message since it was woken.
    #[inline]
    pub fn takes_turn(&mut self, publisher: Publisher<'_>, len: usize) -> bool {
        let Some(Line { woken, promised, .. }) = self.crowd.as_mut().map(|crowd| &mut crowd.line) else { return false };
        let was_woken = match publisher {
            Publisher::Member(index) => std::mem::take(&mut self.entries[index as usize].was_woken),
            Publisher::Task(waker) => {
                woken.iter().position(|(it, _)| it.will_wake(waker)).and_then(|at| woken.remove(at)).is_some()
            }
        };
        if was_woken {
            *promised = promised.saturating_sub(len as u64);
        }
        was_woken
    }

    /// At each review. A publisher that was woken may never come, so its room is offered to the next.
    pub fn lapse_promises(&mut self, effects: &mut Effects) {
        let Some(Line { woken, promised, .. }) = self.crowd.as_mut().map(|crowd| &mut crowd.line) else { return };
        *promised = 0;
        woken.iter_mut().for_each(|(_, reviews)| *reviews += 1);
        // Dropping a waker may run the application's code, which must not have the lock.
        while let Some((waker, _)) = woken.pop_front_if(|(_, reviews)| *reviews >= REVIEWS_TO_COME) {
            effects.rare().wakers.push(waker);
        }
    }
}
