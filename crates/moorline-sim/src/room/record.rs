//! What a room's gateway has published, what each member has seen, and the rules that judge single members.

use super::scene::{Role, Scene, WINDOW_MAX};
use crate::check::{HEAVY_WAIT_MAX, Verdict, demand};
use crate::world::{MS, SECOND};
use moorline_core::{ConnectionRef, Group, Instant, Micros};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A message begins with its length, its sender and its number, in two bytes each.
pub(super) const HEADER_LEN: usize = 6;
/// The sender of announcements.
const GATEWAY: usize = 0xffff;
/// The 3 s that a member without credit has, a second for which a wait excuses it, and the reviews' own delay.
const RESET_WITHIN: Micros = 5 * SECOND;
/// A publisher's whole wait, even while members that have stopped keep the log full.
const REFUSED_MAX: Micros = 10 * SECOND;
/// On a gateway that is not busy. It covers a few probe timeouts.
const WOKEN_WITHIN: Micros = 1_000 * MS;

pub(super) fn message(sender: usize, number: u16, len: usize) -> Vec<u8> {
    let mut message = [len as u16, sender as u16, number].map(u16::to_be_bytes).concat();
    message.resize(len, number as u8);
    message
}

/// The whole messages at the front of `bytes`.
pub(super) fn messages(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        bytes.split_off(..usize::from(u16::from_be_bytes(*bytes.first_chunk()?)).max(HEADER_LEN))
    })
}

struct Published {
    sender: usize,
    number: u16,
    len: usize,
    offset: u64,
}

pub(super) struct Seat {
    pub role: Role,
    pub at_gateway: Option<ConnectionRef>,
    /// The messages that it has yet to read, its own among them. The range is open while it is in the group.
    unread: std::ops::Range<usize>,
    /// Their bytes, without its own.
    owed: u64,
    pub said: u16,
    relayed: u16,
    pub is_confirmed: bool,
    pub is_reading: bool,
    /// When it was last seen not to read.
    stopped_at: Option<Instant>,
    /// Its connection has ended, or its stream has been reset.
    pub is_cut: bool,
    /// The gateway knows that.
    pub is_out: bool,
    pub is_dismissed_with_all: bool,
    pub has_fin: bool,
    /// For how long each of these has lasted, apart from the gateway's pauses.
    waited: Micros,
    overdue: Micros,
    /// Since no stopped member has kept the log full, and in all.
    pub refused_for: Option<(Micros, Micros)>,
}

pub(super) struct Record {
    pub scene: Scene,
    pub seats: Vec<Seat>,
    log: Vec<Published>,
    head: u64,
    pub verdict: Verdict,
    pub reached: BTreeMap<&'static str, u64>,
}

impl Record {
    pub fn add(&mut self, role: Role) -> usize {
        self.seats.push(Seat {
            role,
            at_gateway: None,
            unread: 0..0,
            owed: 0,
            said: 0,
            relayed: 0,
            is_confirmed: false,
            is_reading: true,
            stopped_at: None,
            is_cut: false,
            is_out: false,
            is_dismissed_with_all: false,
            has_fin: false,
            waited: 0,
            overdue: 0,
            refused_for: None,
        });
        self.seats.len() - 1
    }

    pub fn reach(&mut self, event: &'static str) {
        *self.reached.entry(event).or_default() += 1;
    }

    pub fn judge(&mut self, rule: impl FnOnce(&mut Self) -> Verdict) {
        if self.verdict.is_ok() {
            self.verdict = rule(self);
        }
    }

    pub fn on_joined(&mut self, seat: usize, connection: ConnectionRef) {
        (self.seats[seat].unread, self.seats[seat].at_gateway) = (self.log.len()..usize::MAX, Some(connection));
    }

    pub fn on_left(&mut self, seat: usize) {
        let unread = &mut self.seats[seat].unread;
        unread.end = unread.end.min(self.log.len());
    }

    pub fn on_published(&mut self, sender: usize, bytes: &[u8]) -> Verdict {
        let (number, len) = (self.seats[sender].relayed, bytes.len());
        demand!(bytes == message(sender, number, len), "P1 order", "member {sender}'s message {number} is wrong");
        self.seats[sender].relayed += 1;
        self.append(sender, number, len);
        Ok(())
    }

    /// The gateway tells all that somebody comes or goes, unless the group is full.
    pub fn announce(&mut self, group: &Group) {
        let number = self.log.len() as u16;
        if group.publish(&message(GATEWAY, number, HEADER_LEN)).is_ok() {
            self.append(GATEWAY, number, HEADER_LEN);
        }
    }

