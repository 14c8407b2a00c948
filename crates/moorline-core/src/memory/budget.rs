//! The marks of an endpoint's memory budget (Rule 3). `partition/upkeep/budget.rs` and groups act on them.

/// A connection that holds no more than this is never slowed or reset for memory. It is about an initial congestion
/// window, which is all that an ordinary phone on a lossy path has waiting.
pub(crate) const FLOOR: u64 = 16 << 10;

/// A buffer can take this many times its bytes.
pub(crate) const SLACK: u64 = 2;

/// What happens once more than this many sixteenths of the budget are held.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    Pressure = 8,
    /// Senders share this much too. It is above `Pressure`, so that a lasting pressure does not switch on and off.
    EvictStopped = 10,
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

/// Whose bytes they are. Each later one leaves more of the budget to the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// A message or two, which the application will read once they are whole.
    Small,
    /// More of them, on a connection that has borrowed for them already.
    ToFinish,
    Other,
    /// The connection holds half of the budget, and is assured of no more.
    TooMuch,
    /// Its streams are complete, or wait for our turn, so more would free nothing.
    Beside,
}

/// The endpoint's memory, as a partition last found it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Level {
    pub budget: u64,
    pub held: u64,
    pub connections: u64,
    pub partitions: u64,
    /// This partition's connections that are above the floor, while memory is short.
    pub holders: u64,
}

impl Level {
    /// What may still be received for that need.
    pub fn room(&self, need: Need) -> u64 {
        let for_others = (self.connections.saturating_sub(1) * FLOOR).min(self.budget / 16);
        (self.budget - need.min(Need::Other) as u64 * for_others).saturating_sub(self.held)
    }

    /// What a connection may keep for its application without a loan, while memory is short.
    pub fn allowance(&self) -> u64 {
        FLOOR.max(self.room(Need::Other) / 2 / SLACK / self.partitions / self.holders.max(1))
    }
}
