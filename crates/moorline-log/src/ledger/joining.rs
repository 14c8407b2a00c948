//! Who gets a seat. **One call of a member's `join` has one seat,** however often it is repeated.
//!
//! A join fences the seat's earlier turn, counts its messages and reads the history, all at one position.

use super::rules::Context;
use super::seats::{Claim, Seat, State};
use super::{End, Join, Ledger, PRESENT_LEN_MAX, Start, Turn};
use crate::Source;

/// What a join gets.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Grant {
    /// The seat that its call of `join` has had before, whether that has ended or not.
    Same,
    New,
}

/// See [`Join::attempt`].
fn call_of(attempt: u64) -> u64 {
    attempt >> 32
}

impl Ledger {
    pub(super) fn join(&mut self, source: Source, join: &Join<'_>, is_denied: bool, cx: &mut Context<'_>) {
        let (found, in_use) = (self.seats.of_member(join.member), self.seats.of_turn(source, join.turn));
        let held = found.map(|at| &self.seats.all()[at]);
        let is_listed = held.is_some_and(Seat::is_listed);
        let is_full = join.is_announced && !is_listed && self.present.names_len() + join.member.len() > PRESENT_LEN_MAX;
        let grant = match self.judge(held, join) {
            _ if in_use.is_some() && in_use != found => Err(End::Fenced),
            Ok(Grant::New) | Err(End::Contested(_)) if is_denied => Err(End::Kicked),
            Ok(Grant::New) if is_full => Err(End::Full),
            grant => grant,
        };
        let grant = match grant {
            Ok(grant) => grant,
            Err(end) => {
                // A turn that is told of its end must be over.
                in_use.into_iter().for_each(|at| self.detach(at, cx));
                return match end {
                    End::Kicked | End::Closed if !is_denied && self.has_lost_log(join) => {
                        self.end_after_gap((source, join.turn), end, cx)
                    }
                    _ => cx.end((source, join.turn), end),
                };
            }
        };

        if self.is_group && matches!(join.start, Start::After(_)) {
            self.holds.note_join(join.instance, source, cx.now);
        }
        let at = found.unwrap_or_else(|| self.seats.add(Seat::vacant(join.member)));
        let mut end = self.seats.all()[at].state.end().filter(|_| grant == Grant::Same);
        match grant {
            Grant::New => self.seat_anew(at, source, join, cx),
            Grant::Same if end.is_some() => {}
            Grant::Same if is_denied => {
                self.dismiss([at], End::Kicked, cx);
                end = Some(End::Kicked);
            }
            Grant::Same => {
                self.fence(at, (source, join.turn), End::Fenced, cx);
                match is_full {
                    true => end = Some(End::Full),
                    false => self.attach(at, source, join, cx),
                }
            }
        }
        self.seats.get_mut(at).attempt = join.attempt;
        match end {
            // It has sent no message, and is not to hear any.
            Some(end) if is_denied && join.is_first => cx.end((source, join.turn), end),
            _ => self.welcome(at, (source, join), grant == Grant::New, end, cx),
        }
    }

    fn judge(&self, held: Option<&Seat>, join: &Join<'_>) -> Result<Grant, End> {
        let Some(seat) = held else {
            return if !join.is_first && self.was_closed_since(join.start) { Err(End::Closed) } else { Ok(Grant::New) };
        };
        let (is_own, end) = (seat.instance == join.instance, seat.state.end());
        let is_same_call = match call_of(join.attempt) {
            // An unused seat is more likely that of a lost welcome than one which its member has given up in silence.
            0 => !join.is_first || end.is_none() && seat.count == 0,
            call => call == call_of(seat.attempt),
        };
        match end {
            _ if is_own && join.attempt <= seat.attempt => Err(End::Fenced),
            _ if is_own && is_same_call => Ok(Grant::Same),
            _ if call_of(join.attempt) != 0
                && seat.claim == (Claim::Replaced { instance: join.instance, call: call_of(join.attempt) }) =>
            {
                Err(End::Replaced)
            }
            _ if join.is_first => {
                let is_contested = end.map_or(!is_own, |end| end == End::Kicked) && seat.contest() != join.replaces;
                if is_contested { Err(End::Contested(seat.contest())) } else { Ok(Grant::New) }
            }
            Some(end @ (End::Kicked | End::Closed)) if is_own || seat.number == 0 || self.has_lost_log(join) => {
                Err(end)
            }
            // Or two devices would take the seat from each other for ever.
            _ if !is_own && !seat.yields_to(join.start) => Err(End::Replaced),
            _ => Ok(Grant::New),
        }
    }

