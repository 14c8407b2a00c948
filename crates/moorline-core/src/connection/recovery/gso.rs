//! Whether a connection's datagrams may leave in batches (GSO). A firewall or a driver can drop those with no error.
//!
//! Each connection judges for itself, so that no peer can switch batches off for the others.

use super::sent::SentPacket;
use crate::Instant;

/// Rounds in which a batch is lost, with none arriving between them, after which datagrams leave singly.
const LOST_ROUNDS_MAX: u8 = 2;
/// Some 20 MB, after which a wrong guess ends. Trying again costs a round of loss.
const SINGLES_AFTER_LOSS: u16 = 16_384;
/// A handshake cannot wait for two rounds, and so guesses at its first probe. This covers a flight.
const SINGLES_IN_HANDSHAKE: u16 = 16;

#[derive(Debug)]
pub(crate) enum Gso {
    On {
        lost_rounds: u8,
        /// The low bits of the time at which the last large packet to arrive had left.
        last_batch: u16,
    },
    /// Until so many more large packets have arrived.
    Off(u16),
}

impl Gso {
    pub(super) const NEW: Self = Self::On { lost_rounds: 0, last_batch: 0 };

    pub(super) fn on_handshake_probe(&mut self) {
        *self = Self::Off(SINGLES_IN_HANDSHAKE);
    }

    #[inline(always)]
    pub(super) fn on_large_packet_acked(&mut self, sent: Instant) {
        let batch = sent.0 as u16;
        match self {
            Self::On { lost_rounds, last_batch } if *last_batch == batch => *lost_rounds = 0,
            Self::On { last_batch, .. } => *last_batch = batch,
            Self::Off(0) => *self = Self::NEW,
            Self::Off(left) => *left -= 1,
        }
    }

    pub(super) fn on_lost(&mut self, lost: &[SentPacket], large_size_min: u16) {
        let is_batch = |pair: &[SentPacket]| pair[0].size >= large_size_min && pair[0].time == pair[1].time;
        if let Self::On { lost_rounds, .. } = self
            && lost.windows(2).any(is_batch)
        {
            *lost_rounds += 1;
            if *lost_rounds == LOST_ROUNDS_MAX {
                *self = Self::Off(SINGLES_AFTER_LOSS);
            }
        }
    }
}

impl super::Recovery {
    /// Probes never do, since only their ACKs can show what was lost.
    #[inline]
    pub fn may_batch(&self) -> bool {
        matches!(self.mtu.gso, Gso::On { .. }) && !self.is_backed_off()
    }
}
