//! Wake-up coalescing: whether a worker with nothing to do should sleep until woken, or pause for a fixed time.
//!
//! Waking a thread costs several times what a packet does. Once wake-ups come faster than pauses
//! would, pausing is cheaper, and nobody has to wake the worker at all. But a peer that waits for
//! each answer also wakes it often, and a pause would only slow that peer down. So pauses must
//! prove that they gather more than one thing at a time.

use crate::partition::tuning::{HEAVY_ROUND, PAUSE_SAMPLE, SLICE};
use crate::{Instant, Micros};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rest {
    Sleep,
    Pause(Micros),
    /// The last round was so long that a batch has already gathered.
    Skip,
}

#[derive(Debug, Default)]
pub(super) struct Coalescing {
    /// What work and pause together should not pass.
    cycle: Micros,
    pausing: bool,
    is_tentative: bool,
    next_attempt: Instant,
    window_start: Instant,
    last_rest: Instant,
    rests: u64,
    gathered: u64,
}

impl Coalescing {
    pub fn new(cycle: Micros) -> Self {
        Self { cycle, ..Self::default() }
    }

    /// Chooses the rest after `worked` microseconds that dealt with `gathered` datagrams.
    pub fn rest(&mut self, now: Instant, worked: Micros, gathered: u64, connections: u64) -> Rest {
        // Between two bursts, a pause would be followed by a sleep, and so wake the worker twice.
        let rested = (now - std::mem::replace(&mut self.last_rest, now)).saturating_sub(worked);
        let is_lull = gathered == 0 || (gathered == 1 && rested > 2 * SLICE);
        self.rests += 1;
        self.gathered += gathered;
        if self.rests == PAUSE_SAMPLE {
            self.choose(now, connections);
            (self.window_start, self.rests, self.gathered) = (now, 0, 0);
        }
        match SLICE.min(self.cycle.saturating_sub(worked)) {
            _ if !self.pausing || is_lull => Rest::Sleep,
            // A shorter pause saves less than it costs.
            pause if pause >= SLICE / 5 => Rest::Pause(pause),
            _ => Rest::Skip,
        }
    }

    fn choose(&mut self, now: Instant, connections: u64) {
        if self.pausing {
            self.pausing = connections >= PAUSE_SAMPLE && self.gathered >= PAUSE_SAMPLE * 3 / 2;
            if !self.pausing && self.is_tentative {
                // This keeps the attempts below 1% of a lone peer's round trips.
                self.next_attempt = now + HEAVY_ROUND / 2;
            }
            self.is_tentative = false;
        } else {
            let wakes_often = now - self.window_start < PAUSE_SAMPLE * SLICE * 3 / 4;
            self.pausing = wakes_often && connections >= PAUSE_SAMPLE && now >= self.next_attempt;
            self.is_tentative = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::partition::tuning::CYCLE;

    /// The share of rests that are pauses, when a sleep lasts `gap` and a pause gathers `per_pause`.
    fn pause_share(
        coalescing: &mut Coalescing,
        now: &mut Instant,
        gap: Micros,
        per_pause: u64,
        connections: u64,
    ) -> f64 {
        let (mut gathered, mut pauses) = (1, 0);
        for _ in 0..100_000 {
            (*now, gathered) = match coalescing.rest(*now, 10, gathered, connections) {
                Rest::Pause(pause) => {
                    pauses += 1;
                    (*now + pause, per_pause)
                }
                _ => (*now + gap, 1),
            };
        }
        f64::from(pauses) / 100_000.0
    }

    #[test]
    fn a_crowd_is_batched_until_it_goes_quiet() {
        let (mut coalescing, mut now) = (Coalescing::new(CYCLE), Instant(0));
        assert!(pause_share(&mut coalescing, &mut now, 50, 10, 10_000) > 0.99);
        assert!(pause_share(&mut coalescing, &mut now, 2_000, 0, 10_000) < 0.001);
    }

    #[test]
    fn a_peer_that_waits_for_each_answer_is_hardly_ever_paused() {
        assert!(pause_share(&mut Coalescing::new(CYCLE), &mut Instant(0), 50, 1, 10_000) < 0.005);
    }

    #[test]
    fn a_lull_is_slept_through_and_the_next_burst_is_batched_at_once() {
        let (mut coalescing, mut now) = (Coalescing::new(CYCLE), Instant(0));
        pause_share(&mut coalescing, &mut now, 50, 10, 10_000);
        assert_eq!(coalescing.rest(now, 10, 0, 10_000), Rest::Sleep);
        assert_eq!(coalescing.rest(now + 5_000, 10, 1, 10_000), Rest::Sleep);
        assert_eq!(coalescing.rest(now + 9_000, 10, 4, 10_000), Rest::Pause(SLICE));
    }

    #[test]
    fn a_few_connections_are_never_paused() {
        assert_eq!(pause_share(&mut Coalescing::new(CYCLE), &mut Instant(0), 50, 10, 3), 0.0);
    }
}
