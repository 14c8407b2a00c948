//! The two ends of a member's connection. Its one stream begins with the member's number.

use super::record::{Shared, message, messages};
use super::scene::Role;
use crate::check::{Violation, demand};
use moorline_core::{ConnectionError, Direction, Full, Handler, Member, ReadError, SendError, StreamId, Turn};
use std::any::Any;

const GROUP: u64 = 1;
const STREAM: StreamId = StreamId(0);

/// The gateway's end, which relays as the manual says.
pub(super) struct Relay {
    pub record: Shared,
    pub seat: Option<usize>,
    pub member: Option<Member>,
}

impl Handler for Relay {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let Some((seat, member)) = self.seat.zip(self.member.as_ref()) else {
            let Some(&seat) = data.first() else { return 0 };
            self.record.lock().announce(&turn.group(GROUP));
            (self.seat, self.member) = (Some(seat.into()), turn.join(stream, &turn.group(GROUP)).ok());
            self.record.lock().on_joined(seat.into(), turn.handle());
            return 1 + self.on_data(turn, stream, &data[1..], fin);
        };
        let (whole, record) = (&data[..messages(data).map(<[u8]>::len).sum()], &mut *self.record.lock());
        if member.publish(whole) == Err(Full) {
            record.seats[seat].refused_for.get_or_insert_default();
            record.reach("a full group");
            return 0;
        }
        record.seats[seat].refused_for = None;
        messages(whole).for_each(|message| record.judge(|record| record.on_published(seat, message)));
        if fin {
            record.on_left(seat);
            self.member.take().into_iter().for_each(Member::finish);
        }
        whole.len()
    }

    /// It is dismissed.
    fn on_message(&mut self, turn: &mut Turn<'_>, _: Box<dyn Any + Send>) {
        let (Some(seat), record) = (self.seat, &mut *self.record.lock()) else { return };
        record.announce(&turn.group(GROUP));
        record.on_left(seat);
        // What it had yet to publish goes with the stop below.
        record.seats[seat].refused_for = None;
        turn.close(0, "");
        self.member.take_if(|_| seat % 2 == 0);
        turn.stop(STREAM, 0);
    }

    fn on_send_ended(&mut self, turn: &mut Turn<'_>, _: StreamId, outcome: Result<(), SendError>) {
        if let (Some(seat), Err(SendError::Overflow)) = (self.seat, outcome) {
            self.record.lock().judge(|record| record.on_overflow(seat, turn.now()));
        }
    }

    fn on_read_failed(&mut self, _: &mut Turn<'_>, _: StreamId, error: ReadError) {
        let detail = format!("the messages of member {:?} ended with {error:?}", self.seat);
        self.record.lock().judge(|_| Err(Violation { rule: "P5 needless end", detail }));
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        let (Some(seat), record) = (self.seat, &mut *self.record.lock()) else { return };
        (record.seats[seat].refused_for, record.seats[seat].is_out) = (None, true);
        if *error == (ConnectionError::Closed { delivered: true }) {
            record.seats[seat].is_dismissed_with_all = true;
            record.reach("judged: a close of a member's connection");
        }
    }
}

/// What the run has a phone do.
pub(super) enum Act {
    /// A message of this length, unless much is waiting already.
    Say(usize),
    Read(bool),
    Leave,
}

pub(super) struct Phone {
    record: Shared,
    seat: usize,
    unsent: Vec<u8>,
    /// The start of a message. Leaving it unread would leave the window to depend on the messages' lengths.
    partial: Vec<u8>,
    is_leaving: bool,
}

impl Phone {
    pub fn new(record: Shared, seat: usize) -> Self {
        Self { record, seat, unsent: vec![seat as u8], partial: Vec::new(), is_leaving: false }
    }
}

impl Handler for Phone {
    fn is_paused(&self, _: StreamId) -> bool {
        true
    }

    fn on_established(&mut self, turn: &mut Turn<'_>) {
        turn.open_stream(Direction::Bidirectional);
        self.on_writable(turn, STREAM);
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let Ok(taken) = turn.send(stream, &self.unsent) else { return };
        self.unsent.drain(..taken);
        if self.is_leaving && self.unsent.is_empty() {
            _ = turn.finish(stream);
        }
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, act: Box<dyn Any + Send>) {
        match *act.downcast().expect("the run sends only acts") {
            Act::Say(_) if self.is_leaving || self.unsent.len() > 32 << 10 => {}
            Act::Say(len) => {
                let said = &mut self.record.lock().seats[self.seat].said;
                self.unsent.extend(message(self.seat, *said, len));
                *said += 1;
            }
            Act::Read(is_reading) => {
                self.record.lock().seats[self.seat].is_reading = is_reading;
                turn.offer_again(STREAM);
            }
            Act::Leave => self.is_leaving = true,
        }
        self.on_writable(turn, STREAM);
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        let record = &mut *self.record.lock();
        if !record.seats[self.seat].is_reading && !data.is_empty() {
            return 0;
        }
        self.partial.extend_from_slice(data);
        let read = |message: &&[u8]| record.judge(|record| record.on_read(self.seat, message));
        let whole: usize = messages(&self.partial).inspect(read).map(<[u8]>::len).sum();
        self.partial.drain(..whole);
        record.seats[self.seat].has_fin |= fin;
        data.len()
    }

    /// It goes on sending.
    fn on_read_failed(&mut self, _: &mut Turn<'_>, _: StreamId, _: ReadError) {}

    fn on_send_ended(&mut self, turn: &mut Turn<'_>, _: StreamId, outcome: Result<(), SendError>) {
        let seat = &mut self.record.lock().seats[self.seat];
        seat.is_confirmed = outcome.is_ok() && seat.role != Role::Dismissed;
        if seat.role == Role::Parting {
            // If its close is lost, it is one more member that has stopped.
            seat.is_reading = false;
            turn.close(0, "");
        }
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.record.lock().judge(|record| {
            let seat = &mut record.seats[self.seat];
            seat.is_cut = true;
            demand!(matches!(seat.role, Role::Parting | Role::Dismissed), "P5 needless end", "{}: {error}", self.seat);
            Ok(())
        });
    }
}
