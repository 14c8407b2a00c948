//! Each sender's latest entry in the stretch of the log that a replica has read without a gap.

use crate::cluster::groups::frame::{Entry, Latest, Mark};
use std::collections::BTreeMap;

/// A small room forgets nobody.
const SENDERS_MIN: usize = 64;
/// Twice the home's window, which is how far apart attached replicas can be.
const STRETCH_MIN: u64 = 512 << 10;

#[derive(Default)]
pub(super) struct Seen {
    from: u64,
    /// Where the stretch ends.
    next: Mark,
    /// Each with its number and offset.
    senders: BTreeMap<u64, (u64, u64)>,
}

impl Seen {
    /// Begins another stretch unless this one ends at `head`.
    pub fn up_to(&mut self, head: Mark) -> &mut Self {
        if self.next != head {
            *self = Self { from: head.offset, next: head, senders: BTreeMap::new() };
        }
        self
    }

    pub fn note(&mut self, entry: &Entry<'_>) {
        self.senders.insert(entry.sender, (entry.number, self.next.offset));
        self.next.offset += entry.len() as u64;
        if self.senders.len() > SENDERS_MIN && self.next.offset - self.from > 2 * STRETCH_MIN {
            self.from = self.next.offset - STRETCH_MIN;
            self.senders.retain(|_, (_, offset)| *offset >= self.from);
        }
    }

    pub fn start(&self) -> u64 {
        self.from
    }

    pub fn has(&self, entry: &Entry<'_>) -> bool {
        self.senders.get(&entry.sender).is_some_and(|&(number, _)| number >= entry.number)
    }

    pub fn latest(&self) -> Vec<Latest> {
        self.senders.iter().map(|(&sender, &(number, offset))| Latest { sender, number, offset }).collect()
    }

    pub fn bytes(&self) -> usize {
        self.senders.len() * size_of::<Latest>()
    }
}
