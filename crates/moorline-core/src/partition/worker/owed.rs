//! What a client's connections must deliver before their process may exit.

use super::Worker;
use crate::Instant;
use crate::connection::{Key, Offsets};

/// The bytes and FINs that a worker's connections had accepted at one moment. What they accept later does not count, so
/// a sender that never pauses is not waited for.
pub struct Owed(Vec<(Key, Option<Offsets>)>);

impl Owed {
    /// How many connections owe something.
    pub fn connections(&self) -> usize {
        self.0.len()
    }
}

impl Worker {
    /// All that has been sent, posted or dialled until now.
    pub fn owed(&mut self, now: Instant) -> Owed {
        self.apply_queues(now);
        self.still_owed(Owed(self.partition.connections.iter().map(|connection| (connection.key, None)).collect()))
    }

    /// Leaves out what has since been acknowledged or has failed.
    pub fn still_owed(&self, mut owed: Owed) -> Owed {
        owed.0.retain_mut(|(key, offsets)| {
            let connection = self.partition.connections.get(key.slot).filter(|it| it.key == *key && !it.has_ended());
            // A dial owes whatever its handler sends on hearing that it is established.
            connection.is_some_and(|it| {
                it.is_dialling() || !it.streams.has_reached(offsets.get_or_insert_with(|| it.streams.offsets()))
            })
        });
        owed
    }
}
