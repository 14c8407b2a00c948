//! Entries that were sent to a log which is lost. Members may have had them, so they are never sent to another. They
//! are cleared by that log's last word, or saved in the next one's `prelude`, or given up.

use super::{Cx, Replica, Tie};
use crate::cluster::groups::frame::{Doubtful, Frame, Mark, Remains};
use crate::cluster::groups::seat::{SeatIndex, Sent};
use crate::cluster::groups::way::Way;
use std::sync::Arc;

impl Replica {
    /// Whether a gateway that has those members in its view may begin a log after this replica's.
    pub(super) fn may_have_lost_log(&self, members: &[u16]) -> bool {
        match &self.tie {
            Tie::Attached(way, _) => members.binary_search(&way.gateway).is_err(),
            Tie::Asked(..) | Tie::Loose(_) => true,
        }
    }

    /// It sends no more to a home that the asker counts out. So nothing is in doubt that was published after the next
    /// log began.
    pub(super) fn hand_in_remains(&mut self, asker: &Arc<Way>, round: u64) {
        let Some(head) = self.head else { return };
        if matches!(self.tie, Tie::Attached(..)) {
            self.detach();
        }
        let mut doubtful = Vec::new();
        for (_, seat) in self.seats.iter_mut().filter(|(_, seat)| seat.answers_for_entries_in(head.epoch)) {
            if !seat.sent.handed_to.contains(&asker.gateway) {
                seat.sent.handed_to.push(asker.gateway);
            }
            let from = seat.unseen_from(head);
            doubtful.push(Doubtful { from, entries: &seat.unconfirmed[..seat.sent.len as usize] });
        }
        let seen = self.seen.up_to(head);
        let remains = Remains { head, seen_from: seen.start(), seen: seen.latest(), doubtful };
        asker.send(&Frame::Remains { name: self.group.name(), round, remains });
    }

    /// Nobody has had what has not come back, so it is as good as unsent.
    pub fn on_ended(&mut self, end: Mark) {
        if self.head != Some(end) {
            return;
        }
        let seen = self.seen.up_to(end);
        for (_, seat) in self.seats.iter_mut().filter(|(_, seat)| seat.answers_for_entries_in(end.epoch)) {
            if seat.unseen_from(end) >= seen.start() && !seat.oldest().is_some_and(|oldest| seen.has(&oldest)) {
                seat.sent.len = 0;
            }
        }
    }

    /// Call it before the seat first sends to the log of `head`.
    pub(super) fn settle_doubt(&mut self, cx: &mut Cx<'_>, index: SeatIndex, head: Mark) {
        let mut is_saved = false;
        while let seat = &self.seats[index as usize]
            && let Some(oldest) = seat.oldest().filter(|_| seat.sent.len > 0)
        {
            is_saved = self.sequel().is_some_and(|sequel| sequel.has_saved(&oldest));
            if is_saved || seat.is_left_behind {
                self.drop_oldest(index);
            } else {
                self.give_up_oldest(cx, index);
            }
        }
        // A prelude may end before the last entry that it sent, and then its next would follow a gap.
        if self.seat(index).sent.has_sent_since && !is_saved {
            self.give_up_all(cx, index);
        }
        self.seats[index as usize].tell_of_loss(&self.group);
        self.seat(index).sent = Sent { from: head, ..Sent::default() };
    }
}
