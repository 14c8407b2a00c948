//! A gateway's handler that relays its phone's messages and keeps asking to move, and a game server beside it.

use super::message::{CODE_LOST, GREETING, first_in, message, put, take};
use super::record::{Journal, Record};
use crate::world::{HostId, MS};
use moorline_core::{
    ConnectionError, Endpoint, Handler, Member, Publisher, ReadError, SendError, Service, StreamId, Turn,
};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

#[derive(Clone)]
pub(super) struct Gateway {
    pub journal: Journal,
    pub host: HostId,
    pub process: u64,
}

impl Gateway {
    fn serve(&self, turn: &mut Turn<'_>, members: BTreeMap<StreamId, (usize, Member)>) -> Box<Relay> {
        let phone = HostId::owning(turn.route().remote.ip()).expect("it is a phone");
        self.journal.open().phone(phone).holder = Some(self.host);
        self.journal.open().note_hosts(phone, [Some(self.host), None]);
        Box::new(Relay { gateway: self.clone(), phone, members, closed_for: None, is_held: true })
    }
}

impl Service for Gateway {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        turn.set_timer(Some(turn.now()));
        self.serve(turn, BTreeMap::new())
    }

    fn restore_unanswered(&self) -> Option<moorline_core::Restore<'_>> {
        Some(Box::new(|turn, saved| self.restore(turn, saved)))
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let ((&source, mut saved), mut record) = (saved.split_first()?, self.journal.open());
        let share = record.plan.refusals;
        if source != self.host.0 && record.rng.random_bool(share) {
            return None;
        }
        let mut members = BTreeMap::new();
        while let Some([stream, party]) = take(&mut saved) {
            let stream = StreamId(stream as u64);
            members.insert(stream, (party, turn.rejoin(stream, record.parties[party].room)));
            record.reach(if source == self.host.0 { "a member came back after a refusal" } else { "a member moved" });
        }
        drop(record);
        Some(self.serve(turn, members))
    }
}

struct Relay {
    gateway: Gateway,
    phone: HostId,
    /// Each with its party.
    members: BTreeMap<StreamId, (usize, Member)>,
    /// The stream whose member left just before this end closed, until it has ended.
    closed_for: Option<StreamId>,
    is_held: bool,
}

impl Relay {
    fn join(&mut self, turn: &mut Turn<'_>, stream: StreamId, [party, room]: [usize; 2]) {
        let group = turn.cluster_group(room as u64);
        let member = turn.join_with(stream, &group, GREETING).unwrap_or_else(|_| turn.join_to_publish(stream, &group));
        self.members.insert(stream, (party, member));
    }

    fn abandon(&mut self, turn: &mut Turn<'_>, stream: StreamId, code: u64) {
        turn.reset(stream, code);
        turn.stop(stream, code);
        self.members.remove(&stream);
    }

    fn let_go(&mut self) {
        if std::mem::take(&mut self.is_held) {
            self.gateway.journal.open().phone(self.phone).holder = None;
        }
    }
}

impl Handler for Relay {
    /// It reserves the window that any message needs.
    fn is_paused(&self, _: StreamId) -> bool {
        true
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        if self.gateway.journal.open().is_killing {
            return 0;
        }
        let mut rest = data;
        if !self.members.contains_key(&stream) {
            let Some(header) = take(&mut rest) else { return 0 };
            self.join(turn, stream, header);
        }
        let ((party, member), mut record) = (&self.members[&stream], self.gateway.journal.open());
        if record.plan.is_holding && !turn.is_closing() {
            member.await_rest(if record.plan.holds_as_partial { rest.len() } else { 0 });
            return data.len() - rest.len();
        }
        while let Some((_, len, _)) = first_in(rest) {
            if member.publish(&rest[..len]).is_err() {
                record.reach("a member was full");
                return data.len() - rest.len();
            }
            record.note_accepted(*party, self.gateway.process);
            rest = &rest[len..];
        }
        member.await_rest(rest.len());
        turn.reserve_window(stream, 32 << 10);
        if fin && let Some((_, member)) = self.members.remove(&stream) {
            turn.leave(member);
            if !turn.is_closing() && record.rng.random_ratio(1, 12) {
                (self.closed_for, record.phone(self.phone).is_closed) = (Some(stream), true);
                turn.close(0, "");
            }
        }
        data.len() - rest.len()
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        if error == ReadError::GroupLost {
            return self.on_send_ended(turn, stream, Err(SendError::GroupLost));
        }
        self.abandon(turn, stream, 0);
    }

