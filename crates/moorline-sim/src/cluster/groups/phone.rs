//! A phone that joins rooms, talks, pauses its reading, and leaves in every way.

use super::message::{CODE_LOST, GREETING, first_in, message, put};
use super::record::{Ending, Journal, Record};
use crate::world::{HostId, MS};
use moorline_core::{ConnectionError, Direction, Handler, Instant, ReadError, SendError, StreamId, Turn};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::collections::BTreeMap;

const BURST: usize = 8;
const SLOW_READ: usize = 8000;

#[derive(Default)]
struct Stay {
    party: usize,
    unsent: Vec<u8>,
    unparsed: Vec<u8>,
    is_leaving: bool,
}

pub(super) struct Phone {
    journal: Journal,
    host: HostId,
    stays: BTreeMap<StreamId, Stay>,
    deaf_until: Instant,
}

impl Stay {
    fn flush(&mut self, turn: &mut Turn<'_>, stream: StreamId, record: &mut Record) {
        let taken = turn.send(stream, &self.unsent).unwrap_or(0);
        self.unsent.drain(..taken);
        if self.is_leaving && self.unsent.is_empty() && turn.finish(stream).is_ok() {
            record.parties[self.party].finished_at = Some(record.moment());
        }
    }

    fn talk(&mut self, record: &mut Record) {
        let is_burst = record.rng.random_bool(record.plan.bursts);
        for _ in 0..if is_burst { BURST } else { 1 } {
            let (len, party) =
                (record.rng.random_range(0..if is_burst { 25_000 } else { 200 }), &mut record.parties[self.party]);
            self.unsent.extend(message((self.party, party.sent), len));
            party.sent += 1;
        }
    }
}

impl Phone {
    pub fn new(journal: Journal, host: HostId) -> Self {
        Self { journal, host, stays: BTreeMap::new(), deaf_until: Instant::default() }
    }

    fn end(&mut self, stream: StreamId, ending: Ending) {
        self.stays.remove(&stream).into_iter().for_each(|stay| self.journal.open().note_ending(stay.party, ending));
    }
}

impl Handler for Phone {
    fn is_paused(&self, _: StreamId) -> bool {
        true
    }

    fn on_established(&mut self, turn: &mut Turn<'_>) {
        self.on_timer(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let record = &mut *self.journal.open();
        turn.set_timer(Some(turn.now() + record.rng.random_range(MS..80 * MS)));
        self.stays.keys().for_each(|&stream| turn.offer_again(stream));
        if record.plan.is_quiet {
            return;
        }
        if self.stays.len() < record.plan.streams
            && let Some(&room) = record.plan.rooms.choose(&mut record.rng)
            && let Some(stream) = turn.open_stream(Direction::Bidirectional)
        {
            let party = record.add_party(room, Some(self.host));
            let stay = Stay { party, unsent: put([party, room as usize]), ..Stay::default() };
            self.stays.entry(stream).or_insert(stay).flush(turn, stream, record);
        }
        let idle = self.stays.iter_mut().filter(|(_, stay)| stay.unsent.is_empty() && !stay.is_leaving);
        let Some((&stream, stay)) = idle.choose(&mut record.rng) else { return };
        stay.talk(record);
        let leaves = record.rng.random_bool(record.plan.churn).then(|| record.rng.random_range(0..20));
        stay.is_leaving = matches!(leaves, Some(0..12));
        stay.flush(turn, stream, record);
        match leaves {
            Some(12..15) => turn.reset(stream, 9),
            Some(15) => turn.close(0, ""),
            Some(16..) => self.deaf_until = turn.now() + record.rng.random_range(0..700 * MS),
            _ => {}
        }
        record.phone(self.host).is_closed |= turn.is_closing();
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.stays.get_mut(&stream).into_iter().for_each(|stay| stay.flush(turn, stream, &mut self.journal.open()));
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let Some(stay) = self.stays.get_mut(&stream) else { return data.len() };
        if turn.now() < self.deaf_until && !data.is_empty() {
            return 0;
        }
        let is_slow = self.journal.open().plan.slow_reader == Some(self.host);
        let (data, fin) = if is_slow && data.len() > SLOW_READ { (&data[..SLOW_READ], false) } else { (data, fin) };
        self.deaf_until = turn.now() + if is_slow { 20 * MS } else { 0 };
        stay.unparsed.extend_from_slice(data);
        let (mut record, mut rest) = (self.journal.open(), &stay.unparsed[..]);
        let mut is_right = true;
        if record.parties[stay.party].greeted_at.is_none()
            && let Some(greeting) = rest.split_off(..GREETING.len())
        {
            (is_right, record.parties[stay.party].greeted_at) = (greeting == GREETING, Some(record.moment()));
        }
        while let Some((id, len, has_its_content)) = first_in(rest) {
            (rest, is_right) = (&rest[len..], is_right && has_its_content);
            record.note_heard(stay.party, id);
        }
        if !is_right || fin && !(rest.is_empty() && record.parties[stay.party].greeted_at.is_some()) {
            record.violate("group content", format!("{} has had wrong bytes", stay.party));
        }
        drop(record);
        stay.unparsed = rest.to_vec();
        if fin {
            self.end(stream, Ending::Fin);
        }
        data.len()
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        if error == ReadError::Reset(CODE_LOST) && self.journal.open().plan.ignores_loss {
            return self.journal.open().note_ending(self.stays[&stream].party, Ending::Lost);
        }
        turn.reset(stream, 0);
        self.end(stream, if error == ReadError::Reset(CODE_LOST) { Ending::Lost } else { Ending::Other });
    }

    fn on_send_ended(&mut self, _: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        if let Some(stay) = self.stays.get(&stream) {
            self.journal.open().parties[stay.party].is_stopped = outcome == Err(SendError::Stopped(CODE_LOST));
            outcome.into_iter().for_each(|()| self.journal.open().note_delivered(stay.party));
        }
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        Vec::from_iter(self.stays.keys().copied()).into_iter().for_each(|stream| self.end(stream, Ending::Other));
        self.journal.open().phone(self.host).end = Some(error.clone());
    }
}
