//! Phones that check every byte of an echo, and a gateway's handler that checks them too and keeps asking to move.

use super::record::{Holder, Journal};

use crate::Violation;
use crate::check::{End, is_stream_content, stream_bytes};
use crate::world::{HostId, MS};
use moorline_core::{Admission, ConnectionError, Direction, Handler, Member, Restore, Service, Side, StreamId, Turn};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::any::Any;
use std::net::SocketAddr;

const STREAMS: usize = 3;
/// The most that a phone has sent on a stream and not had back.
const UNECHOED_MAX: u64 = 150_000;

fn sender(phone: HostId) -> End {
    End { dial: phone.0.into(), side: Side::Client }
}

fn index_of(stream: StreamId) -> usize {
    stream.0 as usize / 4
}

fn ballast(len: usize) -> impl Iterator<Item = u8> {
    (0..len).map(|at| (at % 251) as u8)
}

fn set_timer(turn: &mut Turn<'_>, journal: &Journal) {
    let wait = journal.open().rng.random_range(MS..200 * MS);
    turn.set_timer(Some(turn.now() + wait));
}

pub(super) struct Phone {
    pub journal: Journal,
    pub host: HostId,
    pub streams: Vec<(StreamId, u64, u64)>,
}

impl Handler for Phone {
    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.streams.extend((0..STREAMS).filter_map(|_| Some((turn.open_stream(Direction::Bidirectional)?, 0, 0))));
        self.journal.open().phone(self.host).is_established = true;
        set_timer(turn, &self.journal);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        set_timer(turn, &self.journal);
        let mut record = self.journal.open();
        if record.plan.is_quiet {
            return;
        }
        let (stream, sent, echoed) = &mut self.streams[record.rng.random_range(0..STREAMS)];
        let len = if record.rng.random_ratio(1, 60) { 30_000 } else { record.rng.random_range(1..300) };
        if *sent - *echoed < UNECHOED_MAX {
            let taken = turn.send(*stream, stream_bytes(sender(self.host), *stream, *sent, len)).unwrap_or(0) as u64;
            *sent += taken;
            record.phone(self.host).unechoed += taken;
        }
        match record.rng.random_range(0..100) {
            0 => turn.update_keys(),
            1 if record.plan.phones_roam => turn.migrate(Some(self.host.ip(record.rng.random_range(1..99), 1))),
            _ => {}
        }
    }

    fn on_data(&mut self, _: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let ((_, sent, echoed), mut record) = (&mut self.streams[index_of(stream)], self.journal.open());
        if *echoed + data.len() as u64 > *sent || !is_stream_content(sender(self.host), stream, *echoed, data) {
            record.violate("P1 content", format!("{:?} was echoed wrong bytes at {echoed}", self.host));
        } else {
            *echoed += data.len() as u64;
            record.phone(self.host).unechoed -= data.len() as u64;
        }
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.journal.open().phone(self.host).end = Some(error.clone());
    }
}

pub(super) struct Gateway {
    pub journal: Journal,
    pub host: HostId,
}

impl Gateway {
    fn serve(&self, turn: &mut Turn<'_>, [messages, read @ ..]: [u64; STREAMS + 1]) -> Box<dyn Handler> {
        let (phone, mut record) =
            (HostId::owning(turn.route().remote.ip()).expect("it is a phone"), self.journal.open());
        let holder = Holder { host: self.host, connection: turn.handle() };
        let known = record.phone(phone);
        let (displaced, accepted) = (known.holder.replace(holder), known.messages);
        known.on_new_holder(self.host);
        let sent_by = known.sent_by.take().filter(|&source| source != self.host);
        if displaced.is_some() {
            known.doubt = Some(Violation { rule: "one holder", detail: format!("two gateways serve {phone:?}") });
        } else if accepted != messages {
            let detail = format!("{phone:?} has had {messages} of the {accepted} calls accepted");
            known.doubt = Some(Violation { rule: "queued calls", detail });
        }
        Box::new(Served {
            journal: self.journal.clone(),
            host: self.host,
            phone,
            read,
            messages,
            is_held: true,
            unread: [0; STREAMS],
            displaced: (displaced, sent_by),
            member: None,
        })
    }
}

