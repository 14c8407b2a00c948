//! A member that moves overtakes nothing that its last gateway had accepted. Its new gateway sends none of its entries, and
//! so none that are queued behind them, until the source says that its own queue has passed those messages.
//!
//! Each wait is for messages that are older than its move, so no two gateways wait for each other. A source that fails
//! is not waited for, since its `forerunners` can be sent instead.

use super::queue::Serial;
use super::{Cx, Replica};
use crate::cluster::groups::frame::Frame;
use crate::cluster::groups::seat::{Position, Seat, SeatIndex};
use crate::cluster::groups::way::Way;
use std::sync::Arc;

impl Replica {
    /// For a seat that has just been added.
    pub(super) fn ask_source(&mut self, index: SeatIndex) {
        if let Some((ticket, way)) = &self.seats[index as usize].source {
            way.send(&Frame::Behind { name: self.group.name(), ticket: *ticket });
            self.movers.get_or_insert_default().behind.push(index);
        }
    }

    /// Its next gateway would not know whom to wait for, or this one would have no place to know it by.
    pub fn could_overtake(&self, index: SeatIndex) -> bool {
        let seat = &self.seats[index as usize];
        seat.source.is_some()
            || self.awaits_forerunners()
            || seat.position == Position::New && self.queue.last_of_others(index).is_some()
    }

    /// For a member that is refused. The source forgets its place on hearing that, and sends those entries itself.
    pub fn leave_to_source(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        let is_copy = |seat: &Seat| seat.source.is_some() && seat.oldest().is_some_and(|it| it.sender != seat.sender);
        while is_copy(self.seat(index)) {
            self.drop_oldest(cx, index);
            // Its last entry would have ended it.
            self.seat(index).forget_feed();
        }
        self.finishing.push(index);
    }

    pub fn on_behind(&mut self, ticket: u64, way: &Arc<Way>) {
        let movers = self.movers.get_or_insert_default();
        let serial = movers.gone.get(&ticket).and_then(|place| place.behind);
        movers.askers.push((serial, ticket, way.clone()));
        self.answer_targets(false);
    }

    /// One that has lost its own members `gives_up`, or it would stop the group on gateways that have a home.
    pub(super) fn answer_targets(&mut self, gives_up: bool) {
        let Some(movers) = &mut self.movers else { return };
        let has_passed = |serial: Option<Serial>| serial.is_none_or(|it| self.queue.has_passed(it));
        for (serial, ticket, way) in movers.askers.extract_if(.., |(serial, ..)| gives_up || has_passed(*serial)) {
            way.send(&Frame::Waited { name: self.group.name(), ticket, has_passed: has_passed(serial) });
        }
    }

    /// `is_over` gets each wait's ticket, and the way to its source, whose queue `has_passed` those messages or failed to.
    pub fn stop_waiting(&mut self, cx: &mut Cx<'_>, has_passed: bool, is_over: impl Fn(u64, &Way) -> bool) {
        let Some(movers) = &mut self.movers else { return };
        let (has_waited, mut have_failed) = (!movers.behind.is_empty(), Vec::new());
        movers.behind.retain(|&index| {
            let Some(seat) = self.seats.get_mut(index as usize) else { return false };
            let source = seat.source.take_if(|(ticket, way)| is_over(*ticket, way));
            have_failed.extend(source.filter(|_| !has_passed).map(|(_, way)| way));
            seat.source.is_some()
        });
        self.review_forerunners(cx, &have_failed);
        if has_waited {
            self.send_unsent(cx);
        }
    }

    pub(super) fn waits_for_sources(&self) -> bool {
        self.movers.as_ref().is_some_and(|movers| !movers.behind.is_empty())
    }
}
