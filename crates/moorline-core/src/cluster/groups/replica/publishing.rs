//! Seats' own entries, from their publication until they have come back, and the publishers that wait for room.

use super::{Cx, Replica, Tie};
use crate::SendError;
use crate::cluster::groups::frame::{Entry, Frame};
use crate::cluster::groups::seat::{Feed, Seat, SeatIndex};
use crate::endpoint::Operation;
use bytes::{Buf, BytesMut};
use smallvec::SmallVec;
use std::task::{Poll, Waker};

/// A publisher with so much unconfirmed must wait.
const UNCONFIRMED_MAX: usize = 64 << 10;

impl Replica {
    /// The seat of the group's own publisher, who is about to use it.
    pub fn publisher(&mut self, cx: &mut Cx<'_>) -> SeatIndex {
        let known = self.publisher.map(|(index, _)| index);
        let index = known.unwrap_or_else(|| self.add(cx, Seat::new(cx.scope.unique(), None, Feed::None), None, None));
        self.publisher.insert((index, 0)).0
    }

    /// The task is woken for each change.
    pub fn poll_confirmed(&mut self, index: SeatIndex, task: &Waker) -> Poll<Result<(), SendError>> {
        if !self.seat(index).unconfirmed.is_empty() {
            self.await_room(index, Some(task));
            return Poll::Pending;
        }
        let has_lost = std::mem::take(&mut self.seat(index).has_lost_message);
        Poll::Ready(if has_lost { Err(SendError::GroupLost) } else { Ok(()) })
    }

    pub fn has_room(&self, index: SeatIndex) -> bool {
        let seat = &self.seats[index as usize];
        seat.is_lost || seat.unconfirmed.len() < UNCONFIRMED_MAX && !self.group.is_too_much(self.unconfirmed as u64)
    }

    pub fn await_room(&mut self, index: SeatIndex, task: Option<&Waker>) {
        let waiters = self.waiting.entry(index).or_default();
        waiters.has_unread_stream |= task.is_none();
        if let Some(task) = task.filter(|task| !waiters.tasks.iter().any(|known| known.will_wake(task))) {
            waiters.tasks.push(task.clone());
        }
    }

    pub(super) fn wake(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        let Some(mut waiters) = self.waiting.remove(&index) else { return };
        cx.outcomes.wakers.append(&mut waiters.tasks);
        if waiters.has_unread_stream {
            self.seats[index as usize].tell(&self.group, Operation::ResumeReading);
        }
    }

    pub fn wake_those_with_room(&mut self, cx: &mut Cx<'_>) {
        if !self.waiting.is_empty() {
            let with_room = Vec::from_iter(self.waiting.keys().copied().filter(|&index| self.has_room(index)));
            with_room.into_iter().for_each(|index| self.wake(cx, index));
        }
    }

    pub fn publish(&mut self, cx: &mut Cx<'_>, index: SeatIndex, message: &[u8]) {
        let seat = &mut self.seats[index as usize];
        if seat.is_lost {
            return cx.outcomes.messages_lost += u64::from(!message.is_empty());
        }
        if let (Tie::Attached(way, _), false) = (&self.tie, seat.has_unsent()) {
            way.tray.note_published(self.group.name(), index);
        }
        seat.number += 1;
        let (entry, earlier) = (Entry { sender: seat.sender, number: seat.number, message }, seat.unconfirmed.len());
        entry.put(&mut seat.unconfirmed);
        if earlier == 0 {
            self.awaiting.insert((entry.sender, index));
        }
        self.unconfirmed += entry.len();
        self.held.set(self.unconfirmed);
    }

    /// The seat may have gone since it published.
    pub fn send_unsent(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        if let Some(seat) = self.seats.get(index as usize).filter(|seat| seat.has_unsent()) {
            self.send_unconfirmed(cx, index, seat.sent.len as usize);
        }
    }

    /// A gateway that is out sends nothing. Another log may have begun without its knowledge, whose members are owed it.
    pub(super) fn send_unconfirmed(&mut self, cx: &mut Cx<'_>, index: SeatIndex, mut from: usize) {
        let may_send = matches!(self.tie, Tie::Attached(..)) && cx.scope.ring.view.is_some();
        let Some(head) = self.head.filter(|_| may_send) else { return };
        if self.seat(index).sent.is_outside(head.epoch) {
            self.give_up_sent(cx, index);
            from = 0;
        }
        let seat = &mut self.seats[index as usize];
        if let (Tie::Attached(way, _), entries @ [_, ..]) = (&self.tie, &seat.unconfirmed[from..]) {
            way.send(&Frame::Publish { name: self.group.name(), entries });
            seat.note_sent(head);
        }
    }

    pub(super) fn awaiting_seats(&self) -> Vec<SeatIndex> {
        self.awaiting.iter().map(|&(_, index)| index).collect()
    }

    pub(super) fn send_all_again(&mut self, cx: &mut Cx<'_>) {
        for index in self.awaiting_seats() {
            self.send_unconfirmed(cx, index, 0);
            self.free_if_unused(cx, index);
        }
    }

    /// The seat's oldest entry is in the log, or is given up.
    pub(super) fn drop_oldest(&mut self, index: SeatIndex) {
        let seat = &mut self.seats[index as usize];
        let Some((sender, len)) = seat.oldest().map(|entry| (entry.sender, entry.len())) else { return };
        seat.unconfirmed.advance(len);
        seat.sent.len = seat.sent.len.saturating_sub(len as u64);
        self.unconfirmed -= len;
        let next = seat.oldest().map(|entry| entry.sender);
        if next.is_none() {
            seat.unconfirmed = BytesMut::new();
        }
        if next != Some(sender) {
            self.awaiting.remove(&(sender, index));
            self.awaiting.extend(next.map(|next| (next, index)));
        }
    }

    /// A member that has moved here may have left the same entries behind, or come back to them.
    pub(super) fn awaiting(&self, sender: u64, number: u64) -> SmallVec<[SeatIndex; 2]> {
        let seats = self.awaiting.range((sender, 0)..=(sender, SeatIndex::MAX)).map(|&(_, index)| index);
        seats.filter(|&index| self.seats[index as usize].awaits(sender, number)).collect()
    }

    /// A seat with a stream to feed waits for the entry itself, so that it knows it for its own.
    pub fn on_repeated(&mut self, cx: &mut Cx<'_>, sender: u64, number: u64) {
        for index in self.awaiting(sender, number) {
            if !self.seat(index).is_fed() {
                self.drop_oldest(index);
                self.free_if_unused(cx, index);
            }
        }
        self.wake_those_with_room(cx);
    }
}
