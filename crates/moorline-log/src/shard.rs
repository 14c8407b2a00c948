//! One shard at one gateway: its row, the gateway's tap, and the gateway's copy if it holds one.

use crate::copy::Copy;
use crate::leader::Leader;
use crate::links::Links;
use crate::machine::{Machine, Workspace};
use crate::roster::Roster;
use crate::snapshot::Receiver;
use crate::tap::Tap;
use crate::tape::Tape;
use crate::wire::Frame;
use crate::{Event, Id, Micros, Millis, Room, Row};

/// What a shard may use of its node.
pub(crate) struct Context<'a, R: Room> {
    pub me: Id,
    pub shard: u16,
    pub now: Micros,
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
}

impl<R: Room> Shard<R> {
    pub fn new(copy: Option<Copy<R>>) -> Self {
        Self { row: Row::default(), tap: Tap::default(), held: copy.map(|it| Box::new((it, Role::Follower(None)))) }
    }

    pub fn copy(&self) -> Option<&Copy<R>> {
        self.held.as_ref().map(|held| &held.0)
    }

    pub fn has_ready_recruit(&self) -> bool {
        matches!(self.held.as_deref(), Some((copy, Role::Leader(leader))) if leader.has_ready_recruit(copy, &self.row))
    }

    pub fn adopt(&mut self, row: Row, cx: &mut Context<R>) {
        if row.epoch <= self.row.epoch {
            return;
        }
        if row.log != self.row.log && self.row.leader().is_some() {
            self.tap.lose(cx);
        }
        self.tap.detach();
        if row.is_stranded != self.row.is_stranded {
            (cx.tell)(Event::Stranded { shard: cx.shard, is_stranded: row.is_stranded });
        }
        let copy = self.held.take().map(|held| {
            if let Role::Leader(leader) = held.1 {
                leader.resign(&row, cx);
            }
            held.0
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
            Some((_, Role::Leader(leader))) => leader.on_link_reset(peer, &self.row, cx),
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
        let has_more = self.tap.send(&self.row, cx);
        let Some((copy, role)) = self.held.as_deref_mut() else { return has_more };
        match role {
            Role::Leader(leader) => return leader.turn(copy, &self.row, cx) || has_more,
            Role::Follower(unacked) => {
                if let (Some(offset), Some(leader)) = (unacked.take(), self.row.leader()) {
                    cx.send(leader, &Frame::Ack { epoch: self.row.epoch, offset });
                }
            }
            Role::Recruit(_) => {}
        }
        let has_more = copy.apply(copy.commit, cx.now, cx.space) || has_more;
        copy.log.forget_before(copy.applied);
        has_more
    }

    /// Says whether it needs the next tick, and so a turn as well.
    pub fn tick(&mut self, patience: Micros, cx: &mut Context<R>) -> bool {
        self.tap.tick(&self.row, cx);
        let Some((copy, Role::Leader(leader))) = self.held.as_deref_mut() else { return false };
        leader.tick(copy, &self.row, patience, cx)
    }

    /// Looks after every `stride`th room from `first`, and says whether that appended anything.
    pub fn sweep(&mut self, first: usize, stride: usize, age_max: Millis, cx: &mut Context<R>) -> bool {
        let Some((copy, role)) = self.held.as_deref_mut() else { return false };
        let mut leader = if let Role::Leader(leader) = role { Some(leader) } else { None };
        leader.take_if(|leader| !leader.is_caught_up(copy));
        let (clock, end, mut commands) = (copy.clock(cx.now), copy.log.end(), Vec::new());
        copy.machine.sweep(first, stride, |id, room| {
            room.trim(clock, age_max, &cx.space.settings);
            if leader.is_some() {
                let mut command = Vec::new();
                room.upkeep(clock, &|source| cx.roster.is_gone(source, cx.now), &mut command);
                commands.extend((!command.is_empty()).then_some((id, command)));
            }
        });
        if let Some(leader) = leader {
            commands.iter().for_each(|(id, command)| leader.upkeep(*id, command, copy, cx.now));
            if first == 0 {
                leader.forget_ended(copy, cx);
            }
        }
        copy.log.end() > end
    }

    /// Counts its memory, having first given back what it no longer needs if `shrinks`.
    pub fn bytes_held(&mut self, shrinks: bool) -> usize {
        let weigh = |tape: &mut Tape| tape.weigh(shrinks);
        if shrinks {
            self.tap.shrink();
        }
        let tap = self.tap.tapes().into_iter().map(weigh).sum::<usize>() + self.tap.bytes_held();
        let Some((copy, role)) = self.held.as_deref_mut() else { return tap };
        if shrinks {
            copy.machine.shrink();
        }
        let role = match role {
            Role::Leader(leader) => leader.bytes_held(),
            Role::Follower(_) => 0,
            Role::Recruit(receiver) => receiver.unread.bytes_held(),
        };
        let tapes: usize = copy.machine.tapes().chain([&mut copy.log]).map(weigh).sum();
        tap + role + tapes + copy.machine.bytes_held() + size_of::<(Copy<R>, Role)>()
    }
}
