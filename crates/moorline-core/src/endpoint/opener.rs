//! Opening streams from another thread, with no round trip to the connection's owner.

use super::{BareWriter, Operation};
use crate::connection::Blueprint;
use crate::wire::PREFIX_LEN;
use crate::{ConnectionRef, Direction, Framing, Side, StreamId, StreamWriter, Turn};

/// Opens a connection's streams from any thread. Get it from [`Turn::opener`].
///
/// It names each stream itself, within the peer's limit as of the last [`Self::update`]. The handler then hears of the
/// stream by [`on_stream_opened`](crate::Handler::on_stream_opened).
#[derive(Debug)]
pub struct StreamOpener {
    connection: ConnectionRef,
    blueprint: Blueprint,
    dropped_code: u64,
    framing: Option<&'static Framing>,
    next: [u64; 2],
    available: [u32; 2],
    /// The connection has been told that somebody waits for the present limit to rise.
    is_waiting: [bool; 2],
    /// The peer has been asked to raise the present limit.
    has_asked: [bool; 2],
    side: Side,
}

impl StreamOpener {
    pub(super) fn new(turn: &Turn<'_>, blueprint: Blueprint, next: [u64; 2]) -> Self {
        let (connection, dropped_code, side) = (turn.handle(), turn.config().dropped_code, turn.side());
        Self {
            connection,
            blueprint,
            dropped_code,
            framing: turn.config().framing,
            next,
            available: [0; 2],
            is_waiting: [false; 2],
            has_asked: [false; 2],
            side,
        }
    }

    /// Takes note of the peer's limits, in a turn of its connection. Returns whether more streams can now be opened.
    pub fn update(&mut self, turn: &Turn<'_>) -> bool {
        let mut has_more = false;
        for (index, limit) in turn.stream_limits().into_iter().enumerate() {
            let available = limit.saturating_sub(self.next[index]) as u32;
            if available > std::mem::replace(&mut self.available[index], available) {
                (has_more, self.is_waiting[index], self.has_asked[index]) = (true, false, false);
            }
        }
        has_more
    }

    /// How many streams can be opened now.
    pub fn available(&self, direction: Direction) -> usize {
        self.available[direction as usize] as usize
    }

    /// Opens a stream, which the peer learns of with its first frame. `None` if none is available, or if the connection
    /// has ended.
    pub fn open(&mut self, direction: Direction) -> Option<StreamWriter> {
        self.open_bare(direction).map(|bare| StreamWriter::new(self.connection.clone(), bare, self.dropped_code))
    }

    #[doc(hidden)]
    pub fn open_bare(&mut self, direction: Direction) -> Option<BareWriter> {
        let index = direction as usize;
        let available = self.available[index].checked_sub(1)?;
        let (stream, (link, hold)) =
            (StreamId::new(self.side, direction, self.next[index]), self.blueprint.link(direction));
        // A post alone would hold the first send up until the worker had seen it.
        let reserved = self.framing.map(|_| link.reserve(PREFIX_LEN as u64));
        reserved.inspect(|reserved| link.count_post(PREFIX_LEN as u64 - reserved));
        self.connection.push(Operation::Open(stream, hold, reserved.unwrap_or(0) as usize)).ok()?;
        (self.next[index], self.available[index]) = (self.next[index] + 1, available);
        Some(BareWriter::new(stream, link))
    }

    /// Opens a stream for the handler, in a turn of the connection. `None` if the peer allows no more, or if one that was
    /// named here has yet to be [announced](crate::Handler::on_stream_opened).
    #[doc(hidden)]
    pub fn open_for_handler(&mut self, turn: &mut Turn<'_>, direction: Direction) -> Option<StreamId> {
        let index = direction as usize;
        if turn.stream_limits()[index] <= self.next[index] {
            self.ask_once(direction);
            return None;
        }
        let stream = turn.connection.streams.open_beside_opener(direction, self.next[index])?;
        (self.next[index], self.available[index]) = (self.next[index] + 1, self.available[index].saturating_sub(1));
        turn.post_prefix(stream);
        Some(stream)
    }

    /// If none is available, tells the peer so, once for each limit.
    pub fn ask_once(&mut self, direction: Direction) {
        if self.available(direction) == 0 && !std::mem::replace(&mut self.has_asked[direction as usize], true) {
            _ = self.connection.push(Operation::AskForStreams(direction));
        }
    }

    /// Says whether anybody wants a stream. While none is available, the peer is then told so again and
    /// again, which keeps the connection from idling out (RFC 9000 4.6).
    pub fn set_wanted(&mut self, direction: Direction, is_wanted: bool) {
        let is_waiting = is_wanted && self.available(direction) == 0;
        if std::mem::replace(&mut self.is_waiting[direction as usize], is_waiting) != is_waiting {
            _ = self.connection.push(Operation::AwaitStreams(direction, is_waiting));
        }
    }
}
