//! One phone's streams, served on its connection's worker.

use super::Recipient;
use super::gathering::Gathering;
use super::long_message::{Budget, LongMessage};
use super::rooms::{Room, Rooms};
use super::ticker::Ticker;
use crate::harbor::{self, Header, HeaderError};
use moorline::{Bytes, ConnectionRef, Handler, ReadError, SendError, StreamId, Turn};
use smallvec::SmallVec;
use std::sync::Arc;

/// Below the default of 0, which the other kinds of stream keep.
const DOWNLOAD_PRIORITY: i8 = -1;
/// The code that ends one half of a stream whose other half the phone gave up.
const CODE_ABANDONED: u64 = 0;

/// What all phones share.
pub struct Shared {
    pub rooms: Rooms,
    pub ticker: Ticker,
    pub long_messages: Arc<Budget>,
}

pub struct Phone {
    /// The streams whose header has been read. A phone has about 8, so a search beats a map, and a
    /// request that arrives whole, with its FIN, never gets an entry.
    streams: SmallVec<[(StreamId, Role); 8]>,
    long_messages: Vec<LongMessage>,
    gathering: Gathering,
    connection: ConnectionRef,
    shared: Arc<Shared>,
}

enum Role {
    Echo,
    Room(Arc<Room>),
    Tick,
    /// `phase` is where the next byte stands in the pattern.
    Download {
        left: u64,
        phase: u8,
        phone_is_done: bool,
    },
}

impl Phone {
    pub fn new(connection: ConnectionRef, shared: Arc<Shared>) -> Self {
        Self {
            streams: SmallVec::new(),
            long_messages: Vec::new(),
            gathering: Gathering::default(),
            connection,
            shared,
        }
    }

    fn find(&self, stream: StreamId) -> Option<usize> {
        self.streams.iter().position(|(id, _)| *id == stream)
    }

    fn recipient(&self, stream: StreamId) -> Recipient {
        Recipient { connection: self.connection.clone(), stream }
    }

    /// Reads a new stream's header, and then whatever follows it.
    fn begin(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let (header, body) = match Header::parse(data) {
            Ok(parsed) => parsed,
            Err(HeaderError::Incomplete) if !fin => return 0,
            Err(_) => {
                self.abandon(connection, stream, harbor::CODE_BAD_HEADER);
                return data.len();
            }
        };
        let header_len = data.len() - body.len();
        let role = match header {
            Header::Echo => {
                let (taken, is_over) = echo(connection, stream, body, fin);
                if !is_over {
                    self.streams.push((stream, Role::Echo));
                }
                return header_len + taken;
            }
            Header::Room { room } => {
                // Relays come through the queue, so none can get ahead of this. A stream that
                // refuses it is reported to `on_send_ended`.
                let _ = connection.post(stream, harbor::JOINED);
                Role::Room(self.shared.rooms.join(room, self.recipient(stream)))
            }
            Header::Tick { period_ms, size } => {
                self.shared.ticker.start(self.recipient(stream), period_ms, size);
                Role::Tick
            }
            Header::Download { length } => {
                connection.set_priority(stream, DOWNLOAD_PRIORITY);
                Role::Download { left: length, phase: 0, phone_is_done: false }
            }
        };
        self.streams.push((stream, role));
        if let Header::Download { length } = header {
            if length == 0 {
                let _ = connection.finish(stream);
            }
            self.on_writable(connection, stream);
        }
        header_len + self.on_data(connection, stream, body, fin)
    }

    /// Relays the whole messages in `data`. Returns how many bytes it took, or `None` if there is
    /// no memory in which to gather a long one.
    fn relay(&mut self, connection: &mut Turn<'_>, index: usize, data: &[u8]) -> Option<usize> {
        let (stream, Role::Room(room)) = &self.streams[index] else { return Some(0) };
        let mut rest = data;
        if let Some(place) = self.long_messages.iter().position(|message| message.stream() == *stream) {
            if !self.long_messages[place].gather(&mut rest) {
                return Some(data.len());
            }
            room.relay(&self.connection, *stream, self.long_messages.swap_remove(place).into_bytes());
        }
        let (whole, partial) = rest.split_at(harbor::whole_messages_len(rest));
        if !whole.is_empty() {
            room.relay(&self.connection, *stream, Bytes::copy_from_slice(whole));
            self.gathering.on_message(connection, *stream, room);
        }
        // The start of a message stays unread with the transport, unless the rest would then
        // never be given the credit to arrive.
        match harbor::framed_len(partial).filter(|&size| size > connection.config().stream_window as usize / 2) {
            Some(size) => {
                self.long_messages.push(LongMessage::start(&self.shared.long_messages, *stream, size, partial)?)
            }
            None => return Some(data.len() - partial.len()),
        }
        Some(data.len())
    }

