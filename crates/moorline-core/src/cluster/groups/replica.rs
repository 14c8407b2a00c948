//! A group at a gateway that has members or publishers: it reads the home's log once for them all, and keeps what they
//! publish until that has come back.

use super::frame::{Entry, Frame, Mark};
use super::seat::{Feed, Handle, Position, Seat, SeatIndex};
use super::way::Way;
use super::{Held, Scope};
use crate::Group;
use crate::endpoint::Operation;
use bytes::{Buf, BytesMut};
use slab::Slab;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::task::Waker;

/// A replica acknowledges after so many bytes, or so many visits.
pub(super) const ACK_EVERY: u64 = 16 << 10;
const ACK_VISITS: u16 = 5;
/// A publisher with so much unconfirmed must wait.
const UNCONFIRMED_MAX: usize = 64 << 10;
/// Members wait this long for a home. A lost one is out within 2 s, and a gateway that starts is in within 2.6 s.
const MEMBER_VISITS: u16 = 30;
/// Unconfirmed messages wait this long.
const MESSAGE_VISITS: u16 = 600;
/// The group's own publisher keeps the replica attached this long after its last message.
const PUBLISHER_VISITS: u8 = 30;
/// Gateways can disagree on a home for a moment. After so many have pointed elsewhere, the next visit tries again.
const HOPS_MAX: u8 = 8;

/// Its tie to the home.
enum Tie {
    /// With the gateway to try, in place of the ring's.
    Loose(Option<u16>),
    /// With the attempt.
    Asked(Arc<Way>, u64),
    Attached(Arc<Way>, u64),
}

/// Who is to hear that a seat has room.
#[derive(Default)]
struct Waiters {
    has_unread_stream: bool,
    tasks: Vec<Waker>,
}

/// What all of a shard's replicas add to.
#[derive(Default)]
pub(super) struct Outcomes {
    /// To be woken once the shard is unlocked.
    wakers: Vec<Waker>,
    pub members_lost: u64,
    pub messages_lost: u64,
}

pub(super) struct Replica {
    pub group: Group,
    tie: Tie,
    /// Of the next entry for the local group. `None` before the first attach.
    pub head: Option<Mark>,
    /// The home keeps the entries from this offset on, or has been asked for them.
    acked: u64,
    pub seats: Slab<Seat>,
    /// Each seat with unconfirmed entries, after the sender of its oldest.
    awaiting: BTreeSet<(u64, SeatIndex)>,
    unconfirmed: usize,
    /// The seats that are not at the head.
    unseated: BTreeSet<SeatIndex>,
    /// Those whose streams have yet to take the rest and the FIN.
    finishing: Vec<SeatIndex>,
    waiting: BTreeMap<SeatIndex, Waiters>,
    /// The seat of [`Group::publish`], and the visits since its last message.
    publisher: Option<(SeatIndex, u8)>,
    /// Since it was last attached, or while it is, since its last ack.
    visits: u16,
    hops: u8,
    is_due: bool,
    held: Held,
}

impl Replica {
    fn new(group: &Group) -> Self {
        Self {
            group: group.clone(),
            tie: Tie::Loose(None),
            head: None,
            acked: 0,
            seats: Slab::with_capacity(1),
            awaiting: BTreeSet::new(),
            unconfirmed: 0,
            unseated: BTreeSet::new(),
            finishing: Vec::new(),
            waiting: BTreeMap::new(),
            publisher: None,
            visits: 0,
            hops: 0,
            is_due: false,
            held: Held::new(group.endpoint()),
        }
    }

    pub fn seat(&mut self, index: SeatIndex) -> &mut Seat {
        &mut self.seats[index as usize]
    }

    fn way(&self) -> Option<&Arc<Way>> {
        match &self.tie {
            Tie::Asked(way, _) | Tie::Attached(way, _) => Some(way),
            Tie::Loose(_) => None,
        }
    }

    pub fn home(&self) -> Option<u16> {
        self.way().map(|way| way.gateway)
    }

    pub fn is_on(&self, way: &Arc<Way>) -> bool {
        self.way().is_some_and(|own| Arc::ptr_eq(own, way))
    }

