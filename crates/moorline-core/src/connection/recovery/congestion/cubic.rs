//! CUBIC (RFC 9438): its curve, which Keel uses too, and the controller.

use super::{Acked, Controller, INITIAL_WINDOW, Limits, Lost, WINDOW_MAX};
use crate::Instant;
use crate::connection::recovery::congestion::Pace;

const BETA: f32 = 0.7;
const C: f32 = 0.4;
/// The gain that matches Reno's average rate (RFC 9438 4.3).
const RENO_ALPHA: f32 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

/// Windows are in bytes, and fractional, so that small ACKs of a large window still add up.
#[derive(Clone, Copy, Debug)]
pub(super) struct Curve {
    window: f64,
    slow_start_threshold: f32,
    /// W_max, which fast convergence may lower, and cwnd_prior, which it does not.
    plateau: f32,
    window_before_cut: f32,
    reno_window: f32,
    /// Seconds along the curve, relative to its plateau. Only time spent using the window counts
    /// (RFC 9438 4.2).
    time_from_plateau: f32,
    last_ack: Instant,
    /// Packets that left before this belong to the last cut.
    recovery_end: Instant,
}

impl Default for Curve {
    fn default() -> Self {
        Self {
            window: INITIAL_WINDOW as f64,
            slow_start_threshold: f32::INFINITY,
            plateau: 0.0,
            window_before_cut: 0.0,
            reno_window: 0.0,
            time_from_plateau: 0.0,
            last_ack: Instant::default(),
            recovery_end: Instant::default(),
        }
    }
}

impl Curve {
    pub fn window(&self) -> f32 {
        self.window as f32
    }

    fn in_slow_start(&self) -> bool {
        self.window() < self.slow_start_threshold
    }

    pub fn is_from_before_recovery(&self, sent: Instant) -> bool {
        sent < self.recovery_end
    }

    /// It grows only if the window `is_used`, and so is what limits the sender.
    pub fn on_acked(&mut self, ack: &Acked, is_used: bool) {
        if self.is_from_before_recovery(ack.sent) {
            return;
        }
        // After a pause, the window has been in use only since this packet left.
        let elapsed = ack.now - std::mem::replace(&mut self.last_ack, ack.now).max(ack.sent);
        if !is_used {
            return;
        }
        let (window, bytes, segment) = (self.window(), ack.bytes as f32, f32::from(ack.datagram_size));
        let growth = if self.in_slow_start() {
            bytes
        } else {
            self.time_from_plateau += elapsed as f32 / 1e6;
            let ahead = self.time_from_plateau + ack.smoothed_rtt as f32 / 1e6;
            let target = (self.plateau + C * ahead.powi(3) * segment).clamp(window, 1.5 * window);
            let alpha = if self.reno_window < self.window_before_cut { RENO_ALPHA } else { 1.0 };
            self.reno_window += alpha * segment * bytes / window;
            ((target - window) * bytes / window).max(self.reno_window - window)
        };
        self.window = (self.window + f64::from(growth)).min(WINDOW_MAX.into());
    }

    /// Begins a recovery period. `window` is the one that met the loss.
    pub fn cut_from(&mut self, window: f32, lost: &Lost) {
        let segment = f32::from(lost.datagram_size);
        // Fast convergence (RFC 9438 4.7).
        self.plateau = if window < self.plateau { window * (1.0 + BETA) / 2.0 } else { window };
        self.window_before_cut = window;
        let reduced = (window * BETA).max(2.0 * segment);
        (self.window, self.slow_start_threshold, self.reno_window) = (reduced.into(), reduced, reduced);
        self.time_from_plateau = -((self.plateau - reduced) / segment / C).cbrt();
        (self.recovery_end, self.last_ack) = (lost.now + 1, lost.now);
    }
}

#[derive(Debug, Default)]
pub(super) struct Cubic {
    curve: Curve,
    before_cut: Curve,
    /// The window grows only while it is used (RFC 9002 7.8, RFC 9438 4.6).
    is_used: bool,
}

impl Controller for Cubic {
    fn resume(&mut self, window: f32, is_slow_start: bool) {
        self.curve.window = window.into();
        if !is_slow_start {
            let curve = &mut self.curve;
            (curve.slow_start_threshold, curve.plateau, curve.reno_window) = (window, window, window);
        }
    }

    fn is_slow_start(&self) -> bool {
        self.curve.in_slow_start()
    }

    fn limits(&self) -> Limits {
        let pace = if self.curve.in_slow_start() { Pace::SLOW_START } else { Pace { gain: 1.25, ..Pace::SLOW_START } };
        Limits { window: self.curve.window as u64, pace, ..Limits::INITIAL }
    }