    fn has_lost_log(&self, join: &Join<'_>) -> bool {
        !join.is_first && matches!(join.start, Start::After(position) if position.log != self.log)
    }

    fn seat_anew(&mut self, at: usize, source: Source, join: &Join<'_>, cx: &mut Context<'_>) {
        if !self.has_members() {
            self.past_since = self.history.head();
        }
        let seat = &self.seats.all()[at];
        let replaces = seat.state.end().is_none() && seat.instance != join.instance;
        let replaced = Claim::Replaced { instance: seat.instance, call: call_of(seat.attempt) };
        self.fence(at, (source, join.turn), if replaces { End::Replaced } else { End::Fenced }, cx);
        if replaces {
            // The replaced device never hears this, so its position is the earlier one, which outlasts the log.
            self.skip_index(cx);
        }
        self.attach(at, source, join, cx);
        self.last_seat += 1;
        self.has_lost_seats |= !join.is_first || replaces;
        let seat = self.seats.get_mut(at);
        (seat.instance, seat.number, seat.since) = (join.instance, self.last_seat, self.history.head());
        (seat.count, seat.last_refused, seat.monologue) = Default::default();
        seat.claim = match join.start {
            Start::After(position) if !join.is_first => Claim::Resumed(position),
            _ if replaces => replaced,
            _ => Claim::Joined,
        };
    }

    /// Ends the seat's turn, if it has one. `next` is not told, since that number goes on.
    fn fence(&mut self, at: usize, next: (Source, Turn), end: End, cx: &mut Context<'_>) {
        let Some(turn) = self.seats.all()[at].state.turn() else { return };
        self.detach(at, cx);
        if turn != next {
            cx.end(turn, end);
        }
    }

    /// Gives the seat's turn to `join`.
    fn attach(&mut self, at: usize, source: Source, join: &Join<'_>, cx: &mut Context<'_>) {
        let was_listed = self.seats.all()[at].is_listed();
        if was_listed && !join.is_announced {
            self.announce(at, false, cx);
        }
        let seat = self.seats.get_mut(at);
        (seat.grace_ms, seat.is_announced) = (join.grace_ms, join.is_announced);
        (seat.away_since, seat.is_kept) = (None, false);
        if !was_listed {
            self.announce(at, true, cx);
        }
        self.seats.set_state(at, State::Attached(source, join.turn));
    }

    /// The seat that `stay` names, unless a later join has it.
    pub(super) fn seat_of(&self, stay: &super::Stay<'_>) -> Option<usize> {
        let is_latest = |seat: &Seat| (seat.instance, seat.attempt) == (stay.instance, stay.attempt);
        self.seats.of_member(stay.member).filter(|&at| is_latest(&self.seats.all()[at]))
    }

    pub(super) fn keep(&mut self, found: Option<usize>, turn: (Source, Turn), cx: &mut Context<'_>) {
        let in_use = self.seats.of_turn(turn.0, turn.1);
        let may_keep = |&at: &usize| self.seats.all()[at].state.is_present() && in_use.is_none_or(|it| it == at);
        let Some(at) = found.filter(may_keep) else {
            in_use.into_iter().for_each(|at| self.detach(at, cx));
            return cx.end(turn, End::Fenced);
        };
        self.fence(at, turn, End::Fenced, cx);
        self.seats.set_state(at, State::Attached(turn.0, turn.1));
        (self.seats.get_mut(at).is_kept, self.seats.may_have_away) = (true, true);
    }
}