    /// The first entry that any seat needs.
    fn needed(&self) -> Option<Mark> {
        let offset = |&index: &SeatIndex| match self.seats[index as usize].position {
            Position::At(offset) => offset,
            Position::New | Position::Head => u64::MAX,
        };
        self.head.map(|head| Mark { offset: self.unseated.iter().map(offset).fold(head.offset, u64::min), ..head })
    }

    /// `at` is where a seat from another gateway was, and `home` whom it was attached to.
    pub fn add(&mut self, cx: &mut Cx<'_>, mut seat: Seat, at: Option<Mark>, home: Option<u16>) -> SeatIndex {
        let needed = self.needed();
        self.head = self.head.or(at);
        seat.position = at.map_or(Position::New, |at| Position::At(at.offset));
        let index = self.seats.vacant_key() as SeatIndex;
        seat.stream.iter().for_each(|&(key, _)| cx.scope.cluster.note_seat(key, self.group.name(), index));
        self.awaiting.extend(seat.oldest().map(|entry| (entry.sender, index)));
        self.unconfirmed += seat.unconfirmed.len();
        self.seats.insert(seat);
        self.unseated.insert(index);
        if at.zip(needed).is_some_and(|(at, needed)| at.epoch != needed.epoch) {
            self.lose(cx, index, true);
        } else if at.is_some() && at == self.head || at.is_none() && matches!(self.tie, Tie::Attached(..)) {
            self.reach_head(index);
        }
        match &self.tie {
            Tie::Loose(next) => self.attach(cx.scope, next.or(home)),
            Tie::Attached(way, _) if self.needed() != needed => self.attach_by(cx.scope, way.clone()),
            Tie::Attached(..) => self.send_unconfirmed(index, 0),
            Tie::Asked(..) => {}
        }
        self.free_if_unused(cx, index);
        index
    }

    fn reach_head(&mut self, index: SeatIndex) {
        self.unseated.remove(&index);
        self.seats[index as usize].reach_head(&self.group);
    }

    pub fn free_if_unused(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        if self.seat(index).is_unused() {
            self.unseated.remove(&index);
            self.wake(cx, index);
            let stream = self.seats.remove(index as usize).stream;
            stream.into_iter().for_each(|(key, _)| cx.scope.cluster.forget_seat(key, self.group.name(), index));
        }
    }

    /// The seat of the group's own publisher, who is about to use it.
    pub fn publisher(&mut self, cx: &mut Cx<'_>) -> SeatIndex {
        let known = self.publisher.map(|(index, _)| index);
        let index = known.unwrap_or_else(|| self.add(cx, Seat::new(cx.scope.unique(), None, Feed::None), None, None));
        self.publisher.insert((index, 0)).0
    }

    /// Returns whether the group's own publisher has unconfirmed messages, and then wakes the task for each change.
    pub fn await_publisher(&mut self, task: &Waker) -> bool {
        let waits = self.publisher.filter(|&(index, _)| !self.seat(index).unconfirmed.is_empty());
        waits.inspect(|&(index, _)| self.await_room(index, Some(task))).is_some()
    }

    pub fn has_room(&self, index: SeatIndex) -> bool {
        let seat = &self.seats[index as usize];
        seat.is_lost || seat.unconfirmed.len() < UNCONFIRMED_MAX && !self.group.is_too_much(self.unconfirmed as u64)
    }

    pub fn await_room(&mut self, index: SeatIndex, task: Option<&Waker>) {
        let waiters = self.waiting.entry(index).or_default();
        waiters.has_unread_stream |= task.is_none();
        if let Some(task) = task.filter(|task| !waiters.tasks.iter().any(|known| known.will_wake(task))) {
            waiters.tasks.push(task.clone());
        }
    }

    fn wake(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        let Some(mut waiters) = self.waiting.remove(&index) else { return };
        cx.outcomes.wakers.append(&mut waiters.tasks);
        if waiters.has_unread_stream {
            self.seats[index as usize].tell(&self.group, Operation::ResumeReading);
        }
    }

