//! How much credit a connection's peer may have at a time.
//!
//! Credit cannot be taken back, so a connection starts with little, and has much only while it uses it. The windows that
//! are in use share a part of the budget. One that has lain idle counts no longer, or past uploads would slow all later ones.

use super::budget::{Level, Need, SLACK};
use crate::{Instant, Micros, SECOND};
use std::collections::BTreeMap;

/// Every connection may have this much. It holds up neither of a sender's first two flights.
pub(crate) const WINDOW_MIN: u64 = 64 << 10;
const IDLE_AFTER: Micros = 2 * SECOND;

/// The window of a connection that has shown no need. The oldest have the widest, and those beyond the least add up to
/// under half of the default budget.
pub(crate) fn first_window(level: &Level) -> u64 {
    WINDOW_MIN.max(level.room(Need::Other) / 16 / level.connections.max(1))
}

/// A partition's windows that are in use.
#[derive(Default)]
pub(crate) struct Windows {
    /// By slot: what each has beyond the least, and when it was given.
    wide: BTreeMap<u32, (u64, Instant)>,
    sum: u64,
    swept_at: Instant,
}

impl Windows {
    /// A connection has used a step of its `window`. It grows towards `most` if that took no longer than `quick`.
    pub fn renew(&mut self, slot: u32, (window, most): (u64, u64), quick: Micros, now: Instant, level: &Level) -> u64 {
        if now - self.swept_at > IDLE_AFTER / 4 {
            self.wide.retain(|_, (_, at)| now - *at <= IDLE_AFTER);
            (self.sum, self.swept_at) = (self.wide.values().map(|&(extra, _)| extra).sum(), now);
        }
        let last = self.wide.remove(&slot);
        self.sum -= last.map_or(0, |(extra, _)| extra);
        let wanted = match last {
            Some((_, at)) if now - at <= quick => window * 2,
            Some(_) => window,
            // This may be the start of a transfer, or a trickle.
            None => (window / 2).max(2 * window.min(first_window(level))),
        };
        let shared = level.room(Need::Other) / 2 / SLACK / level.partitions;
        let spare = shared.saturating_sub(self.sum).max(shared / (self.wide.len() as u64 + 1));
        let window = wanted.min(WINDOW_MIN + spare).max(first_window(level)).min(most);
        let extra = window.saturating_sub(WINDOW_MIN);
        self.sum += extra;
        self.wide.insert(slot, (extra, now));
        window
    }
}
