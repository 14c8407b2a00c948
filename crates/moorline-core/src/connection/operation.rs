//! What other threads can ask of a connection, through its queue (Rule 1).

use super::handshake::{Parcel, TlsStep};
use super::lifecycle::Phase;
use super::streams::Source;
use super::{Connection, Context};
use crate::endpoint::{Cost, Queued};
use crate::keys::IdContents;
use crate::wire::{ResetToken, VARINT_MAX};
use crate::{ConnectionError, Incoming, Metric, Route, SendError, StreamId, TransportError, Turn};
use bytes::Bytes;
use std::any::Any;

type Job = Box<dyn FnOnce(&mut Turn<'_>) + Send>;

pub(crate) enum Operation {
    /// Bytes for which the writer has reserved allowance.
    Send {
        stream: StreamId,
        data: Bytes,
    },
    Post {
        stream: StreamId,
        data: Bytes,
    },
    /// Stands in for a post that the queue had no room for.
    Overflow(StreamId),
    Finish(StreamId),
    AwaitRoom(StreamId),
    ReturnCredit(StreamId, usize),
    Datagram(Bytes),
    Run(Job),
    Message(Box<dyn Any + Send>),
    /// A datagram that reached another partition.
    Packet(Box<(Parcel, Option<IdContents>)>),
    /// The tail of a datagram that may be a stateless reset.
    Reset(Box<(ResetToken, Route)>),
    Tls(Box<Result<TlsStep, TransportError>>),
}

impl Queued for Operation {
    fn cost(&self) -> Cost {
        match self {
            Self::Post { data, .. } => Cost::Posted(data.len() + size_of::<Self>()),
            Self::Datagram(data) => Cost::Droppable(data.len() + size_of::<Self>()),
            Self::Packet(packet) => Cost::Packet(packet.0.bytes.len() + size_of::<(Parcel, Self)>()),
            Self::Reset(_) => Cost::Packet(2 * size_of::<Self>()),
            _ => Cost::Free,
        }
    }
}

impl Connection {
    pub fn apply(&mut self, cx: &mut Context, operation: Operation) {
        match operation {
            Operation::Packet(packet) => {
                let (Parcel { mut bytes, route, ecn }, id) = *packet;
                self.receive(cx, &mut Incoming { bytes: &mut bytes, route, ecn }, id);
            }
            Operation::Reset(reset) => self.check_for_reset(cx, Some(reset.0), reset.1),
            // Whoever queued the rest hears of the connection's end instead.
            _ if self.has_ended() => self.forgo(&operation),
            Operation::Send { stream, data } => self.streams.send_reserved(stream, &Source::Shared(&data)),
            // A stream that refuses a post has failed, which its handler or writer is told.
            Operation::Post { stream, data } => {
                self.streams.has_discarded |= self.post(cx, stream, &Source::Shared(&data)).is_err()
            }
            Operation::Overflow(stream) => {
                self.streams.has_discarded = true;
                self.overflow(cx, stream);
            }
            Operation::Finish(stream) => _ = self.finish(stream),
            Operation::AwaitRoom(stream) => self.streams.await_room(stream),
            Operation::ReturnCredit(stream, len) => self.streams.return_credit(stream, len),
            Operation::Datagram(data) => _ = self.queue_datagram(data),
            Operation::Run(job) => _ = self.guarded(cx, |connection, cx| job(&mut Turn::new(connection, cx))),
            Operation::Message(message) => _ = self.call(cx, |handler, turn| handler.on_message(turn, message)),
            Operation::Tls(result) => self.on_pool_result(cx, *result),
        }
    }

    /// An operation came too late. If it held data, the close can no longer claim that all was delivered.
    pub(super) fn forgo(&mut self, operation: &Operation) {
        if let (Operation::Post { .. } | Operation::Overflow(_) | Operation::Finish(_), Phase::Ended(ending)) =
            (operation, &mut self.phase)
            && let ConnectionError::Closed { delivered } = &mut ending.error
        {
            *delivered = false;
        }
    }

    /// Checks that the connection takes data. If it does not, its close can no longer claim delivery.
    fn check_takes_data(&mut self) -> Result<(), SendError> {
        self.streams.has_discarded |= !self.is_open();
        self.check_open()
    }

    pub(super) fn post(&mut self, cx: &Context, stream: StreamId, source: &Source<'_>) -> Result<(), SendError> {
        self.check_takes_data()?;
        if self.streams.post(stream, source, self.room(), self.config.backlog_max.into())? {
            return Ok(());
        }
        self.overflow(cx, stream);
        Err(SendError::Overflow)
    }

    /// Refused once a close has begun, as a FIN after a refused post would pass off a part as the whole.
    pub(super) fn finish(&mut self, stream: StreamId) -> Result<(), SendError> {
        self.check_takes_data()?;
        self.streams.finish(stream)
    }

    /// Ignored once a close has begun, which must deliver what was accepted. A writer is often dropped just then.
    pub(super) fn reset(&mut self, stream: StreamId, code: u64) {
        if self.is_open() {
            self.streams.reset(stream, code.min(VARINT_MAX), SendError::Reset(code));
        }
    }

    fn overflow(&mut self, cx: &Context, stream: StreamId) {
        let was_live = self.streams.reset(stream, self.config.overflow_code, SendError::Overflow);
        cx.metrics.add(Metric::StreamOverflows, was_live.into());
    }
}
