//! What each command does to a room, but for those that begin and end seats.

use super::history::{Kind, Record};
use super::seats::{Monologue, State};
use super::{Command, End, Entry, Event, Lag, Ledger, Turn, encode};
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
            Command::Post(_) if !self.has_members() => {}
            Command::Post(message) => self.publish(source, None, Record::new(Kind::Message, message), cx),
            Command::Join(join) => self.join(source, &join, false, cx),
            Command::Deny(join) => self.join(source, &join, true, cx),
            Command::Detach(turn) => self.seats.of_turn(source, turn).into_iter().for_each(|at| self.detach(at, cx)),
            Command::Leave(turn) => match self.seats.of_turn(source, turn) {
                Some(at) => self.dismiss([at], End::Left, cx),
                None => cx.end((source, turn), End::Fenced),
            },
            Command::Kick(member) => self.kick(member, cx),
            Command::Close => self.close(cx),
            Command::Keep(turn, stay) => self.keep(self.seat_of(&stay), (source, turn), cx),
            Command::Told(stay) => self.seat_of(&stay).into_iter().for_each(|at| self.note_told(at, cx.now)),
            Command::Hold(instance) => self.holds.note_hold(instance, source, cx.now),
            Command::Lag(lag) => self.note_lag(source, lag, cx),
            Command::Mark | Command::Gone(_) | Command::Tick | Command::Forget(_) => {}
        }
        if self.lags.holds_up(source) {
            cx.tell([source], &Event::Full);
        }
    }

    /// A room of players whose seats have all ended only waits to tell them so. A raw member may be between two seats.
    pub(super) fn has_members(&self) -> bool {
        self.is_group || self.seats.ended() < self.seats.all().len()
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
        (seat.count, seat.said_at) = (number, Some(cx.now));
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
            self.present.set(member, is_present);
            let (kind, entry) =
                if is_present { (Kind::Joined, Entry::Joined(member)) } else { (Kind::Left, Entry::Left(member)) };
            let index = self.history.push(cx.now, Record::new(kind, member), cx.history_len_max);
            cx.tell(self.seats.readers(), &Event::Entry { index, author: None, entry });
        }
    }

    /// An entry that means nothing, so that positions from before it can be told from later ones.
    pub(super) fn skip_index(&mut self, cx: &mut Context<'_>) {
        let index = self.history.push(cx.now, Record::new(Kind::Left, &[]), cx.history_len_max);
        cx.tell(self.seats.readers(), &Event::Entry { index, author: None, entry: Entry::Left(&[]) });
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
}