    /// Forgets a stream. With `finish`, its FIN follows every message and record sent to it so far.
    fn forget(&mut self, index: usize, finish: bool) {
        let (stream, role) = self.streams.swap_remove(index);
        match role {
            Role::Room(room) => {
                self.long_messages.retain(|message| message.stream() != stream);
                self.shared.rooms.leave(&room, &self.recipient(stream));
                if finish {
                    let _ = self.connection.finish(stream);
                }
            }
            Role::Tick => self.shared.ticker.stop(self.recipient(stream), finish),
            Role::Echo | Role::Download { .. } => {}
        }
    }

    /// Ends both halves of a stream with an error.
    fn abandon(&mut self, connection: &mut Turn<'_>, stream: StreamId, code: u64) {
        connection.reset(stream, code);
        connection.stop(stream, code);
        if let Some(index) = self.find(stream) {
            self.forget(index, false);
        }
    }

    /// The phone will send no more on a stream. A download goes on regardless.
    fn on_phone_done(&mut self, index: usize) {
        match &mut self.streams[index].1 {
            Role::Download { left: 1.., phone_is_done, .. } => *phone_is_done = true,
            _ => self.forget(index, true),
        }
    }
}

/// Returns how many bytes went back, and whether the stream is over. The rest stays unread, which
/// slows the phone, and is offered again once the stream is writable.
fn echo(connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> (usize, bool) {
    let taken = match connection.send(stream, data) {
        Ok(taken) => taken,
        // In a drain, a stop or reset would take with it the echoes that were already accepted.
        Err(SendError::Connection(_)) => return (0, false),
        Err(_) => {
            connection.stop(stream, CODE_ABANDONED);
            return (data.len(), true);
        }
    };
    let is_over = fin && taken == data.len();
    if is_over {
        let _ = connection.finish(stream);
    }
    (taken, is_over)
}

impl Handler for Phone {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let Some(index) = self.find(stream) else { return self.begin(connection, stream, data, fin) };
        match self.streams[index].1 {
            Role::Echo => {
                let (taken, is_over) = echo(connection, stream, data, fin);
                if is_over {
                    self.forget(index, false);
                }
                return taken;
            }
            Role::Room(_) => match self.relay(connection, index, data) {
                Some(taken) if !fin => return taken,
                Some(_) => self.on_phone_done(index),
                None => self.abandon(connection, stream, harbor::CODE_TOO_SLOW),
            },
            Role::Tick | Role::Download { .. } if fin => self.on_phone_done(index),
            Role::Tick | Role::Download { .. } => {}
        }
        data.len()
    }

    fn on_writable(&mut self, connection: &mut Turn<'_>, stream: StreamId) {
        let Some(index) = self.find(stream) else { return };
        let Role::Download { left: left @ 1.., phase, phone_is_done } = &mut self.streams[index].1 else { return };
        while *left > 0 {
            let wanted = usize::try_from(*left).unwrap_or(usize::MAX);
            let mut run = Bytes::from_static(harbor::pattern(u64::from(*phase), wanted));
            let Ok(taken) = connection.send_bytes(stream, &mut run) else { return };
            *left -= taken as u64;
            *phase = ((usize::from(*phase) + taken) % harbor::PATTERN_PERIOD) as u8;
            if !run.is_empty() {
                return;
            }
        }
        let _ = connection.finish(stream);
        if *phone_is_done {
            self.forget(index, false);
        }
    }

    fn on_read_failed(&mut self, connection: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        match (self.find(stream), error) {
            (_, ReadError::Overflow) => self.abandon(connection, stream, harbor::CODE_TOO_SLOW),
            (Some(index), _) if matches!(self.streams[index].1, Role::Download { .. }) => self.on_phone_done(index),
            _ => self.abandon(connection, stream, CODE_ABANDONED),
        }
    }

    fn on_send_ended(&mut self, connection: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        match outcome {
            Ok(()) | Err(SendError::Connection(_)) => {}
            Err(SendError::Overflow) => self.abandon(connection, stream, harbor::CODE_TOO_SLOW),
            Err(_) => self.abandon(connection, stream, CODE_ABANDONED),
        }
    }
}

/// Here and not in `on_closed`, so that even a panic leaves no seat or tick behind.
impl Drop for Phone {
    fn drop(&mut self) {
        while !self.streams.is_empty() {
            self.forget(0, false);
        }
    }
}

const _: () = assert!(size_of::<Phone>() <= 320, "a phone with 8 streams should fit five cache lines");
