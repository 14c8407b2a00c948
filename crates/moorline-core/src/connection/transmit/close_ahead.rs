//! The one 1-RTT packet that a server sends before its handshake has finished: a close with the application's code.

use super::{Draft, RESETTABLE_SIZE};
use crate::Ecn;
use crate::connection::lifecycle::Phase;
use crate::connection::recovery::FrameSink;
use crate::connection::{Connection, Context};
use crate::wire::{self, ConnectionId, Level, TAG_LEN, Writer};

impl Connection {
    /// It has a datagram to itself, since a short header's packet can only come last in one (RFC 9000 12.2).
    #[cold]
    pub(super) fn build_close_ahead(&mut self, cx: &mut Context, id: &ConnectionId, datagram: &mut [u8]) -> usize {
        let (number, end) = (self.space.sent.take_number(), datagram.len() - TAG_LEN);
        let mut header = Writer::new(&mut datagram[..end]);
        let number_offset = wire::write_short_header(&mut header, id, number, wire::packet_number_len(number, None));
        let start = header.position();
        let mut sink = FrameSink::new(&mut datagram[start..end]);
        if let Phase::Ended(ending) = &self.phase {
            ending.farewell.iter().for_each(|farewell| farewell.write(Level::OneRtt, &mut sink));
        }
        let mut draft = Draft {
            level: Level::OneRtt,
            number,
            start: 0,
            number_offset,
            payload: start..start + sink.writer.position(),
            tracked: None,
            acknowledged_below: 0,
            repeat_after_ms: 0,
        };
        draft.pad_to(RESETTABLE_SIZE, datagram);
        self.seal(cx, draft, datagram, self.path.route, Ecn::NotEct)
    }
}