    fn on_send_ended(&mut self, turn: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        self.closed_for.take_if(|it| *it == stream && !matches!(outcome, Err(SendError::Connection(_))));
        match outcome {
            Ok(()) | Err(SendError::Connection(_)) => {}
            Err(SendError::GroupLost) if self.gateway.journal.open().plan.ignores_loss => {}
            Err(SendError::GroupLost) => {
                let party = self.members.get(&stream).map(|(party, _)| *party);
                party.into_iter().for_each(|party| self.gateway.journal.open().parties[party].is_lost = true);
                self.abandon(turn, stream, CODE_LOST);
            }
            Err(_) => self.abandon(turn, stream, 0),
        }
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let record = &mut *self.gateway.journal.open();
        turn.set_timer(Some(turn.now() + record.rng.random_range(MS..600 * MS)));
        if let Some(&target) = record.plan.targets.choose(&mut record.rng) {
            turn.move_to_gateway(target);
            record.note_hosts(self.phone, [Some(self.gateway.host), Some(HostId(target as u8))]);
        }
        if record.rng.random_ratio(1, 5) {
            turn.move_to(record.rng.random_range(0..4));
        }
    }

    fn moves_unread(&self) -> bool {
        true
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.gateway.host.0);
        out.extend(self.members.iter().flat_map(|(stream, (party, _))| put([stream.0 as usize, *party])));
        true
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        if let (Some(stream), ConnectionError::Closed { delivered: true, .. }) = (self.closed_for, error) {
            self.gateway
                .journal
                .open()
                .violate("group FIN", format!("{:?}'s close passed {stream:?}'s FIN", self.phone));
        }
        self.let_go();
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.let_go();
    }
}

/// Publishes from another thread, with no connection.
#[derive(Default)]
pub(super) struct GameServer {
    /// By room: its publisher while it needs one, its party, and how many of its messages have had their outcome.
    rooms: BTreeMap<u64, (Option<Publisher>, usize, usize)>,
}

impl GameServer {
    pub fn publish(&mut self, endpoint: &Endpoint, process: u64, record: &mut Record) {
        let Some(&room) = record.plan.rooms.choose(&mut record.rng) else { return };
        let new = || (None, record.add_party(room, None), 0);
        let (publisher, party, _) = self.rooms.entry(room).or_insert_with(new);
        let publisher = publisher.get_or_insert_with(|| endpoint.cluster_group(room).publisher());
        let (count, len) = if record.rng.random_bool(record.plan.bursts) { (6, 20_000) } else { (1, 40) };
        for _ in 0..count {
            match publisher.publish(&message((*party, record.parties[*party].accepted.len()), len)) {
                Ok(()) => record.note_accepted(*party, process),
                Err(_) => record.reach("a game server was full"),
            }
        }
    }

    /// After a shutdown every outcome must be an error, which is a loss only if a message awaited it.
    pub fn note_outcomes(&mut self, endpoint: &Endpoint, record: &mut Record) {
        for (publisher, party, settled) in self.rooms.values_mut() {
            let unsettled = &mut record.parties[*party].accepted[*settled..];
            let context = &mut Context::from_waker(Waker::noop());
            if let Some(Poll::Ready(outcome)) = publisher.as_mut().map(|it| it.poll_confirmed(context)) {
                publisher.take_if(|_| record.rng.random_ratio(1, 20) || record.plan.is_quiet);
                unsettled.iter_mut().for_each(|message| message.is_confirmed = outcome.is_ok());
                *settled += unsettled.len();
                let is_lost = outcome.is_err() && !(endpoint.is_shut_down() && unsettled.is_empty());
                record.parties[*party].is_lost |= is_lost;
                if endpoint.is_shut_down() && outcome.is_ok() {
                    record.violate("group confirmation", format!("{party} has had a confirmation after a shutdown"));
                }
            }
        }
    }
}
