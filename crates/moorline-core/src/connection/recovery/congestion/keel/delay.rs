//! What a round trip is made of: the path's own time, foreign delay, jitter, and our queue.

use super::TARGET;
use crate::connection::recovery::congestion::History;

/// A rate that was measured across a stall must not entitle a flow to seconds of queue.
const PACKET_TIME_MAX: f32 = 5.0 * TARGET;
/// The samples over which jitter is averaged.
const JITTER_SAMPLES: f32 = 32.0;
/// With fewer samples than this, the RTT's variance is still mostly its initial guess.
const VARIANCE_PACKETS_MIN: u16 = 16;

#[derive(Debug)]
pub(super) struct Delays {
    pub latest: f32,
    /// The least of any packet, and of full ones. They are infinite before the first sample.
    min: f32,
    bulk_min: f32,
    /// The round trip without our own queue.
    pub floor: f32,
    pub jitter: f32,
    last_step: f32,
    /// The time that a full packet takes at the delivery rate.
    pub packet_time: f32,
    /// A sender that runs once a frame queues that much at once, and reads each ACK up to that much late.
    pub frame: f32,
}

impl Delays {
    pub fn new(history: &History<'_>) -> Self {
        let rtt = history.rtt;
        let min = if rtt.has_sample() { rtt.min() as f32 } else { f32::INFINITY };
        Self {
            latest: rtt.smoothed() as f32,
            min,
            bulk_min: f32::INFINITY,
            floor: min.max(rtt.smoothed() as f32),
            jitter: if history.packets > VARIANCE_PACKETS_MIN { rtt.variance() as f32 } else { 0.0 },
            last_step: 0.0,
            packet_time: 0.0,
            frame: 0.0,
        }
    }

    pub fn has_sample(&self) -> bool {
        self.min.is_finite()
    }

    pub fn sample(&mut self, rtt: f32, smoothed: f32, is_bulk: bool) {
        // A queue makes ramps. Only jitter makes the round trip turn back at once.
        let step = rtt - self.latest;
        let zigzag = if step * self.last_step < 0.0 { step.abs().min(self.last_step.abs()) } else { 0.0 };
        self.jitter += (2.0 * zigzag - self.jitter) / JITTER_SAMPLES;
        (self.latest, self.last_step) = (rtt, step);
        (self.min, self.floor) = (self.min.min(rtt), self.floor.min(smoothed + self.jitter / 2.0));
        if is_bulk {
            self.bulk_min = self.bulk_min.min(rtt);
        }
    }

    /// The round trip of a full packet on the empty path. Small packets, which cross a slow link sooner, set `min`.
    pub fn base(&self) -> f32 {
        self.bulk_min.min(self.min + self.packet_time.min(TARGET)) + self.frame
    }

    /// The same for the second of two packets, since they leave in pairs.
    pub fn empty(&self) -> f32 {
        2.0 * self.base() - self.min - self.frame
    }

    /// The delay that remains when our own bytes have drained.
    pub fn foreign(&self) -> f32 {
        (self.floor - self.empty()).max(0.0)
    }

    /// The round trip that shows no queue of ours. A flow with a small share has a long packet time, and so yields
    /// later than its siblings.
    pub fn entitled(&self) -> f32 {
        // Frames read as jitter too, and the base has them already.
        self.base() + self.foreign() + (self.jitter - self.frame).max(0.0) + self.packet_time.min(PACKET_TIME_MAX)
    }

    /// Whether the last sample shows more of our own queue than the target.
    pub fn shows_queue(&self) -> bool {
        self.latest > self.entitled() + TARGET
    }

    /// Whether neither of the last two samples shows a queue of ours.
    pub fn is_drained(&self) -> bool {
        self.latest - self.last_step.min(0.0) - self.floor - self.jitter.max(self.frame) < TARGET / 4.0
    }
}
