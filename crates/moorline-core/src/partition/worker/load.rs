//! How busy a worker is.

use crate::partition::tuning::OVERDUE;
use crate::{Instant, Load, Micros};

/// Longer than an idle worker's own wake-ups take, which must not keep it reporting.
const NOTABLE_WAIT: Micros = OVERDUE / 10;

#[derive(Debug, Default)]
pub(super) struct LoadMeter {
    period_start: Instant,
    pub rest: Micros,
    /// New handshakes done instead of resting. If the scheduler counted those, a rush of them would make all
    /// workers look alike, and none would steal sends from the one that is behind.
    pub spare_handshakes: Micros,
    /// Time in the turns of heavy flows.
    pub heavy: Micros,
    longest_wait: Micros,
    reported_busy: bool,
}

impl LoadMeter {
    pub fn new(now: Instant) -> Self {
        Self { period_start: now, ..Self::default() }
    }

    /// Notes how long some light work has waited.
    pub fn note_wait(&mut self, wait: Micros) {
        self.longest_wait = self.longest_wait.max(wait);
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now - self.period_start >= OVERDUE
    }

    /// When to wake for a report, so that the last one before a long sleep says "idle".
    pub fn deadline(&self) -> Instant {
        if self.reported_busy { self.period_start + OVERDUE } else { Instant::NEVER }
    }

    /// Ends the period.
    pub fn report(&mut self, now: Instant) -> Load {
        let elapsed = (now - self.period_start).max(1);
        let awake = elapsed.saturating_sub(self.rest);
        let busy = awake.saturating_sub(self.spare_handshakes);
        let [busy_permille, heavy_permille, spare_handshakes_permille] =
            [busy, self.heavy.min(busy), awake - busy].map(|time| (time * 1000 / elapsed) as u32);
        let load = Load { busy_permille, heavy_permille, spare_handshakes_permille, queue_delay: self.longest_wait };
        let reported_busy = busy_permille + spare_handshakes_permille >= 10 || self.longest_wait >= NOTABLE_WAIT;
        *self = Self { reported_busy, ..Self::new(now) };
        load
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_is_not_the_last_report_before_a_sleep() {
        let mut meter = LoadMeter { rest: OVERDUE, ..LoadMeter::new(Instant(0)) };
        meter.note_wait(20_000);
        assert_eq!(meter.report(Instant(OVERDUE)).queue_delay, 20_000);
        assert_ne!(meter.deadline(), Instant::NEVER);
        meter.rest = OVERDUE;
        assert_eq!((meter.report(meter.deadline()).queue_delay, meter.deadline()), (0, Instant::NEVER));
    }
}