    pub fn wake_those_with_room(&mut self, cx: &mut Cx<'_>) {
        if !self.waiting.is_empty() {
            let with_room = Vec::from_iter(self.waiting.keys().copied().filter(|&index| self.has_room(index)));
            with_room.into_iter().for_each(|index| self.wake(cx, index));
        }
    }

    pub fn publish(&mut self, cx: &mut Cx<'_>, index: SeatIndex, message: &[u8]) {
        let seat = &mut self.seats[index as usize];
        if seat.is_lost {
            return cx.outcomes.messages_lost += u64::from(!message.is_empty());
        }
        seat.number += 1;
        let (entry, earlier) = (Entry { sender: seat.sender, number: seat.number, message }, seat.unconfirmed.len());
        entry.put(&mut seat.unconfirmed);
        if earlier == 0 {
            self.awaiting.insert((entry.sender, index));
        }
        self.unconfirmed += entry.len();
        self.held.set(self.unconfirmed);
        self.send_unconfirmed(index, earlier);
    }

    fn send_unconfirmed(&self, index: SeatIndex, from: usize) {
        let entries = &self.seats[index as usize].unconfirmed[from..];
        if let (Tie::Attached(way, _), false) = (&self.tie, entries.is_empty()) {
            way.send(&Frame::Publish { name: self.group.name(), entries });
        }
    }

    /// The seat's oldest entry is in the log, or is given up.
    fn drop_oldest(&mut self, index: SeatIndex) {
        let seat = &mut self.seats[index as usize];
        let Some((sender, len)) = seat.oldest().map(|entry| (entry.sender, entry.len())) else { return };
        seat.unconfirmed.advance(len);
        self.unconfirmed -= len;
        let next = seat.oldest().map(|entry| entry.sender);
        if next.is_none() {
            seat.unconfirmed = BytesMut::new();
        }
        if next != Some(sender) {
            self.awaiting.remove(&(sender, index));
            self.awaiting.extend(next.map(|next| (next, index)));
        }
    }

    /// A member that has moved here may have left the same entries behind, or come back to them.
    fn awaiting(&self, sender: u64, number: u64) -> SmallVec<[SeatIndex; 2]> {
        let seats = self.awaiting.range((sender, 0)..=(sender, SeatIndex::MAX)).map(|&(_, index)| index);
        seats.filter(|&index| self.seats[index as usize].awaits(sender, number)).collect()
    }

    /// Resets the seat's stream. It must `forget` its unconfirmed entries if sending them again could repeat one.
    fn lose(&mut self, cx: &mut Cx<'_>, index: SeatIndex, forget: bool) {
        let seat = &mut self.seats[index as usize];
        // One whose last entry has come back has its whole run.
        if seat.is_fed() && !(seat.handle == Handle::Gone && seat.unconfirmed.is_empty()) {
            seat.lose_feed(&self.group);
            cx.outcomes.members_lost += 1;
        }
        seat.is_lost |= seat.stream.is_some();
        while let Some(is_message) = self.seat(index).oldest().filter(|_| forget).map(|it| !it.message.is_empty()) {
            cx.outcomes.messages_lost += u64::from(is_message);
            self.drop_oldest(index);
            if self.seat(index).stream.is_none() {
                self.group.note_lost_message();
            }
        }
        if forget && self.seat(index).position != Position::New {
            self.reach_head(index);
        }
    }

