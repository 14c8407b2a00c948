//! A gateway's side of the log, for some of the shards.

use crate::links::Links;
use crate::machine::Workspace;
use crate::roster::Roster;
use crate::shard::{Context, Shard};
use crate::tape::Tape;
use crate::upkeep::Upkeep;
use crate::wire::{self, Frame, MAGIC, PIECE, VERSION};
use crate::{Budget, Event, Id, LinkError, Memory, Micros, Plan, Report, Room, RoomId, Row, SHARDS, lease};
use std::collections::VecDeque;

mod lone;

pub use lone::RestoreError;

/// A node that is its own leader needs three passes to answer a command. The rest are for long messages.
const PASSES_MAX: usize = 8;

/// Which shards a node has: those whose number leaves `index` when divided by `count`.
///
/// A gateway runs `count` nodes, which share nothing, and each speaks only with its like at other gateways. So all
/// gateways of a cluster must agree on `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// Which node this is.
    pub index: u16,
    /// How many nodes a gateway has.
    pub count: u16,
    /// How many shards there are, which is the number of rows in the plan. A node's first plan may have fewer, if
    /// `count` divides both numbers.
    pub shards: u16,
}

impl Part {
    /// The `index`th of `count` nodes, among [`SHARDS`] shards.
    pub fn new(index: u16, count: u16) -> Self {
        Self { index, count, shards: SHARDS }
    }

    /// The index of the node that has that room.
    pub fn index_of(self, room: RoomId) -> u16 {
        room.shard(self.shards) % self.count
    }

    fn shards(self) -> impl Iterator<Item = u16> {
        (self.index..self.shards).step_by(self.count.into())
    }

    fn place_of(self, shard: u16) -> Option<usize> {
        (shard < self.shards && shard % self.count == self.index).then_some(usize::from(shard / self.count))
    }
}

/// The shards that have work, each at most once.
#[derive(Default)]
struct WorkQueue {
    places: VecDeque<usize>,
    has: Vec<bool>,
}

impl WorkQueue {
    fn push(&mut self, place: usize) {
        if self.has.len() <= place {
            self.has.resize(place + 1, false);
        }
        if !std::mem::replace(&mut self.has[place], true) {
            self.places.push_back(place);
        }
    }

    fn pop(&mut self) -> Option<usize> {
        self.places.pop_front().inspect(|&place| self.has[place] = false)
    }
}

/// What a node's shards share.
struct Common<R: Room> {
    me: Id,
    part: Part,
    links: Links,
    roster: Roster,
    space: Workspace<R>,
    upkeep: Upkeep,
}

impl<R: Room> Common<R> {
    fn context<'a>(&'a mut self, place: usize, now: Micros, tell: &'a mut dyn FnMut(Event)) -> Context<'a, R> {
        let Self { me, part, links, roster, space, upkeep } = self;
        Context { me: *me, shard: place as u16 * part.count + part.index, now, upkeep, links, roster, space, tell }
    }
}

/// A gateway's side of the log: a queue for each shard that it uses, and a copy of each that the plan gives it.
///
/// Give it commands, plans and peers' bytes as they come. Then end the round with [`flush`](Self::flush), which does
/// all the work, and [`drain`](Self::drain). It needs the planner only to change a row, so it goes on without one.
pub struct Node<R: Room> {
    common: Common<R>,
    shards: Vec<Shard<R>>,
    ready: WorkQueue,
    /// Those that wait for room in a link.
    blocked: WorkQueue,
    new_rows: Vec<(usize, Row)>,
    /// Peers whose links have new bytes.
    unread: Vec<Id>,
    /// The sum of its shards', and its links'.
    shard_memory: Memory,
    link_bytes: usize,
}

impl<R: Room> Node<R> {
    /// A node of a cluster. Its commands wait until a plan lists `me`.
    ///
    /// **A process must not make a second node for the same part under the same `me`,** which would be taken to have
    /// the first one's copies.
    pub fn new(me: Id, part: Part, settings: R::Settings) -> Self {
        let (links, space) = (Links::new(me), Workspace::new(settings));
        Self {
            common: Common { me, part, links, roster: Roster::default(), space, upkeep: Upkeep::new() },
            shards: part.shards().map(|_| Shard::new(None)).collect(),
            ready: WorkQueue::default(),
            blocked: WorkQueue::default(),
            new_rows: Vec::new(),
            unread: Vec::new(),
            shard_memory: Memory::default(),
            link_bytes: 0,
        }
    }

