//! Stream data that came behind later packets.
//!
//! Its sender may have taken that packet for lost and forgotten it. Then only the ACK of the repeat confirms the stream,
//! and a closed connection acknowledges nothing. So a close waits for the repeat, or until none is likely to come.

use super::Connection;
use crate::wire::{Frame, Reader};
use crate::{Instant, Micros};

impl Connection {
    /// Comes before a 1-RTT packet's frames are applied, if it `is_late` or a repeat is expected.
    #[cold]
    pub(super) fn watch_for_repeats(&mut self, now: Instant, frames: &[u8], is_late: bool) {
        // A repeat has as long to get through as a close has, beyond the ACK delay that the peer's probes wait for.
        let until = now + Micros::from(self.recovery.ack_frequency.ours.delay) + self.closing_period();
        self.space.received.expire_repeats(now);
        let mut reader = Reader::new(frames);
        while let Ok(frame) = Frame::parse(&mut reader) {
            let Frame::Stream { stream, offset, data, fin } = frame else { continue };
            let end = offset + data.len() as u64;
            let range = offset..end + u64::from(fin);
            if !is_late {
                self.space.received.on_repeat(stream, range);
            } else if self.is_open() && !self.streams.has_received(stream, end, fin) {
                self.space.received.expect_repeat(stream, range, until);
            }
        }
    }
}
