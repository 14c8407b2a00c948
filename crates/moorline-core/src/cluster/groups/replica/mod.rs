//! A group at a gateway that has members or publishers: it reads the home's log once for them all, and keeps what they
//! publish until that has come back.

mod aside;
mod attaching;
mod bounds;
mod doubt;
mod forerunners;
mod line;
mod movers;
mod overtaking;
mod pace;
mod publishing;
mod queue;
mod reading;
mod shard;
mod trail;

pub(super) use forerunners::{FORERUNNERS_LEN_MAX, Forerunners};
pub(super) use queue::Serial;
pub(super) use shard::Replicas;

use super::departures::Count;
use super::frame::{Entry, Mark};
use super::seat::{End, Feed, Handle, Position, Seat, SeatIndex};
use super::way::Way;
use super::{Held, Scope};
use crate::Group;
use aside::Aside;
use bounds::Past;
use line::Line;
use pace::Report;
use queue::Queue;
use slab::Slab;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;

/// A replica acknowledges after so many bytes, or so many visits.
pub(super) const ACK_EVERY: u64 = 16 << 10;
const ACK_VISITS: u16 = 5;
/// Members wait this long for a home during a fault. A lost one is out within 2 s, and a gateway that starts is in within 2.6 s.
const MEMBER_VISITS: u16 = 30;
/// The same on a gateway that has never been in, whose siblings may still be starting.
const FIRST_MEMBER_VISITS: u16 = 60;
/// The group's own publisher keeps the replica attached this long after its last message.
const PUBLISHER_VISITS: u8 = 30;

/// Its tie to the home.
enum Tie {
    /// With the gateway to try, in place of the ring's.
    Loose(Option<u16>),
    /// With the attempt.
    Asked(Arc<Way>, u64),
    Attached(Arc<Way>, u64),
}

/// What all of a shard's replicas add to.
#[derive(Default)]
pub(super) struct Outcomes {
    /// To be woken once the shard is unlocked.
    wakers: Vec<Waker>,
    trail: trail::Trail,
    pub members_lost: u64,
    pub messages_lost: u64,
}

pub(super) struct Replica {
    pub group: Group,
    tie: Tie,
    /// The count of departures at the attach that awaits its answer.
    asked_at: Count,
    /// Of the next entry for the local group. `None` before the first attach.
    pub head: Option<Mark>,
    past: Past,
    /// The home keeps the entries from this offset on, or has been asked for them.
    acked: u64,
    has_withheld_ack: bool,
    reported: Report,
    pub seats: Slab<Seat>,
    /// Each seat with unconfirmed entries, after the sender of its oldest.
    awaiting: BTreeSet<(u64, SeatIndex)>,
    queue: Queue,
    /// By the epoch that they sent to, and their entries' bytes.
    aside: BTreeMap<u64, Aside>,
    aside_len: usize,
    /// The seats whose feeds begin or end once the queue has passed that entry.
    bounds: BTreeSet<(Serial, SeatIndex)>,
    /// The seats that are in no log yet.
    newcomers: BTreeSet<SeatIndex>,
    /// Those that are in the log, and not at the head.
    unseated: BTreeSet<SeatIndex>,
    /// Those whose streams have yet to take the rest and the FIN.
    finishing: Vec<SeatIndex>,
    line: Line,
    /// The tasks that wait until a seat has nothing unconfirmed.
    confirming: BTreeMap<SeatIndex, Waker>,
    /// The seat of [`Group::publish`], and the visits since its last message.
    publisher: Option<(SeatIndex, u8)>,
    /// Since it was last attached, or while it is, since its last ack.
    visits: u16,
    hops: u8,
    /// The gateway that it has asked knows of a fault, and one that it has asked since the last visit did.
    is_blocked: bool,
    has_met_fault: bool,
    movers: Option<Box<movers::Movers>>,
    is_due: bool,
    held: Held,
}

