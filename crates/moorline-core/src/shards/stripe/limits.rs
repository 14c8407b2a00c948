//! The limits on history, which an application can set only once its endpoint runs.

use crate::{Instant, Micros, SECOND};
use moorline_log::ledger::HistoryLimits;

/// How long a successor has to set them, before the defaults cut the rooms that it has taken over.
const SETTING_TIME: Micros = 10 * SECOND;

#[derive(Default)]
pub(crate) struct Limits {
    set: Option<HistoryLimits>,
    /// The longest room that it has taken over, and until when that is kept whole.
    inherited: (usize, Instant),
}

impl Limits {
    pub fn set(&mut self, limits: HistoryLimits) {
        self.set = Some(limits);
    }

    pub fn inherit(&mut self, longest: usize, now: Instant) {
        self.inherited = (longest, now + SETTING_TIME);
    }

    pub fn at(&self, now: Instant) -> HistoryLimits {
        let (default, (longest, until)) = (HistoryLimits::default(), self.inherited);
        self.set.unwrap_or(match now < until {
            true => HistoryLimits { time_min: u64::MAX, len_max: default.len_max + longest, ..default },
            false => default,
        })
    }
}
