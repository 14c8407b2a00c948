//! What a home saves of a group's lost log. Replicas hand in their remains as they answer its inquiry, so it has them
//! before it begins the next log.
//!
//! A prelude is no part of that log. Its messages may have reached members on a gateway that is gone, so only a member
//! that is known to have lacked them gets them.

use super::Held;
use super::frame::{Entry, Field, Latest, Mark, Remains, Sequel};
use super::ring::Ring;
use crate::Endpoint;
use crate::wire::Reader;
use std::collections::BTreeMap;

/// The most that a member is given as it joins again.
pub(super) const MISSED_LEN_MAX: usize = 4 << 20;
/// How long remains wait for their log once the inquiry is over. Their replicas ask for it at each visit.
const UNUSED_VISITS: u8 = 40;

struct HandedIn {
    round: u64,
    remains: Vec<u8>,
    visits: u8,
    _held: Held,
}

/// A shard's remains, by their groups' names.
#[derive(Default)]
pub(super) struct Gathered(BTreeMap<u64, Vec<HandedIn>>);

impl Gathered {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, endpoint: &Endpoint, name: u64, round: u64, remains: &Remains<'_>) {
        let (mut bytes, mut held) = (Vec::new(), Held::new(endpoint));
        remains.put(&mut bytes);
        held.set(bytes.len());
        self.0.entry(name).or_default().push(HandedIn { round, remains: bytes, visits: 0, _held: held });
    }

    pub fn forget(&mut self, name: u64) {
        self.0.remove(&name);
    }

    /// One for each lost log. Another log may have come and gone since an inquiry before that `round`.
    pub fn preludes(&self, name: u64, round: u64) -> Vec<Prelude> {
        let mut by_epoch = BTreeMap::<u64, Vec<Remains<'_>>>::new();
        let fresh = self.0.get(&name).into_iter().flatten().filter(|it| it.round >= round);
        for remains in fresh.filter_map(|it| Remains::take(&mut Reader::new(&it.remains))) {
            by_epoch.entry(remains.head.epoch).or_default().push(remains);
        }
        by_epoch.into_values().map(Prelude::new).collect()
    }

    pub fn visit(&mut self, ring: &Ring, own: u16) {
        self.0.retain(|&name, all| {
            all.iter_mut().for_each(|it| it.visits += u8::from(it.round <= ring.cleared_round));
            all.retain(|it| it.visits <= UNUSED_VISITS);
            !all.is_empty() && ring.home(name) == Some(own)
        });
    }
}

pub(super) struct Prelude {
    /// The furthest that any of the replicas had read.
    end: Mark,
    /// Each sender's latest number before `end` or among `messages`, and its offset.
    saved: BTreeMap<u64, (u64, u64)>,
    /// Those that were sent to the lost log, and are not in it before `end`.
    messages: Vec<u8>,
}

impl Prelude {
    fn new(mut all: Vec<Remains<'_>>) -> Self {
        all.sort_by_key(|remains| std::cmp::Reverse(remains.head.offset));
        let end = all[0].head;
        // Together the replicas have seen every entry from here to the end.
        let mut seen_from = end.offset;
        let (mut saved, mut messages) = (BTreeMap::<u64, (u64, u64)>::new(), Vec::new());
        for remains in &all {
            if remains.head.offset >= seen_from {
                seen_from = seen_from.min(remains.seen_from);
            }
            for &Latest { sender, number, offset } in &remains.seen {
                let latest = saved.entry(sender).or_default();
                *latest = (number, offset).max(*latest);
            }
        }
        for doubtful in all.iter().flat_map(|remains| &remains.doubtful) {
            if doubtful.from < seen_from || messages.len() + doubtful.entries.len() > MISSED_LEN_MAX {
                continue;
            }
            for Entry { sender, number, message } in Entry::all_in(doubtful.entries) {
                let latest = saved.entry(sender).or_default();
                if latest.0 < number {
                    messages.extend_from_slice(message);
                }
                *latest = (number.max(latest.0), u64::MAX);
            }
        }
        Self { end, saved, messages }
    }

    pub fn len(&self) -> usize {
        self.messages.len() + self.saved.len() * size_of::<Latest>()
    }

    /// Each sender, with its latest number.
    pub fn senders(&self) -> impl Iterator<Item = (u64, u64)> {
        self.saved.iter().map(|(&sender, &(number, _))| (sender, number))
    }

    /// For a replica that was `at` that mark, if it is of the lost log. `entries` are the next log's, if it has all.
    pub fn sequel(&self, at: Mark, entries: Option<&[u8]>) -> Option<Sequel> {
        let later = self.saved.iter().filter(|(_, (_, offset))| *offset >= at.offset);
        (at.epoch == self.end.epoch).then(|| Sequel {
            end: self.end,
            saved: later.map(|(&sender, &(number, offset))| Latest { sender, number, offset }).collect(),
            missed: entries.filter(|it| self.messages.len() + it.len() <= MISSED_LEN_MAX).map(|entries| {
                let mut missed = bytes::BytesMut::from(&self.messages[..]);
                Entry::all_in(entries).for_each(|entry| missed.extend_from_slice(entry.message));
                missed
            }),
        })
    }
}
