//! What one gateway has yet to hear from one shard.

use crate::RoomId;
use crate::tape::Tape;
use crate::wire::{self, Item};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

/// Every copy keeps every feed until its reader has had it, so a new leader goes on where the old one stopped.
/// Copies agree on how many items there are, but not on their bytes, so a cursor counts items.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Feed {
    /// The items after `floor`.
    pub tape: Tape,
    /// How many items there have been.
    count: u64,
    /// So many are not kept. It passes `count` on a copy that is behind the reader.
    floor: u64,
    /// How many of those answered the reader's own records.
    own_dropped: u64,
}

impl Feed {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn floor(&self) -> u64 {
        self.floor
    }

    /// `None` until this copy has reached the floor.
    pub fn own_dropped(&self) -> Option<u64> {
        (self.count >= self.floor).then_some(self.own_dropped)
    }

    pub fn push(&mut self, room: Option<RoomId>, bytes: &[u8]) {
        self.count += 1;
        if self.count > self.floor {
            wire::put(&Item { room, bytes: Bytes::new(bytes) }, self.tape.writer());
        } else {
            self.own_dropped += u64::from(room.is_none());
        }
    }

    pub fn trim(&mut self, cursor: u64) {
        let mut rest = self.tape.all();
        for _ in self.floor..cursor {
            let Some(item) = wire::take::<Item>(&mut rest) else { break };
            self.own_dropped += u64::from(item.room.is_none());
        }
        self.tape.forget(self.tape.len() - rest.len());
        self.floor = self.floor.max(cursor);
    }
}
