//! Peers that keep much memory waiting and have stopped.
//!
//! A peer can make each of its streams look busy, by renewing it or by reading a byte now and then. So this judges
//! whole connections, by the bytes that they move. It runs only under pressure.

use super::budget::REVIEW_EVERY;
use crate::connection::{Connection, Held};
use crate::endpoint::Key;
use crate::group::Inspection;
use crate::memory::budget::FLOOR;
use crate::{Instant, Micros, SECOND};
use std::collections::BTreeMap;

/// One packet. A reader that takes this much in its patience is reading, however long its queue.
const READER_PROGRESS_MIN: u64 = 1200;
/// The bounds on [`Connection::patience`], which a peer can stretch by holding back acknowledgements.
const PATIENCE_MIN: Micros = SECOND;
const PATIENCE_MAX: Micros = 10 * SECOND;
/// The application may only have paused, so unread bytes are given longer.
const UNREAD_PATIENCE: Micros = 5 * SECOND;

const JUDGED: [Held; 3] = [Held::ForReader, Held::BehindGaps, Held::Unread];

pub(super) fn patience(connection: &Connection) -> Micros {
    connection.patience().clamp(PATIENCE_MIN, PATIENCE_MAX)
}

/// Whether we have lately refused its packets for a backlog of our own.
pub(super) fn is_held_back(connection: &Connection, now: Instant) -> bool {
    connection.was_held_back_within(patience(connection), now)
}

fn strikes_max(connection: &Connection, why: Held) -> u8 {
    let least = match why {
        Held::Unread => UNREAD_PATIENCE,
        // A sudden queue has made the round trip longer than any estimate.
        Held::ForReader if connection.is_heard_without_ack() => PATIENCE_MAX,
        _ => 0,
    };
    patience(connection).max(least).div_ceil(REVIEW_EVERY) as u8
}

#[derive(Clone, Copy)]
struct Watch {
    /// What the connection had moved when it last made enough progress.
    moved: u64,
    /// Since that progress: one up for each review that found the connection above the floor, one down for any other.
    strikes: u8,
}

#[derive(Clone, Copy)]
struct Peer {
    key: Key,
    inspection: Inspection,
    watches: [Watch; JUDGED.len()],
}

/// By slot.
#[derive(Default)]
pub(super) struct SlowPeers(BTreeMap<u32, Peer>);

impl SlowPeers {
    /// Takes the connections above the floor, and those that are watched. While we drop packets, senders are excused.
    pub fn review<'a>(
        &mut self,
        connections: impl Iterator<Item = (&'a Connection, Inspection)>,
        is_dropping: bool,
        now: Instant,
    ) {
        let review = |(connection, inspection): (&Connection, Inspection)| {
            let (last, is_dropping) = (self.peer(connection), is_dropping || is_held_back(connection, now));
            // Its progress may lie in the datagrams that wait for its turn.
            let has_had_turn = inspection == Inspection::Heard || last.is_some_and(|it| it.inspection != inspection);
            let watches = std::array::from_fn(|index| {
                let why = JUDGED[index];
                // What a peer sends says nothing of whether it reads.
                let moved = if why == Held::ForReader {
                    connection.streams.taken_by_peer()
                } else {
                    connection.streams.moved()
                };
                let fresh = Watch { moved, strikes: 0 };
                let Some(last) = last.map(|peer| peer.watches[index]) else { return fresh };
                let held = connection.streams.held_for(why, 0);
                // A sender must move as much as it leaves here, or it could keep any amount with a trickle.
                let enough = if why == Held::ForReader { READER_PROGRESS_MIN } else { held.max(FLOOR) };
                let strikes = strikes_max(connection, why).min(last.strikes + u8::from(has_had_turn));
                match held > FLOOR {
                    _ if moved.saturating_sub(last.moved) >= enough || (is_dropping && why != Held::ForReader) => fresh,
                    true => Watch { strikes, ..last },
                    false => Watch { strikes: last.strikes.saturating_sub(1), ..last },
                }
            });
            let is_watched = connection.held() > FLOOR || watches.iter().any(|watch| watch.strikes > 0);
            is_watched.then_some((connection.key.slot, Peer { key: connection.key, inspection, watches }))
        };
        self.0 = connections.filter_map(review).collect();
    }

    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.0.keys().copied()
    }

    /// Whether nothing that its peer had sent was waiting here at the review.
    pub fn was_heard(&self, connection: &Connection) -> bool {
        self.peer(connection).is_some_and(|peer| peer.inspection == Inspection::Heard)
    }

    pub fn has_stopped(&self, connection: &Connection, why: Held) -> bool {
        let mut watches = self.peer(connection).into_iter().flat_map(|peer| peer.watches).zip(JUDGED);
        watches.any(|(watch, judged)| judged == why && watch.strikes >= strikes_max(connection, why))
    }

    fn peer(&self, connection: &Connection) -> Option<&Peer> {
        self.0.get(&connection.key.slot).filter(|peer| peer.key == connection.key)
    }
}
