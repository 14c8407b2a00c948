//! The timer of every wait over a stop, so that none depends on the peer's application or on a frame that may never come.
//!
//! | The wait | ends |
//! |---|---|
//! | Our stop is held, and our finished half lacks credit | once a peer that answers has given none for [`UNREAD_MS`] |
//! | Our stop had a caveat, and our half will have no FIN | with a plain stop, once that half has arrived |
//! | The peer's stop had a caveat | once its half has lain unread for [`UNREAD_MS`] |
//!
//! An application that does not read may be waiting for that very news.

use super::{Stream, Streams};
use crate::{Instant, StreamId};

const UNREAD_MS: u32 = 2000;
const STOPS_CHECK_EVERY_MS: u32 = 250;

#[derive(Default)]
pub(super) struct StopsCheck {
    /// `None` is at once.
    at_ms: Option<u32>,
    /// How far the other half of each of the peer's untold stops had got, and since when.
    progress: Vec<(StreamId, u64, u32)>,
}

impl Stream {
    fn holds_stop_for_reader(&self) -> bool {
        self.receive.owes_stop() && self.receive.holds_stop(self.send.is_finishing()) && self.send.wants_admission()
    }

    fn may_have_to_lift_caveat(&self) -> bool {
        self.receive.has_caveat_out() && !self.send.is_finishing() && self.send.may_accept_more()
    }

    /// Whether our own stop needs the timer.
    #[inline]
    pub(super) fn has_stop_to_check(&self) -> bool {
        self.holds_stop_for_reader() || self.may_have_to_lift_caveat()
    }
}

impl Streams {
    /// Each check first has readers on other threads return their credit, which a peer that holds a stop goes by.
    pub fn plan_stops_check(&mut self) {
        let at_ms = Some(self.growth.now_ms.wrapping_add(STOPS_CHECK_EVERY_MS));
        self.peer_stops.get_or_insert_default().check.get_or_insert(StopsCheck { at_ms, progress: Vec::new() });
    }

    /// The peer has run into a limit on its data, and may be judging whether we read.
    pub fn on_peer_out_of_credit(&mut self, id: Option<StreamId>) {
        let may_be_owed = id.is_none_or(|id| self.get(id).is_some_and(|stream| stream.receive.defers_credit));
        if self.peer_heeds_warnings && may_be_owed {
            self.plan_stops_check();
        }
    }

    /// `near` is a time of the last few days.
    #[inline]
    pub fn stops_deadline(&self, near: Instant) -> Instant {
        let Some(stops) = &self.peer_stops else { return Instant::NEVER };
        crate::cpu::usual::cold_path();
        stops.check.as_ref().map_or(Instant::NEVER, |it| it.at_ms.map_or(near, |ms| near.nearest_with_ms(ms)))
    }

    /// `answer_ms` is how long the peer's answers take. It is `None` while one is overdue.
    pub fn check_stops(&mut self, is_closing: bool, answer_ms: Option<u32>) {
        let StopsCheck { at_ms, progress: last } =
            self.peer_stops.as_mut().and_then(|stops| stops.check.take()).unwrap_or_default();
        let late_ms = at_ms.map_or(0, |at_ms| self.growth.now_ms.wrapping_sub(at_ms).cast_signed().max(0) as u32);
        // Any other close ends by itself, and the peer is to hear only that.
        let lifts = !is_closing || self.awaits_reader();
        let (mut progress, mut asks) = (Vec::new(), false);
        for position in 0..self.table.streams().len() {
            let stream = &self.table.streams()[position];
            if stream.has_early_stop() {
                progress.extend(self.check_early_stop(position, &last));
            } else if stream.holds_stop_for_reader() {
                asks |= self.check_held_stop(position, answer_ms, late_ms);
            } else if lifts && stream.may_have_to_lift_caveat() && !stream.send.is_undelivered() {
                self.update_at(position, |stream| stream.receive.lift_caveat());
            }
        }
        if asks {
            self.repeat_blocked();
        }
        let goes_on = !progress.is_empty() || self.table.streams().iter().any(Stream::has_stop_to_check);
        let at_ms = Some(self.growth.now_ms.wrapping_add(STOPS_CHECK_EVERY_MS));
        self.peer_stops.get_or_insert_default().check = goes_on.then_some(StopsCheck { at_ms, progress });
        self.peer_stops.take_if(|stops| stops.is_unused());
    }

    /// Returns whether to ask the peer for credit. Its ACK shows that an outage is not what keeps the credit away.
    fn check_held_stop(&mut self, position: usize, answer_ms: Option<u32>, late_ms: u32) -> bool {
        let (send, now_ms) = (&self.table.streams()[position].send, self.growth.now_ms);
        // A stream that only waits behind its siblings says nothing of the peer.
        let is_refused = send.credit() == 0 || (self.is_short_of_credit() && self.totals.unacknowledged == 0);
        let is_unread = is_refused && send.held() == send.backlog() && answer_ms.is_some();
        self.update_at(position, |Stream { receive, waiting_since, .. }| {
            let unread_ms = receive.note_unread(is_unread, now_ms, late_ms).min(now_ms.wrapping_sub(*waiting_since));
            // After our own stall, the credit of the time since the last check may still be in the socket.
            if unread_ms >= UNREAD_MS + answer_ms.unwrap_or(0) + late_ms.min(STOPS_CHECK_EVERY_MS) {
                receive.release_stop();
            }
        });
        is_unread
    }

    /// Returns the other half's progress, unless the stop is now told.
    fn check_early_stop(&mut self, position: usize, last: &[(StreamId, u64, u32)]) -> Option<(StreamId, u64, u32)> {
        let (&Stream { id, ref receive, .. }, now_ms) = (&self.table.streams()[position], self.growth.now_ms);
        let moved = 2 * receive.highest() - receive.outstanding();
        let is_unread = receive.held() > receive.held_behind_gap() || self.credit.is_held_by_readers();
        let since_ms = last.iter().find(|it| (it.0, it.1) == (id, moved) && is_unread).map_or(now_ms, |it| it.2);
        if now_ms.wrapping_sub(since_ms) < UNREAD_MS {
            return Some((id, moved, since_ms));
        }
        self.update_at(position, |stream| stream.caveat = None);
        None
    }
}
