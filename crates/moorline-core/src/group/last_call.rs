//! An ended connection's handler cannot wait for room, and its peer counts what it holds as delivered. So a full group
//! takes what that handler publishes.

use super::LOG_LEN_MAX;
use std::cell::Cell;

thread_local! {
    /// The bytes that full groups still take from this thread.
    static OVERRUN: Cell<u64> = const { Cell::new(0) };
}

/// Lasts for one call to an ended connection's handler, or for the last offers before a move between gateways.
pub(crate) struct LastCall(());

impl LastCall {
    /// A relay may add to the `unread` bytes. The bound is only for a handler that publishes until it is refused.
    #[cold]
    pub fn begin(unread: u64) -> Self {
        OVERRUN.set(unread + LOG_LEN_MAX);
        Self(())
    }

    pub fn admits(len: usize) -> bool {
        OVERRUN.replace(OVERRUN.get().saturating_sub(len as u64)) > 0
    }
}

impl Drop for LastCall {
    fn drop(&mut self) {
        OVERRUN.set(0);
    }
}

impl crate::Endpoint {
    /// Whether a group has refused a message of the stream's member, and will have the stream's bytes offered again.
    pub(crate) fn awaits_room(&self, connection: crate::endpoint::Key, stream: crate::StreamId) -> bool {
        let waits = |(group, index): (super::Group, super::roster::Index)| {
            group.change(|roster, _| {
                let entry = roster.entries.get(index as usize);
                entry
                    .is_some_and(|entry| (entry.connection, entry.stream) == (connection, stream) && entry.is_in_line())
            })
        };
        self.local_seats_of(connection).any(waits) || self.holds_up(connection)
    }
}
