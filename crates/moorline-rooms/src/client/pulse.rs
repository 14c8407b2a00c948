//! Notices soon that a gateway which was talking has stopped.
//!
//! The transport waits a second for an answer, since a sleeping radio may take that long to wake. In a match the radio is awake,
//! and the phone need not wait for a packet of its own to go unanswered. A phone that hears little is never made to send.

use moorline_core::{Instant, Micros};

/// A flow has stopped after so many of its usual gaps. Random arrivals pause for that long once in twenty.
const GAPS: u64 = 3;
/// A cellular link's own stalls are mostly shorter.
const PAUSE_MIN: Micros = 250_000;
/// A slower flow is left to the transport.
const PAUSE_MAX: Micros = 1_000_000;
const GAP_MAX: Micros = 2 * PAUSE_MAX;

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// Ask the gateway for an ACK.
    Probe,
    /// It is silent, unless it has been heard since that probe.
    Suspect(Instant),
}

#[derive(Clone, Copy)]
enum Stage {
    Listening,
    Probed { at: Instant, due: Instant },
    Resting,
}

pub(super) struct Pulse {
    last_arrival: Instant,
    /// A moving average.
    gap: Micros,
    stage: Stage,
}

impl Default for Pulse {
    fn default() -> Self {
        Self { last_arrival: Instant::default(), gap: GAP_MAX, stage: Stage::Resting }
    }
}

impl Pulse {
    /// Something has come for the application.
    pub fn on_arrival(&mut self, now: Instant) {
        if now > self.last_arrival {
            self.gap = (3 * self.gap + (now - self.last_arrival).min(GAP_MAX)) / 4;
            self.stage = if GAPS * self.gap <= PAUSE_MAX { Stage::Listening } else { Stage::Resting };
            self.last_arrival = now;
        }
    }

    pub fn deadline(&self) -> Instant {
        match self.stage {
            Stage::Listening => self.last_arrival + (GAPS * self.gap).max(PAUSE_MIN),
            Stage::Probed { due, .. } => due,
            Stage::Resting => Instant::NEVER,
        }
    }

    /// There is one probe for each pause. `answer_time` is how long its ACK may take.
    pub fn poll(&mut self, now: Instant, answer_time: impl FnOnce() -> Micros) -> Option<Step> {
        let (step, stage) = match self.stage {
            _ if now < self.deadline() => return None,
            Stage::Probed { at, .. } => (Step::Suspect(at), Stage::Resting),
            _ => (Step::Probe, Stage::Probed { at: now, due: now + answer_time() }),
        };
        self.stage = stage;
        Some(step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_arrivals(count: u64, gap: Micros) -> (Pulse, Instant) {
        let mut pulse = Pulse::default();
        (1..=count).for_each(|number| pulse.on_arrival(Instant(number * gap)));
        (pulse, Instant(count * gap))
    }

    #[test]
    fn a_match_that_stops_is_probed_once() {
        let (mut pulse, last) = after_arrivals(30, 50_000);
        let asked = last + PAUSE_MIN;
        assert_eq!(pulse.poll(Instant(asked.0 - 1), || 100_000), None);
        assert_eq!(pulse.poll(asked, || 100_000), Some(Step::Probe));
        assert_eq!(pulse.poll(asked + 100_000, || 100_000), Some(Step::Suspect(asked)));
        assert_eq!(pulse.deadline(), Instant::NEVER);
    }

    #[test]
    fn neither_a_slow_flow_nor_a_short_burst_is_ever_probed() {
        assert_eq!(after_arrivals(100, 500_000).0.deadline(), Instant::NEVER);
        assert_eq!(after_arrivals(5, 1_000).0.deadline(), Instant::NEVER);
    }
}
