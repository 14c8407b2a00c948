//! The marks of an endpoint's memory budget (Rule 3). `partition/upkeep/budget.rs` and groups act on them.

/// What comes with a connection's place. One that holds no more is never ended for memory, and has no other ended. It is
/// about an initial congestion window, which is all that an ordinary phone on a lossy path has waiting.
pub(crate) const FLOOR: u64 = 16 << 10;

/// What an ordinary handshake takes until it is finished.
pub(crate) const HANDSHAKE_SIZE: u64 = 12 << 10;

/// What happens once more than this many sixteenths of the budget are held.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    Pressure = 8,
    /// Senders share this much too. It is above `Pressure`, so that a lasting pressure does not switch on and off.
    /// Beyond it the worker's own backlog stays with its senders.
    EvictStopped = 10,
    /// Of what a connection has received, only one stream window counts towards this.
    Refuse = 12,
    /// A full log takes no message that it has not earned.
    LogsStop = 14,
    EvictAnyone = 16,
}

impl Mark {
    pub fn of(self, budget: u64) -> u64 {
        budget / 16 * self as u64
    }
}
