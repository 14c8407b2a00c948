//! Congestion control: the interface, and CUBIC (RFC 9438).

use crate::{Instant, Micros};

/// Ten of the smallest datagrams (RFC 9002 7.2).
pub(crate) const INITIAL_WINDOW: u64 = 12_000;
/// Enough for 1 Gbit/s at 250 ms, and a bound on what one connection keeps in flight.
const WINDOW_MAX: f32 = (32 << 20) as f32;

/// What loss recovery asks of a congestion controller.
pub(crate) trait Controller: Default {
    /// Bytes that may be in flight.
    fn window(&self) -> u64;
    fn in_slow_start(&self) -> bool;
    /// `bytes` that were sent at `sent` are acknowledged, while the window was what limited the sender.
    fn on_acked(&mut self, now: Instant, sent: Instant, bytes: u64, rtt: Micros, datagram_size: u16);
    /// A packet sent at `sent` was lost or marked.
    fn on_congestion(&mut self, now: Instant, sent: Instant, datagram_size: u16);
    /// RFC 9002 7.6.
    fn on_persistent_congestion(&mut self, datagram_size: u16);
}

const BETA: f32 = 0.7;
const C: f32 = 0.4;
/// The gain that matches Reno's average rate (RFC 9438 4.3).
const RENO_ALPHA: f32 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

/// Windows are in bytes, and fractional, so that small ACKs of a large window still add up.
#[derive(Debug)]
pub(crate) struct Cubic {
    window: f64,
    slow_start_threshold: f32,
    window_before_loss: f32,
    reno_window: f32,
    /// Seconds along the curve, relative to its plateau. Only time spent using the window counts
    /// (RFC 9438 5.8).
    time_from_plateau: f32,
    last_growth: Instant,
    recovery_start: Option<Instant>,
}

impl Default for Cubic {
    fn default() -> Self {
        Self {
            window: INITIAL_WINDOW as f64,
            slow_start_threshold: f32::INFINITY,
            window_before_loss: 0.0,
            reno_window: 0.0,
            time_from_plateau: 0.0,
            last_growth: Instant::default(),
            recovery_start: None,
        }
    }
}

impl Cubic {
    fn is_from_before_recovery(&self, sent: Instant) -> bool {
        self.recovery_start.is_some_and(|start| sent <= start)
    }
}

impl Controller for Cubic {
    fn window(&self) -> u64 {
        self.window as u64
    }

    fn in_slow_start(&self) -> bool {
        (self.window as f32) < self.slow_start_threshold
    }

    fn on_acked(&mut self, now: Instant, sent: Instant, bytes: u64, rtt: Micros, datagram_size: u16) {
        if self.is_from_before_recovery(sent) {
            return;
        }
        let (window, bytes, segment) = (self.window as f32, bytes as f32, f32::from(datagram_size));
        let growth = if self.in_slow_start() {
            bytes
        } else {
            self.time_from_plateau += (now - self.last_growth).min(2 * rtt) as f32 / 1e6;
            let ahead = self.time_from_plateau + rtt as f32 / 1e6;
            let target = (self.window_before_loss + C * ahead.powi(3) * segment).clamp(window, 1.5 * window);
            let alpha = if self.reno_window < self.window_before_loss { RENO_ALPHA } else { 1.0 };
            self.reno_window += alpha * segment * bytes / window;
            ((target - window) * bytes / window).max(self.reno_window - window)
        };
        self.last_growth = now;
        self.window = (self.window + f64::from(growth)).min(WINDOW_MAX.into());
    }

    fn on_congestion(&mut self, now: Instant, sent: Instant, datagram_size: u16) {
        if self.is_from_before_recovery(sent) {
            return;
        }
        let (window, segment) = (self.window as f32, f32::from(datagram_size));
        // Fast convergence (RFC 9438 4.7).
        self.window_before_loss = if window < self.window_before_loss { window * (1.0 + BETA) / 2.0 } else { window };
        let reduced = (window * BETA).max(2.0 * segment);
        (self.window, self.slow_start_threshold, self.reno_window) = (reduced.into(), reduced, reduced);
        self.time_from_plateau = -((self.window_before_loss - reduced) / segment / C).cbrt();
        (self.recovery_start, self.last_growth) = (Some(now), now);
    }

    fn on_persistent_congestion(&mut self, datagram_size: u16) {
        // The curve starts afresh from where slow start ends (RFC 9438 4.8).
        (self.window_before_loss, self.time_from_plateau) = (self.slow_start_threshold, 0.0);
        (self.window, self.recovery_start) = (2.0 * f64::from(datagram_size), None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_round_of_losses_cuts_the_window_once_and_it_grows_back() {
        let mut cubic = Cubic::default();
        cubic.on_acked(Instant(10), Instant(1), 108_000, 50_000, 1200);
        assert_eq!(cubic.window(), 120_000);
        cubic.on_congestion(Instant(100), Instant(20), 1200);
        cubic.on_congestion(Instant(110), Instant(30), 1200);
        assert_eq!(cubic.window(), 84_000);
        // The curve regains 30 segments in the cube root of 30 / 0.4 seconds: 84 round trips at most.
        let rounds = (1..200).find(|round| {
            let now = Instant(200 + round * 50_000);
            cubic.on_acked(now, Instant(now.0 - 50_000), cubic.window(), 50_000, 1200);
            cubic.window() >= 120_000
        });
        assert!(matches!(rounds, Some(40..=85)), "{rounds:?}");
    }
}
