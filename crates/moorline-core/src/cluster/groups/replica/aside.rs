//! Members whose entries went to a log that another has followed. Their phones have had ACKs, so those entries leave the
//! queue and wait until that log's keeper says which it gave. The rest then go to the present log.
//!
//! The keepers may be dead, so no other seat waits with them. journal/both-keepers-away.md has the argument.

use super::{Cx, Replica};
use crate::cluster::groups::Scope;
use crate::cluster::groups::canvass::Canvass;
use crate::cluster::groups::frame::{Entry, Frame, Given, Orphan};
use crate::cluster::groups::seat::{Seat, SeatIndex};
use std::collections::{BTreeMap, BTreeSet};

/// The seats that wait to hear of one log.
#[derive(Default)]
pub(super) struct Aside {
    seats: BTreeSet<SeatIndex>,
    /// Those that have answered have nothing of it.
    canvass: Canvass,
}

/// A member that has moved has several.
fn senders_in_doubt(seat: &Seat) -> impl Iterator<Item = u64> {
    Entry::all_in(&seat.unconfirmed[..seat.sent.len as usize]).map(|entry| entry.sender)
}

impl Replica {
    /// In bytes, in the queue or aside.
    pub(super) fn unconfirmed(&self) -> usize {
        self.queue.len() + self.aside_len
    }

    pub fn has_doubt_of(&self, epoch: u64) -> bool {
        self.seats.iter().any(|(_, seat)| seat.sent.len > 0 && seat.sent.from.epoch == epoch)
    }

    pub(super) fn set_aside(&mut self, index: SeatIndex) {
        let seat = &mut self.seats[index as usize];
        (seat.is_aside, seat.sent_since_attach) = (true, 0);
        self.aside_len += seat.unconfirmed.len();
        seat.serials.drain(..).for_each(|serial| self.queue.remove(serial));
        seat.oldest().into_iter().for_each(|entry| _ = self.awaiting.remove(&(entry.sender, index)));
        self.aside.entry(seat.sent.from.epoch).or_default().seats.insert(index);
        seat.tell_of_doubt(&self.group);
    }

    /// Returns the seats that have gone back to the queue.
    pub(super) fn take_back(&mut self, epoch: u64, is_due: impl Fn(&Seat) -> bool) -> Vec<SeatIndex> {
        let Some(aside) = self.aside.get_mut(&epoch) else { return Vec::new() };
        let due = Vec::from_iter(aside.seats.extract_if(.., |&index| is_due(&self.seats[index as usize])));
        self.aside.retain(|_, aside| !aside.seats.is_empty());
        for &index in &due {
            self.seat(index).is_aside = false;
            self.aside_len -= self.seat(index).unconfirmed.len();
            self.enqueue(index);
        }
        due
    }

    pub(super) fn visit_aside(&mut self, cx: &mut Cx<'_>) {
        let (name, mut hopeless) = (self.group.name(), Vec::new());
        for (&epoch, Aside { seats, canvass }) in &mut self.aside {
            let senders = seats.iter().flat_map(|&index| senders_in_doubt(&self.seats[index as usize]));
            let doubt = || Frame::Doubt { name, epoch, senders: Vec::from_iter(BTreeSet::from_iter(senders)) };
            // A seat that has come here with its doubt has no count.
            let since = seats.iter().map(|&index| self.seats[index as usize].served_at).max().unwrap_or(0);
            hopeless.extend(canvass.visit(cx.scope, self.group.endpoint(), since, doubt).then_some(epoch));
        }
        for epoch in hopeless {
            for index in self.take_back(epoch, |_| true) {
                self.give_up_sent(cx, index);
                self.free_if_unused(cx, index);
            }
            self.follow_queue(cx);
        }
    }

    /// The dead keeper gave nothing more without a third, and the log would not be lost unless that had gone too. Only
    /// in some clusters does it need none.
    pub fn may_have_gone_on(&self, Scope { ring, .. }: Scope<'_>, epoch: u64, orphan: &Orphan) -> bool {
        let (keeper, departures) = (orphan.keeper.peer(), &ring.departures);
        let is_whole = |seat: &Seat| {
            seat.sent.from.offset <= orphan.head && departures.is_one_of_two_since(keeper.gateway, seat.served_at)
        };
        let mut seats = self.aside.get(&epoch).into_iter().flat_map(|aside| &aside.seats);
        ring.is_leaving && ring.keepers.len() <= 2
            || ring.keepers != ring.homes
            || !seats.all(|&index| is_whole(&self.seats[index as usize]))
    }

    pub fn on_unknown(&mut self, epoch: u64, gateway: u16) {
        self.aside.entry(epoch).and_modify(|aside| aside.canvass.on_answer(gateway));
    }

    pub fn on_gave(&mut self, cx: &mut Cx<'_>, epoch: u64, forgotten: u64, senders: &[Given]) {
        let given = BTreeMap::from_iter(senders.iter().map(|it| (it.sender, it.number)));
        let is_due = |seat: &Seat| !seat.may_stay && senders_in_doubt(seat).all(|it| given.contains_key(&it));
        for index in self.take_back(epoch, is_due) {
            while self.seat(index).oldest().is_some_and(|it| Some(&it.number) <= given.get(&it.sender)) {
                self.drop_oldest(cx, index);
            }
            let seat = self.seat(index);
            if seat.is_left_behind || seat.sent.from.offset < forgotten {
                self.give_up_sent(cx, index);
            }
            self.seat(index).sent.len = 0;
            self.free_if_unused(cx, index);
        }
        self.follow_queue(cx);
    }
}
