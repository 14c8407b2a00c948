//! The promises to senders. A message may have no hearer, so these are judged by what homes have given to gateways.

use super::message::first_in;
use super::record::{Accepted, MessageId, Party, Record};
use crate::check::{Verdict, demand};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A log's epoch, and an offset there.
type Place = (u64, u64);

#[derive(Default)]
struct Seen {
    /// Where a gateway has read each.
    places: BTreeMap<MessageId, BTreeSet<Place>>,
    /// Those places, and those that only a log's keepers know.
    kept: BTreeSet<(MessageId, Place)>,
    /// By epoch, the furthest offset that a gateway has read to, or attached at.
    reached: BTreeMap<u64, u64>,
    /// Those that a log has told their gateway that it has, with no place.
    repeats: BTreeSet<MessageId>,
    /// Each with the epoch of a log, and a process that has sent it there and has not had it back.
    unanswered: BTreeSet<(MessageId, u64, u64)>,
}

impl Seen {
    /// What only a log's keepers have had, behind all that any gateway came to, is in no order.
    fn ordered(&self) -> BTreeSet<MessageId> {
        let passed = self.kept.iter().filter(|(_, (epoch, offset))| self.reached.get(epoch) > Some(offset));
        passed.map(|&(id, _)| id).chain(self.repeats.iter().copied()).collect()
    }
}

/// Where each message has been sent and given. It has a lock of its own, since it is written amid the gateways' work.
#[derive(Clone, Default)]
pub(super) struct Orders(Arc<Mutex<Seen>>);

impl Orders {
    fn open(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Scripted tests also publish bytes that are no party's, and too short for the length that they begin with.
    pub fn note(&self, process: u64, epoch: u64, offset: Option<u64>, has_come: bool, message: &[u8]) {
        if let Some(offset) = offset.filter(|_| has_come).map(|offset| offset + message.len() as u64) {
            self.open().reached.entry(epoch).and_modify(|it| *it = offset.max(*it)).or_insert(offset);
        }
        if let Some((id, _, true)) = first_in(message).filter(|&(_, len, _)| len == message.len()) {
            let Seen { places, kept, repeats, unanswered, .. } = &mut *self.open();
            kept.extend(offset.map(|offset| (id, (epoch, offset))));
            match (offset, has_come) {
                (None, false) => _ = unanswered.insert((id, epoch, process)),
                (Some(offset), true) => {
                    places.entry(id).or_default().insert((epoch, offset));
                    unanswered.remove(&(id, epoch, process));
                }
                (None, true) => _ = repeats.insert(id),
                (Some(_), false) => {}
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
        let Seen { places, kept, .. } = &*self.orders.open();
        for (id, places) in places {
            demand!(places.len() == 1, "two places", "{id:?} was given at {places:?}");
        }
        let (mut taken, mut offsets, mut passed) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let read = BTreeSet::from_iter(places.values().flatten().copied());
        for (id, place) in kept {
            // It may go to another log only from behind all that any gateway has read.
            if read.range(*place..=(place.0, u64::MAX)).next().is_some() {
                let earlier = passed.insert(id, place);
                demand!(earlier.is_none(), "two places", "{id:?} was passed at {earlier:?} and {place:?}");
            }
            let earlier = offsets.insert((id, place.0), place.1);
            demand!(earlier.is_none(), "two places", "{id:?} was given at {earlier:?} and {place:?}");
            let other = taken.insert(place, id);
            demand!(other.is_none(), "two orders", "{id:?} and {other:?} were both given at {place:?}");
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

    /// A log has each gateway's messages in the order of its calls. Those of a member that has moved are left out,
    /// since either of its gateways may have sent them.
    ///
    /// A member's message that a lost log has not answered waits for its keepers, and so do that member's next ones.
    /// Other senders may pass those, but they pass nothing.
    pub fn judge_calls(&self) -> Verdict {
        self.judge_order_of_calls(false)
    }

    /// While no gateway is lost or cut off, that holds with no exception.
    pub fn judge_every_call(&self) -> Verdict {
        self.judge_order_of_calls(true)
    }

    fn judge_order_of_calls(&self, is_strict: bool) -> Verdict {
        let Seen { places: orders, unanswered, .. } = &*self.orders.open();
        let has_waited = |id: MessageId, process, epoch| {
            let mut earlier = unanswered.range(((id.0, 0), 0, 0)..=(id, u64::MAX, u64::MAX));
            !is_strict
                && self.parties[id.0].phone.is_some()
                && earlier.any(|&(_, lost, by)| lost != epoch && by == process)
        };
        let placed = self.accepted().filter_map(|(id, it)| Some((it.at, (id, it.process, *orders.get(&id)?.first()?))));
        let mut furthest = BTreeMap::new();
        let has_stayed = |&((sender, number), ..): &(MessageId, _, _)| {
            is_strict || number >= self.parties[sender].accepted_before_move
        };
        for (id, process, (epoch, offset)) in BTreeMap::from_iter(placed).into_values().filter(has_stayed) {
            let own = (process, epoch, has_waited(id, process, epoch).then_some(id.0));
            for (earlier, other) in [own, (process, epoch, None)].iter().filter_map(|key| furthest.get(key)) {
                demand!(*earlier <= offset, "call order", "{id:?} is ahead of {other:?}, which was published first");
            }
            furthest.insert(own, (offset, id));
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
