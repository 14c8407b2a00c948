//! What a partition's recent connections say of the next one's path.

use super::ack_frequency::CLEAN_PACKETS_AT_FIRST;

/// With thinned ACKs, a path's first loss may make one message late. Fewer than one in so many do not show at p99.9.
const PACKETS_PER_LOSS: u32 = 4096;

/// A quiet connection ends before it has carried enough packets to prove its path. So a partition's connections also serve
/// their probation together. Each counts only for its first packets, lest a few downloads speak for a crowd.
#[derive(Debug, Default)]
pub(crate) struct NewPaths {
    /// Packets that arrived, less [`PACKETS_PER_LOSS`] for each loss.
    balance: u32,
}

impl NewPaths {
    /// Seven losses in a row end any trust.
    const PROVED: Self = Self { balance: 8 * PACKETS_PER_LOSS };

    #[cfg(feature = "test-hooks")]
    pub fn assume_clean(&mut self) {
        *self = Self::PROVED;
    }

    /// Takes the outcome of an ACK, up to packet number `largest`, on a connection that had lost nothing before.
    #[inline(always)]
    pub fn observe(&mut self, largest: u64, acked: usize, any_lost: bool) {
        if any_lost {
            self.balance = self.balance.saturating_sub(PACKETS_PER_LOSS);
        } else if largest < CLEAN_PACKETS_AT_FIRST.into() {
            self.balance = (self.balance + acked as u32).min(Self::PROVED.balance);
        }
    }

    #[inline(always)]
    pub fn are_clean(&self) -> bool {
        self.balance >= 2 * PACKETS_PER_LOSS
    }
}