    /// The shard that orders that room.
    pub fn shard_of(&self, room: RoomId) -> u16 {
        room.shard(self.common.part.shards)
    }

    fn place_of(&self, shard: u16) -> usize {
        self.common.part.place_of(shard).expect("the shard belongs to another node")
    }

    /// Takes a committed plan. One that is no newer than the last is ignored.
    pub fn adopt(&mut self, plan: &Plan, now: Micros) {
        if plan.version <= self.common.roster.version {
            return;
        }
        if plan.rows.len() != usize::from(self.common.part.shards) {
            self.keep_shards(plan.rows.len() as u16);
        }
        let Common { me, part, links, roster, .. } = &mut self.common;
        roster.adopt(*me, plan, now);
        links.prune(roster, now);
        for (place, shard) in part.shards().enumerate() {
            let row = plan.rows.get(usize::from(shard)).filter(|row| row.epoch > self.shards[place].row.epoch);
            self.new_rows.extend(row.map(|row| (place, row.clone())));
            self.ready.push(place);
        }
    }

    /// Says that no later plan than the last one adopted had been committed at that time. While that is recent, no command
    /// waits for its log to show that it is alive.
    pub fn note_current(&mut self, at: Micros) {
        self.common.roster.leased_until = at + lease::TERM;
    }

    /// Nothing has been sent of the queues, since no plan has listed this process.
    fn keep_shards(&mut self, count: u16) {
        let Common { part, roster, .. } = &mut self.common;
        assert!(roster.version == 0 && count < part.shards && count.is_multiple_of(part.count), "{count} shards");
        part.shards = count;
        let taps = Vec::from_iter(self.shards.iter_mut().map(|shard| std::mem::take(&mut shard.tap)));
        self.shards.truncate(part.shards().count());
        self.shards.shrink_to_fit();
        (self.ready, self.blocked, self.shard_memory) = Default::default();
        self.shards.iter_mut().for_each(|shard| shard.memory = Memory::default());
        for tap in taps {
            tap.into_commands(|room, own| self.submit(room, own.token, |out| out.extend(own.command)));
        }
    }

    /// Queues the command that `write` appends, for a room of this node's [`Part`]. It comes back with `token` in an
    /// [`Event`]. This never refuses, so that a member can always leave: publishers should ask
    /// [`has_room`](Self::has_room) first.
    pub fn submit(&mut self, room: RoomId, token: u64, write: impl FnOnce(&mut Vec<u8>)) {
        let place = self.place_of(self.shard_of(room));
        let command = &mut self.common.space.scratch;
        command.clear();
        write(command);
        self.shards[place].tap.push(room, token, command);
        self.ready.push(place);
    }

    /// Starts to load the room into the cache, if this node will soon apply a command for it.
    pub fn prefetch(&self, room: RoomId) {
        let shard = &self.shards[self.place_of(self.shard_of(room))];
        if let Some(copy) = shard.copy().filter(|_| shard.row.leader() == Some(self.common.me)) {
            copy.machine.prefetch(room);
        }
    }

    /// Whether the queue of that room's shard is short. It gets shorter only as its commands come back.
    pub fn has_room(&self, room: RoomId) -> bool {
        self.shards[self.place_of(self.shard_of(room))].tap.has_room()
    }

    /// Since when that shard's queue has had commands and no answer.
    pub fn waiting_since(&self, shard: u16) -> Option<Micros> {
        self.shards[self.place_of(shard)].tap.waiting_since
    }

    /// That shard's row, as of the last flush.
    pub fn row(&self, shard: u16) -> &Row {
        &self.shards[self.place_of(shard)].row
    }

    /// Takes the next bytes of what that peer's like node gave to its `drain`, in pieces of any size.
    pub fn receive(&mut self, from: Id, bytes: &[u8]) {
        let link = self.common.links.all.entry(from).or_default();
        if !link.is_broken && !link.has_ended && !bytes.is_empty() {
            link.unread.writer().extend_from_slice(bytes);
            if self.unread.last() != Some(&from) {
                self.unread.push(from);
            }
        }
    }