impl Service for Gateway {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        set_timer(turn, &self.journal);
        self.serve(turn, Default::default())
    }

    fn admit(&self, _: SocketAddr, _: bool) -> Admission {
        match &self.journal.open().plan {
            plan if plan.closed.contains(&self.host) => Admission::Refuse,
            plan if plan.retries => Admission::Retry,
            _ => Admission::Accept,
        }
    }

    fn is_overloaded(&self) -> bool {
        self.journal.open().plan.overloaded.contains(&self.host)
    }

    fn restore_unanswered(&self) -> Option<Restore<'_>> {
        if self.journal.open().plan.allows_no_doubt {
            return None;
        }
        Some(Box::new(|turn, saved| {
            self.journal.open().told_of_doubt += 1;
            self.restore(turn, saved)
        }))
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let (&source, saved) = saved.split_first()?;
        let mut record = self.journal.open();
        let rest = &saved[8 * (STREAMS + 1)..];
        if !ballast(rest.len()).eq(rest.iter().copied()) {
            record.violate("P1 content", format!("{:?} was given a damaged record", self.host));
        }
        let share = record.plan.refusals;
        if source != self.host.0 && record.rng.random_bool(share) {
            return None;
        }
        record.reach(if source == self.host.0 { "restored after a refusal" } else { "adopted" });
        drop(record);
        Some(self.serve(turn, std::array::from_fn(|index| u64::from_be_bytes(saved.as_chunks().0[index]))))
    }
}

struct Served {
    journal: Journal,
    host: HostId,
    phone: HostId,
    read: [u64; STREAMS],
    messages: u64,
    is_held: bool,
    unread: [u64; STREAMS],
    /// The holder and the sender that the record had before this was restored.
    displaced: (Option<Holder>, Option<HostId>),
    member: Option<Member>,
}

impl Served {
    fn let_go(&mut self) {
        if std::mem::take(&mut self.is_held) {
            self.journal.open().phone(self.phone).holder = None;
        }
    }
}

impl Handler for Served {
    fn is_paused(&self, _: StreamId) -> bool {
        true
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        let read = &mut self.read[index_of(stream)];
        if !is_stream_content(sender(self.phone), stream, *read, data) {
            self.journal.open().violate("P1 content", format!("wrong bytes from {:?} at {read}", self.phone));
        }
        let mut record = self.journal.open();
        let share = record.plan.unread;
        let is_left = record.rng.random_bool(share);
        drop(record);
        let taken = if is_left { 0 } else { turn.send(stream, data).unwrap_or(0) };
        self.unread[index_of(stream)] = (data.len() - taken) as u64;
        *read += taken as u64;
        taken
    }

    fn on_message(&mut self, _: &mut Turn<'_>, _: Box<dyn Any + Send>) {
        self.messages += 1;
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        set_timer(turn, &self.journal);
        for index in (0..STREAMS).filter(|&index| self.unread[index] > 0) {
            turn.offer_again(StreamId(4 * index as u64));
        }
        let record = &mut *self.journal.open();
        if let Some(&target) = record.plan.targets.choose(&mut record.rng) {
            turn.move_to_gateway(target);
        }
        match record.rng.random_range(0..100) {
            0 => turn.update_keys(),
            1..5 => turn.move_to(record.rng.random_range(0..4)),
            _ => {}
        }
        if record.plan.joins && self.member.is_none() {
            let (stream, group) =
                (turn.open_stream(Direction::Unidirectional).expect("it is the first"), turn.local_group(1));
            self.member = turn.join(stream, &group).ok();
        }
        let rtt_min = turn.stats().rtt_min.as_micros() as u64;
        if (1..2 * super::network::ONE_WAY).contains(&rtt_min) {
            record.violate("RTT sample", format!("{:?} has a round trip of {rtt_min} µs", self.phone));
        }
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.host.0);
        out.extend([self.messages].iter().chain(&self.read).flat_map(|number| number.to_be_bytes()));
        let mut record = self.journal.open();
        out.extend(ballast(record.plan.ballast));
        let share = record.plan.not_yet;
        !record.rng.random_bool(share)
    }

    fn moves_unread(&self) -> bool {
        self.journal.open().plan.moves_unread
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.let_go();
        if *error == ConnectionError::MoveUnanswered {
            let mut record = self.journal.open();
            let phone = record.phone(self.phone);
            (phone.holder, phone.sent_by) = std::mem::take(&mut self.displaced);
            (phone.doubt, phone.given_back) = (None, Some(self.unread.iter().sum()));
        }
    }
}

impl Drop for Served {
    fn drop(&mut self) {
        if self.is_held {
            let mut record = self.journal.open();
            record.phone(self.phone).sent_by = Some(self.host);
            if self.unread != [0; STREAMS] && !record.plan.moves_unread {
                record.violate("confirmed data", format!("{:?} was moved with unread bytes", self.phone));
            }
        }
        self.let_go();
    }
}
