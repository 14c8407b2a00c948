//! Moments in a record, which mean the same on any clock.

use crate::{Instant, MILLISECOND};

/// Microseconds after the record's own `now`, or before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Time(pub(super) i64);

impl Time {
    pub const NEVER: Self = Self(i64::MAX);
}

impl Default for Time {
    fn default() -> Self {
        Self::NEVER
    }
}

/// How the clock of a record's writer relates to its reader's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    /// Both read one clock, so a record that was copied ahead ages while it waits.
    Shared,
    /// They have nothing in common. The record's `now` is taken for the moment of loading.
    Foreign,
}

/// The moment on this process's clock that a record's times count from.
#[derive(Clone, Copy)]
pub(crate) struct Origin(pub Instant);

/// A stamp in milliseconds is of the past, but another worker may have read the clock later than this one.
const STAMP_AHEAD_MAX_MS: u32 = 3_600_000;

impl Origin {
    pub fn time(self, at: Instant) -> Time {
        let offset = at.0.checked_signed_diff(self.0.0).filter(|_| at != Instant::NEVER);
        Time(offset.unwrap_or(if at >= self.0 { i64::MAX } else { i64::MIN }))
    }

    /// A moment from before this clock began becomes its beginning.
    pub fn instant(self, time: Time) -> Instant {
        if time == Time::NEVER { Instant::NEVER } else { Instant(self.0.0.saturating_add_signed(time.0)) }
    }

    /// For the low 32 bits of a moment's milliseconds.
    pub fn time_of_stamp(self, ms: u32) -> Time {
        let age = self.ms().wrapping_add(STAMP_AHEAD_MAX_MS).wrapping_sub(ms);
        Time((i64::from(STAMP_AHEAD_MAX_MS) - i64::from(age)) * MILLISECOND as i64)
    }

    pub fn stamp(self, time: Time) -> u32 {
        self.ms().wrapping_add((time.0 / MILLISECOND as i64) as u32)
    }

    fn ms(self) -> u32 {
        (self.0.0 / MILLISECOND) as u32
    }
}
