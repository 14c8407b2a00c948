//! Notices soon that a gateway which was talking has stopped.
//!
//! The transport waits a second for an answer, since a sleeping radio may take that long to wake. In a match the radio is awake,
//! and the phone need not wait for a packet of its own to go unanswered. A phone that hears little is never made to send.

use moorline_core::{Instant, Micros};

/// A flow has stopped after so many of its usual gaps. Random arrivals pause for that long once in twenty.
const GAPS: u64 = 3;
/// A cellular link's own stalls are mostly shorter.
const PAUSE_MIN: Micros = 250_000;
/// A radio that has received within this time is still awake. A flow with longer pauses is left to the transport.
const AWAKE: Micros = 2_500_000;
const ANSWER_TIME_MIN: Micros = 400_000;
/// Past this the transport's own wait ends first.
const DOUBT_MAX: Micros = 4 * ANSWER_TIME_MIN;
/// How long a false alarm is remembered.
const DOUBT_LASTS: Micros = 30_000_000;
const GAP_MAX: Micros = 2 * AWAKE;

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// Ask the gateway for an ACK.
    Probe,
    /// It is silent, unless it has been heard since then.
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
    /// When the first message since the gateway was last heard left, and when its ACK is overdue.
    unanswered: Option<(Instant, Instant)>,
    /// The least time that an answer is given, and until when.
    doubt: (Micros, Instant),
}

impl Default for Pulse {
    fn default() -> Self {
        let (last_arrival, doubt) = Default::default();
        Self { last_arrival, gap: GAP_MAX, stage: Stage::Resting, unanswered: None, doubt }
    }
}

impl Pulse {
    /// Something has come for the application.
    pub fn on_arrival(&mut self, now: Instant) {
        if now > self.last_arrival {
            self.gap = (3 * self.gap + (now - self.last_arrival).min(GAP_MAX)) / 4;
            self.stage = if GAPS * self.gap <= AWAKE { Stage::Listening } else { Stage::Resting };
            self.last_arrival = now;
        }
    }

    /// A silent gateway has been heard again. It may be overloaded, which each further alarm's dial would make worse.
    pub fn on_false_alarm(&mut self, now: Instant) {
        self.doubt = ((2 * self.doubt(now).max(ANSWER_TIME_MIN)).min(DOUBT_MAX), now + DOUBT_LASTS);
    }

    fn doubt(&self, now: Instant) -> Micros {
        if now < self.doubt.1 { self.doubt.0 } else { 0 }
    }

    /// A message has left. The transport probes for it by itself, within `answer_time`.
    pub fn on_sent(&mut self, now: Instant, last_heard: Instant, answer_time: Micros) {
        if self.unanswered.is_none_or(|(sent, _)| sent <= last_heard) {
            // A packet that came in this very turn is no answer.
            let is_awake = now - last_heard < AWAKE;
            let answer_time = answer_time.max(ANSWER_TIME_MIN).max(self.doubt(now));
            self.unanswered = is_awake.then(|| (now + 1, now + answer_time));
            // Where its ACK is due before a probe would leave, that says as much as an arrival.
            if answer_time < GAPS * self.gap {
                self.on_arrival(now);
            }
        }
    }

    pub fn deadline(&self) -> Instant {
        self.unanswered.map_or(Instant::NEVER, |(_, due)| due).min(self.flow_deadline())
    }

    fn flow_deadline(&self) -> Instant {
        match self.stage {
            Stage::Listening => self.last_arrival + (GAPS * self.gap).max(PAUSE_MIN),
            Stage::Probed { due, .. } => due,
            Stage::Resting => Instant::NEVER,
        }
    }

    /// There is one probe for each pause. `answer_time` is how long its ACK may take.
    pub fn poll(&mut self, now: Instant, answer_time: impl FnOnce() -> Micros) -> Option<Step> {
        if let Some((sent, _)) = self.unanswered.take_if(|&mut (_, due)| due <= now) {
            return Some(Step::Suspect(sent));
        }
        let (step, stage) = match self.stage {
            _ if now < self.flow_deadline() => return None,
            Stage::Probed { at, .. } => (Step::Suspect(at), Stage::Resting),
            _ => (Step::Probe, Stage::Probed { at: now, due: now + answer_time().max(self.doubt(now)) }),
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
    fn only_a_radio_that_is_awake_expects_a_prompt_ack() {
        let (mut pulse, heard) = (Pulse::default(), Instant(1));
        pulse.on_sent(heard + AWAKE, heard, 0);
        assert_eq!(pulse.deadline(), Instant::NEVER);
        [1000, 2000].into_iter().for_each(|later| pulse.on_sent(heard + later, heard, 0));
        assert_eq!(pulse.deadline(), heard + 1000 + ANSWER_TIME_MIN);
    }

    #[test]
    fn neither_a_slow_flow_nor_a_short_burst_is_ever_probed() {
        assert_eq!(after_arrivals(100, 1_000_000).0.deadline(), Instant::NEVER);
        assert_eq!(after_arrivals(5, 1_000).0.deadline(), Instant::NEVER);
    }
}
