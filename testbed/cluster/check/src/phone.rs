//! One connection of a recording phone, on any stack.

use crate::record::{self, Device, End, Kind, Manner, Message, SECOND, StreamEnd, Time, Way, now};
use bytes::{Buf, BufMut};
use moorline::StreamId;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::Sender;

pub const PERIOD: Time = SECOND / 10;
const REQUESTS_ONE_IN: u8 = 5;
const TICK_LEN: usize = 32;
static NEXT_STREAM: AtomicU32 = AtomicU32::new(0);

/// What a phone needs of its stack. No call waits.
pub trait Link {
    fn open(&mut self) -> Option<StreamId>;
    /// Returns how many bytes it took.
    fn send(&mut self, id: StreamId, data: &[u8]) -> usize;
    fn finish(&mut self, id: StreamId);
    fn reset(&mut self, id: StreamId);
    fn migrate(&mut self);
    fn close(&mut self);
}

struct Stream {
    record: record::Stream,
    unsent: Vec<u8>,
    /// Its FIN follows what is unsent.
    is_ending: bool,
}

pub struct Phone {
    record: record::Connection,
    room: u64,
    makes_requests: bool,
    streams: BTreeMap<StreamId, Stream>,
    /// Where the record has each stream that has ended, since a stop can follow a reset.
    ended: BTreeMap<StreamId, usize>,
    /// When it next does what its manner is named for.
    next_act: Time,
    reads: bool,
    has_closed: bool,
    must_leave: &'static AtomicBool,
    /// Taken when the connection ends.
    records: Option<Sender<record::Connection>>,
}

fn filler(Message(sender, number): Message) -> impl Iterator<Item = u8> {
    let mut random = fastrand::Rng::with_seed(u64::from(sender) << 32 | u64::from(number));
    std::iter::repeat_with(move || random.u8(..))
}

impl Stream {
    fn say(&mut self, filler_len: usize) {
        let message = Message(self.record.id, self.record.sent.len() as u32);
        self.record.sent.push(now());
        self.record.lens.push(10 + filler_len as u16);
        self.unsent.put_u16(8 + filler_len as u16);
        self.unsent.put_u32(message.0);
        self.unsent.put_u32(message.1);
        self.unsent.extend(filler(message).take(filler_len));
    }

    fn flush(&mut self, connection: &mut impl Link, id: StreamId) {
        if !self.unsent.is_empty() {
            self.unsent.drain(..connection.send(id, &self.unsent));
        }
        if self.unsent.is_empty() && std::mem::take(&mut self.is_ending) {
            self.record.finished = Some(now());
            connection.finish(id);
        }
    }

    /// Takes the first message, if it is whole.
    fn read(&mut self, data: &mut &[u8]) -> Option<()> {
        let (record, mut rest) = (&mut self.record, *data);
        let len = if record.kind == Kind::Tick { TICK_LEN } else { rest.try_get_u16().ok()?.into() };
        let mut body;
        (body, *data) = rest.split_at_checked(len)?;
        if matches!(record.kind, Kind::Room(_)) && record.greeted.is_none() && len == 0 {
            record.greeted = Some(now());
        } else if len < 8 {
            record.damaged += 1;
        } else {
            let message = Message(body.get_u32(), body.get_u32());
            let is_whole = match record.kind {
                Kind::Tick => body[8..].iter().copied().eq(0..TICK_LEN as u8 - 16),
                _ => body.iter().copied().eq(filler(message).take(body.len())),
            };
            record.damaged += u32::from(!is_whole);
            record.got.push((message, now()));
        }
        Some(())
    }
}

impl Phone {
    pub fn new(
        record: record::Connection,
        room: u64,
        makes_requests: bool,
        must_leave: &'static AtomicBool,
        records: Sender<record::Connection>,
    ) -> Self {
        let (streams, ended, next_act, records) = (BTreeMap::new(), BTreeMap::new(), next_act(), Some(records));
        Self {
            record,
            room,
            makes_requests,
            streams,
            ended,
            next_act,
            reads: true,
            has_closed: false,
            must_leave,
            records,
        }
    }

    fn open(&mut self, connection: &mut impl Link, kind: Kind) {
        if self.must_leave.load(Relaxed) || self.streams.values().any(|it| it.record.kind == kind) {
            return;
        }
        let Some(stream_id) = connection.open() else { return };
        let unsent = match kind {
            Kind::Room(room) if self.record.manner == Manner::GameServer => [&b"P"[..], &room.to_be_bytes()].concat(),
            Kind::Room(room) => [&b"R"[..], &room.to_be_bytes()].concat(),
            Kind::Echo => b"E".to_vec(),
            Kind::Request => b"Q".to_vec(),
            Kind::Tick => [&b"T"[..], &100_u32.to_be_bytes(), &(TICK_LEN as u16).to_be_bytes()].concat(),
        };
        let (greeted, sent, lens, finished, stopped, got, damaged, end) = Default::default();
        let (id, opened) = (NEXT_STREAM.fetch_add(1, Relaxed), now());
        let record = record::Stream { id, kind, opened, greeted, sent, lens, finished, stopped, got, damaged, end };
        self.streams
            .entry(stream_id)
            .or_insert(Stream { record, unsent, is_ending: false })
            .flush(connection, stream_id);
    }