    fn for_each_seat(&mut self, cx: &mut Cx<'_>, mut work: impl FnMut(&mut Self, &mut Cx<'_>, SeatIndex)) {
        for index in Vec::from_iter(self.seats.iter().map(|(index, _)| index as SeatIndex)) {
            work(self, cx, index);
            self.free_if_unused(cx, index);
        }
    }

    fn attach(&mut self, scope: Scope<'_>, next: Option<u16>) {
        let next = next.filter(|&next| scope.ring.has(next));
        let way = next.or_else(|| scope.ring.home(self.group.name())).and_then(|home| scope.way_to(home));
        match way.filter(|way| scope.ring.is_open(way)) {
            Some(way) => self.attach_by(scope, way),
            None => self.tie = Tie::Loose(next),
        }
    }

    /// Nothing is published until the answer, since the home may have dropped what came before.
    fn attach_by(&mut self, scope: Scope<'_>, way: Arc<Way>) {
        let (attempt, from) = (scope.unique(), self.needed());
        way.send(&Frame::Attach { name: self.group.name(), attempt, from });
        (self.tie, self.acked) = (Tie::Asked(way, attempt), from.map_or(u64::MAX, |from| from.offset));
    }

    fn detach(&mut self) {
        self.way().into_iter().for_each(|way| way.send(&Frame::Detach { name: self.group.name() }));
        self.tie = Tie::Loose(None);
    }

    pub fn on_attached(&mut self, cx: &mut Cx<'_>, attempt: u64, from: Mark, forgotten: u64) {
        let way = match &self.tie {
            Tie::Asked(way, asked) if *asked == attempt => way.clone(),
            _ => return,
        };
        let asked_from = std::mem::replace(&mut self.acked, from.offset);
        match self.needed() {
            None => self.head = Some(from),
            Some(needed) if needed.epoch == from.epoch && needed.offset >= from.offset => {}
            // A member that is further behind has come since.
            Some(needed) if needed.epoch == from.epoch && from.offset <= asked_from => {
                return self.attach_by(cx.scope, way);
            }
            Some(_) => self.skip_to(cx, from, forgotten),
        }
        (self.tie, self.visits) = (Tie::Attached(way, attempt), 0);
        for index in self.unseated.clone() {
            if self.seat(index).position == Position::New {
                self.reach_head(index);
            }
        }
        self.awaiting.iter().for_each(|&(_, index)| self.send_unconfirmed(index, 0));
        self.wake_those_with_room(cx);
    }

    /// The home has another log, or no longer the entries before `from`.
    fn skip_to(&mut self, cx: &mut Cx<'_>, from: Mark, forgotten: u64) {
        let Some(head) = self.head else { return };
        let is_same_log = head.epoch == from.epoch;
        let next = if is_same_log && head.offset > from.offset { head } else { from };
        self.head = Some(next);
        self.for_each_seat(cx, |this, cx, index| {
            let offset = match this.seat(index).position {
                Position::New => return,
                Position::At(offset) => offset,
                Position::Head => head.offset,
            };
            let has_gap = !is_same_log || offset < from.offset;
            if has_gap {
                this.lose(cx, index, !is_same_log || offset < forgotten);
            }
            if has_gap || offset == next.offset {
                this.reach_head(index);
            }
        });
    }

    pub fn on_elsewhere(&mut self, scope: Scope<'_>, attempt: u64, gateway: u16) {
        if matches!(self.tie, Tie::Asked(_, own) | Tie::Attached(_, own) if own == attempt) {
            (self.tie, self.hops) = (Tie::Loose(Some(gateway)), self.hops.saturating_add(1));
            if self.hops <= HOPS_MAX {
                self.attach(scope, Some(gateway));
            }
        }
    }

    pub fn on_entries(&mut self, cx: &mut Cx<'_>, from: Mark, entries: &[u8]) {
        if self.head.is_none_or(|head| head.epoch != from.epoch) {
            return;
        }
        let mut at = from;
        for entry in Entry::all_in(entries) {
            let next = Mark { offset: at.offset + entry.len() as u64, ..at };
            self.on_entry(cx, std::mem::replace(&mut at, next), next, &entry);
        }
        if at.offset.saturating_sub(self.acked) >= ACK_EVERY {
            self.acknowledge();
        }
        self.held.set(self.unconfirmed);
        self.wake_those_with_room(cx);
    }

    fn on_entry(&mut self, cx: &mut Cx<'_>, at: Mark, next: Mark, entry: &Entry<'_>) {
        let is_head = self.head == Some(at);
        let takes_it = |seat: &Seat| seat.position == if is_head { Position::Head } else { Position::At(at.offset) };
        let mut senders = SmallVec::new();
        if self.unconfirmed > 0 {
            senders = self.awaiting(entry.sender, entry.number);
            senders.retain(|index| takes_it(&self.seats[*index as usize]));
        }
        if is_head {
            let members = senders.iter().filter_map(|&index| match &self.seats[index as usize].feed {
                Feed::Shared(member) => Some(member),
                Feed::Owed(_) | Feed::None => None,
            });
            self.group.deliver(members, entry.message);
            self.head = Some(next);
        }
        for &index in &senders {
            self.drop_oldest(index);
            if entry.message.is_empty() {
                self.finish(index);
            }
        }
        if !self.unseated.is_empty() {
            self.advance_unseated(at, next, entry, &senders);
        }
        senders.into_iter().for_each(|index| self.free_if_unused(cx, index));
    }

    pub fn finish(&mut self, index: SeatIndex) {
        self.seats[index as usize].finish(&self.group);
        if self.seat(index).is_fed() {
            self.finishing.push(index);
        }
    }

    /// A seat is at the head as soon as it and the replica meet, whichever was behind.
    fn advance_unseated(&mut self, at: Mark, next: Mark, entry: &Entry<'_>, senders: &[SeatIndex]) {
        self.unseated.retain(|&index| {
            let seat = &mut self.seats[index as usize];
            if seat.position == Position::At(at.offset) {
                seat.position = Position::At(next.offset);
                if let (Feed::Owed(owed), false) = (&mut seat.feed, senders.contains(&index)) {
                    owed.extend_from_slice(entry.message);
                }
            }
            if self.head.is_some_and(|head| seat.position == Position::At(head.offset)) {
                seat.reach_head(&self.group);
            }
            seat.position != Position::Head
        });
    }

    /// A seat with a stream to feed waits for the entry itself, so that it knows it for its own.
    pub fn on_repeated(&mut self, cx: &mut Cx<'_>, sender: u64, number: u64) {
        for index in self.awaiting(sender, number) {
            if !self.seat(index).is_fed() {
                self.drop_oldest(index);
                self.free_if_unused(cx, index);
            }
        }
        self.wake_those_with_room(cx);
    }

    /// A full local group withholds it, and so slows the publishers on every gateway.
    fn acknowledge(&mut self) {
        if let (Tie::Attached(way, _), Some(Mark { offset, .. })) = (&self.tie, self.needed())
            && offset > self.acked
            && !self.group.is_full()
        {
            way.send(&Frame::Ack { name: self.group.name(), offset });
            (self.acked, self.visits) = (offset, 0);
        }
    }

    /// Returns whether it needs another visit.
    fn visit(&mut self, cx: &mut Cx<'_>) -> bool {
        (self.visits, self.hops) = (self.visits % MESSAGE_VISITS + 1, 0);
        let is_in = cx.scope.ring.view.is_some();
        match self.tie {
            // A gateway that is out would not hear that the home is.
            Tie::Attached(..) if is_in => {
                let unacked = self.head.map_or(0, |head| head.offset.saturating_sub(self.acked));
                if self.visits >= ACK_VISITS || unacked >= ACK_EVERY {
                    self.visits = 0;
                    self.acknowledge();
                }
            }
            _ if self.visits.is_multiple_of(MEMBER_VISITS) => {
                self.for_each_seat(cx, |this, cx, index| this.lose(cx, index, this.visits == MESSAGE_VISITS));
            }
            Tie::Loose(_) => self.attach(cx.scope, None),
            Tie::Asked(..) | Tie::Attached(..) => {}
        }
        self.free_idle_seats(cx);
        self.wake_those_with_room(cx);
        let owed = self.unseated.iter().map(|&index| match &self.seats[index as usize].feed {
            Feed::Owed(owed) => owed.len(),
            Feed::Shared(_) | Feed::None => 0,
        });
        self.held.set(self.unconfirmed + owed.sum::<usize>());
        let is_settled = matches!(self.tie, Tie::Attached(..)) && self.head.is_some_and(|it| it.offset == self.acked);
        let has_waiters = !(self.waiting.is_empty() && self.finishing.is_empty() && self.unseated.is_empty());
        let is_busy = !is_in || !is_settled || self.unconfirmed > 0 || self.publisher.is_some() || has_waiters;
        if !is_busy {
            // Each keeps a node when it is empty.
            (self.awaiting, self.unseated, self.waiting) = Default::default();
        }
        is_busy
    }

    fn free_idle_seats(&mut self, cx: &mut Cx<'_>) {
        for index in std::mem::take(&mut self.finishing) {
            let Some(seat) = self.seats.get_mut(index as usize).filter(|it| it.handle == Handle::Gone) else {
                continue;
            };
            match &seat.feed {
                Feed::Shared(member) if member.has_ended() => _ = seat.forget_feed(),
                Feed::Shared(_) => self.finishing.push(index),
                Feed::Owed(_) | Feed::None => {}
            }
            self.free_if_unused(cx, index);
        }
        if let Some((index, visits)) = self.publisher.take() {
            if visits < PUBLISHER_VISITS || !self.seat(index).unconfirmed.is_empty() {
                return self.publisher = Some((index, visits.saturating_add(1)));
            }
            self.seat(index).handle = Handle::Gone;
            self.free_if_unused(cx, index);
        }
    }
}

