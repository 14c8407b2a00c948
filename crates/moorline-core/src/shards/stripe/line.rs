//! Back-pressure. A seat waits first for its own messages, and then in its room's line, from which each is let in once.

use super::{LocalRoom, Rooms, Stripe};
use crate::endpoint::{Operation, SeatIndex};
use crate::{Full, Group};
use moorline_log::RoomId;
use std::task::Waker;

impl LocalRoom {
    pub(super) fn may_send(&self) -> bool {
        !self.is_backed_up && !self.is_held && self.unconfirmed - self.backlog.cost() < self.group.window()
    }

    fn is_full(&self) -> bool {
        self.is_backed_up || self.is_held || self.group.is_too_much((self.unconfirmed + self.promised) as u64)
    }
}

impl Stripe {
    pub fn has_room(&mut self, index: SeatIndex) -> bool {
        let (seat, room) = self.rooms.seat_and_room(index);
        let (is_within_share, is_let_in) = (seat.is_within_share(), seat.is_let_in);
        let (is_open, len) = (room.line.is_empty() && !room.is_full(), room.unconfirmed + room.promised);
        is_within_share && (is_let_in || is_open && !self.rooms.share.is_spent(len))
    }

    /// Returns whether the message is past the limit, which only a handler's last call may be. After [`Full`] the `task` is
    /// woken, or else the seat's stream is read again.
    pub fn admit(&mut self, index: SeatIndex, len: usize, task: Option<&Waker>) -> Result<bool, Full> {
        let has_room = self.has_room(index);
        let (seat, room) = self.rooms.seat_and_room(index);
        if has_room || Group::admits_last_call(len) {
            if std::mem::take(&mut seat.is_let_in) {
                room.promised = room.promised.saturating_sub(len);
            }
            return Ok(!has_room);
        }
        let waiters = seat.waiters.get_or_insert_default();
        (waiters.len, waiters.has_unread_stream) = (len, waiters.has_unread_stream || task.is_none());
        waiters.tasks.extend(task.filter(|task| !waiters.tasks.iter().any(|it| it.will_wake(task))).cloned());
        self.rooms.line_up(index);
        Err(Full)
    }
}

impl Rooms {
    fn line_up(&mut self, index: SeatIndex) {
        let (seat, room) = self.seat_and_room(index);
        let (id, is_within_share) = (seat.room, seat.is_within_share());
        let is_due = |it: &&mut Box<super::super::seat::Waiters>| it.has_unread_stream || !it.tasks.is_empty();
        if let Some(waiters) = seat.waiters.as_mut().filter(|it| is_within_share && !it.is_in_line && is_due(it)) {
            waiters.is_in_line = true;
            room.line.push_back(index);
            self.crowded.insert(id);
        }
    }

    /// One of the seat's commands has had its answer.
    pub(super) fn on_room_made(&mut self, index: SeatIndex) {
        let seat = &mut self.seats[index as usize];
        let (id, is_confirmed) = (seat.room, seat.unconfirmed == 0);
        if let Some(waiters) = &mut seat.waiters {
            self.deferred.wakers.extend(waiters.confirming.take_if(|_| is_confirmed));
            self.line_up(index);
        }
        if !self.crowded.is_empty() {
            self.let_in(id);
        }
    }

    pub(super) fn let_in(&mut self, id: RoomId) {
        while let Some((command, cost)) = self.find(id).and_then(|room| room.backlog.pop(room.may_send())) {
            self.backlog_cost -= cost;
            self.to_submit.push(command);
        }
        while let Some(len) = self.find(id).filter(|room| !room.is_full()).map(|room| room.unconfirmed + room.promised)
            && !self.share.is_spent(len)
            && let Some(index) = self.find(id).and_then(|room| room.line.pop_front())
        {
            let (seat, room) = self.seat_and_room(index);
            room.promised += seat.waiters.as_ref().map_or(0, |waiters| waiters.len);
            seat.is_let_in = true;
            self.wake(index);
        }
    }

    pub(super) fn wake(&mut self, index: SeatIndex) {
        let (seat, room) = self.seat_and_room(index);
        let Some(mut waiters) = seat.waiters.take() else { return };
        if waiters.has_unread_stream {
            seat.tell(&room.group, Operation::ResumeReading);
        }
        // Of the tasks that share the room's own seat, the last to get in was the first to wait again.
        let last_in = waiters.tasks.len().min(1);
        waiters.tasks.rotate_left(last_in);
        self.deferred.wakers.extend(waiters.tasks.into_iter().chain(waiters.confirming));
    }

    /// At each tick. A seat that was woken may never come, so its room is offered to the next.
    pub(super) fn review_lines(&mut self) {
        for id in std::mem::take(&mut self.crowded) {
            let Some(room) = self.find(id) else { continue };
            (room.promised, room.is_backed_up) = (0, room.group.is_backed_up());
            self.report_lag(id);
            self.let_in(id);
            let is_crowded =
                |room: &mut LocalRoom| room.promised > 0 || !room.line.is_empty() || !room.backlog.is_empty();
            if self.find(id).is_some_and(|room| room.is_backed_up || room.needs_report() || is_crowded(room)) {
                self.crowded.insert(id);
            }
        }
    }
}
