//! Every record has one answer, which outlives the link that the record went by.

use super::leanings::Leaning;
use super::{Message, Record};
use crate::cluster::Link;
use crate::connection::{Key, Seal};
use crate::{ConnectionError, Instant};
use std::collections::{BTreeMap, VecDeque};

/// A connection whose record has been sent, and not answered.
pub(crate) struct Departure {
    /// Its [`Message::Record`].
    pub(super) message: Vec<u8>,
    pub at: Instant,
    /// Holds its place in the directory, so that a refusal finds room and a drain waits for it.
    pub reserved: Key,
    pub(super) leaning: Leaning,
    /// Its handler's [`Consent`](crate::connection::Consent), which must not be dropped under the ledger's lock.
    pub(super) seal: Option<Seal>,
    /// The link on which its answer was last asked for. Only the process at its other end can adopt the record.
    pub(super) link: Link,
}

impl Departure {
    /// Returns whether its application has taken that as the connection's end, and is not to be restored.
    pub fn ends_with(&self, error: &ConnectionError) -> bool {
        self.seal.as_ref().is_some_and(|seal| seal(error))
    }

    pub fn record(&self) -> Record<'_> {
        let Some(Message::Record { record, .. }) = Message::decode(&self.message) else { unreachable!("we wrote it") };
        record
    }
}

/// The source's side, by target and number.
#[derive(Default)]
pub(super) struct Departures {
    pub awaited: BTreeMap<(u16, u64), Departure>,
    pub next_number: u64,
}

impl Departures {
    /// The numbers that a gateway has yet to answer, in order.
    pub fn owed_by(&self, gateway: u16) -> impl Iterator<Item = u64> {
        self.awaited.range((gateway, 0)..=(gateway, u64::MAX)).map(|(&(_, number), _)| number)
    }
}

/// The target's side, for one process of a source.
#[derive(Default)]
pub(super) struct Answers {
    /// Every lower number has its answer for good, even if its record is still on a link.
    undecided: u64,
    /// Those that the source may yet ask about, in order.
    adopted: VecDeque<u64>,
}

impl Answers {
    pub fn is_decided(&self, number: u64) -> bool {
        number < self.undecided
    }

    /// Returns the answer, which is the first that the number was given.
    pub fn decide(&mut self, number: u64, is_adopted: bool) -> bool {
        if !self.is_decided(number) {
            self.undecided = number.saturating_add(1);
            self.adopted.extend(is_adopted.then_some(number));
        }
        self.adopted.binary_search(&number).is_ok()
    }

    pub fn forget_below(&mut self, number: u64) {
        while self.adopted.pop_front_if(|oldest| *oldest < number).is_some() {}
    }
}
