//! Room for the streams that the order has failed. It comes from two small pools, which all other streams leave free.
//! Late streams have a pool of their own, or prompt ones would always have emptied it first.

use super::super::quota::FRAME_HEADER_LEN;
use super::place::{BULK_COST, QueuedStream, State};
use super::{FAIR_SHARE, FairQueue, PIECE_MIN, SMALL_WRITE_MAX};
use crate::StreamId;

impl FairQueue {
    /// The room that all leave to the streams that are owed some.
    pub fn pooled(&self) -> u64 {
        self.pooled_for(false) + self.pooled_for(true)
    }

    pub(super) fn pooled_for(&self, is_late: bool) -> u64 {
        self.index.debts[usize::from(is_late)].min(self.pool)
    }

    /// Debts add up to at most a quantum. A stream that wants no room is owed none.
    pub fn owe(&mut self, id: StreamId, len: u64) {
        let most = self.quantum.max(len);
        let crumb = self.crumb();
        self.change(id, |place| place.owed = crumb.filter(|_| place.is_late).unwrap_or(most).min(place.owed + len));
    }

    /// The pool that would have a byte for each late stream.
    pub fn pool_wanted(&self) -> u64 {
        self.index.late * (1 + FRAME_HEADER_LEN)
    }

    /// All that a late stream can be owed, if the pool lacks a piece for each. A poller that found it empty would wait for
    /// a whole period more (P5).
    fn crumb(&self) -> Option<u64> {
        Some((self.pool / self.index.late.max(1)).saturating_sub(FRAME_HEADER_LEN).max(1))
            .filter(|&len| len < PIECE_MIN)
    }

    /// Returns whether the stream was owed anything. If so it counts as served, and waits anew.
    pub fn cancel_debt(&mut self, id: StreamId) -> bool {
        if self.places.get(&id).is_none_or(|place| place.owed == 0) {
            return false;
        }
        let next = self.tickets;
        self.tickets += 1;
        self.change(id, |place| {
            place.owed = 0;
            if let State::Waiting { ticket, .. } = &mut place.state {
                *ticket = next;
            }
        });
        true
    }

    /// Gives the pool's next piece to the stream that was cheated first, and returns that stream.
    pub fn compensate(&mut self) -> Option<StreamId> {
        let &id = self.cheated.front()?;
        let place = &self.places[&id];
        let debts = self.index.debts[usize::from(place.is_late)];
        let left = self.pool.saturating_sub(debts + FRAME_HEADER_LEN);
        if left < self.crumb().unwrap_or(PIECE_MIN) && debts > 0 {
            return None;
        }
        let piece = self.crumb().unwrap_or(left.min(self.pool / self.count(place.priority).late.max(1)).max(PIECE_MIN));
        self.cheated.pop_front();
        self.change(id, |place| (place.owed, place.is_cheated) = (place.owed.max(piece), false));
        Some(id)
    }

    /// The stream that has waited longest is owed a seventh of what goes ahead of the line, or of its lower priorities.
    pub(super) fn on_taken(&mut self, taker: &QueuedStream, len: u64, is_quantum: bool) {
        let Some((&ticket, &oldest)) = self.index.by_ticket.first_key_value() else { return };
        if !is_quantum {
            self.repay_higher_priority(taker.priority, len);
        }
        let outranks = self.index.by_priority.range(..taker.priority).next().is_some();
        let waiting = self.index.by_rank.len() as u64;
        // A tag can be many rounds ahead if the line has grown or the window has shrunk.
        let is_overdue = self.tickets - ticket > 2 * waiting.max(FAIR_SHARE);
        let is_in_order = is_quantum && taker.cost() == BULK_COST && !outranks && !is_overdue;
        self.passed = if is_in_order { self.passed.saturating_sub(len * (FAIR_SHARE - 1)) } else { self.passed + len };
        // In a long line the pieces are smaller, so that they come round as often.
        let piece = (SMALL_WRITE_MAX * FAIR_SHARE / waiting.max(FAIR_SHARE)).max(PIECE_MIN).min(self.pool.max(1));
        if self.passed >= (FAIR_SHARE - 1) * piece {
            // What is over goes by the tags, or the same streams could have the large debts each time.
            let rest = std::mem::take(&mut self.passed) / (FAIR_SHARE - 1) - piece;
            let priority = self.places[&oldest].priority;
            let next = self.first_in_bulk(priority).filter(|first| first.priority.0 == priority);
            self.owe(next.map_or(oldest, |next| next.id), rest);
            self.owe(oldest, piece);
        }
    }

    /// Messages on ever new streams could fill the path. So a higher priority that they pass is owed seven times as much,
    /// unless it is a crowd of downloads, which would then leave a lower tick nothing.
    fn repay_higher_priority(&mut self, priority: i32, len: u64) {
        let Some(first) = self.first_in_bulk(i32::MAX).filter(|first| first.priority.0 > priority) else { return };
        let place = &self.places[&first.id];
        if !place.is_late && (place.cost() < BULK_COST || self.count(place.priority).wanting == 1) {
            self.owe(first.id, len * (FAIR_SHARE - 1));
        }
    }
}