    fn end(&mut self, id: StreamId, end: StreamEnd) {
        let Some(stream) = self.streams.remove(&id) else { return };
        self.ended.insert(id, self.record.streams.len());
        self.record.streams.push(record::Stream { end: Some((end, now())), ..stream.record });
    }

    pub fn device(&self) -> Device {
        self.record.device
    }

    pub fn establish(&mut self) {
        self.record.established = Some(now());
    }

    pub fn note_way(&mut self, way: Way) {
        if self.record.ways.last().is_none_or(|last| last.0 != way) {
            self.record.ways.push((way, now()));
        }
    }

    /// Call it once in each [`PERIOD`].
    pub fn step(&mut self, connection: &mut impl Link) {
        let (manner, must_leave, acts) = (self.record.manner, self.must_leave.load(Relaxed), now() >= self.next_act);
        if self.has_closed {
            return;
        }
        if must_leave && self.streams.is_empty() {
            return self.close(connection);
        }
        self.open(connection, Kind::Room(self.room));
        if matches!(manner, Manner::Player | Manner::Leaver | Manner::Slow) {
            self.open(connection, Kind::Echo);
            self.open(connection, Kind::Tick);
        }
        if self.makes_requests && (acts || manner != Manner::Listener && fastrand::u8(..REQUESTS_ONE_IN) == 0) {
            self.open(connection, Kind::Request);
        }
        self.reads = must_leave || manner != Manner::Slow || self.reads != acts;
        for (&id, stream) in &mut self.streams {
            if stream.record.finished.is_some() || !stream.unsent.is_empty() {
                continue;
            }
            let is_request = stream.record.kind == Kind::Request;
            let (count, len_max) = match manner {
                _ if is_request => (1 - stream.record.sent.len(), 3000),
                _ if must_leave || stream.record.kind == Kind::Tick => (0, 0),
                Manner::Listener | Manner::Witness => (0, 0),
                Manner::Flooder if acts => (40, 8000),
                Manner::Closer | Manner::Leaver if acts => (5, 200),
                _ => (1, 200),
            };
            (0..count).for_each(|_| stream.say(fastrand::usize(..len_max)));
            stream.is_ending |=
                must_leave || is_request || acts && matches!(manner, Manner::Leaver | Manner::GameServer);
            stream.flush(connection, id);
        }
        if acts {
            self.next_act = next_act();
            if manner == Manner::Player && matches!(self.device(), Device::Udp | Device::Session | Device::Quinn) {
                connection.migrate();
            }
            if manner == Manner::Closer && self.streams.values().all(|it| it.unsent.is_empty()) {
                self.close(connection);
            }
        }
    }

    fn close(&mut self, connection: &mut impl Link) {
        self.has_closed = true;
        connection.close();
    }

    /// The streams of which it may have left bytes untaken.
    pub fn slowly_read(&self) -> impl Iterator<Item = StreamId> {
        self.streams.keys().copied().filter(|_| self.record.manner == Manner::Slow)
    }

    pub fn flush(&mut self, connection: &mut impl Link, id: StreamId) {
        self.streams.get_mut(&id).into_iter().for_each(|stream| stream.flush(connection, id));
    }

    /// Returns how many bytes it took.
    pub fn read(&mut self, id: StreamId, data: &[u8], fin: bool) -> usize {
        let Some(stream) = self.streams.get_mut(&id).filter(|_| self.reads) else { return 0 };
        let mut rest = data;
        while stream.read(&mut rest).is_some() {}
        if fin {
            stream.record.damaged += u32::from(!std::mem::take(&mut rest).is_empty());
            self.end(id, StreamEnd::Fin);
        }
        data.len() - rest.len()
    }

    pub fn hear_reset(&mut self, connection: &mut impl Link, id: StreamId, code: u64) {
        connection.reset(id);
        self.end(id, StreamEnd::Reset(code));
        self.open(connection, Kind::Room(self.room));
    }

    pub fn hear_stop(&mut self, id: StreamId, code: u64) {
        let open = self.streams.get_mut(&id).map(|it| &mut it.record);
        if let Some(stream) = open.or_else(|| self.record.streams.get_mut(*self.ended.get(&id)?)) {
            stream.stopped = Some((code, now()));
        }
    }

    pub fn hear_end(&mut self, end: End) {
        self.record.streams.extend(std::mem::take(&mut self.streams).into_values().map(|it| it.record));
        if let Some(records) = self.records.take() {
            _ = records.send(record::Connection { end, ended: now(), ..self.record.clone() });
        }
    }
}

fn next_act() -> Time {
    now() + fastrand::u64(..3 * SECOND)
}
