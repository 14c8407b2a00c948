//! One connection of a recording phone. It is a handler, so that it can also be a browser's session.

use crate::record::{self, End, Kind, Manner, Message, SECOND, StreamEnd, Time, now};
use bytes::{Buf, BufMut};
use moorline::{ConnectionError, Direction, Handler, ReadError, StreamId, Turn};
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::Sender;

const PERIOD: Time = SECOND / 10;
const TICK_LEN: usize = 32;
static NEXT_STREAM: AtomicU32 = AtomicU32::new(0);

struct Stream {
    record: record::Stream,
    unsent: Vec<u8>,
}

pub struct Phone {
    record: record::Connection,
    room: u64,
    streams: BTreeMap<StreamId, Stream>,
    /// When it next does what its manner is named for.
    next_act: Time,
    reads: bool,
    must_leave: &'static AtomicBool,
    records: Sender<record::Connection>,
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

    fn flush(&mut self, connection: &mut Turn<'_>, id: StreamId) {
        if !self.unsent.is_empty() {
            self.unsent.drain(..connection.send(id, &self.unsent).unwrap_or(0));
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
                Kind::Room(_) | Kind::Echo => body.iter().copied().eq(filler(message).take(body.len())),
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
        must_leave: &'static AtomicBool,
        records: Sender<record::Connection>,
    ) -> Self {
        Self { record, room, streams: BTreeMap::new(), next_act: next_act(), reads: true, must_leave, records }
    }

    fn open(&mut self, connection: &mut Turn<'_>, kind: Kind) {
        if self.must_leave.load(Relaxed) || self.streams.values().any(|it| it.record.kind == kind) {
            return;
        }
        let Some(stream_id) = connection.open_stream(Direction::Bidirectional) else { return };
        let unsent = match kind {
            Kind::Room(room) => [&b"R"[..], &room.to_be_bytes()].concat(),
            Kind::Echo => b"E".to_vec(),
            Kind::Tick => [&b"T"[..], &100_u32.to_be_bytes(), &(TICK_LEN as u16).to_be_bytes()].concat(),
        };
        let (greeted, sent, lens, finished, got, damaged, end) = Default::default();
        let (id, opened) = (NEXT_STREAM.fetch_add(1, Relaxed), now());
        let record = record::Stream { id, kind, opened, greeted, sent, lens, finished, got, damaged, end };
        self.streams.entry(stream_id).or_insert(Stream { record, unsent }).flush(connection, stream_id);
    }

    fn end(&mut self, id: StreamId, end: StreamEnd) {
        let ended = self.streams.remove(&id).map(|it| record::Stream { end: Some((end, now())), ..it.record });
        self.record.streams.extend(ended);
    }
}

/// In the same /16.
pub fn address_near(other: Ipv4Addr) -> IpAddr {
    Ipv4Addr::from_bits(other.to_bits() & !0xffff | fastrand::u32(1..0xffff)).into()
}

fn next_act() -> Time {
    now() + fastrand::u64(..3 * SECOND)
}

impl Handler for Phone {
    fn on_established(&mut self, connection: &mut Turn<'_>) {
        self.record.established = Some(now());
        // Each stands for a device of its own, so a busy worker must not slow it for the others' sake.
        connection.set_allowance(Some(u16::MAX));
        self.on_timer(connection);
    }

    fn on_timer(&mut self, connection: &mut Turn<'_>) {
        let (manner, must_leave, acts) = (self.record.manner, self.must_leave.load(Relaxed), now() >= self.next_act);
        if must_leave && self.streams.is_empty() {
            return connection.close(0, "");
        }
        self.open(connection, Kind::Room(self.room));
        if matches!(manner, Manner::Player | Manner::Leaver | Manner::Slow) {
            self.open(connection, Kind::Echo);
            self.open(connection, Kind::Tick);
        }
        self.reads = must_leave || manner != Manner::Slow || self.reads != acts;
        for (&id, stream) in &mut self.streams {
            if manner == Manner::Slow {
                connection.resume_reading(id);
            }
            if stream.record.finished.is_some() || !stream.unsent.is_empty() {
                continue;
            }
            let (count, len_max) = match manner {
                _ if must_leave || stream.record.kind == Kind::Tick => (0, 0),
                Manner::Listener | Manner::Witness => (0, 0),
                Manner::Flooder if acts => (40, 8000),
                Manner::Closer | Manner::Leaver if acts => (5, 200),
                _ => (1, 200),
            };
            (0..count).for_each(|_| stream.say(fastrand::usize(..len_max)));
            stream.flush(connection, id);
            if (must_leave || acts && manner == Manner::Leaver) && stream.unsent.is_empty() {
                stream.record.finished = Some(now());
                _ = connection.finish(id);
            }
        }
        if acts {
            self.next_act = next_act();
            if let (Manner::Player, Some(IpAddr::V4(last))) = (manner, connection.route().local) {
                connection.migrate(Some(address_near(last)));
            }
            if manner == Manner::Closer && self.streams.values().all(|it| it.unsent.is_empty()) {
                return connection.close(0, "");
            }
        }
        connection.set_timer(Some(connection.now() + PERIOD));
    }

    fn on_writable(&mut self, connection: &mut Turn<'_>, id: StreamId) {
        self.streams.get_mut(&id).into_iter().for_each(|stream| stream.flush(connection, id));
    }

    fn on_data(&mut self, _: &mut Turn<'_>, id: StreamId, data: &[u8], fin: bool) -> usize {
        let Some(stream) = self.streams.get_mut(&id).filter(|_| self.reads) else { return 0 };
        let mut rest = data;
        while stream.read(&mut rest).is_some() {}
        if fin {
            stream.record.damaged += u32::from(!std::mem::take(&mut rest).is_empty());
            self.end(id, StreamEnd::Fin);
        }
        data.len() - rest.len()
    }

    fn on_read_failed(&mut self, connection: &mut Turn<'_>, id: StreamId, error: ReadError) {
        connection.reset(id, 0);
        self.end(id, StreamEnd::Reset(if let ReadError::Reset(code) = error { code } else { u64::MAX }));
        self.open(connection, Kind::Room(self.room));
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.record.streams.extend(std::mem::take(&mut self.streams).into_values().map(|it| it.record));
        let end = match error {
            ConnectionError::Closed { delivered: true } => End::Delivered,
            ConnectionError::Closed { delivered: false } => End::Undelivered,
            ConnectionError::PeerClosed { code: 0, .. } => End::Drained,
            ConnectionError::Reset => End::Reset,
            ConnectionError::TimedOut => End::TimedOut,
            ConnectionError::EndpointStopped => End::Stalled,
            other => End::Other(other.to_string()),
        };
        _ = self.records.send(record::Connection { end, ended: now(), ..self.record.clone() });
    }
}
