//! When a room or a request tries again on the same connection.

use moorline_core::{Instant, Micros};
use rand::Rng;

const WAIT_MIN: Micros = 20_000;
const WAIT_MAX: Micros = 1_000_000;
/// A stream or a connection that has worked for this long did not end for anything that the next would meet too.
pub(super) const LASTING: Micros = 1_000_000;

/// The first reset costs no wait, since a move between gateways is one. Those that follow quickly cost more and more.
#[derive(Default)]
pub(super) struct Backoff {
    pub next_try: Instant,
    wait: Micros,
}

impl Backoff {
    pub fn on_failed(&mut self, now: Instant, rng: &mut impl Rng) {
        if now - self.next_try >= LASTING + self.wait {
            self.wait = 0;
        }
        self.next_try = now + rng.random_range(self.wait / 2..=self.wait);
        self.wait = (2 * self.wait).clamp(WAIT_MIN, WAIT_MAX);
    }
}
