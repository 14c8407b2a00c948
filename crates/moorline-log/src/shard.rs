//! One shard at one gateway: its row, the gateway's tap, and the gateway's copy if it holds one.

use crate::copy::Copy;
use crate::leader::Leader;
use crate::links::Links;
use crate::machine::{Gateway, Machine, Workspace};
use crate::roster::Roster;
use crate::snapshot::Receiver;
use crate::tap::Tap;
use crate::tape::KEPT;
use crate::upkeep::{Stalls, Upkeep};
use crate::wire::{Frame, PIECE};
use crate::{End, Event, Id, Memory, Micros, Room, Row, Sweep};

/// How many rooms are looked after in one turn.
const SWEEP: usize = 128;

/// What a shard may use of its node.
pub(crate) struct Context<'a, R: Room> {
    pub me: Id,
    pub shard: u16,
    pub now: Micros,
    pub upkeep: &'a mut Upkeep,
    pub links: &'a mut Links,
    pub roster: &'a Roster,
    pub space: &'a mut Workspace<R>,
    pub tell: &'a mut dyn FnMut(Event),
}

impl<R: Room> Context<'_, R> {
    pub fn send(&mut self, to: Id, frame: &Frame) {
        self.links.send(to, self.shard, frame);
    }
}

enum Role {
    Leader(Leader),
    /// With the offset that it has yet to acknowledge.
    Follower(Option<u64>),
    /// A recruit whose snapshot is not complete.
    Recruit(Receiver),
}

pub(crate) struct Shard<R> {
    pub row: Row,
    pub tap: Tap,
    held: Option<Box<(Copy<R>, Role)>>,
    /// How many rooms have yet to be looked after in this cycle.
    unswept: usize,
    /// What the rooms that have been looked after in it owe.
    history_owed: usize,
    /// The bytes of vacant seats, in the last whole sweep and in this one.
    vacant: [usize; 2],
    stalls: Stalls,
    /// As of its last `tidy`.
    pub memory: Memory,
    /// What it held beside that, within its floor.
    pub in_floor: usize,
}

impl<R: Room> Shard<R> {
    pub fn new(copy: Option<Copy<R>>) -> Self {
        let held = copy.map(|copy| Box::new((copy, Role::Follower(None))));
        Self {
            row: Row::default(),
            tap: Tap::default(),
            held,
            unswept: 0,
            history_owed: 0,
            vacant: [0; 2],
            stalls: Stalls::default(),
            memory: Memory::default(),
            in_floor: 0,
        }
    }

    pub fn copy(&self) -> Option<&Copy<R>> {
        self.held.as_ref().map(|held| &held.0)
    }

    pub fn has_ready_recruit(&self) -> bool {
        matches!(self.held.as_deref(), Some((copy, Role::Leader(leader))) if leader.has_ready_recruit(copy, &self.row))
    }

    pub fn sends_snapshot_to(&self, peer: Id) -> bool {
        self.row.recruit == Some(peer)
            && matches!(self.held.as_deref(), Some((_, Role::Leader(leader))) if leader.sends_snapshot())
    }

    /// A leader's word on a sealed log, once it has applied all that any leader can have.
    pub fn end(&self) -> Option<End> {
        let Some((copy, Role::Leader(_))) = self.held.as_deref().filter(|_| self.row.is_sealed) else { return None };
        let taken = copy.machine.gateways.iter().map(|(&source, gateway)| (source, gateway.intake.taken()));
        let Row { log, epoch, .. } = self.row;
        (copy.applied == copy.log.end()).then(|| End { log, epoch, taken: taken.filter(|it| it.1 > 0).collect() })
    }

