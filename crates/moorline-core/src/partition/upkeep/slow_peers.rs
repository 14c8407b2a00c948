//! Peers that keep much memory waiting and move little.
//!
//! A peer can make each of its streams look busy, by renewing it or by reading a byte now and then. So
//! this judges whole connections, by how long their bytes would take to clear. It runs only under pressure.

use super::budget::SEARCH_EVERY;
use crate::connection::Connection;
use crate::endpoint::Key;
use crate::{MILLISECOND, Micros};
use std::collections::BTreeMap;

/// A transfer holds about two round trips of data, so one that keeps up clears it well within this.
const CLEARS_WITHIN: Micros = 2_000 * MILLISECOND;
/// A second's reviews. Each that finds the peer slow adds one, and each other takes one off.
const STRIKES_MAX: u8 = 5;

#[derive(Clone, Copy)]
struct Record {
    key: Key,
    moved: u64,
    strikes: u8,
}

/// By slot.
#[derive(Default)]
pub(super) struct SlowPeers(BTreeMap<u32, Record>);

impl SlowPeers {
    /// The next state. A peer with no more than `floor` waiting is never slow.
    pub fn review<'a>(&self, connections: impl Iterator<Item = &'a Connection>, floor: u64) -> Self {
        let review = |connection: &Connection| {
            let (key, last) = (connection.key, self.record_of(connection));
            let pace = (last.is_some() || connection.held() > floor).then(|| connection.pace())?;
            let cleared = |last: Record| pace.moved.saturating_sub(last.moved) * (CLEARS_WITHIN / SEARCH_EVERY);
            let strikes = match last {
                None => 0,
                Some(last) if pace.waiting > floor.max(cleared(last)) => STRIKES_MAX.min(last.strikes + 1),
                Some(last) => last.strikes.saturating_sub(1),
            };
            (strikes > 0 || pace.waiting > floor).then_some((key.slot, Record { key, moved: pace.moved, strikes }))
        };
        Self(connections.filter_map(review).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Where those are that [`Self::includes`] may name.
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.0.iter().filter(|(_, record)| record.strikes == STRIKES_MAX).map(|(&slot, _)| slot)
    }

    pub fn includes(&self, connection: &Connection, floor: u64) -> bool {
        self.record_of(connection).is_some_and(|it| it.strikes == STRIKES_MAX) && connection.pace().waiting > floor
    }

    fn record_of(&self, connection: &Connection) -> Option<Record> {
        self.0.get(&connection.key.slot).copied().filter(|record| record.key == connection.key)
    }
}
