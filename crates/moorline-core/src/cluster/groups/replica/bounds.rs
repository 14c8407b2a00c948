//! Where a member's feed begins and ends among what its own gateway has published.
//!
//! A message is in a local group as soon as it is accepted, but here only once it has come back. So a join, a close and a
//! reset each wait until the queue has passed the messages that it held at the call. An end also sends an empty entry round,
//! which follows all that other gateways have had confirmed.

use super::queue::Serial;
use super::{Cx, Replica, Tie};
use crate::cluster::groups::seat::{End, Feed, Handle, Position, SeatIndex};

/// A replica that begins at a mover's place reads entries that this gateway may have published long ago.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Past {
    /// Its home has yet to answer.
    Unknown,
    Until(u64),
    Over,
}

impl Replica {
    pub fn on_head(&mut self, attempt: u64, offset: u64) {
        if self.past == Past::Unknown && matches!(self.tie, Tie::Asked(_, own) if own == attempt) {
            self.past = Past::Until(offset);
        }
    }

    pub(super) fn reach_present(&mut self) {
        self.past = Past::Over;
        for (_, seat) in self.seats.iter_mut().filter(|(_, seat)| seat.awaits_present) {
            seat.awaits_present = false;
            seat.reach_head(&self.group);
        }
    }

    /// `None` if the seat need not wait.
    fn await_earlier_messages(&mut self, index: SeatIndex) -> Option<Serial> {
        let seat = &self.seats[index as usize];
        let serial = self.queue.latest_for(seat.sender).filter(|_| seat.is_fed())?;
        self.bounds.insert((serial, index));
        Some(serial)
    }

    pub(super) fn begin_behind_queue(&mut self, index: SeatIndex) {
        self.seat(index).begins_after = self.await_earlier_messages(index);
    }

    /// Its stream gets what has been published here so far, and no FIN. If its connection `can_wait`, it also gets what
    /// has been confirmed anywhere.
    pub fn end_behind_queue(&mut self, index: SeatIndex, can_wait: bool) {
        let seat = &self.seats[index as usize];
        let serial = match seat.end {
            // Only an entry of its own is sure to follow other gateways' messages.
            End::Open if seat.is_fed() && (can_wait || seat.source.is_some()) => {
                if let (Feed::Shared(member), None) = (&seat.feed, self.queue.latest_for(seat.sender)) {
                    member.doubt_debt();
                }
                self.publish(index, &[]);
                self.seat(index).serials.back().copied().inspect(|&serial| _ = self.bounds.insert((serial, index)))
            }
            End::Open => self.await_earlier_messages(index),
            _ => None,
        };
        serial.into_iter().for_each(|serial| self.seat(index).end_later(End::After(serial)));
    }

    /// The stream's FIN waits for an empty entry to come back, and so confirms all before it.
    pub fn end_with_fin(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        let seat = &mut self.seats[index as usize];
        seat.handle = Handle::Gone;
        if seat.is_fed() && seat.end == End::Open {
            seat.end_later(End::Fin(self.queue.latest_for(seat.sender)));
            self.publish(index, &[]);
        }
        self.free_if_unused(cx, index);
    }

    /// A closing connection ignores the reset, and waits for what the stream is owed.
    pub fn abandon(&mut self, cx: &mut Cx<'_>, index: SeatIndex, code: u64) {
        let directory = self.group.endpoint().directory();
        let is_open = self.seats[index as usize].stream.is_some_and(|(connection, _)| directory.is_open(connection));
        self.end_behind_queue(index, is_open);
        self.seats[index as usize].abandon(&self.group, code);
        self.free_if_unused(cx, index);
    }

    /// An entry that only marks the end of a lost feed must not keep the process from exiting.
    pub(super) fn drop_needless_end(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        let seat = self.seat(index);
        let is_only_mark = seat.serials.len() == 1 && seat.oldest().is_some_and(|entry| entry.message.is_empty());
        if is_only_mark && seat.end != End::Open {
            self.drop_oldest(cx, index);
        }
    }

    /// Whether its feed begins or ends behind a message that only this gateway knows of.
    pub fn is_bound_to_queue(&self, index: SeatIndex) -> bool {
        let seat = &self.seats[index as usize];
        seat.begins_after.is_some()
            || seat.awaits_present
            || matches!(seat.end, End::Fin(Some(serial)) if !self.queue.has_passed(serial))
    }

    /// Call it between any two entries.
    pub(super) fn pass_bounds(&mut self, cx: &mut Cx<'_>) {
        self.answer_targets(false);
        if matches!((self.past, self.head), (Past::Until(end), Some(head)) if end <= head.offset) {
            self.reach_present();
        }
        while let Some(&(serial, index)) = self.bounds.first().filter(|&&(serial, _)| self.queue.has_passed(serial)) {
            self.bounds.pop_first();
            let Some(seat) = self.seats.get_mut(index as usize) else { continue };
            seat.begins_after.take_if(|own| *own == serial);
            if seat.end == End::After(serial) {
                seat.end = End::AtHead;
            }
            if seat.position == Position::Head {
                seat.reach_head(&self.group);
            }
            self.free_if_unused(cx, index);
        }
    }
}
