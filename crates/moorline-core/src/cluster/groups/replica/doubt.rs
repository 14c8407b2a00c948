//! Entries that were sent to a log which is lost. Members may have had them, in an order that nobody else knows, so they
//! go to another log only on its keeper's word. A member's wait `aside` for that, and a game server gets an error.
//!
//! A log's members are owed only what is published after it began, and by then no gateway sends to the last one: it is
//! out, or has answered the new home's inquiry. journal/a-lost-homes-messages.md has the argument.

use super::{Cx, Replica};
use crate::cluster::groups::frame::Mark;
use crate::cluster::groups::seat::{Position, SeatIndex};

impl Replica {
    /// Nobody has had what has not come back, so it is as good as unsent.
    pub fn on_ended(&mut self, end: Mark) {
        for (_, seat) in self.seats.iter_mut().filter(|_| self.head == Some(end)) {
            if seat.sent.from.epoch == end.epoch && seat.position == Position::Head && !seat.sent.has_skipped {
                if seat.is_left_behind { seat.were_never_ordered = true } else { seat.sent.len = 0 }
            }
        }
    }

    /// Its later messages follow no gap, since the next log has none of its earlier ones. The loss of a member that has
    /// moved is counted where it is now.
    pub(super) fn give_up_sent(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        while self.seat(index).sent.len > 0 {
            self.seat(index).has_lost_message = true;
            if self.seat(index).is_left_behind { self.drop_oldest(cx, index) } else { self.give_up_oldest(cx, index) }
        }
        self.seats[index as usize].tell_of_loss(&self.group);
    }

    /// The home would not know a repeat of an entry before that mark, or in another log.
    pub(super) fn give_up_doubted(&mut self, cx: &mut Cx<'_>, forgotten: Mark) {
        // An earlier answer may have come from the log that was lost.
        self.take_back(forgotten.epoch, |_| true);
        for index in self.awaiting_seats() {
            let seat = &self.seats[index as usize];
            let is_of_lost_log = seat.sent.is_outside(forgotten.epoch) && cx.scope.ring.view.is_some();
            if is_of_lost_log && seat.stream.is_some() && (!seat.is_left_behind || seat.may_stay) {
                self.set_aside(index);
            } else if is_of_lost_log || seat.sent.may_be_before(forgotten) {
                self.give_up_sent(cx, index);
                self.free_if_unused(cx, index);
            }
        }
    }

    /// Its endpoint is being dropped.
    pub(super) fn give_up_all(&mut self, cx: &mut Cx<'_>) {
        Vec::from_iter(self.aside.keys().copied()).into_iter().for_each(|epoch| _ = self.take_back(epoch, |_| true));
        self.for_each_seat(cx, |this, cx, index| {
            this.lose(cx, index);
            while !this.seat(index).unconfirmed.is_empty() {
                this.give_up_oldest(cx, index);
            }
        });
        self.wake_all(cx);
    }

    fn give_up_oldest(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        let seat = self.seat(index);
        cx.outcomes.messages_lost += u64::from(seat.oldest().is_some_and(|entry| !entry.message.is_empty()));
        seat.has_lost_message = true;
        self.drop_oldest(cx, index);
    }
}
