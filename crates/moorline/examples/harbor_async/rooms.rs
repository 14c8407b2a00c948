//! Who is in which room.

use moorline::{Bytes, Poster};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, RwLock};

type Members = Arc<RwLock<Vec<Poster>>>;

#[derive(Default)]
pub struct Rooms(Mutex<HashMap<u64, Members>>);

impl Rooms {
    /// The greeting is queued under the room's lock: before any relay, and with none missed after it.
    pub fn join(&self, room: u64, member: Poster) -> Seat<'_> {
        let mut rooms = self.0.lock().unwrap();
        let members = rooms.entry(room).or_default().clone();
        let mut seated = members.write().unwrap();
        _ = member.post(Bytes::from_static(&[0, 0]));
        seated.push(member.clone());
        drop(seated);
        Seat { rooms: self, room, members, member }
    }
}

/// A place in a room. Dropping it leaves.
pub struct Seat<'a> {
    rooms: &'a Rooms,
    room: u64,
    members: Members,
    member: Poster,
}

impl Seat<'_> {
    pub fn tell_others(&self, messages: Bytes) {
        for other in self.members.read().unwrap().iter().filter(|other| **other != self.member) {
            _ = other.post(messages.clone());
        }
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut rooms = self.rooms.0.lock().unwrap();
        let mut members = self.members.write().unwrap();
        members.retain(|other| *other != self.member);
        if members.is_empty() {
            rooms.remove(&self.room);
        }
    }
}
