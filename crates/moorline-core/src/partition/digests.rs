//! Finds the handlers that another thread has changed since a take-over copied them, which no turn shows.

use super::schedule::{ConnectionTable, Position};
use foldhash::quality::FixedState;
use std::collections::VecDeque;
use std::hash::BuildHasher;

/// So many take about a millisecond.
const CHECKS_AT_ONCE: usize = 2048;

#[derive(Default)]
pub(super) struct Digests {
    /// By position: of what the handler had saved for its last record.
    copied: Vec<Option<u64>>,
    unchecked: Vec<(Position, u64)>,
}

fn digest(saved: Option<&[u8]>) -> u64 {
    FixedState::default().hash_one(saved)
}

impl Digests {
    pub fn note(&mut self, position: Position, saved: Option<&[u8]>) {
        self.copied.resize(self.copied.len().max(position as usize + 1), None);
        self.copied[position as usize] = Some(digest(saved));
    }

    /// That position is copied again in any case.
    pub fn forget(&mut self, position: Position) {
        self.copied.get_mut(position as usize).map(Option::take);
    }

    /// Once the service has stopped its threads.
    pub fn begin_checks(&mut self) {
        let copied = (0..).zip(std::mem::take(&mut self.copied));
        self.unchecked = copied.filter_map(|(position, digest)| Some((position, digest?))).collect();
    }

    pub fn unchecked(&self) -> usize {
        self.unchecked.len()
    }

    /// Saves some handlers again, and adds those that differ to `round`.
    pub fn check(&mut self, connections: &ConnectionTable, round: &mut VecDeque<Position>) {
        let (from, mut saved) = (self.unchecked.len().saturating_sub(CHECKS_AT_ONCE), Vec::new());
        for batch in self.unchecked[from..].chunks(8) {
            let of_batch =
                || batch.iter().filter_map(|&(position, digest)| Some((position, digest, connections.at(position)?)));
            of_batch().for_each(|(.., connection)| crate::cpu::prefetch::prefetch(connection));
            for (position, copied, connection) in of_batch() {
                saved.clear();
                let is_saved = connection.save_application(&mut saved);
                round.extend((digest(is_saved.then_some(&saved)) != copied).then_some(position));
            }
        }
        self.unchecked.truncate(from);
    }
}
