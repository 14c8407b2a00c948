//! Streams' events for the handler. A stream is freed after its last event.

use super::counts::Ours;
use super::table::Interest;
use super::{Assembler, DIRECTIONS, Stream, Streams};
use crate::{Direction, ReadError, SendError, StreamId};

/// Something that the handler must hear of.
pub(crate) enum StreamEvent {
    /// Bytes to offer, and whether they are the last. Report back through [`Streams::end_read`].
    Readable(StreamId, Option<Assembler>, bool),
    ReadFailed(StreamId, ReadError),
    SendEnded(StreamId, Result<(), SendError>),
    Available(Direction),
}

impl Streams {
    #[inline(always)]
    pub fn has_events(&self) -> bool {
        self.table.any(Interest::Event) || self.ours.iter().any(Ours::has_event)
    }

    /// The next event for the handler. Streams that are over are freed on the way.
    pub fn next_event(&mut self) -> Option<StreamEvent> {
        while let Some(position) = { self.table.filed_under(Interest::Event, 0).next() } {
            let event = self.update_at(position, |Stream { id, send, receive, .. }| {
                let readable = receive.begin_read().map(|(bytes, fin)| StreamEvent::Readable(*id, bytes, fin));
                readable
                    .or_else(|| Some(StreamEvent::ReadFailed(*id, receive.take_failure()?)))
                    .or_else(|| Some(StreamEvent::SendEnded(*id, send.take_outcome()?)))
            });
            if event.is_some() {
                return event;
            }
            self.free(position);
        }
        DIRECTIONS.into_iter().find(|&direction| self.ours[direction as usize].take_event()).map(StreamEvent::Available)
    }

    fn free(&mut self, position: usize) {
        let id = self.table.streams()[position].id;
        self.read_elsewhere += self.table.streams()[position].receive.consumed();
        self.table.remove(position);
        if id.initiator() == self.side {
            self.ours[id.direction() as usize].on_freed();
        } else {
            self.theirs[id.direction() as usize].on_freed();
        }
    }

    pub fn after_direct_read(&mut self, id: StreamId, offered: &[u8], taken: usize, fin: bool) {
        if let Some(position) = self.fetch(id) {
            self.update_receive(position, |receive| receive.after_direct_read(offered, taken, fin));
        }
    }

    pub fn end_read(&mut self, id: StreamId, assembler: Option<Assembler>, taken: usize, ended: bool) {
        self.update(id, |stream| stream.receive.end_read(assembler, taken, ended));
    }
}
