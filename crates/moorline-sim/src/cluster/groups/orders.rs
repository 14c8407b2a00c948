//! The promises to senders. A message may have no hearer, so these are judged by what logs have given to gateways.

use super::message::first_in;
use super::record::{Accepted, MessageId, Party, Record};
use crate::check::{Verdict, demand};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A log's ID, and an index there.
type LogIndex = (u64, u64);

#[derive(Default)]
struct Seen {
    /// Where a gateway has read each.
    places: BTreeMap<MessageId, BTreeSet<LogIndex>>,
    /// Those that a log has told their gateway that it has, with no place.
    repeats: BTreeSet<MessageId>,
}

impl Seen {
    fn ordered(&self) -> BTreeSet<MessageId> {
        self.places.keys().chain(&self.repeats).copied().collect()
    }
}

/// Where each message has been given. It has a lock of its own, since it is written amid the gateways' work.
#[derive(Clone, Default)]
pub(super) struct Orders(Arc<Mutex<Seen>>);

impl Orders {
    fn open(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Scripted tests also publish bytes that are no party's, and too short for the length that they begin with.
    pub fn note(&self, log: u64, index: Option<u64>, message: &[u8]) {
        if let Some((id, _, true)) = first_in(message).filter(|&(_, len, _)| len == message.len()) {
            match index {
                Some(index) => _ = self.open().places.entry(id).or_default().insert((log, index)),
                None => _ = self.open().repeats.insert(id),
            }
        }
    }
}

impl Record {
    fn accepted(&self) -> impl Iterator<Item = (MessageId, &Accepted)> {
        let parties = self.parties.iter().enumerate();
        parties.flat_map(|(sender, party)| party.accepted.iter().enumerate().map(move |(at, it)| ((sender, at), it)))
    }

    /// No message has two places, no place has two messages, and each confirmed message has its place.
    pub(super) fn judge_places(&self) -> Verdict {
        let ordered = self.orders.open().ordered();
        let mut taken = BTreeMap::new();
        for (&id, places) in &self.orders.open().places {
            demand!(places.len() == 1, "two places", "{id:?} was given at {places:?}");
            let other = taken.insert(places.first().copied(), id);
            demand!(other.is_none(), "two orders", "{id:?} and {other:?} were both given at {places:?}");
        }
        let lost = self.accepted().find(|(id, it)| it.is_confirmed && !ordered.contains(id)).map(|(id, _)| id);
        let lost = lost.map(|id| (id, self.parties[id.0].accepted.len(), self.parties[id.0].phone));
        demand!(lost.is_none(), "confirmed lost", "this message, of so many from that phone, is in no order: {lost:?}");
        Ok(())
    }

    /// Each accepted message is in an order, unless its own gateway was killed before it was confirmed.
    pub fn judge_senders(&self) -> Verdict {
        self.judge_senders_but(|_| false)
    }

    /// The same, but for game servers that have had `GroupLost`. A phone has had its ACKs, so no error excuses its loss.
    pub fn judge_acknowledged(&self) -> Verdict {
        self.judge_senders_but(|party| party.phone.is_none() && party.is_lost)
    }

    fn judge_senders_but(&self, is_left_out: impl Fn(&Party) -> bool) -> Verdict {
        let ordered = self.orders.open().ordered();
        let owed = self.accepted().filter(|(_, it)| !self.killed.contains(&it.process)).map(|(id, _)| id);
        let lost = Vec::from_iter(owed.filter(|id| !ordered.contains(id) && !is_left_out(&self.parties[id.0])));
        demand!(
            lost.is_empty(),
            "accepted lost",
            "{} messages are in no order, such as {:?} of room {}",
            lost.len(),
            lost[0],
            self.parties[lost[0].0].room
        );
        Ok(())
    }

    /// A log has each gateway's messages in the order of its calls.
    pub fn judge_calls(&self) -> Verdict {
        let places = &self.orders.open().places;
        let placed = self.accepted().filter_map(|(id, it)| Some((it.at, (id, it.process, *places.get(&id)?.first()?))));
        let mut furthest = BTreeMap::new();
        for (id, process, (log, index)) in BTreeMap::from_iter(placed).into_values() {
            let earlier = furthest.insert((process, self.parties[id.0].room, log), (index, id));
            demand!(earlier.is_none_or(|it| it.0 <= index), "call order", "{id:?} is ahead of the earlier {earlier:?}");
        }
        Ok(())
    }

    /// How many messages each party has had accepted so far.
    pub(super) fn accepted_so_far(&self) -> Vec<usize> {
        self.parties.iter().map(|party| party.accepted.len()).collect()
    }

    /// So many of each party's messages are in an order by now, if they were accepted by one of those processes.
    pub(super) fn judge_pace(&self, counts: &[usize], processes: &[u64]) -> Verdict {
        let Seen { places: orders, repeats, .. } = &*self.orders.open();
        let due = self.accepted().filter(|&((sender, number), _)| counts.get(sender) > Some(&number));
        let late = due
            .filter(|(_, it)| processes.contains(&it.process))
            .find(|(id, _)| !orders.contains_key(id) && !repeats.contains(id));
        let late = late.map(|(id, _)| (id, self.parties[id.0].room));
        demand!(late.is_none(), "publisher stall", "this message and room still wait: {late:?}");
        Ok(())
    }
}
