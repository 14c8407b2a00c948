//! Peers that keep much memory waiting and move little.
//!
//! A peer can make each of its streams look busy, by renewing it or by reading a byte now and then. So
//! this judges whole connections, by how long their bytes would take to clear. It runs only under pressure.

use super::budget::SEARCH_EVERY;
use crate::connection::{Connection, Pace};
use crate::endpoint::Key;
use crate::{MILLISECOND, Micros};
use std::collections::BTreeMap;

/// A transfer holds about two round trips of data, so one that keeps up clears it well within this.
const CLEARS_WITHIN: Micros = 2_000 * MILLISECOND;

/// Why a peer is watched.
#[derive(Clone, Copy)]
pub(super) enum Offence {
    /// It holds up memory that only it can free.
    Hoarding,
    /// It leaves messages unfinished. The application may only have paused, so this is judged more slowly.
    Dawdling,
}

impl Offence {
    const ALL: [Self; 2] = [Self::Hoarding, Self::Dawdling];

    fn bytes(self, pace: Pace) -> u64 {
        match self {
            Self::Hoarding => pace.waiting,
            Self::Dawdling => pace.unfinished,
        }
    }

    /// One second's reviews, or five seconds'. Each that finds the peer slow adds one, and each other takes one off.
    fn strikes_max(self) -> u8 {
        match self {
            Self::Hoarding => 5,
            Self::Dawdling => 25,
        }
    }
}

#[derive(Clone, Copy)]
struct Record {
    key: Key,
    moved: u64,
    strikes: [u8; Offence::ALL.len()],
}

impl Record {
    fn shows(&self, offence: Offence) -> bool {
        self.strikes[offence as usize] == offence.strikes_max()
    }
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
            let strikes = Offence::ALL.map(|offence| {
                let Some(last) = last else { return 0 };
                let cleared = pace.moved.saturating_sub(last.moved) * (CLEARS_WITHIN / SEARCH_EVERY);
                match last.strikes[offence as usize] {
                    strikes if offence.bytes(pace) > floor.max(cleared) => offence.strikes_max().min(strikes + 1),
                    strikes => strikes.saturating_sub(1),
                }
            });
            let is_watched = Offence::ALL.iter().any(|&it| strikes[it as usize] > 0 || it.bytes(pace) > floor);
            is_watched.then_some((key.slot, Record { key, moved: pace.moved, strikes }))
        };
        Self(connections.filter_map(review).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Where those are that [`Self::includes`] may name.
    pub fn slots(&self, offence: Offence) -> impl Iterator<Item = u32> {
        self.0.iter().filter(move |(_, record)| record.shows(offence)).map(|(&slot, _)| slot)
    }

    pub fn includes(&self, connection: &Connection, offence: Offence, floor: u64) -> bool {
        self.record_of(connection).is_some_and(|it| it.shows(offence)) && offence.bytes(connection.pace()) > floor
    }

    fn record_of(&self, connection: &Connection) -> Option<Record> {
        self.0.get(&connection.key.slot).copied().filter(|record| record.key == connection.key)
    }
}