    fn append(&mut self, sender: usize, number: u16, len: usize) {
        self.log.push(Published { sender, number, len, offset: self.head });
        self.head += len as u64;
        let others =
            self.seats.iter_mut().enumerate().filter(|(it, seat)| *it != sender && seat.unread.end == usize::MAX);
        others.for_each(|(_, seat)| seat.owed += len as u64);
    }

    pub fn on_read(&mut self, reader: usize, bytes: &[u8]) -> Verdict {
        let seat = &mut self.seats[reader];
        let next = seat.unread.by_ref().map_while(|at| self.log.get(at)).find(|it| it.sender != reader);
        let is_right = next.is_some_and(|it| bytes == message(it.sender, it.number, it.len));
        demand!(is_right, "P1 order", "member {reader} got a wrong message");
        (seat.owed, seat.waited) = (seat.owed - bytes.len() as u64, 0);
        Ok(())
    }

    /// Only a member that has stopped is reset, for what it is owed or for keeping the log full.
    pub fn on_overflow(&mut self, number: usize, now: Instant) -> Verdict {
        let Seat { owed, role, stopped_at, ref unread, .. } = self.seats[number];
        let kept = self.log.get(unread.start).map_or(0, |next| self.head - next.offset);
        let (bound, stopped_bound) = (u64::from(self.scene.bound), self.scene.bound_if_stopped());
        let is_in_the_way =
            owed > bound || (stopped_bound < bound && kept > stopped_bound) || kept + (16 << 10) > self.scene.log_max();
        let has_stopped = stopped_at.is_some_and(|at| now - at < 2 * RESET_WITHIN);
        demand!(has_stopped && is_in_the_way, "P5 needless end", "member {number} as {role:?}, owed {owed}, was reset");
        (self.seats[number].is_cut, self.seats[number].is_out) = (true, true);
        self.reach("judged: a member's reset");
        Ok(())
    }

    /// `served` is the time since the last call for which the gateway was not paused.
    pub fn on_beat(&mut self, now: Instant, served: Micros) -> Verdict {
        let lag_max = self.scene.bound_if_stopped() + u64::from(WINDOW_MAX);
        let is_busy = self.scene.slowdown > 0;
        // A member that has stopped can keep the log full until it is reset.
        let is_held_up = self.seats.iter().any(|seat| !seat.is_reading && !seat.is_out && !seat.has_fin);
        let (wait_max, reset_within) =
            if is_busy { (HEAVY_WAIT_MAX, 2 * RESET_WITHIN) } else { (WOKEN_WITHIN, RESET_WITHIN) };
        for (number, seat) in self.seats.iter_mut().enumerate() {
            let Seat { owed, role, is_reading, is_cut, .. } = *seat;
            let lasts = |so_far: Micros, holds: bool| if holds && !is_cut { so_far + served } else { 0 };
            (seat.waited, seat.overdue) =
                (lasts(seat.waited, is_reading && owed > 0), lasts(seat.overdue, !is_reading && owed > lag_max));
            seat.refused_for =
                seat.refused_for.map(|(free, all)| (if is_held_up { 0 } else { free + served }, all + served));
            seat.stopped_at = if is_reading { seat.stopped_at } else { Some(now) };
            demand!(seat.waited <= wait_max, "P1 wake-up", "member {number} as {role:?} gets none of {owed} bytes");
            demand!(seat.overdue <= reset_within, "P5 held up", "member {number} is {owed} behind, and is not reset");
            let has_room = seat.refused_for.is_none_or(|(free, all)| free <= HEAVY_WAIT_MAX && all <= REFUSED_MAX);
            demand!(has_room, "P5 starved", "member {number} as {role:?} is never let in to publish");
        }
        Ok(())
    }

    pub fn on_end(&mut self) -> Verdict {
        for (number, seat @ &Seat { role, said, relayed, owed, .. }) in self.seats.iter().enumerate() {
            demand!(seat.has_fin || seat.is_cut, "P1 wake-up", "member {number} as {role:?} has had no end");
            let is_whole = owed == 0 || !(seat.has_fin || seat.is_dismissed_with_all);
            demand!(is_whole, "P1 false confirmation", "member {number} as {role:?} never got {owed} bytes");
            let is_relayed = relayed == said || !seat.is_confirmed;
            demand!(is_relayed, "P1 lost", "{relayed} of member {number}'s {said} confirmed messages were relayed");
        }
        Ok(())
    }
}

#[derive(Clone)]
pub(super) struct Shared(Arc<Mutex<Record>>);

impl Shared {
    pub fn new(scene: Scene) -> Self {
        let (seats, log, reached) = Default::default();
        Self(Arc::new(Mutex::new(Record { scene, seats, log, head: 0, verdict: Ok(()), reached })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
