//! One score for eviction: the bytes that a connection holds, times the age of the oldest.
//!
//! Age runs only under pressure, and only while the connection waits for nothing here.

use super::budget::REVIEW_EVERY;
use crate::connection::Connection;
use crate::endpoint::{Inspection, Key};
use crate::{Micros, SECOND};
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
struct Oldest {
    key: Key,
    /// The connection has moved this much once the bytes that it held then have gone.
    gone_at: u64,
    age: Micros,
}

/// By slot.
#[derive(Default)]
pub(super) struct SlowPeers(BTreeMap<u32, Oldest>);

impl SlowPeers {
    /// Takes the connections above the floor.
    pub fn review<'a>(&mut self, connections: impl Iterator<Item = (&'a Connection, Inspection)>) {
        let review = |(connection, inspection): (&Connection, Inspection)| {
            let (key, moved) = (connection.key, connection.streams.moved());
            let aged = if inspection == Inspection::Heard { REVIEW_EVERY } else { 0 };
            let last = self.0.get(&key.slot).filter(|it| it.key == key && moved < it.gone_at);
            let fresh = || Oldest { key, gone_at: moved + connection.streams.bytes_held(), age: 0 };
            (key.slot, last.map_or_else(fresh, |&last| Oldest { age: last.age + aged, ..last }))
        };
        self.0 = connections.map(review).collect();
    }

    /// `None` while its oldest byte may only be waiting for a repair.
    pub fn score(&self, connection: &Connection) -> Option<u64> {
        let age = self.0.get(&connection.key.slot).filter(|it| it.key == connection.key)?.age;
        (age >= connection.patience().clamp(SECOND, 10 * SECOND)).then(|| connection.held().saturating_mul(age))
    }
}