    /// Says that the link to that peer has ended, so that both directions begin afresh.
    ///
    /// Each end that drained or received any bytes on a link must call this after the last of them, and before it
    /// drains or receives any on the next. It may be called more than once in between.
    pub fn link_reset(&mut self, peer: Id) {
        self.common.links.reset(peer);
        for (place, shard) in self.shards.iter_mut().enumerate() {
            shard.on_link_reset(peer, &mut self.common.context(place, 0, &mut |_| {}));
            self.ready.push(place);
        }
    }

    /// Ends a round: does a bounded amount of what can be done, and tells what came of it.
    pub fn flush(&mut self, now: Micros, tell: &mut dyn FnMut(Event)) {
        if self.has_work() {
            self.common.upkeep.note_traffic(now);
        }
        for (place, row) in std::mem::take(&mut self.new_rows) {
            self.shards[place].adopt(row, &mut self.common.context(place, now, tell));
        }
        for pass in 0..PASSES_MAX {
            while let Some(peer) = self.unread.pop() {
                self.read(peer, now, tell);
            }
            // After reading, so that a pause of its own does not count against its readers.
            if pass == 0 {
                self.tidy(now, tell);
            }
            for _ in 0..self.ready.places.len() {
                let Some(place) = self.ready.pop() else { break };
                if self.shards[place].turn(&mut self.common.context(place, now, tell)) {
                    self.ready.push(place);
                }
                if std::mem::take(&mut self.common.links.has_refused) {
                    self.blocked.push(place);
                }
            }
            if let Some(has_made_room) = self.common.links.loop_back() {
                self.unread.push(self.common.me);
                self.unblock(has_made_room);
            } else if self.ready.places.is_empty() {
                break;
            }
        }
        self.common.upkeep.sleep(now);
    }

    fn has_work(&self) -> bool {
        !self.unread.is_empty() || !self.ready.places.is_empty()
    }

    /// Those that have waited go ahead of new work, so a busy shard cannot keep a link from the others.
    fn unblock(&mut self, has_made_room: bool) {
        if has_made_room {
            while let Some(place) = self.ready.pop() {
                self.blocked.push(place);
            }
            std::mem::swap(&mut self.ready, &mut self.blocked);
        }
    }

    fn read(&mut self, peer: Id, now: Micros, tell: &mut dyn FnMut(Event)) {
        let Some(link) = self.common.links.all.get_mut(&peer).filter(|link| !link.unread.is_empty()) else { return };
        let mut unread = std::mem::take(&mut link.unread);
        let outcome = self.read_frames(peer, &mut unread, now, tell);
        let link = &mut self.common.links.all[&peer];
        link.heard_at = Some(now);
        self.common.roster.on_heard(peer, now);
        match outcome {
            Ok(()) => link.unread = unread,
            Err(error) => {
                link.is_broken = true;
                tell(Event::BadLink { peer, error });
            }
        }
    }

    fn read_frames(
        &mut self,
        peer: Id,
        unread: &mut Tape,
        now: Micros,
        tell: &mut dyn FnMut(Event),
    ) -> Result<(), LinkError> {
        let mut rest = unread.all();
        if unread.start() == 0 {
            match wire::take(&mut rest) {
                None => return Ok(()),
                Some((MAGIC, VERSION)) => {}
                Some((MAGIC, other)) => return Err(LinkError::Version(other)),
                Some(_) => return Err(LinkError::Malformed),
            }
        }
        while !rest.is_empty() {
            let (shard, frame);
            ((shard, frame), rest) = match postcard::take_from_bytes(rest) {
                Ok(taken) => taken,
                Err(postcard::Error::DeserializeUnexpectedEnd) if rest.len() < 2 * PIECE => break,
                Err(_) => return Err(LinkError::Malformed),
            };
            match frame {
                Frame::Ping => self.common.links.send(peer, shard, &Frame::Pong),
                Frame::Pong => {
                    let is_sent_snapshot = self.shards.iter().any(|shard| shard.sends_snapshot_to(peer));
                    self.common.links.on_pong(peer, is_sent_snapshot, now);
                }
                frame => {
                    if matches!(frame, Frame::Snapshot { .. }) {
                        self.common.links.on_snapshot(peer, now);
                    }
                    let place = self.common.part.place_of(shard).ok_or(LinkError::Shard(shard))?;
                    self.ready.push(place);
                    let cx = &mut self.common.context(place, now, tell);
                    self.shards[place].on_frame(peer, frame, cx).ok_or(LinkError::Malformed)?;
                }
            }
        }
        unread.forget(unread.len() - rest.len());
        Ok(())
    }

