//! Whether a connection's datagrams may leave in batches (GSO). A firewall or a driver can drop those with no error.
//!
//! Each connection judges for itself, so that no peer can switch batches off for the others.

use super::sent::SentPacket;
use crate::{Instant, MILLISECOND};

/// Round trips in which a batch is lost, with none arriving between them, after which datagrams leave singly.
const ROUNDS_UNPROVED: u8 = 2;
/// The same once a batch has arrived.
const ROUNDS_PROVED: u8 = 4;
/// Some 20 MB, after which a wrong guess ends. Trying again costs a round of loss.
const SINGLES_AFTER_LOSS: u16 = 16_384;
/// A handshake cannot wait for two rounds, and so guesses at its first probe. This covers a flight.
const SINGLES_IN_HANDSHAKE: u16 = 16;

#[derive(Debug)]
pub(crate) struct Gso {
    /// Datagrams leave singly at 0.
    rounds_left: u8,
    /// A hash of the time at which the last large packet to arrive had left.
    last_batch: u8,
    /// The millisecond in which the last round was counted. At 0 rounds: how many more large packets are to arrive singly.
    mark: u16,
}

impl Gso {
    pub(super) const NEW: Self = Self { rounds_left: ROUNDS_UNPROVED, last_batch: u8::MAX, mark: 0 };

    pub(super) fn on_handshake_probe(&mut self) {
        (self.rounds_left, self.mark) = (0, SINGLES_IN_HANDSHAKE);
    }

    #[inline(always)]
    pub(super) fn on_large_packet_acked(&mut self, sent: Instant) {
        let batch = (sent.0 % 251) as u8;
        match (self.rounds_left, self.mark) {
            (0, 0) => *self = Self::NEW,
            (0, _) => self.mark -= 1,
            _ if self.last_batch == batch => self.rounds_left = ROUNDS_PROVED,
            _ => self.last_batch = batch,
        }
    }

    /// One burst of loss is found in several steps, so only a batch that left after the last round makes another.
    pub(super) fn on_lost(&mut self, now: Instant, lost: &[SentPacket], large_size_min: u16) {
        let now_ms = (now.0 / MILLISECOND) as u16;
        let is_new = |sent: Instant| (now - sent) / MILLISECOND <= now_ms.wrapping_sub(self.mark).into();
        let is_batch = |pair: &[SentPacket]| pair[0].size >= large_size_min && pair[0].time == pair[1].time;
        if self.rounds_left > 0 && lost.windows(2).any(|pair| is_batch(pair) && is_new(pair[0].time)) {
            self.rounds_left -= 1;
            self.mark = if self.rounds_left == 0 { SINGLES_AFTER_LOSS } else { now_ms };
        }
    }
}

impl super::Recovery {
    /// Probes never do, since only their ACKs can show what was lost.
    #[inline]
    pub fn may_batch(&self) -> bool {
        self.mtu.gso.rounds_left > 0 && !self.is_backed_off()
    }
}
