//! A close that the peer must hear on a stream, before the CONNECTION_CLOSE.
//!
//! The connection has ended for its application, like any other. Only what the closing state repeats is different.

use super::Lifecycle;
use crate::connection::recovery::FrameSink;
use crate::snapshot::saved;
use crate::wire::Frame;
use crate::{Instant, Micros, SECOND, StreamId};

/// How long the peer has to answer. Later copies have the CONNECTION_CLOSE too.
const PATIENCE: Micros = SECOND;

/// All of a stream that the peer may lack, up to its end.
pub(in crate::connection) struct Farewell {
    stream: StreamId,
    offset: u64,
    data: Vec<u8>,
    leaves_at: Instant,
    /// The endpoint is going away, and cannot wait until the CONNECTION_CLOSE may follow.
    pub(super) is_last_word: bool,
}

impl Farewell {
    pub fn new(leaves_at: Instant, stream: StreamId, offset: u64, data: Vec<u8>) -> Self {
        Self { stream, offset, data, leaves_at, is_last_word: false }
    }

    /// The closing state lasts `until` then.
    pub(super) fn goes_alone(&self, now: Instant, until: Instant) -> bool {
        now < self.leaves_at + PATIENCE && (now < until || self.is_last_word)
    }

    /// Returns whether it fitted.
    pub(super) fn write(&self, sink: &mut FrameSink<'_>) -> bool {
        Frame::Stream { stream: self.stream, offset: self.offset, data: &self.data, fin: true }.write(&mut sink.writer)
    }
}

impl Lifecycle {
    pub fn bid_farewell(&mut self, farewell: Farewell) {
        if let Some(ended) = self.ended_mut() {
            ended.farewell = Some(farewell);
        }
        self.repeat_farewell();
    }

    /// Has it sent until it is answered, if there is one.
    pub(super) fn repeat_farewell(&mut self) {
        if self.ended().is_some_and(|ended| ended.farewell.is_some()) {
            self.repeat_close_unasked(PATIENCE);
            self.repeat_close();
        }
    }

    /// The peer has ended its half of a stream. If that answers the farewell, the CONNECTION_CLOSE follows after the closing
    /// period. Chromium answers before it has told the page, and would report a lost connection if it came at once.
    pub fn on_stream_ended(&mut self, stream: StreamId, closing_period: Micros, now: Instant) {
        if let Some(ended) = self.ended_mut()
            && ended.farewell.as_ref().is_some_and(|farewell| farewell.stream == stream)
        {
            ended.until = ended.until.min(now + closing_period);
        }
    }
}

saved!(Farewell => Farewell<'a> { stream, offset, data, leaves_at } afresh { is_last_word: false });