    pub fn adopt(&mut self, row: Row, cx: &mut Context<R>) {
        if row.epoch <= self.row.epoch {
            return;
        }
        if row.log != self.row.log && self.row.leader().is_some() {
            self.tap.lose(row.closed.iter().find(|end| end.log == self.row.log), cx);
        }
        if row.log != self.row.log || !self.row.copies.contains(&cx.me) {
            self.stalls = Stalls::default();
        }
        self.tap.detach();
        row.copies.iter().chain(&row.recruit).for_each(|&id| cx.links.note_member(id, row.epoch));
        if row.is_stranded != self.row.is_stranded {
            (cx.tell)(Event::Stranded { shard: cx.shard, is_stranded: row.is_stranded });
        }
        let copy = self.held.take().map(|held| {
            let (mut copy, role) = *held;
            if let Role::Leader(leader) = role {
                leader.resign(&mut copy, &row, cx);
            }
            copy
        });
        if row.names(cx.me) {
            let copy = copy.filter(|copy| copy.machine.log == row.log && row.copies.contains(&cx.me));
            let mut copy = copy.unwrap_or_else(|| Copy::new(Machine::new(row.log), 0, 0, cx.now));
            let role = match row.copies.iter().position(|&id| id == cx.me) {
                Some(0) => Role::Leader(Leader::new(&mut copy, &row, cx)),
                Some(_) => Role::Follower(None),
                None => Role::Recruit(Receiver::default()),
            };
            self.held = Some(Box::new((copy, role)));
        }
        self.row = row;
    }

    pub fn on_link_reset(&mut self, peer: Id, cx: &mut Context<R>) {
        let is_leader = self.row.leader() == Some(peer);
        if is_leader {
            self.tap.detach();
        }
        match self.held.as_deref_mut() {
            Some((copy, Role::Leader(leader))) => leader.on_link_reset(peer, copy, &self.row, cx),
            // On the new link, it could be taken for the end of a new snapshot.
            Some((_, Role::Follower(unacked))) if is_leader => *unacked = None,
            _ => {}
        }
    }

    /// `None` if no sound peer would have sent it.
    pub fn on_frame(&mut self, from: Id, frame: Frame, cx: &mut Context<R>) -> Option<()> {
        match frame {
            Frame::Row(row) => {
                self.adopt(row, cx);
                return Some(());
            }
            Frame::Feed { attempt, bytes } => return self.tap.on_feed(attempt, bytes, cx),
            Frame::Skip { attempt, cursor, own } => return self.tap.on_skip(attempt, cursor, own, cx),
            Frame::Renewed { attempt } => {
                self.tap.on_renewed(attempt);
                return Some(());
            }
            // The fence: nothing of an older epoch counts. Its sender is told, in case the plan is slow to reach it.
            Frame::Attach { epoch, .. } | Frame::Append { epoch, .. } if epoch != self.row.epoch => {
                cx.send(from, &Frame::Row(self.row.clone()));
                return Some(());
            }
            Frame::Trim { epoch, .. } | Frame::Snapshot { epoch, .. } | Frame::Ack { epoch, .. }
                if epoch != self.row.epoch =>
            {
                return Some(());
            }
            // The next epoch asks for it again.
            Frame::Publish { .. } | Frame::Renew { .. } if self.row.is_sealed => return Some(()),
            _ => {}
        }
        let Some((copy, role)) = self.held.as_deref_mut() else { return Some(()) };
        match (frame, &mut *role) {
            (frame, Role::Leader(leader)) => leader.on_frame(from, frame, copy, cx),
            (Frame::Append { offset, commit, bytes, .. }, role) => {
                let end = copy.append(offset, commit, bytes)?;
                if let Role::Follower(unacked) = role
                    && !bytes.is_empty()
                {
                    *unacked = Some(end);
                }
            }
            (Frame::Trim { source, cursor, .. }, _) => {
                copy.machine.gateways.entry(source).or_default().feed.trim(cursor)
            }
            (Frame::Snapshot { is_first, bytes, .. }, _) => {
                if is_first {
                    (self.row.recruit == Some(cx.me)).then_some(())?;
                    *role = Role::Recruit(Receiver::default());
                }
                let Role::Recruit(receiver) = role else { return None };
                if receiver.read(bytes, copy, cx.now, cx.space)? {
                    *role = Role::Follower(Some(copy.log.end()));
                }
            }
            _ => {}
        }
        Some(())
    }

    /// Does a bounded amount of work, and says whether more can be done at once.
    pub fn turn(&mut self, cx: &mut Context<R>) -> bool {
        let mut has_more = self.tap.send(&self.row, cx);
        if self.unswept > 0 {
            has_more |= self.sweep(cx);
        }
        let Some((copy, role)) = self.held.as_deref_mut() else { return has_more };
        match role {
            Role::Leader(leader) => return leader.turn(copy, cx) || has_more,
            Role::Follower(unacked) => {
                if let (Some(offset), Some(leader)) = (unacked.take(), self.row.leader()) {
                    cx.send(leader, &Frame::Ack { epoch: self.row.epoch, offset });
                }
            }
            Role::Recruit(_) => {}
        }
        // Nobody waits for a follower's rooms, so it applies many entries together, while the shard is in the cache.
        if copy.commit - copy.applied >= PIECE as u64 {
            has_more |= copy.catch_up(cx.now, cx.space);
        }
        has_more
    }

