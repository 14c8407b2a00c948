//! How busy a worker is, and whether established traffic alone is too much for it (P5).

use super::socket::Traffic;
use crate::driver::SocketStats;
use crate::{Instant, Load, Micros};

/// How often the load is reported.
const PERIOD: Micros = 50_000;
/// Work that waits this long without the worker ever catching up is a strain. One bulk transfer can
/// use a whole core without being one.
const STRAINED_DELAY: Micros = 20_000;
/// Overload is this many strained periods in a row. A stall of any length is only one.
const OVERLOAD_PERIODS: u32 = 6;
/// It ends after this many without strain.
const RECOVERY_PERIODS: u32 = 3;
/// How the share of datagrams to shed changes in a period with drops at the socket, and in one without.
const SHED_RISE: u16 = 100;
const SHED_FALL: u16 = 10;
/// What Linux charges to a socket for a datagram, besides its bytes.
const DATAGRAM_OVERHEAD: u64 = 768;

#[derive(Debug, Default)]
pub(super) struct LoadMeter {
    period_start: Instant,
    traffic_before: Traffic,
    spare: Micros,
    longest_round: Micros,
    caught_up: bool,
    /// Since when connections have been waiting for a turn without a break.
    crowded_since: Option<Instant>,
    strained_periods: u32,
    calm_periods: u32,
    delay_at_first_strain: Micros,
    overloaded: bool,
    reported_busy: bool,
    /// Just enough that the socket seldom overflows.
    pub shed_permille: u16,
}

impl LoadMeter {
    pub fn new(now: Instant) -> Self {
        Self { period_start: now, ..Self::default() }
    }

    /// Rest, or new handshakes done instead. If those counted as load, a rush of them would make all
    /// workers look alike, and none would send for the one that is behind.
    pub fn note_spare(&mut self, spare: Micros) {
        self.spare += spare;
    }

    /// `drained`: the established socket was left empty. `crowded`: many connections still wait to send.
    pub fn note_round(&mut self, start: Instant, end: Instant, drained: bool, crowded: bool) {
        self.longest_round = self.longest_round.max(end - start);
        self.caught_up |= drained && !crowded;
        self.crowded_since = crowded.then(|| self.crowded_since.unwrap_or(start));
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now - self.period_start >= PERIOD
    }

    /// When to wake for a report, so that the last one before a long sleep says "idle".
    pub fn deadline(&self) -> Instant {
        if self.reported_busy { self.period_start + PERIOD } else { Instant::NEVER }
    }

    /// Ends the period. `socket` has the established socket's backlog, and its drops in the period.
    pub fn report(&mut self, now: Instant, traffic: Traffic, socket: SocketStats) -> Load {
        let elapsed = (now - self.period_start).max(1);
        let busy_permille = (elapsed.saturating_sub(self.spare) * 1000 / elapsed) as u32;
        let behind = !self.caught_up && self.longest_round > 0;
        let queue_delay = if behind {
            let drained = traffic.bytes_in - self.traffic_before.bytes_in
                + (traffic.datagrams_in - self.traffic_before.datagrams_in) * DATAGRAM_OVERHEAD;
            let in_socket = (u64::from(socket.queued_bytes) * elapsed).checked_div(drained).unwrap_or(0);
            in_socket.max(self.crowded_since.map_or(self.longest_round, |since| now - since))
        } else {
            self.longest_round
        };
        self.judge(behind && (queue_delay >= STRAINED_DELAY || socket.drops > 0), queue_delay);
        self.shed_permille = match socket.drops {
            _ if !self.overloaded => 0,
            0 if behind => self.shed_permille.saturating_sub(SHED_FALL),
            0 => self.shed_permille / 2,
            _ => (self.shed_permille + SHED_RISE).min(1000),
        };
        (self.period_start, self.traffic_before) = (now, traffic);
        (self.spare, self.longest_round, self.caught_up) = (0, 0, false);
        self.reported_busy = busy_permille >= 10 || self.overloaded;
        Load { busy_permille, queue_delay, overloaded: self.overloaded }
    }

    fn judge(&mut self, strained: bool, delay: Micros) {
        if !strained {
            (self.strained_periods, self.calm_periods) = (0, self.calm_periods.saturating_add(1));
            self.overloaded &= self.calm_periods < RECOVERY_PERIODS;
            return;
        }
        // A backlog that shrinks was left by a stall, and is being worked off.
        if self.strained_periods == 0 || delay < self.delay_at_first_strain * 7 / 8 {
            (self.strained_periods, self.delay_at_first_strain) = (0, delay);
        }
        (self.strained_periods, self.calm_periods) = (self.strained_periods.saturating_add(1), 0);
        self.overloaded |= self.strained_periods >= OVERLOAD_PERIODS;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays one period for each backlog, given in milliseconds of work. Zero means caught up.
    fn verdicts(backlogs: impl IntoIterator<Item = u64>) -> Vec<bool> {
        let (mut meter, mut now, mut traffic) = (LoadMeter::new(Instant(0)), Instant(0), Traffic::default());
        let play = |backlog: u64| {
            meter.note_round(now, now + 2_000, backlog == 0, false);
            now = now + PERIOD;
            traffic.datagrams_in += 5_000;
            meter
                .report(
                    now,
                    traffic,
                    SocketStats {
                        queued_bytes: (backlog * 100 * DATAGRAM_OVERHEAD) as u32,
                        drops: 0,
                        ..SocketStats::default()
                    },
                )
                .overloaded
        };
        backlogs.into_iter().map(play).collect()
    }

    #[test]
    fn a_standing_backlog_is_overload_until_it_is_gone() {
        let verdicts = verdicts([[100; 8], [0; 8]].concat());
        assert_eq!(verdicts, [&[false; 5][..], &[true; 5], &[false; 6]].concat());
    }

    #[test]
    fn shedding_grows_while_an_overloaded_socket_drops_and_ends_with_the_overload() {
        let (mut meter, mut now) = (LoadMeter::new(Instant(0)), Instant(0));
        let mut play = |drops: u32, periods| {
            for _ in 0..periods {
                meter.note_round(now, now + 2_000, drops == 0, false);
                now = now + PERIOD;
                meter.report(now, Traffic::default(), SocketStats { queued_bytes: 0, drops, ..SocketStats::default() });
            }
            meter.shed_permille
        };
        assert_eq!([play(9, 5), play(9, 3), play(9, 20), play(0, 3)], [0, 300, 1000, 0]);
    }

    #[test]
    fn working_off_a_stall_is_not_overload() {
        assert!(!verdicts((0..=24).rev().map(|period| period * 10)).contains(&true));
    }

    #[test]
    fn a_full_core_with_a_short_queue_is_not_overload() {
        assert!(!verdicts([5; 40]).contains(&true));
    }
}
