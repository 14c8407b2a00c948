//! The simulator's way to show that a snapshot is complete: a connection must behave the same after passing through one.

use crate::{Instant, Partition};

impl Partition {
    /// Replaces each connection that can pass with what its record loads as, and returns how many did.
    pub fn reload_all(&mut self, now: Instant) -> usize {
        self.advance_to(now);
        let Some(tls) = &self.tls else { return 0 };
        let mut count = 0;
        for slot in self.connections.slots() {
            self.connections
                .with(&mut self.cx, slot, |connection, cx| count += usize::from(connection.reload(cx, tls)));
        }
        count
    }
}
