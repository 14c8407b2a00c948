//! Who is in which room.
//!
//! A member holds its room, so a message takes one shared lock, its own room's. The table is
//! locked only to join and leave, and always before a room.

use super::Recipient;
use moorline::{Bytes, ConnectionRef, StreamId};
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use std::collections::HashMap;
use std::sync::Arc;

/// Enough that a join seldom waits behind one into a large and busy room.
const SHARDS: usize = 256;
/// A larger room stays spread out, so that every core shares its fan-out.
const GATHERED_MAX: usize = 16;

pub struct Rooms([Mutex<HashMap<u64, Arc<Room>>>; SHARDS]);

/// The order of the fields is fixed for [`Self::prefetch`].
#[repr(C)]
pub struct Room {
    /// Most rooms are small, and then need no second allocation or cache miss.
    members: RwLock<SmallVec<[Recipient; 4]>>,
    number: u64,
}

impl Default for Rooms {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl Rooms {
    pub fn join(&self, number: u64, member: Recipient) -> Arc<Room> {
        let mut shard = self.shard(number).lock();
        let room = shard.entry(number).or_insert_with(|| Arc::new(Room { number, members: RwLock::default() }));
        room.members.write().push(member);
        room.clone()
    }

    /// Once this returns, every message that the member will ever get is in its connection's queue.
    pub fn leave(&self, room: &Room, member: &Recipient) {
        let mut shard = self.shard(room.number).lock();
        let mut members = room.members.write();
        if let Some(place) = members.iter().position(|other| other == member) {
            members.swap_remove(place);
        }
        if members.is_empty() {
            shard.remove(&room.number);
        }
    }

    fn shard(&self, number: u64) -> &Mutex<HashMap<u64, Arc<Room>>> {
        // Fibonacci hashing, since phones choose the numbers and may vary only their high bits.
        &self.0[(number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SHARDS.ilog2())) as usize]
    }
}

impl Room {
    /// Reads both its ends, and so brings it into the cache.
    pub fn prefetch(&self) {
        std::hint::black_box((self.number, self.members.is_locked()));
    }

    /// The partition on which a small room gathers: its first member's.
    pub fn home(&self) -> Option<usize> {
        let members = self.members.read();
        members.first().filter(|_| members.len() <= GATHERED_MAX)?.connection.partition()
    }

    /// Gives whole messages to every member but their sender. It never waits for a member: one
    /// that is too far behind has its own stream reset, and one that has gone is about to leave.
    pub fn relay(&self, sender: &ConnectionRef, stream: StreamId, messages: Bytes) {
        let members = self.members.read();
        // Looking at every member first lets their cache misses overlap.
        if !members
            .iter()
            .take(GATHERED_MAX)
            .fold(members.len() > GATHERED_MAX, |any, member| any | member.connection.is_open())
        {
            return;
        }
        let mut others = members.iter().filter(|member| member.stream != stream || member.connection != *sender);
        // One member gets the buffer itself, so a room of two never counts references.
        let Some(last) = others.next_back() else { return };
        for member in others {
            let _ = member.connection.post(member.stream, messages.clone());
        }
        let _ = last.connection.post(last.stream, messages);
    }
}