impl Replica {
    fn new(group: &Group) -> Self {
        Self {
            group: group.clone(),
            tie: Tie::Loose(None),
            asked_at: 0,
            head: None,
            past: Past::Over,
            acked: 0,
            has_withheld_ack: false,
            reported: Report::ASSUMED,
            seats: Slab::with_capacity(1),
            awaiting: BTreeSet::new(),
            queue: Queue::default(),
            aside: BTreeMap::new(),
            aside_len: 0,
            bounds: BTreeSet::new(),
            newcomers: BTreeSet::new(),
            unseated: BTreeSet::new(),
            finishing: Vec::new(),
            line: Line::default(),
            confirming: BTreeMap::new(),
            publisher: None,
            visits: 0,
            hops: 0,
            is_blocked: false,
            has_met_fault: false,
            movers: None,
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
        if self.head.is_none() && at.is_some() {
            (self.head, self.past) = (at, Past::Unknown);
        }
        seat.position = at.map_or(Position::New, |at| Position::At(at.offset));
        let index = self.seats.vacant_key() as SeatIndex;
        seat.stream.iter().for_each(|&(key, _)| cx.scope.cluster.note_seat(key, self.group.name(), index));
        self.seats.insert(seat);
        self.enqueue(index);
        self.ask_source(index);
        if at.is_none() {
            self.begin_behind_queue(index);
        }
        if at.is_some() { &mut self.unseated } else { &mut self.newcomers }.insert(index);
        if let Some(at) = at.filter(|at| needed.is_some_and(|needed| at.epoch != needed.epoch)) {
            self.skip_to_head(cx, index, at);
        } else if at.is_some() && at == self.head || at.is_none() && matches!(self.tie, Tie::Attached(..)) {
            self.reach_head(index);
        }
        // Only a home's answer shows which of two logs is the lost one.
        let is_of_other_log = needed.is_some_and(|needed| self.seat(index).sent.is_outside(needed.epoch));
        match &self.tie {
            Tie::Loose(next) => self.attach(cx.scope, next.or(home)),
            Tie::Attached(way, _) if self.needed() != needed || is_of_other_log => {
                self.attach_by(cx.scope, way.clone())
            }
            Tie::Attached(..) => self.send_unsent(cx),
            Tie::Asked(way, _) if self.needed().is_some_and(|needed| needed.offset < self.acked) => {
                self.attach_by(cx.scope, way.clone());
            }
            Tie::Asked(..) => {}
        }
        self.free_if_unused(cx, index);
        index
    }

    /// For a seat that has no entry in the queue.
    fn enqueue(&mut self, index: SeatIndex) {
        let seat = &mut self.seats[index as usize];
        self.awaiting.extend(seat.oldest().map(|entry| (entry.sender, index)));
        seat.serials = Entry::all_in(&seat.unconfirmed).map(|it| self.queue.push(index, seat.sender, &it)).collect();
    }

    fn reach_head(&mut self, index: SeatIndex) {
        self.seat(index).awaits_present |= self.seat(index).position == Position::New && self.past != Past::Over;
        self.newcomers.remove(&index);
        self.unseated.remove(&index);
        self.seats[index as usize].reach_head(&self.group);
    }

    pub fn free_if_unused(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        if self.seat(index).is_unused() {
            self.newcomers.remove(&index);
            self.unseated.remove(&index);
            self.wake(cx, index);
            let stream = self.seats.remove(index as usize).stream;
            stream.into_iter().for_each(|(key, _)| cx.scope.cluster.forget_seat(key, self.group.name(), index));
        }
    }

    /// Resets the seat's stream. Its messages wait for a home however long that takes.
    fn lose(&mut self, cx: &mut Cx<'_>, index: SeatIndex) {
        let seat = &mut self.seats[index as usize];
        // One whose last entry has come back has its whole run.
        if seat.is_fed() && !(matches!(seat.end, End::Fin(_)) && seat.unconfirmed.is_empty()) {
            seat.lose_feed(&self.group);
            cx.outcomes.members_lost += u64::from(!seat.is_abandoned());
            self.drop_needless_end(cx, index);
        }
    }

    /// For a seat that cannot get the entry that it is at.
    fn skip_to_head(&mut self, cx: &mut Cx<'_>, index: SeatIndex, at: Mark) {
        self.lose(cx, index);
        self.seat(index).sent.skip_from(at);
        self.reach_head(index);
    }

    fn for_each_seat(&mut self, cx: &mut Cx<'_>, mut work: impl FnMut(&mut Self, &mut Cx<'_>, SeatIndex)) {
        for index in Vec::from_iter(self.seats.iter().map(|(index, _)| index as SeatIndex)) {
            work(self, cx, index);
            self.free_if_unused(cx, index);
        }
    }