    fn on_sent(&mut self, demand: u64, datagram_size: u16) {
        // Slow start doubles the window in a round trip, so there half of it is all that can have been used.
        let share = if self.curve.in_slow_start() { 0.5 } else { 0.9 };
        self.is_used = (demand + u64::from(datagram_size)) as f32 >= share * self.curve.window();
    }

    fn on_acked(&mut self, ack: &Acked) {
        self.curve.on_acked(ack, self.is_used);
    }

    fn on_lost(&mut self, lost: &Lost) -> bool {
        let cuts = !self.curve.is_from_before_recovery(lost.sent);
        if cuts {
            self.before_cut = self.curve;
            self.curve.cut_from(self.curve.window(), lost);
        }
        cuts
    }

    fn on_spurious_loss(&mut self, undoes: bool) {
        if undoes && self.before_cut.window > self.curve.window {
            self.curve = self.before_cut;
        }
    }

    fn on_persistent_congestion(&mut self, datagram_size: u16) {
        // The curve starts afresh from where slow start ends (RFC 9438 4.8).
        let curve = &mut self.curve;
        (curve.plateau, curve.time_from_plateau) = (curve.slow_start_threshold, 0.0);
        (curve.window, curve.recovery_end) = (2.0 * f64::from(datagram_size), Instant::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acknowledge(cubic: &mut Cubic, now: u64, bytes: u64) {
        let (now, sent) = (Instant(now), Instant(now.saturating_sub(50_000)));
        let (rtt, smoothed_rtt, datagram_size) = (None, 50_000, 1200);
        cubic.on_acked(&Acked {
            frame: 0,
            now,
            unix_offset: 0,
            sent,
            bytes,
            packets: 1,
            rtt,
            smoothed_rtt,
            in_flight: 0,
            unsent: 0,
            datagram_size,
        });
    }

    fn cut_to_84_000() -> Cubic {
        let mut cubic = Cubic { is_used: true, ..Cubic::default() };
        acknowledge(&mut cubic, 10, 108_000);
        assert_eq!(cubic.limits().window, 120_000);
        for (now, sent) in [(100, 20), (110, 30)] {
            cubic.on_lost(&Lost {
                now: Instant(now),
                sent: Instant(sent),
                runs: 1,
                ends_burst: false,
                datagram_size: 1200,
            });
        }
        assert_eq!(cubic.limits().window, 84_000);
        cubic
    }

    #[test]
    fn one_round_of_losses_cuts_the_window_once_and_it_grows_back() {
        let mut cubic = cut_to_84_000();
        // The curve regains 30 segments in the cube root of 30 / 0.4 seconds: 84 round trips at most.
        let rounds = (1..200).find(|round| {
            let window = cubic.limits().window;
            acknowledge(&mut cubic, 200 + round * 50_000, window);
            cubic.limits().window >= 120_000
        });
        assert!(matches!(rounds, Some(40..=85)), "{rounds:?}");
    }

    /// RFC 9438 4.2.
    #[test]
    fn time_without_use_of_the_window_does_not_move_along_the_curve() {
        let seconds_gained = |acks: &[(u64, bool)]| {
            let mut cubic = cut_to_84_000();
            let before = cubic.curve.time_from_plateau;
            for &(now, is_used) in acks {
                cubic.is_used = is_used;
                acknowledge(&mut cubic, now, 1200);
            }
            cubic.curve.time_from_plateau - before
        };
        let (after_idle, after_light_use) =
            (seconds_gained(&[(9_000_000, true)]), seconds_gained(&[(9_000_000, false), (9_010_000, true)]));
        assert!(
            (after_idle - 0.05).abs() < 1e-4 && (after_light_use - 0.01).abs() < 1e-4,
            "{after_idle}, {after_light_use}"
        );
    }

    /// RFC 9438 4.3.
    #[test]
    fn after_fast_convergence_the_reno_estimate_speeds_up_only_at_the_window_that_was_cut() {
        let mut cubic = cut_to_84_000();
        cubic.on_lost(&Lost { now: Instant(300), sent: Instant(200), runs: 1, ends_burst: false, datagram_size: 1200 });
        assert!(cubic.curve.plateau < 80_000.0);
        (cubic.curve.window, cubic.curve.reno_window) = (80_000.0, 80_000.0);
        acknowledge(&mut cubic, 100_000, 80_000);
        assert!((cubic.curve.reno_window - 80_000.0 - RENO_ALPHA * 1200.0).abs() < 1.0);
    }

    /// RFC 9438 4.6.
    #[test]
    fn after_slow_start_a_window_that_is_a_third_unused_does_not_grow() {
        let mut cubic = cut_to_84_000();
        cubic.on_sent(56_000, 1200);
        (1..50).for_each(|round| acknowledge(&mut cubic, 200 + round * 50_000, 56_000));
        assert_eq!(cubic.limits().window, 84_000);
    }
}