    /// Does what can wait for a second, and says whether any of it is left. A turn must follow.
    pub fn tidy(&mut self, patience: Micros, cx: &mut Context<R>) -> bool {
        self.tap.tell_cursor(&self.row, cx);
        if self.unswept == 0 {
            cx.upkeep.note_vacant(self.vacant[0], self.vacant[1]);
            self.vacant = [self.vacant[1], 0];
        }
        let (mut is_busy, mut owed) = (false, 0);
        if let Some((copy, role)) = self.held.as_deref_mut() {
            if let Role::Leader(leader) = role {
                is_busy = leader.tidy(copy, patience, cx);
            } else {
                is_busy = copy.catch_up(cx.now, cx.space);
            }
            owed = self.history_owed + copy.machine.gateways.values().map(|it| it.feed.bytes_owed()).sum::<usize>();
            // An only copy waits for nobody, and is not probed.
            let (clock, is_alone) = (copy.clock(cx.now), self.row.copies.len() == 1 && copy.applied == copy.log.end());
            self.stalls.note(clock, if is_alone { clock } else { copy.machine.now });
            if self.unswept == 0 {
                self.history_owed = 0;
                self.unswept = copy.machine.rooms().len();
                if let Role::Leader(leader) = role {
                    leader.begin_sweep(copy, cx);
                }
            }
        }
        let held = self.shrink();
        self.in_floor = held.min(self.floor());
        self.memory = Memory { all: held - self.in_floor, owed };
        is_busy
    }

    /// Says whether rooms are left. It goes backwards, since a room that is forgotten gives its place to the last.
    fn sweep(&mut self, cx: &mut Context<R>) -> bool {
        let places = self.unswept.saturating_sub(SWEEP)..self.unswept;
        self.unswept = places.start;
        let Some((copy, role)) = self.held.as_deref_mut() else { return self.unswept > 0 };
        let leader = if let Role::Leader(leader) = role { Some(leader).filter(|it| it.does_upkeep()) } else { None };
        let (rations, silence) = (cx.upkeep.rations(), &|source| cx.roster.silence(source, cx.now));
        let sweep = Sweep { now: copy.clock(cx.now), rations, stalls: &self.stalls.latest, silence };
        let mut commands = Vec::new();
        copy.machine.sweep(places, |id, room| {
            let kept = room.trim(&sweep, &cx.space.settings);
            self.history_owed += kept.owed;
            self.vacant[1] += kept.vacant;
            cx.upkeep.note_kept(kept);
            if leader.is_some() {
                let mut command = Vec::new();
                room.upkeep(&sweep, &mut command);
                commands.extend((!command.is_empty()).then_some((id, command)));
            }
        });
        if let Some(leader) = leader {
            commands.iter().for_each(|(id, command)| leader.upkeep(*id, command, copy, cx.now));
        }
        self.unswept > 0
    }

    /// What it keeps however little is said: its tables, and the least of its tapes.
    fn floor(&self) -> usize {
        let of_gateways = |copy: &Copy<R>| copy.machine.gateways.capacity() * (size_of::<Gateway>() + KEPT);
        2 * KEPT + self.copy().map_or(0, |copy| size_of::<(Copy<R>, Role)>() + KEPT + of_gateways(copy))
    }

    /// Gives back the memory that it no longer needs, and counts the rest.
    fn shrink(&mut self) -> usize {
        let tap = self.tap.shrink();
        let Some((copy, role)) = self.held.as_deref_mut() else { return tap };
        let role = match role {
            Role::Leader(leader) => leader.bytes_held(),
            Role::Follower(_) => 0,
            Role::Recruit(receiver) => receiver.unread.bytes_held(),
        };
        tap + role + copy.log.shrink() + copy.machine.shrink() + size_of::<(Copy<R>, Role)>()
    }
}
