//! The allowances must fit the worker. If light flows alone keep each other waiting, the largest allowances are cut.
//!
//! A flow's *reach* is its allowance times the size of the groups that feed it, so that a group counts as one flow.
//! Per phone, a loud room of forty is no busier than a match of four. As a whole it is ten times the work.

use super::flow::{Class, Flow, Terms};
use crate::partition::tuning::*;
use crate::{Micros, SECOND};

pub(super) struct Ceiling {
    /// No flow's reach may be greater.
    reach_max: f32,
    /// How much longer light flows have lately been late than on time.
    late_for: Micros,
}

impl Default for Ceiling {
    fn default() -> Self {
        Self { reach_max: f32::INFINITY, late_for: 0 }
    }
}

impl Ceiling {
    pub fn get(&self) -> f32 {
        self.reach_max
    }

    /// Returns whether light flows have been late for so long that a [`Self::review`] is due.
    pub fn observe(&mut self, elapsed: Micros, is_light_late: bool) -> bool {
        self.late_for = if is_light_late { self.late_for + elapsed } else { self.late_for.saturating_sub(elapsed) };
        self.late_for > HEAVY_ROUND / 2
    }

    /// Light flows that are allowed less than half of the worker are not why it is late: a surge is still being sorted
    /// out. Otherwise the cut takes the headroom of the average one, so that about the larger half becomes heavy.
    #[cold]
    pub fn review<'a>(&mut self, flows: impl Iterator<Item = &'a Flow>, terms: &Terms, speed: f32) {
        let (mut allowed, mut weighted_reach) = (0.0, 0.0);
        for flow in flows.filter(|flow| flow.class == Class::Light) {
            let reach = flow.reach(terms);
            allowed += reach / flow.fan_out();
            weighted_reach += reach / flow.fan_out() * reach;
        }
        if allowed > speed * (SECOND / 2) as f32 {
            self.reach_max = (weighted_reach / allowed / HEADROOM).clamp(1.0, self.reach_max);
        }
        self.late_for = 0;
    }

    /// The ceiling rises as fast as habits form while light flows leave half of the worker, and doubles if nobody waits.
    pub fn end_period(&mut self, has_room: bool, is_calm: bool) {
        if is_calm {
            self.reach_max *= 2.0;
        } else if has_room {
            self.reach_max *= 1.0 + OVERDUE as f32 / HABIT_TIME as f32;
        }
    }
}
