//! What each command does to a room, but for a join.

use super::history::{Kind, Record};
use super::seats::{Monologue, State};
use super::{Command, End, Entry, Event, GROUP_SEAT_TIME, Lag, Ledger, PLAYER_SEAT_TIME, Turn, encode};
use crate::{Effects, Millis, Source};

/// What a room is lent for one command.
pub(super) struct Context<'a> {
    pub now: Millis,
    pub history_len_max: usize,
    pub effects: &'a mut Effects,
}

impl Context<'_> {
    pub fn tell(&mut self, readers: impl IntoIterator<Item = Source>, event: &Event<'_>) {
        self.effects.tell(readers, |out| encode(event, out));
    }

    pub fn end(&mut self, (source, turn): (Source, Turn), end: End) {
        self.tell([source], &Event::Ended(turn, end));
    }
}

impl Ledger {
    pub(super) fn obey(&mut self, source: Source, command: Command<'_>, cx: &mut Context<'_>) {
        self.lags.forget_lapsed(cx.now);
        match command {
            Command::Say { turn, number, lifetime_ms, message } => {
                let kind = if lifetime_ms == 0 { Kind::Message } else { Kind::Brief };
                self.say((source, turn), number, Record { lifetime_ms, ..Record::new(kind, message) }, cx);
            }
            Command::Refuse { turn, number } => self.say((source, turn), number, Record::new(Kind::Refused, &[]), cx),
            Command::Post(message) => self.publish(source, None, Record::new(Kind::Message, message), cx),
            Command::Join(join) => self.join(source, &join, cx),
            Command::Detach(turn) => self.seats.of_turn(source, turn).into_iter().for_each(|at| self.detach(at, cx)),
            Command::Leave(turn) => match self.seats.of_turn(source, turn) {
                Some(at) => self.dismiss([at], End::Left, cx),
                None => cx.end((source, turn), End::Fenced),
            },
            Command::Kick(member) => self.dismiss(self.seats.of_member(member), End::Kicked, cx),
            Command::Close => self.dismiss(0..self.seats.all().len(), End::Closed, cx),
            Command::Hold(instance) => self.holds.note_hold(instance, source, cx.now),
            Command::Lag(lag) => self.note_lag(source, lag, cx),
            Command::Mark | Command::Gone(_) | Command::Tick => {}
        }
        if self.lags.holds_up(source) {
            cx.tell([source], &Event::Full);
        }
    }

    /// Who gets an item must follow from the log alone, so the others are asked whatever they have said.
    fn note_lag(&mut self, source: Source, lag: Lag, cx: &mut Context<'_>) {
        self.lags.note(source, lag, cx.now);
        if lag != Lag::default() {
            let others = || self.seats.readers().filter(|&other| other != source);
            cx.tell(others(), &Event::LagAsked);
            self.lags.least(others()).into_iter().for_each(|least| cx.tell([source], &Event::LeastLag(least)));
        }
    }

    fn say(&mut self, (source, turn): (Source, Turn), number: u64, record: Record<'_>, cx: &mut Context<'_>) {
        let Some(at) = self.seats.of_turn(source, turn) else { return cx.end((source, turn), End::Fenced) };
        let seat = self.seats.get_mut(at);
        if number <= seat.count {
            return cx.tell([source], &Event::Repeat(turn));
        }
        if number > seat.count + 1 {
            // One is missing. A new join tells the member where to go on from.
            self.detach(at, cx);
            return cx.end((source, turn), End::Fenced);
        }
        seat.count = number;
        if record.kind == Kind::Refused {
            seat.last_refused = number;
        }
        let (Monologue { after, last }, head) = (seat.monologue, self.history.head());
        seat.monologue = Monologue { after: if last == head { after } else { head }, last: head + 1 };
        let record = Record { author: seat.number, ..record };
        self.publish(source, Some(turn), record, cx);
    }

    /// The source still has the message's bytes, so its item leaves them out.
    fn publish(&mut self, source: Source, author: Option<Turn>, record: Record<'_>, cx: &mut Context<'_>) {
        let index = self.history.push(cx.now, record, cx.history_len_max);
        self.lags.add(record.bytes.len());
        let entry = |bytes| if record.kind == Kind::Refused { Entry::Refused } else { Entry::Message(bytes) };
        let others = self.seats.readers().filter(|&reader| reader != source);
        cx.tell(others, &Event::Entry { index, author: None, entry: entry(record.bytes) });
        cx.tell(self.seats.readers().find(|&it| it == source), &Event::Entry { index, author, entry: entry(&[]) });
    }

    /// Tells the room that a seat has come or gone, if it takes part in presence.
    pub(super) fn announce(&mut self, at: usize, is_present: bool, cx: &mut Context<'_>) {
        let seat = &self.seats.all()[at];
        if seat.is_announced {
            let member = &seat.member[..];
            _ = if is_present { self.present.insert(member.into()) } else { self.present.remove(member) };
            let (kind, entry) =
                if is_present { (Kind::Joined, Entry::Joined(member)) } else { (Kind::Left, Entry::Left(member)) };
            let index = self.history.push(cx.now, Record::new(kind, member), cx.history_len_max);
            cx.tell(self.seats.readers(), &Event::Entry { index, author: None, entry });
        }
    }

    pub(super) fn detach(&mut self, at: usize, cx: &Context<'_>) {
        let until = cx.now + Millis::from(self.seats.all()[at].grace_ms);
        self.seats.set_state(at, State::InGrace { until });
    }

    /// The gateway may be alive after all, so it is told.
    pub(super) fn detach_all(&mut self, gone: Source, cx: &mut Context<'_>) {
        let mut ends = Vec::new();
        for at in 0..self.seats.all().len() {
            if let Some((_, turn)) = self.seats.all()[at].state.turn().filter(|turn| turn.0 == gone) {
                self.detach(at, cx);
                encode(&Event::Ended(turn, End::Fenced), &mut ends);
            }
        }
        cx.effects.tell((!ends.is_empty()).then_some(gone), |out| out.extend_from_slice(&ends));
    }

    fn seat_deadline(&self, now: Millis) -> Millis {
        now + if self.is_group { GROUP_SEAT_TIME } else { PLAYER_SEAT_TIME }
    }

    /// All end at one position, so that none of them hears the others leave.
    fn dismiss(&mut self, seats: impl IntoIterator<Item = usize>, end: End, cx: &mut Context<'_>) {
        let ended = State::Ended { end, index: self.history.head(), until: self.seat_deadline(cx.now) };
        let mut were_present = Vec::new();
        for at in seats {
            if !matches!(self.seats.all()[at].state, State::Ended { .. }) {
                let was = self.seats.set_state(at, ended);
                was.turn().into_iter().for_each(|turn| cx.end(turn, end));
                were_present.extend(was.is_present().then_some(at));
            }
        }
        were_present.into_iter().for_each(|at| self.announce(at, false, cx));
    }

    /// Ends the graces that are due, and forgets old seats.
    pub(super) fn expire(&mut self, cx: &mut Context<'_>) {
        for at in 0..self.seats.all().len() {
            if matches!(self.seats.all()[at].state, State::InGrace { until } if until <= cx.now) {
                self.seats.set_state(at, State::Absent { until: self.seat_deadline(cx.now) });
                self.announce(at, false, cx);
            }
        }
        self.seats.forget_due(cx.now);
    }
}
