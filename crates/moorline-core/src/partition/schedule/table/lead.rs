//! Loads a run of connections ahead of their use.
//!
//! A page that the processor must look up costs more than all of a record's lines, and most in a virtual machine. Look-ups
//! overlap only if they are asked for together, so a run begins with those of all its records.

use super::{ConnectionTable, Position};
use crate::connection::{Connection, Use};
use crate::cpu::usual::{in_general, rare};
use crate::driver::BATCH;

/// A connection takes longer to serve than memory takes to answer, so a short lead is enough.
const RECORD_AHEAD: usize = 4;
const PARTS_AHEAD: usize = 2;
const BUFFERS_AHEAD: usize = 1;

const NOTHING: Position = Position::MAX;

/// What is to be loaded for each of up to [`BATCH`] uses.
pub(crate) struct Lead([Position; BATCH + RECORD_AHEAD]);

impl ConnectionTable {
    #[inline(always)]
    pub fn begin_run(&self, next_use: Use, positions: impl Iterator<Item = Option<Position>>) -> Lead {
        let (mut lead, mut last) = ([NOTHING; BATCH + RECORD_AHEAD], None);
        for (place, position) in lead[..BATCH].iter_mut().zip(positions) {
            if std::mem::replace(&mut last, position) != position
                && let Some(position) = position
                && let entry = &self.entries[position as usize]
                && let Some(connection) = &entry.connection
            {
                connection.prefetch_page();
                self.wheel.prefetch(position);
                if let Use::Turn = next_use {
                    self.prefetch_position(entry.slot);
                }
                *place = position;
            }
        }
        let lead = Lead(lead);
        self.load_first(next_use, &lead);
        lead
    }

    #[inline(never)]
    fn load_first(&self, next_use: Use, Lead(lead): &Lead) {
        let first = |count| lead[..count].iter().filter_map(|&position| self.at(position));
        lead[..RECORD_AHEAD].iter().for_each(|&position| self.load_record(position));
        first(PARTS_AHEAD).for_each(|connection| connection.prefetch_parts(next_use));
        first(BUFFERS_AHEAD).for_each(|connection| connection.prefetch_buffers(next_use));
    }

    /// Comes before each use. A connection is loaded in three steps, since each needs the pointers that the last has brought.
    #[inline(always)]
    pub fn look_ahead(&self, next_use: Use, Lead(lead): &Lead, index: usize) {
        self.load_record(lead[index + RECORD_AHEAD]);
        if let Some((connection, has_deferred)) = self.with_deferred(lead[index + PARTS_AHEAD]) {
            connection.prefetch_parts(next_use);
            if has_deferred {
                in_general(|| connection.prefetch_parts(Use::Packet));
                self.entries[lead[index + PARTS_AHEAD] as usize].deferred.prefetch_oldest();
            }
        }
        if let Some((connection, has_deferred)) = self.with_deferred(lead[index + BUFFERS_AHEAD]) {
            connection.prefetch_buffers(next_use);
            if has_deferred {
                in_general(|| connection.prefetch_buffers(Use::Packet));
            }
        }
    }

    /// The connection, and whether its turn begins with datagrams that have waited.
    #[inline(always)]
    fn with_deferred(&self, position: Position) -> Option<(&Connection, bool)> {
        let entry = self.entries.get(position as usize)?;
        Some((entry.connection.as_deref()?, rare!(!entry.deferred.is_empty())))
    }

    #[inline(always)]
    fn load_record(&self, position: Position) {
        if let Some(entry) = self.entries.get(position as usize)
            && let Some(connection) = &entry.connection
        {
            connection.prefetch_record();
            entry.deferred.prefetch();
        }
    }
}
