//! The simulator's way to show that a snapshot is complete: a connection must behave the same after passing through one.

use crate::{Instant, Partition};

impl Partition {
    /// Replaces each connection that can pass with what its record loads as, and returns those records.
    pub fn reload_all(&mut self, now: Instant) -> Vec<Vec<u8>> {
        self.observe(now);
        let (Some(tls), mut records) = (&self.tls, Vec::new()) else { return Vec::new() };
        for slot in self.connections.slots() {
            self.connections.with(&mut self.cx, slot, |connection, cx| records.extend(connection.reload(cx, tls)));
        }
        records
    }
}
