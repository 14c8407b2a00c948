//! Stream data that a client has taken for lost, and that may have been only late.
//!
//! While the connection lasts, its repeat is acknowledged instead. A server that closes on the late original reads no
//! repeat, so the ACK beside its close must count for the original.

use crate::connection::Connection;
use crate::connection::recovery::{SentFrame, SentPacket};
use crate::wire::{Ack, Level};
use std::collections::VecDeque;

/// The newest are kept. A path seldom holds a packet back while so many later ones are lost.
const FRAMES_MAX: usize = 256;

/// STREAM frames, each with the number of its packet.
#[derive(Default)]
pub(in crate::connection) struct GivenUp(VecDeque<(u64, SentFrame)>);

impl GivenUp {
    pub(super) fn note(&mut self, packet: &SentPacket) {
        for &frame in packet.frames.iter().filter(|frame| matches!(frame, SentFrame::Stream { .. })) {
            if self.0.len() == FRAMES_MAX {
                self.0.pop_front();
            }
            self.0.push_back((packet.number, frame));
        }
    }
}

impl Connection {
    #[inline]
    pub(super) fn forget_given_up_if_delivered(&mut self) {
        if self.side == crate::Side::Client
            && self.client_state().is_some_and(|client| client.given_up.is_some())
            && self.streams.is_delivered()
        {
            self.take_given_up();
        }
    }

    /// `ack` came ahead of the peer's close, in the same packet.
    #[cold]
    pub(in crate::connection) fn on_last_ack(&mut self, ack: &Ack<'_>) {
        for (number, frame) in self.take_given_up().into_iter().flat_map(|given_up| given_up.0) {
            if ack.ranges().any(|range| range.contains(&number)) {
                self.retransmission().on_frame_acked_or_lost(Level::OneRtt, frame, true);
            }
        }
    }

    fn take_given_up(&mut self) -> Option<Box<GivenUp>> {
        self.client_state_mut()?.given_up.take()
    }
}
