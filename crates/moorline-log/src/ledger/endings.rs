//! How seats end, and for how long a room remembers that.

use super::rules::Context;
use super::seats::{CLOSE_MARK, Claim, Seat, Seats, State};
use super::{End, GROUP_SEAT_TIME, Ledger, PLAYER_SEAT_TIME, Start, VERDICT_TIME};
use crate::{Fraction, Millis};

/// However short memory is, a phone that has lost its END can resume for so long.
const SEAT_TIME_MIN: Millis = 2000;

impl Ledger {
    fn seat_deadline(&self, now: Millis) -> Millis {
        now + if self.is_group { GROUP_SEAT_TIME } else { PLAYER_SEAT_TIME }
    }

    /// All end at one position, so that none of them hears the others leave.
    pub(super) fn dismiss(&mut self, seats: impl IntoIterator<Item = usize>, end: End, cx: &mut Context<'_>) {
        let is_verdict = end != End::Left && !self.is_group;
        let until = if is_verdict { cx.now + VERDICT_TIME } else { self.seat_deadline(cx.now) };
        let ended = State::Ended { end, index: self.history.head(), until };
        let mut were_present = Vec::new();
        for at in seats {
            if self.seats.all()[at].state.end().is_none() {
                let was = self.seats.set_state(at, ended);
                was.turn().into_iter().for_each(|turn| cx.end(turn, end));
                were_present.extend(was.is_present().then_some(at));
            }
        }
        were_present.into_iter().for_each(|at| self.announce(at, false, cx));
    }

    /// It leaves an ended seat even if it finds none, since the member's join may be on its way, or its seat in a lost log.
    pub(super) fn kick(&mut self, member: &[u8], cx: &mut Context<'_>) {
        let at = self.seats.of_member(member).unwrap_or_else(|| self.seats.add(Seat::vacant(member)));
        let (index, until) = match self.seats.all()[at].state {
            State::Ended { index, until, .. } if self.seats.all()[at].number != 0 => {
                (index, until.max(self.seat_deadline(cx.now)))
            }
            _ => (self.history.head(), cx.now + VERDICT_TIME),
        };
        self.dismiss([at], End::Kicked, cx);
        self.seats.set_state(at, State::Ended { end: End::Kicked, index, until });
        self.last_seat += 1;
        self.seats.get_mut(at).claim = Claim::Kicked(self.last_seat);
    }

    /// Its mark ends the resumes of seats that were lost or forgotten. Nobody acknowledges that, so it is kept for long only
    /// where there is a sign of such seats.
    pub(super) fn close(&mut self, cx: &mut Context<'_>) {
        let has_sleepers = std::mem::take(&mut self.has_lost_seats) || self.seats.all().is_empty();
        self.dismiss(0..self.seats.all().len(), End::Closed, cx);
        let at = self.seats.of_member(CLOSE_MARK).unwrap_or_else(|| self.seats.add(Seat::vacant(CLOSE_MARK)));
        let (index, least) = (self.history.head(), self.seat_deadline(cx.now));
        let until = if has_sleepers && !self.is_group { cx.now + VERDICT_TIME } else { least };
        let until = until.max(self.seats.all()[at].state.until().unwrap_or(0));
        self.seats.set_state(at, State::Ended { end: End::Closed, index, until });
        if until > least {
            // The mark will outlast later seats, whose resumes it must not end.
            self.skip_index(cx);
        }
        self.closed_at = if self.is_group { 0 } else { self.history.head() };
    }

    /// Whether a close has come after that place, in this log or in one before it.
    pub(super) fn was_closed_since(&self, start: Start) -> bool {
        match (self.seats.of_member(CLOSE_MARK).map(|at| self.seats.all()[at].state), start) {
            (Some(State::Ended { index, .. }), Start::After(since)) => since.log != self.log || since.index <= index,
            _ => false,
        }
    }

    pub(super) fn note_told(&mut self, at: usize, now: Millis) {
        // A kick must also wait for the player's earlier device. A close has its mark for that.
        if let State::Ended { end, index, until } = self.seats.all()[at].state
            && !(end == End::Kicked && self.has_lost_seats)
        {
            self.seats.set_state(at, State::Ended { end, index, until: until.min(self.seat_deadline(now)) });
        }
    }

    /// Ends the graces that are due, and forgets the vacant seats that have had that `share` of their time.
    pub(super) fn expire(&mut self, share: Fraction, cx: &mut Context<'_>) {
        for at in 0..self.seats.all().len() {
            if matches!(self.seats.all()[at].state, State::InGrace { until } if until <= cx.now) {
                self.seats.set_state(at, State::Absent { until: self.seat_deadline(cx.now) });
                self.announce(at, false, cx);
            }
        }
        let absent = |seats: &Seats| seats.vacant() - seats.ended();
        let absent_before = absent(&self.seats);
        self.seats.forget(|seat| is_spent(seat, share, cx.now));
        self.has_lost_seats |= !self.is_group && absent(&self.seats) < absent_before;
    }

    pub(super) fn has_spent_seats(&self, share: Fraction, now: Millis) -> bool {
        let may_have = share < Fraction::ALL && !self.is_group && self.seats.vacant() > 0;
        may_have && self.seats.all().iter().any(|seat| is_spent(seat, share, now))
    }
}

/// A seat whose member knows of its end yields first.
fn is_spent(seat: &Seat, share: Fraction, now: Millis) -> bool {
    let (until, time, kept) = match seat.state {
        State::Attached(..) | State::InGrace { .. } => return false,
        State::Absent { until } => (until, PLAYER_SEAT_TIME, share.of(PLAYER_SEAT_TIME)),
        State::Ended { until, .. } if until > now + PLAYER_SEAT_TIME => {
            // Or old verdicts, which last 144 times as long, would leave absent players hardly any time.
            (until, VERDICT_TIME, share.of(PLAYER_SEAT_TIME.max(share.of(share.of(VERDICT_TIME)))))
        }
        State::Ended { until, .. } => (until, PLAYER_SEAT_TIME, share.of(share.of(PLAYER_SEAT_TIME))),
    };
    until <= now + time - kept.max(SEAT_TIME_MIN)
}
