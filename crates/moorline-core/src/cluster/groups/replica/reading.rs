//! The log's entries as they come: to the local group at the head, and to each seat that is elsewhere.

use super::{ACK_EVERY, Cx, Replica, Tie};
use crate::cluster::groups::desk::Tray;
use crate::cluster::groups::frame::{Entry, Frame, Mark};
use crate::cluster::groups::seat::{End, Feed, Position, Seat, SeatIndex};
use smallvec::SmallVec;
use std::sync::Arc;
use std::task::Wake;

impl Replica {
    pub fn on_entries(&mut self, cx: &mut Cx<'_>, from: Mark, entries: &[u8]) {
        if self.head.is_none_or(|head| head.epoch != from.epoch) {
            return;
        }
        let mut at = from;
        for entry in Entry::all_in(entries) {
            let next = Mark { offset: at.offset + entry.len() as u64, ..at };
            self.on_entry(cx, std::mem::replace(&mut at, next), next, &entry);
        }
        self.unseated.iter().for_each(|&index| self.seats[index as usize].pass_on_owed(&self.group));
        if at.offset.saturating_sub(self.acked) >= ACK_EVERY {
            self.acknowledge();
        }
        self.follow_queue(cx);
    }

    pub(super) fn on_entry(&mut self, cx: &mut Cx<'_>, at: Mark, next: Mark, entry: &Entry<'_>) {
        #[cfg(feature = "test-hooks")]
        if self.head.is_some_and(|head| at.offset <= head.offset) {
            cx.scope.cluster.show(at.epoch, Some(at.offset), true, entry.message);
        }
        let is_head = self.head == Some(at);
        let takes_it = |seat: &Seat| seat.position == if is_head { Position::Head } else { Position::At(at.offset) };
        let mut senders = SmallVec::new();
        if self.queue.len() > 0 {
            senders = self.awaiting(entry.sender, entry.number);
            senders.retain(|index| takes_it(&self.seats[*index as usize]));
        }
        if is_head {
            let members = senders.iter().filter_map(|&index| match &self.seats[index as usize].feed {
                Feed::Shared(member) => Some(member),
                Feed::Owed(_) | Feed::None => None,
            });
            self.group.deliver(members, entry.message);
            self.head = Some(next);
        }
        for &index in &senders {
            self.drop_oldest(cx, index);
            let seat = self.seat(index);
            (seat.sent.from, seat.sent.has_skipped) = (next, false);
            if entry.message.is_empty() && matches!(seat.end, End::Fin(_)) {
                self.finish(index);
            }
        }
        if !self.unseated.is_empty() {
            self.advance_unseated(at, next, entry, &senders);
        }
        senders.into_iter().for_each(|index| self.free_if_unused(cx, index));
        self.pass_bounds(cx);
    }

    pub fn finish(&mut self, index: SeatIndex) {
        self.seats[index as usize].finish(&self.group);
        if self.seat(index).is_fed() {
            self.finishing.push(index);
        }
    }

    /// A seat is at the head as soon as it and the replica meet, whichever was behind.
    pub(super) fn advance_unseated(&mut self, at: Mark, next: Mark, entry: &Entry<'_>, senders: &[SeatIndex]) {
        self.unseated.retain(|&index| {
            let seat = &mut self.seats[index as usize];
            if seat.position == Position::At(at.offset) {
                seat.position = Position::At(next.offset);
                if let (Feed::Owed(owed), false) = (&mut seat.feed, senders.contains(&index)) {
                    owed.extend_from_slice(entry.message);
                }
            }
            if self.head.is_some_and(|head| seat.position == Position::At(head.offset)) {
                seat.reach_head(&self.group);
                self.finishing.extend(seat.is_unused().then_some(index));
            }
            seat.position != Position::Head
        });
    }

    /// A full local group withholds it, and so slows the publishers on every gateway.
    pub(super) fn acknowledge(&mut self) {
        self.has_withheld_ack = false;
        let (Tie::Attached(way, _), Some(Mark { offset, .. })) = (&self.tie, self.kept()) else { return };
        let name = self.group.name();
        if offset <= self.acked {
            return;
        }
        self.has_withheld_ack = self.group.is_full(|| Arc::new(Reminder { tray: way.tray.clone(), name }).into());
        if !self.has_withheld_ack {
            self.qualify_ack();
            self.way().into_iter().for_each(|way| way.send(&Frame::Ack { name, offset }));
            (self.acked, self.visits) = (offset, 0);
        }
    }
}

/// Has the desk call [`Replica::send_unsent`]. If a withheld ack waited for a visit, a room would carry one window in each.
struct Reminder {
    tray: Arc<Tray>,
    name: u64,
}

impl Wake for Reminder {
    fn wake(self: Arc<Self>) {
        self.tray.note_published(self.name);
    }
}