    fn tidy(&mut self, now: Micros, tell: &mut dyn FnMut(Event)) {
        let (count, held) = (self.shards.len(), self.memory());
        let (has_ticked, due) = self.common.upkeep.due(count, held, now);
        for place in due.map(|turn| (turn % count as u64) as usize) {
            let (shard, patience) = (&mut self.shards[place], self.common.upkeep.patience());
            let before = shard.memory;
            if shard.tidy(patience, &mut self.common.context(place, now, tell)) {
                self.common.upkeep.note_traffic(now);
            } else if shard.copy().is_some_and(|copy| !copy.machine.rooms().is_empty()) {
                self.common.upkeep.note_rooms(now);
            }
            self.shard_memory.all = self.shard_memory.all - before.all + shard.memory.all;
            self.shard_memory.owed = self.shard_memory.owed - before.owed + shard.memory.owed;
            self.ready.push(place);
            if place == 0 {
                self.tidy_links(now);
            }
        }
        if has_ticked {
            self.common.links.ping(|peer| self.common.roster.is_silent(peer), now);
            // A shard that waits for a reader must notice when that has stopped.
            self.unblock(true);
        }
    }

    fn tidy_links(&mut self, now: Micros) {
        let Common { links, roster, space, .. } = &mut self.common;
        space.shrink();
        links.prune(roster, now);
        self.link_bytes = links.shrink();
    }

    /// Offers the bytes that wait for each peer. `take` says how many it took, from the front.
    ///
    /// Leave what a link has no room for. The node then adds little to it, and shares it fairly among the shards.
    pub fn drain(&mut self, take: impl FnMut(Id, &[u8]) -> usize) {
        let has_made_room = self.common.links.drain(take);
        self.unblock(has_made_room);
    }

    /// Whether `drain` has anything to offer.
    pub fn has_unsent(&self) -> bool {
        self.common.links.has_unsent()
    }

    /// When `flush` is next needed, which may be at once. Ask after any other call, `drain` included.
    pub fn deadline(&self) -> Option<Micros> {
        if self.has_work() { Some(0) } else { self.common.upkeep.deadline }
    }

    /// What the planner should know. A shard with only one copy left waits for its `ready`, so ask often.
    pub fn report(&self, now: Micros) -> Report {
        let shards = || self.common.part.shards().zip(&self.shards);
        let ends = shards().filter_map(|(shard, it)| Some((shard, it.end()?))).collect();
        let ready =
            shards().filter(|(_, it)| it.has_ready_recruit()).map(|(shard, it)| (shard, it.row.epoch)).collect();
        let Common { links, roster, .. } = &self.common;
        let late = links.late(now).filter(|&peer| !roster.is_silent(peer)).chain(roster.gone(now)).collect();
        let copying_from = links.copying_from(now).collect();
        Report { version: roster.version, late, copying_from, ready, ends, ..Report::default() }
    }

    /// How many submitted commands have not come back.
    pub fn unconfirmed(&self) -> usize {
        self.shards.iter().map(|shard| shard.tap.unanswered()).sum()
    }

    /// Whether any row names this process. With nothing unconfirmed and no copies, it can exit at no cost to others.
    pub fn holds_copies(&self) -> bool {
        self.shards.iter().any(|shard| shard.copy().is_some())
    }

    /// The rooms of which it holds a copy, as far as it has applied their commands.
    pub fn rooms(&self) -> impl Iterator<Item = (RoomId, &R)> {
        self.shards.iter().filter_map(Shard::copy).flat_map(|copy| copy.machine.rooms()).map(|(&id, room)| (id, room))
    }

    /// The heap memory of its rooms, queues, logs, feeds and links, as of at most a second ago.
    pub fn bytes_held(&self) -> usize {
        self.memory().all + self.shards.iter().map(|shard| shard.in_floor).sum::<usize>()
    }

    /// The part of that which a budget counts.
    pub fn memory(&self) -> Memory {
        Memory { all: self.shard_memory.all + self.link_bytes, ..self.shard_memory }
    }

    /// For the commands and sweeps from now on.
    pub fn set_settings(&mut self, settings: R::Settings) {
        self.common.space.settings = settings;
    }

    /// There is no limit at first.
    pub fn set_budget(&mut self, budget: Budget) {
        self.common.upkeep.budget = budget;
    }
}
