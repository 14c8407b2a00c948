//! Seats' own entries, from their publication until they have come back.

use super::queue::Serial;
use super::{Cx, Replica, Tie};
use crate::SendError;
use crate::cluster::groups::frame::{Entry, Frame};
use crate::cluster::groups::seat::{Feed, Seat, SeatIndex};
use bytes::Buf;
use smallvec::SmallVec;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};

impl Replica {
    /// The seat of the group's own publisher, who is about to use it.
    pub fn publisher(&mut self, cx: &mut Cx<'_>) -> SeatIndex {
        let known = self.publisher.map(|(index, _)| index);
        let index = known.unwrap_or_else(|| self.add(cx, Seat::new(cx.scope.unique(), None, Feed::None), None, None));
        self.publisher.insert((index, 0)).0
    }

    pub fn poll_confirmed(&mut self, cx: &mut Cx<'_>, index: SeatIndex, task: &Waker) -> Poll<Result<(), SendError>> {
        if self.group.endpoint().is_shut_down() {
            return Poll::Ready(Err(SendError::GroupLost));
        }
        if !self.seat(index).unconfirmed.is_empty() {
            // Dropping a waker may run the application's code, which must not have the lock.
            cx.outcomes.wakers.extend(self.confirming.insert(index, task.clone()).filter(|it| !it.will_wake(task)));
            return Poll::Pending;
        }
        let has_lost = std::mem::take(&mut self.seat(index).has_lost_message);
        Poll::Ready(if has_lost { Err(SendError::GroupLost) } else { Ok(()) })
    }

    pub fn publish(&mut self, index: SeatIndex, message: &[u8]) {
        self.use_room(index, message.len());
        let seat = &mut self.seats[index as usize];
        if let (Tie::Attached(way, _), false) = (&self.tie, self.queue.has_unsent()) {
            way.tray.note_published(self.group.name());
        }
        seat.number += 1;
        let entry = Entry { sender: seat.sender, number: seat.number, message };
        if seat.is_aside {
            self.aside_len += entry.len();
            seat.tell_of_doubt(&self.group);
            return entry.put(&mut seat.unconfirmed);
        }
        if seat.unconfirmed.is_empty() {
            self.awaiting.insert((entry.sender, index));
        }
        entry.put(&mut seat.unconfirmed);
        seat.serials.push_back(self.queue.push(index, seat.sender, &entry));
        self.held.set(self.unconfirmed());
    }

    pub fn on_credit(&mut self, cx: &mut Cx<'_>, len: u32) {
        self.queue.credit = len;
        self.send_unsent(cx);
    }

    pub fn send_unsent(&mut self, cx: &mut Cx<'_>) {
        self.send_through(cx, None);
        if self.has_withheld_ack {
            self.acknowledge();
        }
    }

    /// For a member that is to move, which in a room that uses all its credit would always have some unsent.
    pub fn send_all_of(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        self.send_through(cx, self.seats[index as usize].serials.back().copied());
    }

    /// A gateway that is out sends nothing. Another log may have begun without its knowledge, whose members are owed it.
    fn send_through(&mut self, cx: &mut Cx<'_>, due: Option<Serial>) {
        let (Tie::Attached(way, _), Some(head)) = (&self.tie, self.head) else { return };
        let may_send = cx.scope.ring.view.is_some();
        while may_send
            && let Some((index, len)) = self.queue.take_unsent(due, |it| self.seats[it as usize].source.is_some())
        {
            self.seats[index as usize].served_at =
                way.link.as_ref().map_or(cx.scope.ring.departures.count, |_| way.answered.load(Relaxed));
            let entries = self.seats[index as usize].take_to_send(head, len);
            #[cfg(feature = "test-hooks")]
            cx.scope.cluster.show_all(head.epoch, None, entries);
            way.send(&Frame::Publish { name: self.group.name(), entries });
        }
    }

    pub(super) fn awaiting_seats(&self) -> Vec<SeatIndex> {
        self.awaiting.iter().map(|&(_, index)| index).collect()
    }

    pub(super) fn send_all_again(&mut self, cx: &mut Cx<'_>) {
        self.awaiting.iter().for_each(|&(_, index)| self.seats[index as usize].sent_since_attach = 0);
        self.queue.rewind();
        self.follow_queue(cx);
    }

    /// Some entries have left the queue, or it has been rewound.
    pub fn follow_queue(&mut self, cx: &mut Cx<'_>) {
        self.pass_bounds(cx);
        self.held.set(self.unconfirmed());
        self.send_unsent(cx);
        self.wake_those_with_room(cx);
    }

    /// The seat's oldest entry is in the log, or is given up.
    pub(super) fn drop_oldest(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        let seat = &mut self.seats[index as usize];
        let Some((sender, len)) = seat.oldest().map(|entry| (entry.sender, entry.len())) else { return };
        seat.unconfirmed.advance(len);
        seat.sent.len = seat.sent.len.saturating_sub(len as u64);
        seat.sent_since_attach = seat.sent_since_attach.saturating_sub(len);
        seat.serials.pop_front().into_iter().for_each(|serial| self.queue.remove(serial));
        let next = seat.oldest().map(|entry| entry.sender);
        if next.is_none() {
            (seat.unconfirmed, seat.serials) = Default::default();
            cx.outcomes.wakers.extend(self.confirming.remove(&index));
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

    /// A seat that has missed nothing waits for the entry itself, since feeds begin and end by its place.
    pub fn on_repeated(&mut self, cx: &mut Cx<'_>, sender: u64, number: u64) {
        for index in self.awaiting(sender, number) {
            if self.seat(index).sent.has_skipped {
                #[cfg(feature = "test-hooks")]
                if let Some((head, entry)) = self.head.zip(self.seats[index as usize].oldest()) {
                    cx.scope.cluster.show(head.epoch, None, true, entry.message);
                }
                self.drop_oldest(cx, index);
                self.free_if_unused(cx, index);
            }
        }
        self.follow_queue(cx);
    }
}
