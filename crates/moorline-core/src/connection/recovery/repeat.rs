//! Sending a thin stream's messages again before the probe timeout would.
//!
//! A lone message has no later packet to reveal its loss, and the probe timeout adds the peer's ACK
//! delay and four deviations to the round trip. A repeat is an ordinary packet: it obeys the window
//! and the pacer, declares nothing lost, and is never repeated itself.

use super::{FrameSink, Recovery, SentPackets};
use crate::{Instant, MILLISECOND, Micros};

/// On a shorter path the probe timeout is soon enough, and scheduling noise would cause repeats.
pub(super) const LONG_PATH: Micros = 8 * MILLISECOND;
/// With more in flight, later packets reveal a loss sooner.
pub(super) const IN_FLIGHT_MAX: usize = 8;
const MARGIN: Micros = 2 * MILLISECOND;

impl Recovery {
    pub fn may_repeat(&self, sent: &SentPackets) -> bool {
        self.rtt.min() >= LONG_PATH && sent.len() < IN_FLIGHT_MAX
    }

    /// Takes a packet that holds the last of the new data. Returns the milliseconds after which to repeat
    /// it, or 0 for never.
    pub fn plan_repeat(&mut self, now: Instant, sent: &SentPackets, is_eager: bool, sink: &mut FrameSink<'_>) -> u16 {
        // On a path that loses packets, a second copy leaves before the first can be missed.
        if is_eager && self.ack_frequency.has_lately_lost() {
            return (self.rtt.min() / 4).div_ceil(MILLISECOND) as u16;
        }
        // A packet that travels alone would draw an ACK of its own anyway, so asking for it costs nothing.
        let ack_delay = self.ack_frequency.peer_delay();
        let prompted = now - sent.last_eliciting > self.ack_frequency.lone_gap() && self.ack_frequency.prompt(sink);
        let wait = self.rtt.smoothed() * 9 / 8 + MARGIN + if prompted { 0 } else { ack_delay };
        wait.div_ceil(MILLISECOND).try_into().unwrap_or(0)
    }
}
