//! A flow's account with the scheduler: what it may ask, and what it has asked beyond that (Rule 7).
//!
//! Recent work cannot tell a player in a match from a talker in a surge. What can is that the worker coped with the
//! player's rate before. So a flow's allowance follows its habit, which is learnt only while the worker copes.

use crate::partition::tuning::*;
use crate::{Instant, MILLISECOND, Micros, SECOND};

/// Which queue a flow waits in, most favoured first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// Within its allowance.
    #[default]
    Light,
    /// Beyond it, which may be a burst, a new habit or the start of a surge.
    Rising,
    /// Far beyond it while the worker could not cope, or beyond what any flow is allowed. It lasts until the debt is paid.
    Heavy,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Light, Self::Rising, Self::Heavy];
}

/// How a worker is coping, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pressure {
    /// Nothing is late. Every habit follows its flow's use.
    #[default]
    Calm,
    /// Only heavy flows are behind, and others leave them time. Those others still form habits.
    Backlogged,
    /// Habits stand still, and flows that are deep in debt become heavy.
    Pressed,
    /// Light flows alone are too much. Habits fade, so that the busiest become heavy.
    Overloaded,
}

/// The terms on which all of a partition's flows are charged.
#[derive(Clone, Copy, Default)]
pub(super) struct Terms {
    pub now: Instant,
    pub pressure: Pressure,
    /// A clock that runs while habits form or fade.
    pub habit_time: Micros,
    /// The work a second that every flow is allowed.
    pub even_share: f32,
    /// The most that any habit earns.
    pub allowance_max: f32,
    /// How long heavy flows wait for a turn.
    pub heavy_wait: Micros,
}

/// A connection, or a large group's whole fan-out. Work is in microseconds of a core.
#[derive(Clone, Copy)]
pub(crate) struct Flow {
    /// What it has asked beyond its allowance. It starts below zero, by what a handshake and the first requests take.
    debt: f32,
    /// Work a second, smoothed.
    habit: f32,
    /// The low bits of `Terms::now` and `Terms::habit_time` at the last charge. Housekeeping charges every
    /// connection long before they wrap.
    charged_at: u32,
    habit_at: u32,
    /// The messages a second that the application allows it, or 0 to go by its habit.
    pub stated: u16,
    pub class: Class,
    /// When a heavy sweep last gave it something to send, in the low bits of the milliseconds.
    swept_at_ms: Option<u16>,
    /// It last sent bulk data, which grows to fill whatever it is given. Its rate then says nothing of what it needs.
    pub is_bulk: bool,
}

const PER_SECOND: f32 = 1.0 / SECOND as f32;

fn rising_debt(allowance: f32) -> f32 {
    (2 * MESSAGE) as f32 + allowance * (OVERDUE as f32 * PER_SECOND)
}

impl Default for Flow {
    fn default() -> Self {
        let debt = -HEAVY_FACTOR * rising_debt(0.0);
        Self {
            debt,
            habit: 0.0,
            charged_at: 0,
            habit_at: 0,
            stated: 0,
            class: Class::Light,
            is_bulk: false,
            swept_at_ms: None,
        }
    }
}

impl Flow {
    /// Carries on from now: after a move to another partition's clocks.
    pub(super) fn resume(&mut self, terms: &Terms) {
        (self.charged_at, self.habit_at) = (terms.now.0 as u32, terms.habit_time as u32);
    }

    /// Returns to the account as it was `before`.
    pub(super) fn undo_charges(&mut self, before: Self) {
        *self = Self { stated: self.stated, ..before };
    }

    /// A heavy sweep has sent to this member. The ACKs, probes and repairs that follow are that sweep's work, and
    /// would be ahead of every neighbour if thousands of members each did theirs as a light flow. It is made rising, not
    /// heavy, or its credit would wait so long that the group took it for a slow reader.
    pub(super) fn on_swept(&mut self, now: Instant) {
        (self.swept_at_ms, self.class) = (Some((now.0 / MILLISECOND) as u16), self.class.max(Class::Rising));
    }

    fn allowance(&self, terms: &Terms) -> f32 {
        match self.stated {
            0 if self.is_bulk && self.class == Class::Heavy => terms.even_share.min(terms.allowance_max),
            0 => (HEADROOM * self.habit).max(terms.even_share).min(terms.allowance_max),
            messages => f32::from(messages) * MESSAGE as f32,
        }
    }

    /// Charges for time in which the thread may only have lost its CPU. One such charge never makes a flow heavy.
    pub(super) fn charge_doubtful(&mut self, terms: &Terms, work: f32) {
        let most = HEAVY_FACTOR / 2.0 * rising_debt(self.allowance(terms));
        self.charge(terms, if self.class == Class::Heavy { work } else { work.min(most) } as u32);
    }

    #[inline]
    pub(super) fn charge(&mut self, terms: &Terms, work: u32) {
        let elapsed = (terms.now.0 as u32).wrapping_sub(self.charged_at) as f32;
        let learnt = (terms.habit_time as u32).wrapping_sub(self.habit_at) as f32;
        self.resume(terms);
        let (work, is_heavy) = (work as f32, self.class == Class::Heavy);
        if !is_heavy || terms.pressure == Pressure::Calm {
            let counted = if !self.is_bulk && terms.pressure < Pressure::Pressed { work } else { 0.0 };
            self.habit = (self.habit * HABIT_TIME as f32 + counted * SECOND as f32) / (HABIT_TIME as f32 + learnt);
        }
        let allowance = self.allowance(terms);
        let rising_debt = rising_debt(allowance);
        let heavy_debt = HEAVY_FACTOR * rising_debt;
        let unpaid = (self.debt - allowance * elapsed * PER_SECOND).max(self.debt.min(0.0));
        let debt_max = if is_heavy {
            // A flow whose window is full asks for nothing while it waits, and that must not pay all that it owes.
            heavy_debt + allowance * (2 * terms.heavy_wait) as f32 * PER_SECOND
        } else {
            // One burst, however large, is no surge: becoming heavy takes some time too.
            heavy_debt.min(unpaid.max(HEADROOM * rising_debt) + heavy_debt * elapsed / (3 * OVERDUE) as f32)
        };
        self.debt = (unpaid + work).min(debt_max);
        let is_to_blame =
            terms.pressure >= Pressure::Pressed || self.habit > terms.allowance_max || self.stated > 0 || self.is_bulk;
        self.class = match self.debt {
            _ if is_heavy && unpaid > 0.0 => Class::Heavy,
            debt if debt >= heavy_debt && is_to_blame => Class::Heavy,
            debt if debt > rising_debt => Class::Rising,
            _ => Class::Light,
        };
        if let Some(swept_at_ms) = self.swept_at_ms {
            let since = Micros::from(((terms.now.0 / MILLISECOND) as u16).wrapping_sub(swept_at_ms)) * MILLISECOND;
            self.swept_at_ms = self.swept_at_ms.filter(|_| since < HEAVY_ROUND);
            self.class = self.class.max(self.swept_at_ms.map_or(Class::Light, |_| Class::Rising));
        }
    }
}
