//! Sending a thin stream's messages again before the probe timeout would.
//!
//! A lone message has no later packet to reveal its loss, and the probe timeout adds the peer's ACK
//! delay and four deviations to the round trip. A repeat is an ordinary packet: it obeys the window
//! and the pacer, declares nothing lost, and is never repeated itself.

use super::{FrameSink, SentFrames};
use crate::connection::{Connection, Context};
use crate::{Instant, MILLISECOND, Micros};

/// On a shorter path the probe timeout is soon enough, and scheduling noise would cause repeats.
pub(super) const LONG_PATH: Micros = 8 * MILLISECOND;
/// With more in flight, later packets reveal a loss sooner.
pub(super) const IN_FLIGHT_MAX: usize = 8;
const MARGIN: Micros = 2 * MILLISECOND;

impl Connection {
    /// Takes a packet that holds the last of the new data. Returns the milliseconds after which to repeat
    /// it, or 0 for never.
    pub(in crate::connection) fn plan_repeat(&mut self, cx: &Context, sink: &mut FrameSink<'_>) -> u16 {
        let (sent, recovery) = (&self.space.sent, &mut self.recovery);
        if recovery.rtt.min() < LONG_PATH || sent.len() >= IN_FLIGHT_MAX {
            return 0;
        }
        // On a path that loses packets, spare time buys a second copy before the first can be missed.
        if cx.has_time_to_spare && recovery.ack_frequency.has_lately_lost() {
            return (recovery.rtt.min() / 4).div_ceil(MILLISECOND) as u16;
        }
        // A packet that travels alone would draw an ACK of its own anyway, so asking for it costs nothing.
        let ack_delay = recovery.ack_frequency.peer_delay();
        let prompted =
            cx.now - sent.last_eliciting > recovery.ack_frequency.lone_gap() && recovery.ack_frequency.prompt(sink);
        let wait = recovery.rtt.smoothed() * 9 / 8 + MARGIN + if prompted { 0 } else { ack_delay };
        wait.div_ceil(MILLISECOND).try_into().unwrap_or(0)
    }

    pub(in crate::connection) fn repeat_overdue(&mut self, now: Instant) {
        let frames: SentFrames = self.space.sent.take_repeats(now);
        // A repeat would go ahead of accepted bytes that wait for the window, and they have a deadline (P1).
        if self.streams.unsent() > 0 && !self.recovery.window_is_open() {
            return;
        }
        frames.into_iter().for_each(|frame| self.settle(crate::wire::Level::OneRtt, frame, false));
    }
}
