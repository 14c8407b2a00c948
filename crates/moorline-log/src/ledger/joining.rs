//! A join fences the seat's earlier turn, counts its messages and reads the history, all at one position.

use super::rules::Context;
use super::seats::{Monologue, Seat, State};
use super::{End, Entry, Event, Join, Ledger, Position, Replay, Start, Welcome};
use crate::{Millis, Source};
use serde_bytes::Bytes;
use std::collections::BTreeSet;

/// Every copy builds each replay, so a member may have only the longest history in this time, after two at once. Past that it
/// gets gaps, which also ends the loop of one that reads too slowly ever to catch up.
const REPLAY_TIME: Millis = 10_000;

impl Ledger {
    pub(super) fn join(&mut self, source: Source, join: &Join<'_>, cx: &mut Context<'_>) {
        let (found, in_use) = (self.seats.of_member(join.member), self.seats.of_turn(source, join.turn));
        let held = found.map(|at| &self.seats.all()[at]);
        let is_same = held.is_some_and(|seat| seat.instance == join.instance);
        let refusal = match held {
            _ if in_use.is_some() && in_use != found => Some(End::Fenced),
            Some(seat) if is_same && join.attempt <= seat.attempt => Some(End::Fenced),
            // Or two devices would take the seat from each other for ever, and one that was away would miss a kick.
            Some(_) if !is_same && !join.is_first => Some(End::Replaced),
            Some(seat) if !is_same && seat.number != join.replaces && !matches!(seat.state, State::Ended { .. }) => {
                Some(End::Contested(seat.number))
            }
            _ => None,
        };
        if let Some(end) = refusal {
            // A turn that is told of its end must be over.
            in_use.into_iter().for_each(|at| self.detach(at, cx));
            return cx.end((source, join.turn), end);
        }

        if self.is_group && matches!(join.start, Start::After(_)) {
            self.holds.note_join(join.instance, source, cx.now);
        }
        let is_new = join.is_first || !is_same;
        let at = found.unwrap_or_else(|| self.seats.add(Seat::vacant(join.member)));
        self.seats.get_mut(at).attempt = join.attempt;
        if is_new || !matches!(self.seats.all()[at].state, State::Ended { .. }) {
            self.attach(at, source, join, if is_same { End::Fenced } else { End::Replaced }, cx);
        }
        if is_new {
            self.last_seat += 1;
            let seat = self.seats.get_mut(at);
            (seat.instance, seat.number, seat.since) = (join.instance, self.last_seat, self.history.head());
            (seat.count, seat.last_refused, seat.monologue) = Default::default();
        }
        let replay_len = self.welcome(&self.seats.all()[at], source, join, is_new, cx);
        let paid_at = &mut self.seats.get_mut(at).replays_paid_at;
        *paid_at = cx.now.max(*paid_at) + replay_len as u64 * REPLAY_TIME / cx.history_len_max.max(1) as u64;
    }

    /// Gives the seat's turn to `join`, and ends the turn before with `end`.
    fn attach(&mut self, at: usize, source: Source, join: &Join<'_>, end: End, cx: &mut Context<'_>) {
        let was = self.seats.all()[at].state;
        was.turn().filter(|&turn| turn != (source, join.turn)).into_iter().for_each(|turn| cx.end(turn, end));
        let was_shown = was.is_present() && self.seats.all()[at].is_announced;
        if was_shown && !join.is_announced {
            self.announce(at, false, cx);
        }
        let seat = self.seats.get_mut(at);
        (seat.grace_ms, seat.is_announced, seat.away_since) = (join.grace_ms, join.is_announced, None);
        if !was_shown {
            self.announce(at, true, cx);
        }
        self.seats.set_state(at, State::Attached(source, join.turn));
    }

    /// Returns the length of its replay.
    fn welcome(&self, seat: &Seat, source: Source, join: &Join<'_>, is_new: bool, cx: &mut Context<'_>) -> usize {
        let (end, last) = match seat.state {
            State::Ended { end, index, .. } => (Some(end), index),
            _ => (None, self.history.head()),
        };
        let oldest = self.history.oldest().max(if join.sees_past { 0 } else { seat.since });
        let asked = match join.start {
            Start::Seat => Some(seat.since),
            Start::After(position) => (position.log == self.log).then_some(position.index),
            Start::Oldest => Some(oldest.min(last)),
        };
        let may_replay = seat.replays_paid_at < cx.now + 2 * REPLAY_TIME;
        let is_kept = |&index: &u64| index == last || may_replay && (oldest..last).contains(&index);
        let found = asked.filter(is_kept);
        // A member that skips only its own messages has missed nothing.
        let Monologue { after, last: own_last } = seat.monologue;
        let past_own = asked.filter(|index| (after..own_last).contains(index)).and(Some(own_last)).filter(is_kept);
        let (start, has_gap) = (Position { log: self.log, index: found.or(past_own).unwrap_or(last) }, found.is_none());
        let mut packed = Vec::new();
        let replay = Replay::new(self.history.copy(start.index, last, &mut packed), &packed, cx.now, seat.number);
        let lists_present = (join.is_first || has_gap) && end.is_none();
        let present = if lists_present { self.present_before(replay) } else { Vec::new() };
        let (turn, &Seat { number: seat, count, last_refused, .. }) = (join.turn, seat);
        let welcome = Welcome { turn, seat, is_new, count, last_refused, start, has_gap, present, replay, end };
        cx.tell([source], &Event::Welcome(welcome));
        packed.len()
    }

    /// Who was present before `replay`, which reaches the head.
    fn present_before<'a>(&'a self, replay: Replay<'a>) -> Vec<&'a Bytes> {
        let mut present = BTreeSet::from_iter(self.present.iter().map(|member| &member[..]));
        let changes = replay.filter_map(|replayed| match replayed.entry {
            Entry::Joined(member) => Some((member, false)),
            Entry::Left(member) => Some((member, true)),
            _ => None,
        });
        for (member, was_present) in Vec::from_iter(changes).into_iter().rev() {
            _ = if was_present { present.insert(member) } else { present.remove(member) };
        }
        present.into_iter().map(Bytes::new).collect()
    }
}
