//! Which history a copy keeps. Memory shortens the longest first, and none ages while a present player cannot ask for it.

use super::holds::HOLD_TIME;
use super::seats::{Seat, State};
use super::{HistoryLimits, Ledger};
use crate::upkeep::RECENT_PER_OLD;
use crate::{Kept, Millis, Sweep};

/// History this young is probably needed: by a move whose `Hold` is on its way, or by players who resume at once.
const RECENT: Millis = 5000;
/// A gateway that is in doubt is pinged five times in this time.
const SILENT: Millis = 500;
/// The phone of a kept seat has woken or timed out by then, unless it does not mean to join again.
const KEPT_AWAY_MAX: Millis = 60_000;

/// What a room keeps however short memory is: all of its last moment, and a little for longer.
struct Spared {
    all_time: Millis,
    time: Millis,
    len: usize,
}

impl Spared {
    fn covers(&self, age: Millis, len: usize) -> bool {
        age < self.all_time || age < self.time && len <= self.len
    }
}

/// For a move whose `Hold` is on its way, and for one whose join is.
const SPARED: Spared = Spared { all_time: 200, time: 1000, len: 16 << 10 };
const SPARED_WHILE_HELD: Spared = Spared { all_time: 1000, time: 10_000, ..SPARED };

impl Ledger {
    /// A raw member is moving, and is reset if its place is gone.
    pub(super) fn trim_held(&mut self, &Sweep { now, rations, .. }: &Sweep<'_>, limits: &HistoryLimits) -> Kept {
        let spared = Spared { len: SPARED.len.max(rations.len_spared()), ..SPARED_WHILE_HELD };
        self.history.drop_while(|last_at, len| {
            let age = now.saturating_sub(last_at);
            age >= limits.time_min.saturating_add(HOLD_TIME) || age >= rations.owed && !spared.covers(age, len)
        });
        Kept { owed: self.history.footprint(), ..Kept::default() }
    }

    pub(super) fn trim_unheld(&mut self, sweep: &Sweep<'_>, limits: &HistoryLimits) -> Kept {
        let &Sweep { now, rations, .. } = sweep;
        let away_since = if self.is_group { None } else { self.away_since(sweep) };
        let has_players = away_since.is_some() || !self.is_group && self.seats.readers().next().is_some();
        let (until, stalls) = (away_since.unwrap_or(now), if has_players { sweep.stalls } else { &[] });
        // The time for which everybody who is present could have asked for it.
        let age_of = |at: Millis| {
            let stalled = stalls.iter().map(|stall| stall.end.min(until).saturating_sub(stall.start.max(at)));
            until.saturating_sub(at + stalled.sum::<Millis>())
        };
        // How many times `old_len` a history may be that reaches so far back.
        let old_lens = |age: Millis| match age {
            _ if age >= limits.time_min => Some(1),
            RECENT.. => Some(RECENT_PER_OLD),
            _ => None,
        };
        let time_max = if self.is_group { limits.time_min } else { limits.time_max.max(limits.time_min) };
        self.history.drop_while(|last_at, len| {
            let age = age_of(last_at);
            let is_unwanted = age >= time_max || age >= limits.time_min && len > limits.long_len_max;
            let ration = old_lens(age).map_or(rations.recent_len, |lens| rations.old_len.saturating_mul(lens));
            is_unwanted || len > ration && !SPARED.covers(now.saturating_sub(last_at), len)
        });
        let (last_at, len) = self.history.first_to_drop();
        Kept { old_len: old_lens(age_of(last_at)).map_or(0, |lens| len / lens), recent_len: len, ..Kept::default() }
    }

    /// What forgetting its vacant seats would free.
    pub(super) fn vacant_len(&self) -> usize {
        match self.seats.vacant() {
            _ if self.is_group => 0,
            all if all == self.seats.all().len() => size_of::<Self>() + self.seats.footprint(),
            some => some * size_of::<Seat>(),
        }
    }

    /// Since when a present player has been unable to ask for what it misses.
    fn away_since(&mut self, &Sweep { now, silence, .. }: &Sweep<'_>) -> Option<Millis> {
        let is_silent = |source| silence(source) >= SILENT;
        if !self.seats.may_have_away && !self.seats.readers().any(is_silent) {
            return None;
        }
        let note = |seat: &mut Seat| {
            seat.is_kept &= seat.away_since.is_none_or(|since| now < since + KEPT_AWAY_MAX);
            let since = match seat.state {
                State::Attached(source, _) if seat.is_kept || is_silent(source) => Some(now),
                State::InGrace { until } => Some(until.saturating_sub(seat.grace_ms.into())),
                _ => None,
            };
            seat.away_since = since.map(|since| seat.away_since.unwrap_or(since));
            seat.away_since
        };
        let earliest = self.seats.all_mut().iter_mut().filter_map(note).min();
        self.seats.may_have_away = earliest.is_some();
        earliest
    }
}
