//! Loading connections from memory a run at a time, so that their cache misses overlap.

use super::{ConnectionTable, Position};
use crate::connection::{Connection, Use};
use crate::cpu::prefetch::{Reach, prefetch};

/// So many connections are loaded together.
const RUN: usize = 16;

impl ConnectionTable {
    /// Starts to load what [`Self::prefetch_entry`] reads.
    pub fn prefetch_position(&self, slot: u32) {
        self.endpoint.directory().position(slot).into_iter().for_each(prefetch);
    }

    /// Starts to load the entry where the slot's connection probably is, and returns its position.
    pub fn prefetch_entry(&self, slot: u32) -> Option<Position> {
        let position = self.endpoint.directory().position(slot)?.load(std::sync::atomic::Ordering::Relaxed);
        prefetch(self.entries.get(position as usize)?);
        Some(position)
    }

    /// Called before each of a series of connections is used, with how many have been, and those still to come.
    #[inline(always)]
    pub fn load_ahead(&self, next_use: Use, used: usize, coming: impl Iterator<Item = impl Into<Option<Position>>>) {
        if used.is_multiple_of(RUN) {
            self.load(next_use, coming.take(RUN).filter_map(Into::into));
        }
    }

    /// Each pass needs the pointers that the one before has brought.
    #[inline(never)]
    fn load(&self, next_use: Use, positions: impl Iterator<Item = Position>) {
        let (mut run, mut len) = ([None::<&Connection>; RUN], 0);
        for (place, position) in run.iter_mut().zip(positions) {
            let entry = &self.entries[position as usize];
            (*place, len) = (entry.connection.as_deref(), len + 1);
            place.inspect(|&it| prefetch(it));
            self.wheel.prefetch(position);
            entry.deferred.prefetch();
            self.endpoint.directory().prefetch(entry.slot);
        }
        let run = run[..len].iter().flatten();
        run.clone().for_each(|it| it.prefetch_parts(next_use, Reach::Whole));
        run.for_each(|it| {
            it.prefetch_buffers(next_use, if let Use::Turn = next_use { Reach::Whole } else { Reach::Page })
        });
    }
}
