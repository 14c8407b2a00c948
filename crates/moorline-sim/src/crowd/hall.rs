//! One large group, whose members leave and join again while lines are published faster than they can be fanned out.

use super::record::{MESSAGE_LEN, Record, Shared};
use crate::check::{Verdict, Violation, demand};
use moorline_core::{ConnectionError, Direction, Group, Handler, Instant, Member, ReadError, StreamId, Turn};
use std::ops::Range;

pub(super) const GROUP: u64 = 1;

fn line(number: u64) -> [u8; MESSAGE_LEN] {
    [number, !number, number, !number].map(u64::to_be_bytes).as_flattened().try_into().expect("four words")
}

/// Publishes the next line, unless the group is full.
pub(super) fn publish(group: &Group, record: &mut Record) {
    record.lines += u64::from(group.publish(&line(record.lines)).is_ok());
}

/// The numbers of the lines that a member has yet to get. The range is open while it is in the group.
pub(super) type Owed = Range<u64>;

/// The gateway's side of a member. A new stream joins, and its FIN leaves.
pub(super) struct HallMember {
    pub record: Shared,
    pub number: usize,
    pub member: Option<Member>,
}

impl Handler for HallMember {
    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.member = turn.join(stream, &turn.group(GROUP)).ok();
        let record = &mut *self.record.lock();
        record.phones[self.number].lines_owed = record.lines..u64::MAX;
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        if let Some(member) = self.member.take_if(|_| fin) {
            let record = &mut *self.record.lock();
            record.phones[self.number].lines_owed.end = record.lines;
            member.finish();
        }
        data.len()
    }
}

/// The phone's side. Its timer makes it leave.
pub(super) struct Listener {
    pub record: Shared,
    pub number: usize,
    pub stream: Option<StreamId>,
}

impl Listener {
    fn join(&mut self, turn: &mut Turn<'_>) {
        self.stream = turn.open_stream(Direction::Bidirectional);
        self.stream.into_iter().for_each(|stream| _ = turn.post(stream, b"join"));
    }

    fn read(&self, now: Instant, lines: &[[u8; MESSAGE_LEN]], has_ended: bool, record: &mut Record) -> Verdict {
        let (phone, number) = (&mut record.phones[self.number], self.number);
        for got in lines {
            demand!(phone.lines_owed.next().map(line) == Some(*got), "P1 order", "member {number} got a wrong line");
            phone.waiting_since = None;
        }
        phone.waiting_since = phone
            .waiting_since
            .or(Some(now))
            .filter(|_| phone.lines_owed.start < phone.lines_owed.end.min(record.lines));
        demand!(
            !has_ended || phone.lines_owed.is_empty(),
            "P1 false end",
            "member {number} never got lines {:?}",
            phone.lines_owed
        );
        *record.reached.entry("judged: a member's FIN").or_default() += u64::from(has_ended);
        Ok(())
    }

    fn fail(&self, error: &dyn std::fmt::Display) {
        let detail = format!("member {}: {error}", self.number);
        self.record.lock().report(Err(Violation { rule: "P5 needless end", detail }));
    }
}

impl Handler for Listener {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.join(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        self.stream.into_iter().for_each(|stream| _ = turn.finish(stream));
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        let (lines, _) = data.as_chunks();
        let mut record = self.record.lock();
        let verdict = self.read(turn.now(), lines, fin, &mut record);
        record.report(verdict);
        drop(record);
        if fin {
            self.join(turn);
        }
        lines.len() * MESSAGE_LEN
    }

    fn on_read_failed(&mut self, _: &mut Turn<'_>, _: StreamId, error: ReadError) {
        self.fail(&error);
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.fail(error);
    }
}
