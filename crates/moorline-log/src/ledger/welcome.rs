//! The answer to a join: where its member goes on from, who was present there, and the entries since.

use super::rules::Context;
use super::seats::{Monologue, Seat, State};
use super::{End, Event, Join, Ledger, Position, Replay, Start, Turn, Welcome};
use crate::{Millis, Source};

/// Every copy builds each replay, so a member may have only the longest history in this time, after two at once. Past that it
/// gets gaps, which also ends the loop of one that reads too slowly ever to catch up.
const REPLAY_TIME: Millis = 10_000;

impl Ledger {
    pub(super) fn welcome(
        &mut self,
        at: usize,
        (source, join): (Source, &Join<'_>),
        is_new: bool,
        end: Option<End>,
        cx: &mut Context<'_>,
    ) {
        let (seat, head) = (&self.seats.all()[at], self.history.head());
        let last = if let State::Ended { index, .. } = seat.state { index } else { head };
        let may_replay = seat.replays_paid_at < cx.now + 2 * REPLAY_TIME;
        let (index, has_gap) = self.start_of(seat, join, last, may_replay);
        let (mut packed, mut later) = (Vec::new(), Vec::new());
        let replay = Replay::new(self.history.copy(index, last, &mut packed), &packed, cx.now, seat.number);
        let knows_present = last == head || may_replay && self.history.oldest() <= last;
        let mut present = Vec::new();
        if (join.is_first || has_gap) && knows_present {
            let after_end = Replay::new(self.history.copy(last, head, &mut later), &later, cx.now, seat.number);
            present = self.present.before(replay.chain(after_end));
        }
        let (turn, start) = (join.turn, Position { log: self.log, index });
        let idle_ms = seat.said_at.and_then(|at| cx.now.saturating_sub(at).try_into().ok()).unwrap_or(u32::MAX);
        let &Seat { number: seat, count, last_refused, .. } = seat;
        let welcome =
            Welcome { turn, seat, is_new, count, last_refused, idle_ms, start, has_gap, present, replay, end };
        cx.tell([source], &Event::Welcome(welcome));
        let cost = (packed.len() + later.len()) as u64 * REPLAY_TIME / cx.history_len_max.max(1) as u64;
        let paid_at = &mut self.seats.get_mut(at).replays_paid_at;
        *paid_at = cx.now.max(*paid_at) + cost;
    }

    /// For a resume that gets no seat. The gap tells its member why the fates of its messages are unknown.
    pub(super) fn end_after_gap(&self, (source, turn): (Source, Turn), end: End, cx: &mut Context<'_>) {
        let (seat, is_new, count, last_refused, idle_ms, present) = Default::default();
        let (start, has_gap) = (Position { log: self.log, index: self.history.head() }, true);
        let (replay, end) = (Replay::new(self.history.start(), &[], cx.now, seat), Some(end));
        let welcome =
            Welcome { turn, seat, is_new, count, last_refused, idle_ms, start, has_gap, present, replay, end };
        cx.tell([source], &Event::Welcome(welcome));
    }

    /// Where the replay up to `last` begins, and whether that skips what the join has asked for.
    fn start_of(&self, seat: &Seat, join: &Join<'_>, last: u64, may_replay: bool) -> (u64, bool) {
        let past_since = if join.start == Start::Oldest { self.past_since } else { self.closed_at };
        let past_since = if join.sees_past { past_since.min(seat.since) } else { seat.since };
        let oldest = self.history.oldest().max(past_since);
        let asked = match join.start {
            Start::Seat => Some(seat.since),
            Start::After(position) => (position.log == self.log).then_some(position.index),
            Start::Oldest => Some(oldest.min(seat.since)),
        };
        let is_kept = |&index: &u64| index == last || may_replay && (oldest..last).contains(&index);
        let found = asked.filter(is_kept);
        // A member that skips only its own messages has missed nothing.
        let Monologue { after, last: own_last } = seat.monologue;
        let past_own = asked.filter(|index| (after..own_last).contains(index)).and(Some(own_last)).filter(is_kept);
        (found.or(past_own).unwrap_or(last), found.is_none())
    }
}
