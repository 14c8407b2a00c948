//! The allowances must fit the worker. If light flows alone keep each other waiting, the largest allowances are cut.
//!
//! A flow's *reach* is its allowance times the size of the groups that feed it, so that a room counts as one flow.
//! Per phone, a loud room of forty is no busier than a match of four. As a whole it is ten times the work.

use crate::Micros;
use crate::partition::tuning::*;

pub(super) struct Ceiling {
    /// No flow's reach may be greater.
    reach_max: f32,
    /// The light work since the last cut or period, and its sum weighted by reach.
    work: f32,
    weighted_reach: f32,
    /// How much longer light flows have lately been late than on time.
    late_for: Micros,
}

impl Default for Ceiling {
    fn default() -> Self {
        Self { reach_max: f32::INFINITY, work: 0.0, weighted_reach: 0.0, late_for: 0 }
    }
}

impl Ceiling {
    pub fn get(&self) -> f32 {
        self.reach_max
    }

    #[inline]
    pub fn note_light_work(&mut self, work: u32, reach: f32) {
        self.work += work as f32;
        self.weighted_reach += work as f32 * reach;
    }

    /// Lateness that outlasts the sorting of a surge comes from flows within their allowances. The cut takes the
    /// headroom of the average one, so that about the larger half of the light work becomes heavy.
    pub fn observe(&mut self, elapsed: Micros, is_light_late: bool) {
        self.late_for = if is_light_late { self.late_for + elapsed } else { self.late_for.saturating_sub(elapsed) };
        if self.late_for > HEAVY_ROUND / 2 && self.work > 0.0 {
            self.reach_max = (self.weighted_reach / self.work / HEADROOM).clamp(1.0, self.reach_max);
            (self.work, self.weighted_reach, self.late_for) = (0.0, 0.0, 0);
        }
    }

    /// The ceiling rises as fast as habits form while light flows leave half of the worker, and doubles if nobody waits.
    pub fn end_period(&mut self, has_room: bool, is_calm: bool) {
        (self.work, self.weighted_reach) = (self.work / 2.0, self.weighted_reach / 2.0);
        if is_calm {
            self.reach_max *= 2.0;
        } else if has_room {
            self.reach_max *= 1.0 + OVERDUE as f32 / HABIT_TIME as f32;
        }
    }
}