/// What a replica is lent.
pub(super) struct Cx<'a> {
    pub scope: Scope<'a>,
    pub outcomes: &'a mut Outcomes,
}

/// A shard's replicas.
#[derive(Default)]
pub(super) struct Replicas {
    pub all: HashMap<u64, Box<Replica>>,
    due: Vec<u64>,
    pub outcomes: Outcomes,
    is_stopped: bool,
}

impl Replicas {
    pub fn is_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn take_wakers(&mut self) -> Vec<Waker> {
        std::mem::take(&mut self.outcomes.wakers)
    }

    /// In bytes.
    pub fn unconfirmed(&self) -> usize {
        self.due.iter().map(|name| self.all[name].unconfirmed).sum()
    }

    pub fn open(&mut self, group: &Group) {
        if !self.is_stopped {
            self.all.entry(group.name()).or_insert_with(|| Box::new(Replica::new(group)));
        }
    }

    /// It gets a visit, whatever is done to it.
    pub fn with<R>(
        &mut self,
        scope: Scope<'_>,
        name: u64,
        work: impl FnOnce(&mut Replica, &mut Cx<'_>) -> R,
    ) -> Option<R> {
        let replica = self.all.get_mut(&name)?;
        if !std::mem::replace(&mut replica.is_due, true) {
            self.due.push(name);
        }
        Some(work(replica, &mut Cx { scope, outcomes: &mut self.outcomes }))
    }

    pub fn follow(&mut self, scope: Scope<'_>, last: &super::Ring) {
        if scope.ring.breaks != last.breaks || scope.ring.view != last.view {
            let cut = self.all.iter().filter(|(_, replica)| replica.way().is_some_and(|way| !scope.ring.is_open(way)));
            for name in BTreeSet::from_iter(cut.map(|(&name, _)| name)) {
                self.with(scope, name, |replica, _| {
                    if scope.ring.view.is_some() || replica.way().is_some_and(|way| way.is_down()) {
                        replica.detach();
                    }
                });
            }
        }
        for name in &self.due {
            if let Some(replica) = self.all.get_mut(name)
                && let Tie::Loose(next) = replica.tie
            {
                replica.attach(scope, next);
            }
        }
    }

    pub fn visit(&mut self, scope: Scope<'_>) {
        let cx = &mut Cx { scope, outcomes: &mut self.outcomes };
        self.due.retain(|name| {
            let Some(replica) = self.all.get_mut(name) else { return false };
            replica.is_due = replica.visit(cx);
            if !replica.seats.is_empty() {
                return replica.is_due;
            }
            replica.detach();
            self.all.remove(name);
            false
        });
    }

    /// They hold their groups, which hold the endpoint, which holds them.
    pub fn stop(&mut self, scope: Scope<'_>) {
        (self.is_stopped, self.due) = (true, Vec::new());
        let cx = &mut Cx { scope, outcomes: &mut self.outcomes };
        for (_, mut replica) in self.all.drain() {
            replica.for_each_seat(cx, |replica, cx, index| {
                replica.lose(cx, index, true);
                replica.wake(cx, index);
            });
        }
    }
}
