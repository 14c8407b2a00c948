//! How much of a worker's time new TLS work gets (Rule 5): all that is spare, and a floor when none is.

use moorline_core::Micros;

/// The longest that established traffic waits for new TLS work, give or take one handshake.
const SLICE: Micros = 500;
/// The same while a predecessor's clients return. Both kinds of work are cheaper in longer runs.
const RUSH_SLICE: Micros = 1_500;
/// With no time to spare, new handshakes get one part for this many of established traffic.
const FLOOR_RATIO: Micros = 9;

#[derive(Default)]
pub(super) struct Ration {
    /// Time that new handshakes have earned, or overdrawn, while there was none to spare.
    credit: i64,
}

impl Ration {
    /// Begins a slice, after established traffic has been served for `worked`.
    pub fn grant(&mut self, time_to_spare: bool, worked: Micros, is_rush: bool) {
        let slice = if is_rush { RUSH_SLICE } else { SLICE } as i64;
        self.credit = if time_to_spare { slice } else { slice.min(self.credit + (worked / FLOOR_RATIO) as i64) };
    }

    pub fn is_left(&self) -> bool {
        self.credit > 0
    }

    pub fn spend(&mut self, took: Micros) {
        self.credit -= took as i64;
    }
}
