//! Peers that keep much memory waiting and have stopped.
//!
//! A peer can make each of its streams look busy, by renewing it or by reading a byte now and then. So this judges
//! whole connections, by the bytes that they move. It runs only under pressure.

use super::budget::{FLOOR, REVIEW_EVERY};
use crate::connection::{Connection, Held};
use crate::endpoint::Key;
use crate::{Micros, SECOND};
use std::collections::BTreeMap;

/// One packet. A reader that takes this much in its patience is reading, however long its queue.
const READER_PROGRESS_MIN: u64 = 1200;
/// The bounds on [`Connection::patience`], which a peer can stretch by holding back acknowledgements.
const PATIENCE_MIN: Micros = SECOND;
const PATIENCE_MAX: Micros = 10 * SECOND;
/// The application may only have paused, so a half message is given longer.
const HALF_MESSAGE_PATIENCE: Micros = 5 * SECOND;

const JUDGED: [Held; 3] = [Held::ForReader, Held::BehindGaps, Held::InHalfMessages];

pub(super) fn patience(connection: &Connection) -> Micros {
    connection.patience().clamp(PATIENCE_MIN, PATIENCE_MAX)
}

fn strikes_max(connection: &Connection, why: Held) -> u8 {
    let least = if why == Held::InHalfMessages { HALF_MESSAGE_PATIENCE } else { 0 };
    patience(connection).max(least).div_ceil(REVIEW_EVERY) as u8
}

#[derive(Clone, Copy)]
struct Watch {
    /// What the connection had moved when it last made enough progress.
    moved: u64,
    /// Since that progress: one up for each review that found the connection above the floor, one down for any other.
    strikes: u8,
}

/// By slot.
#[derive(Default)]
pub(super) struct SlowPeers(BTreeMap<u32, (Key, [Watch; JUDGED.len()])>);

impl SlowPeers {
    /// Takes the connections above the floor, and those that are watched. While we drop packets, senders are excused.
    pub fn review<'a>(&mut self, connections: impl Iterator<Item = &'a Connection>, is_dropping: bool) {
        let review = |connection: &Connection| {
            let (moved, last) = (connection.streams.moved(), self.watches_of(connection));
            let watches = std::array::from_fn(|index| {
                let (why, fresh) = (JUDGED[index], Watch { moved, strikes: 0 });
                let Some(last) = last.map(|watches| watches[index]) else { return fresh };
                let held = connection.streams.held_for(why, 0);
                // A sender must move as much as it leaves here, or it could keep any amount with a trickle.
                let enough = if why == Held::ForReader { READER_PROGRESS_MIN } else { held.max(FLOOR) };
                match held > FLOOR {
                    _ if moved.saturating_sub(last.moved) >= enough || (is_dropping && why != Held::ForReader) => fresh,
                    true => Watch { strikes: strikes_max(connection, why).min(last.strikes + 1), ..last },
                    false => Watch { strikes: last.strikes.saturating_sub(1), ..last },
                }
            });
            let is_watched = connection.held() > FLOOR || watches.iter().any(|watch| watch.strikes > 0);
            is_watched.then_some((connection.key.slot, (connection.key, watches)))
        };
        self.0 = connections.filter_map(review).collect();
    }

    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.0.keys().copied()
    }

    pub fn has_stopped(&self, connection: &Connection, why: Held) -> bool {
        let mut watches = self.watches_of(connection).into_iter().flatten().zip(JUDGED);
        watches.any(|(watch, judged)| judged == why && watch.strikes >= strikes_max(connection, why))
    }

    fn watches_of(&self, connection: &Connection) -> Option<[Watch; JUDGED.len()]> {
        self.0.get(&connection.key.slot).filter(|(key, _)| *key == connection.key).map(|&(_, watches)| watches)
    }
}
