//! Each connection's seats, for its close and its move.

use crate::connection::Key;
use crate::endpoint::{SeatIndex, lock};
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

/// Enough that workers seldom meet.
const PARTS: usize = 32;

/// A connection's slot, a stripe, and the seat there.
type Seats = BTreeSet<(u32, u8, SeatIndex)>;

#[derive(Default)]
pub(super) struct Directory([Mutex<Seats>; PARTS]);

impl Directory {
    fn part(&self, connection: Key) -> MutexGuard<'_, Seats> {
        lock(&self.0[connection.slot as usize % PARTS])
    }

    pub fn insert(&self, connection: Key, stripe: usize, seat: SeatIndex) {
        self.part(connection).insert((connection.slot, stripe as u8, seat));
    }

    pub fn remove(&self, connection: Key, stripe: usize, seat: SeatIndex) {
        self.part(connection).remove(&(connection.slot, stripe as u8, seat));
    }

    /// They may be those of an earlier connection in its slot, or be gone by the time that they are used.
    pub fn seats_of(&self, connection: Key) -> SmallVec<[(usize, SeatIndex); 8]> {
        let all = (connection.slot, 0, 0)..=(connection.slot, u8::MAX, SeatIndex::MAX);
        self.part(connection).range(all).map(|&(_, stripe, seat)| (stripe.into(), seat)).collect()
    }
}
