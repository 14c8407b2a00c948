//! What congestion control offers to streams (Rule 3).

use super::Recovery;
use crate::Instant;

/// What the path can carry soon.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// The unused congestion window.
    pub free: u64,
    /// What may wait beyond that, and still leave when the next acknowledgements come.
    pub beyond: u64,
    /// The most that may wait unsent when bulk data is accepted. Messages ignore it.
    pub bulk: u64,
    pub in_flight: u64,
    /// What no limit of our own may hold back, because nothing in flight has asked for an ACK and one more packet would.
    pub to_prompt: u64,
}

impl Room {
    /// Whether the controller limits bulk data for now, to drain the bottleneck's queue (Rule 8).
    pub fn is_draining(self) -> bool {
        self.bulk < u64::MAX - self.in_flight
    }
}

impl Recovery {
    /// A window of which `kept` bytes are spoken for counts as that much fuller, or it would never grow (RFC 9002 7.8).
    pub fn on_room_kept(&mut self, now: Instant, kept: u64) {
        self.congestion.on_sent(now, self.in_flight + kept, &self.rtt, self.mtu.size);
    }
}
