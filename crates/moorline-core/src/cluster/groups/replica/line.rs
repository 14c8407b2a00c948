//! The publishers that wait for room. They are woken in the order of their arrival, and each is then let in once.

use super::{Cx, Replica};
use crate::cluster::groups::seat::{Seat, SeatIndex};
use crate::endpoint::Operation;
use std::collections::BTreeMap;
use std::task::Waker;

/// A publisher with so much unconfirmed must wait.
const UNCONFIRMED_MAX: usize = 64 << 10;

/// Who is to hear that a seat has room.
#[derive(Default)]
struct Waiters {
    place: u64,
    /// Of the latest message that was refused.
    len: usize,
    has_unread_stream: bool,
    tasks: Vec<Waker>,
}

#[derive(Default)]
pub(super) struct Line {
    waiters: BTreeMap<SeatIndex, Waiters>,
    by_place: BTreeMap<u64, SeatIndex>,
    /// The messages of those that were woken since the last visit, and have yet to come.
    promised: usize,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// A publisher that was woken may never come, so its room is offered to the next.
    pub fn lapse_promises(&mut self) {
        self.promised = 0;
    }
}

fn is_within_share(seat: &Seat) -> bool {
    seat.unconfirmed.len() < UNCONFIRMED_MAX
}

impl Replica {
    fn is_full(&self) -> bool {
        self.group.is_too_much((self.queue.len() + self.line.promised) as u64)
    }

    pub fn has_room(&self, index: SeatIndex) -> bool {
        let seat = &self.seats[index as usize];
        is_within_share(seat) && (seat.is_let_in || !self.is_full())
    }

    /// The seat publishes a message.
    pub(super) fn use_room(&mut self, index: SeatIndex, len: usize) {
        if std::mem::take(&mut self.seat(index).is_let_in) {
            self.line.promised = self.line.promised.saturating_sub(len);
        }
    }

    pub fn await_room(&mut self, index: SeatIndex, len: usize, task: Option<&Waker>) {
        let Line { waiters, by_place, .. } = &mut self.line;
        let waiters = waiters.entry(index).or_insert_with(|| {
            let place = by_place.last_key_value().map_or(0, |(last, _)| last + 1);
            by_place.insert(place, index);
            Waiters { place, ..Waiters::default() }
        });
        waiters.len = len;
        waiters.has_unread_stream |= task.is_none();
        if let Some(task) = task.filter(|task| !waiters.tasks.iter().any(|known| known.will_wake(task))) {
            waiters.tasks.push(task.clone());
        }
    }

    pub(super) fn wake(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        let Some(mut waiters) = self.line.waiters.remove(&index) else { return };
        self.line.by_place.remove(&waiters.place);
        // Of the tasks that share the group's own seat, the last to get in was the first to wait again.
        let last_in = waiters.tasks.len().min(1);
        waiters.tasks.rotate_left(last_in);
        cx.outcomes.wakers.append(&mut waiters.tasks);
        if waiters.has_unread_stream {
            self.seats[index as usize].tell(&self.group, Operation::ResumeReading);
        }
    }

    /// Nothing that they wait for will come.
    pub(super) fn wake_all(&mut self, cx: &mut Cx<'_>) {
        Vec::from_iter(self.line.waiters.keys().copied()).into_iter().for_each(|index| self.wake(cx, index));
        cx.outcomes.wakers.extend(std::mem::take(&mut self.confirming).into_values());
    }

    /// One that waits for its own messages keeps its place, and holds up nobody.
    pub fn wake_those_with_room(&mut self, cx: &mut Cx<'_>) {
        let mut from = 0;
        while let Some((&place, &index)) =
            self.line.by_place.range(from..).find(|&(_, &index)| is_within_share(&self.seats[index as usize]))
            && !self.is_full()
        {
            from = place;
            self.line.promised += self.line.waiters[&index].len;
            self.seat(index).is_let_in = true;
            self.wake(cx, index);
        }
    }
}
