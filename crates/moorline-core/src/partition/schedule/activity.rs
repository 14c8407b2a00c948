//! How many connections are active, and how many more the worker can take before a surge would stall their streams (P5).
//!
//! A round gives each active connection a turn, so its length is their number times a turn's cost. Quiet connections
//! cost nothing until they act, so nothing that is measured can bound them.

use crate::partition::tuning::{BUSY_TURN, EASE_PERMILLE, HEAVY_ROUND, ROUND_MAX};
use crate::{Instant, Load};

/// A lower speed says that the worker's time goes to unpriced work, such as a cluster's, and not that turns are so dear.
const SPEED_MIN: f32 = 0.25;

/// The period in which a connection last had a turn.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Period(u16);

#[derive(Default)]
pub(super) struct Activity {
    period: Period,
    began: Instant,
    /// The connections that have had a turn in this period.
    served: u32,
    /// The sum of this period's reports of load, and their number.
    busy_permille: u32,
    reports: u32,
    /// The same of the last period.
    pub active: u32,
    /// How many may be active. `None` while the worker is at ease, when wake-ups would pass for the cost of turns.
    active_max: Option<u32>,
}

impl Activity {
    #[inline]
    pub fn on_turn(&mut self, last: &mut Period) {
        self.served += u32::from(std::mem::replace(last, self.period) != self.period);
    }

    /// A period is one round at most, so those that still wait were active too.
    pub fn on_report(&mut self, now: Instant, load: Load, waiting: usize, speed: f32) {
        (self.busy_permille, self.reports) = (self.busy_permille + load.busy_permille, self.reports + 1);
        if now - self.began >= HEAVY_ROUND {
            let is_busy = self.busy_permille >= EASE_PERMILLE * self.reports;
            *self = Self {
                period: Period(self.period.0.wrapping_add(1)),
                began: now,
                active: self.served.max(waiting as u32),
                active_max: is_busy.then_some((speed.max(SPEED_MIN) * (ROUND_MAX / BUSY_TURN) as f32).ceil() as u32),
                ..Self::default()
            };
        }
    }

    /// How many more it can take that are as active as the `connections` that it has.
    pub fn room(&self, connections: usize) -> usize {
        let Some(max) = self.active_max.filter(|_| self.active > 0) else { return usize::MAX };
        let spare = u64::from(max.saturating_sub(self.active));
        (spare * (connections as u64).max(self.active.into()) / u64::from(self.active)) as usize
    }
}