    /// Returns whether it needs another visit.
    fn visit(&mut self, cx: &mut Cx<'_>) -> bool {
        let is_in = cx.scope.ring.view.is_some();
        let (has_hopped, has_met_fault) = (std::mem::take(&mut self.hops) > 0, std::mem::take(&mut self.has_met_fault));
        let counts = match self.tie {
            Tie::Attached(..) => true,
            // A link that is cut ends by itself, so the answer will come whatever else has failed.
            Tie::Asked(..) if is_in && !has_hopped => self.is_blocked,
            Tie::Asked(..) | Tie::Loose(_) => has_met_fault || !cx.scope.ring.is_sound,
        };
        let patience = if cx.scope.ring.has_been_in() { MEMBER_VISITS } else { FIRST_MEMBER_VISITS };
        if counts {
            self.visits = self.visits % patience + 1;
        }
        match self.tie {
            // A gateway that is out would not hear that the home is.
            Tie::Attached(..) if is_in => {
                let unacked = self.head.map_or(0, |head| head.offset.saturating_sub(self.acked));
                if self.visits >= ACK_VISITS || unacked >= ACK_EVERY {
                    self.visits = 0;
                    self.acknowledge();
                }
            }
            _ if counts && self.visits == patience => {
                self.for_each_seat(cx, Self::lose);
                self.drop_lone_forerunners(cx);
                self.relieve_sources();
                self.answer_targets(true);
            }
            Tie::Loose(_) => self.attach(cx.scope, None),
            Tie::Asked(..) | Tie::Attached(..) => {}
        }
        let ring = cx.scope.ring;
        self.stop_waiting(cx, false, |_, way| way.is_down() || is_in && !ring.is_open(way));
        self.visit_aside(cx);
        self.free_idle_seats(cx);
        if self.group.endpoint().is_shut_down() {
            self.wake_all(cx);
        }
        self.line.lapse_promises();
        self.wake_those_with_room(cx);
        let owed = self.unseated.iter().map(|&index| match &self.seats[index as usize].feed {
            Feed::Owed(owed) => owed.len(),
            Feed::Shared(_) | Feed::None => 0,
        });
        self.held.set(self.unconfirmed() + self.forerunners_len() + owed.sum::<usize>());
        let is_settled = matches!(self.tie, Tie::Attached(..)) && self.head.is_some_and(|it| it.offset == self.acked);
        let has_waiters = !(self.line.is_empty() && self.finishing.is_empty() && self.unseated.is_empty());
        let is_busy = self.report_pace(cx.scope.ring)
            || !is_in
            || !is_settled
            || self.unconfirmed() > 0
            || self.publisher.is_some()
            || has_waiters
            || self.waits_for_sources()
            || self.keeps_places();
        if !is_busy {
            // Each keeps a node when it is empty.
            (self.awaiting, self.newcomers, self.unseated, self.bounds) = Default::default();
            (self.line, self.confirming, self.aside) = Default::default();
            self.queue.shrink();
            self.movers = None;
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
