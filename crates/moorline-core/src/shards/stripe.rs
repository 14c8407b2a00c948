//! One of a gateway's log nodes, and the seats and local groups of its shards' rooms.
//!
//! Seats submit commands here. `feed` applies the answers, `line` and `lag` make publishers wait, and `upkeep` has the timers.

mod backlog;
mod doubts;
mod feed;
mod lag;
mod limits;
mod line;
mod share;
mod upkeep;

use super::STRIPES;
use super::rooms::{Format, Listener, Loss};
use super::seat::{Feed, Handle, Kind, OnDone, Raw, Seat, Turn};
use crate::cluster::Link;
use crate::cpu::prefetch::prefetch;
use crate::endpoint::{Operation, SeatIndex};
use crate::{Charge, Group, Instant, Micros};
use backlog::{Backlog, Queued};
use moorline_log::ledger::{Command, Ledger, Position};
use moorline_log::{Id, LinkError, Node, RoomId};
use slab::Slab;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Waker;

pub(super) use share::Share;
pub(super) use upkeep::{Figures, TICK, Tally};

/// Set in the tokens of rooms of players, so that they sort behind all of raw groups'. No move waits for them, since a player
/// joins again and keeps its own order.
const OF_PLAYERS: u64 = 1 << 62;

/// A room that has seats here.
pub(super) struct LocalRoom {
    pub group: Group,
    /// `None` in a raw group.
    format: Option<&'static dyn Format>,
    /// After the last entry that the group has had.
    pub position: Position,
    seats: BTreeSet<SeatIndex>,
    /// The seats that hear by their listeners.
    listeners: Vec<SeatIndex>,
    /// The seat for messages from no member.
    own: Option<SeatIndex>,
    /// The cost of its seats' messages that have had no answer.
    unconfirmed: usize,
    /// The seats that wait for the room, and the messages of those that were woken and have yet to come.
    line: VecDeque<SeatIndex>,
    promised: usize,
    /// Its members have yet to take a full log.
    is_backed_up: bool,
    /// The same on another gateway.
    is_held: bool,
    backlog: Backlog,
    /// The ledger has asked for its lag, or was last told of one.
    owes_lag: bool,
}

#[derive(Default)]
struct Shard {
    /// A tree would cost a cache miss for each level. The map's order is random, so nothing may depend on it.
    rooms: foldhash::HashMap<RoomId, LocalRoom>,
    /// Ticks since its feed last brought anything. Counting them, a pause of this gateway's ends nothing.
    quiet: u32,
    /// How many of the last of those found one of its copies with no link, and no repair in prospect.
    unlinked: u32,
    is_probed: bool,
    /// After a long pause this is 2, and 1 while the first probe since then is on its way.
    catching_up: u8,
    is_stranded: bool,
    lineage: doubts::Lineage,
}

/// A command that has had no answer.
struct Pending {
    seat: SeatIndex,
    kind: Kind,
}

/// What runs the application's code, and so waits until the stripe is unlocked.
#[derive(Default)]
pub(super) struct Deferred {
    pub wakers: Vec<Waker>,
    outcomes: Vec<(OnDone, bool)>,
    listeners: Vec<Box<dyn Listener>>,
}

impl Deferred {
    pub fn run(self) {
        self.wakers.into_iter().for_each(Waker::wake);
        self.outcomes.into_iter().for_each(|(on_done, is_logged)| on_done(is_logged));
    }
}

pub(super) struct Stripe {
    pub node: Node<Ledger>,
    id: Id,
    pub rooms: Rooms,
    pub limits: limits::Limits,
    /// As its inbox has told them.
    pub links: BTreeMap<Id, Link>,
    /// At its last turn.
    pub now: Instant,
    pub next_tick: Instant,
    /// The node's bytes, at the last tick.
    held: moorline_log::Memory,
    /// It may lead a shard that has a recruit or is sealed, so the planner awaits its report.
    pub is_awaited: bool,
    /// Until its first flush a predecessor's node may replace this one, so commands wait outside it.
    pub has_flushed: bool,
}

/// All but the node, which lends itself to the callback of its events.
pub(super) struct Rooms {
    stripe: usize,
    pub shard_count: u16,
    shards: Vec<Shard>,
    pub seats: Slab<Seat>,
    by_connection: Arc<super::Directory>,
    /// By token. Tokens rise in the order of acceptance.
    pending: BTreeMap<u64, Pending>,
    pub next_token: u64,
    /// How many of them an exit would lose, and the cost of all.
    pub posts: usize,
    unconfirmed: usize,
    share: Share,
    /// Turns that have ended for this gateway amid the node's events, and whose ledgers must be told.
    to_detach: Vec<SeatIndex>,
    /// Commands that came up amid the node's events, such as lags and a backlog's.
    to_submit: Vec<Queued>,
    /// What a closed log had not taken. It is older than all of those.
    to_resend: Vec<Queued>,
    /// Of all rooms' backlogs.
    backlog_cost: usize,
    /// Seats that need a look at each tick: those that have finished, and the rooms' own.
    lingering: Vec<SeatIndex>,
    /// Seats whose streams are to be read again at the next tick.
    pub postponed: BTreeSet<SeatIndex>,
    /// The rooms that have a line, a backlog or a lag, or are held.
    crowded: BTreeSet<RoomId>,
    /// Raw groups that have had a message in doubt since the last flush.
    doubted: BTreeSet<RoomId>,
    /// Starts at random, so that no two processes are likely to use one number.
    unique: u64,
    /// A token, and since when it or an older one has been the oldest.
    oldest_since: (u64, Instant),
    /// Peers whose bytes the node could not read.
    pub bad_links: Vec<(Id, LinkError)>,
    pub deferred: Deferred,
    pub figures: Figures,
    /// The last cause of a shard's loss since the last tick, and how many members all have cost.
    unreported: Option<(Loss, u64)>,
    /// Kept for its capacity.
    frame: Vec<u8>,
    charge: Charge,
    #[cfg(feature = "test-hooks")]
    pub watcher: Option<super::hooks::Watcher>,
}

impl Rooms {
    fn shard(&mut self, room: RoomId) -> &mut Shard {
        &mut self.shards[usize::from(room.shard(self.shard_count)) / STRIPES]
    }

    /// The first plan may have fewer than were expected.
    pub fn keep_shards(&mut self, count: u16) {
        if std::mem::replace(&mut self.shard_count, count) != count {
            let kept = self.shards[..usize::from(count) / STRIPES].iter();
            let kept =
                kept.map(|it| Shard { is_stranded: it.is_stranded, lineage: it.lineage, ..Shard::default() }).collect();
            for (id, room) in std::mem::replace(&mut self.shards, kept).into_iter().flat_map(|it| it.rooms) {
                self.shard(id).rooms.insert(id, room);
            }
        }
    }

    fn find(&mut self, room: RoomId) -> Option<&mut LocalRoom> {
        self.shard(room).rooms.get_mut(&room)
    }

    pub fn seat_and_room(&mut self, index: SeatIndex) -> (&mut Seat, &mut LocalRoom) {
        let seat = &mut self.seats[index as usize];
        let shard = &mut self.shards[usize::from(seat.room.shard(self.shard_count)) / STRIPES];
        let room = shard.rooms.get_mut(&seat.room).expect("a room lasts as long as its seats");
        (seat, room)
    }

    pub fn unique(&mut self) -> u64 {
        self.unique = self.unique.wrapping_add(1);
        self.unique
    }

    /// The token of the oldest command of a raw group that has had no answer, or else the next.
    pub fn oldest_token(&self) -> u64 {
        self.pending.first_key_value().map_or(self.next_token, |(&token, _)| token.min(self.next_token))
    }

    /// For how long its callers have seen the same command wait.
    pub fn oldest_wait(&mut self, now: Instant) -> Micros {
        let oldest = Some(self.oldest_token()).filter(|&token| token < self.next_token);
        if oldest != Some(self.oldest_since.0) {
            self.oldest_since = (oldest.unwrap_or(u64::MAX), now);
        }
        now - self.oldest_since.1
    }

    pub fn free_if_unused(&mut self, index: SeatIndex) {
        if !self.seats[index as usize].is_unused() {
            return;
        }
        self.wake(index);
        self.retire_listener(index);
        let (seat, room) = self.seat_and_room(index);
        let (id, stream) = (seat.room, seat.stream);
        room.seats.remove(&index);
        room.line.retain(|&it| it != index);
        if room.seats.is_empty() {
            let rooms = &mut self.shard(id).rooms;
            rooms.remove(&id);
            rooms.shrink_to(2 * rooms.len());
            self.figures.rooms -= 1;
        }
        self.postponed.remove(&index);
        self.seats.remove(index as usize);
        stream.into_iter().for_each(|(connection, _)| self.by_connection.remove(connection, self.stripe, index));
    }

    /// Nothing waits for its answer.
    pub fn submit_unawaited(&mut self, room: RoomId, command: Command<'_>) {
        let mut bytes = Vec::new();
        command.encode(&mut bytes);
        self.to_submit.push((room, self.next_token, bytes));
        self.next_token += 1;
    }

    fn retire_listener(&mut self, index: SeatIndex) {
        let (seat, room) = self.seat_and_room(index);
        room.listeners.retain(|&it| it != index);
        let listener = seat.as_player().and_then(|player| player.listener.take());
        self.deferred.listeners.extend(listener);
    }

    /// Resets the seat's stream. What it has submitted still waits for its answer, however long that takes.
    pub fn lose(&mut self, index: SeatIndex, cause: Loss) {
        let (seat, room) = self.seat_and_room(index);
        let is_abandoned = seat.handle == Handle::Gone && seat.turn != Turn::Ending { fin: true };
        let (is_lost, is_open) = (seat.lose(&room.group, cause), seat.turn == Turn::Open);
        self.figures.members_lost += u64::from(is_lost && !is_abandoned);
        self.retire_listener(index);
        self.to_detach.extend(is_open.then_some(index));
    }

    fn lose_shard(&mut self, shard: usize, cause: Loss, is_hit: impl Fn(&Seat) -> bool) {
        let seats = self.shards[shard].rooms.values().flat_map(|room| room.seats.iter().copied());
        let seats = BTreeSet::from_iter(seats.filter(|&index| is_hit(&self.seats[index as usize])));
        let before = self.figures.members_lost;
        seats.into_iter().for_each(|index| self.lose(index, cause));
        if let lost @ 1.. = self.figures.members_lost - before {
            self.unreported = Some((cause, lost + self.unreported.map_or(0, |(_, earlier)| earlier)));
        }
    }
}

impl Stripe {
    pub fn new(node: Node<Ledger>, index: usize, shared: &super::Setup<'_>, unique: u64) -> Self {
        let rooms = Rooms {
            stripe: index,
            shard_count: shared.shard_count,
            shards: (0..usize::from(shared.shard_count).div_ceil(STRIPES)).map(|_| Shard::default()).collect(),
            seats: Slab::new(),
            by_connection: shared.by_connection.clone(),
            pending: BTreeMap::new(),
            next_token: 0,
            posts: 0,
            unconfirmed: 0,
            share: shared.share.clone(),
            to_detach: Vec::new(),
            to_submit: Vec::new(),
            to_resend: Vec::new(),
            backlog_cost: 0,
            lingering: Vec::new(),
            postponed: BTreeSet::new(),
            crowded: BTreeSet::new(),
            doubted: BTreeSet::new(),
            unique,
            oldest_since: (u64::MAX, Instant::default()),
            bad_links: Vec::new(),
            deferred: Deferred::default(),
            figures: Figures::default(),
            unreported: None,
            frame: Vec::new(),
            charge: shared.endpoint.charge(0),
            #[cfg(feature = "test-hooks")]
            watcher: None,
        };
        Self {
            node,
            id: shared.id,
            rooms,
            limits: Default::default(),
            links: BTreeMap::new(),
            now: Instant::default(),
            next_tick: Instant::NEVER,
            held: Default::default(),
            is_awaited: false,
            has_flushed: false,
        }
    }

    pub fn seat(&mut self, index: SeatIndex) -> &mut Seat {
        &mut self.rooms.seats[index as usize]
    }

    /// Starts to load what a message of that seat needs, so that the cache misses overlap.
    pub fn prefetch(&mut self, room: RoomId, index: SeatIndex) {
        self.rooms.seats.get(index as usize).into_iter().for_each(prefetch);
        self.node.prefetch(room);
        if let Some(room) = self.rooms.find(room) {
            prefetch(room);
            room.group.prefetch();
        }
    }

    /// With a `join`, which is a command that begins a turn, the seat gets one.
    pub fn add(
        &mut self,
        group: &Group,
        format: Option<&'static dyn Format>,
        mut seat: Seat,
        join: Option<Command<'_>>,
    ) -> SeatIndex {
        let id = if format.is_some() { RoomId::Players(group.name()) } else { RoomId::Group(group.name()) };
        let (rooms, stream) = (&mut self.rooms, seat.stream);
        (seat.room, seat.turn) = (id, if join.is_some() { Turn::Open } else { Turn::None });
        let (index, shard) = (rooms.seats.insert(seat) as SeatIndex, rooms.shard(id));
        if shard.rooms.is_empty() {
            shard.quiet = 0;
        }
        let room = shard.rooms.entry(id).or_insert_with(|| LocalRoom {
            group: group.clone(),
            format,
            position: Position::default(),
            seats: BTreeSet::new(),
            listeners: Vec::new(),
            own: None,
            unconfirmed: 0,
            line: VecDeque::new(),
            promised: 0,
            is_backed_up: false,
            is_held: false,
            backlog: Backlog::default(),
            owes_lag: false,
        });
        room.seats.insert(index);
        rooms.figures.rooms += u64::from(room.seats.len() == 1);
        stream.into_iter().for_each(|(connection, _)| rooms.by_connection.insert(connection, rooms.stripe, index));
        if let Some(join) = join {
            self.submit(index, Kind::Join, |out| join.beginning(index.into()).encode(out));
        }
        index
    }

    /// The seat for the room's messages from no member. It lasts until a tick finds it idle.
    pub fn own_seat(&mut self, group: &Group, format: Option<&'static dyn Format>) -> SeatIndex {
        let id = if format.is_some() { RoomId::Players(group.name()) } else { RoomId::Group(group.name()) };
        self.rooms.find(id).and_then(|room| room.own).unwrap_or_else(|| {
            let index = self.add(group, format, Seat::raw(None, None, Raw::default()), None);
            self.rooms.seat_and_room(index).1.own = Some(index);
            self.rooms.lingering.push(index);
            index
        })
    }

    pub fn submit(&mut self, index: SeatIndex, kind: Kind, write: impl FnOnce(&mut Vec<u8>)) {
        let (rooms, cost) = (&mut self.rooms, kind.cost());
        let (seat, room) = rooms.seat_and_room(index);
        (seat.pending, seat.unconfirmed) = (seat.pending + 1, seat.unconfirmed + cost);
        let must_wait = room.format.is_none() && (!room.backlog.is_empty() || cost > 0 && !room.may_send());
        room.unconfirmed += cost;
        let (id, is_owed) = (seat.room, seat.is_last_holder(&kind));
        let token = rooms.next_token | if matches!(id, RoomId::Players(_)) { OF_PLAYERS } else { 0 };
        (rooms.next_token, rooms.unconfirmed) = (rooms.next_token + 1, rooms.unconfirmed + cost);
        rooms.share.set(rooms.unconfirmed);
        rooms.posts += usize::from(is_owed);
        rooms.pending.insert(token, Pending { seat: index, kind });
        if must_wait {
            let mut command = Vec::new();
            write(&mut command);
            rooms.seat_and_room(index).1.backlog.push((id, token, command), cost);
            rooms.backlog_cost += cost;
            rooms.crowded.insert(id);
        } else if self.has_flushed {
            self.submit_queued();
            self.node.submit(id, token, write);
        } else {
            let mut command = Vec::new();
            write(&mut command);
            rooms.to_submit.push((id, token, command));
        }
    }

    fn submit_queued(&mut self) {
        for (room, token, command) in self.rooms.to_resend.drain(..).chain(self.rooms.to_submit.drain(..)) {
            self.node.submit(room, token, |out| out.extend(command));
        }
    }

    /// The member is about to move. Returns false if this gateway may be so far behind that its position has left the history.
    pub fn hold_history(&mut self, index: SeatIndex) -> bool {
        let (room, author) = (self.seat(index).room, self.seat(index).as_raw().author);
        if self.rooms.shard(room).catching_up > 0 {
            return false;
        }
        // Nothing waits for its answer.
        self.node.submit(room, self.rooms.next_token, |out| Command::Hold(author).encode(out));
        self.rooms.next_token += 1;
        true
    }

    /// Submits the turn's end, unless it has one.
    pub fn end_turn(&mut self, index: SeatIndex, command: fn(u64) -> Command<'static>, fin: bool) {
        if self.seat(index).turn == Turn::Open {
            self.seat(index).turn = Turn::Ending { fin };
            self.submit(index, Kind::End, |out| command(index.into()).encode(out));
        }
    }

    /// A raw member's stream gets all that has been published here so far. With a `fin`, or if its connection `can_wait`,
    /// it also gets all that has been confirmed anywhere.
    pub fn end_member(&mut self, index: SeatIndex, fin: bool, can_wait: bool) {
        let (seat, room) = self.rooms.seat_and_room(index);
        if seat.turn != Turn::Open {
            return;
        }
        let awaits_others = room.unconfirmed > seat.unconfirmed;
        match &seat.feed {
            Feed::Shared(member) if fin || can_wait || awaits_others => {
                member.end_later();
                if !fin && !awaits_others {
                    member.doubt_debt();
                }
            }
            Feed::Shared(_) => seat.forget_feed(),
            Feed::Awaited(_) | Feed::Listener | Feed::None => {}
        }
        let command = if seat.as_raw().was_saved { Command::Detach } else { Command::Leave };
        self.end_turn(index, command, fin);
    }

    pub fn drop_player(&mut self, index: SeatIndex, code: u64) {
        let (seat, room) = self.rooms.seat_and_room(index);
        seat.handle = Handle::Gone;
        if seat.is_fed() && seat.turn != Turn::Finished {
            seat.tell(&room.group, |stream| Operation::ResetStream(stream, code));
            seat.forget_feed();
        }
        self.rooms.retire_listener(index);
        self.end_turn(index, Command::Detach, false);
        self.rooms.free_if_unused(index);
    }

    fn detach_lost_turns(&mut self) {
        for index in std::mem::take(&mut self.rooms.to_detach) {
            // Its index may be another's by now.
            if self.rooms.seats.get(index as usize).is_some_and(|seat| !seat.is_fed()) {
                self.end_turn(index, Command::Detach, false);
            }
        }
    }

    /// Nothing will be answered any more. Returns whether that drops a message.
    pub fn stop(&mut self) -> bool {
        let (has_dropped, rooms) = (self.rooms.posts > 0, &mut self.rooms);
        for index in Vec::from_iter(rooms.seats.iter().map(|(index, _)| index as SeatIndex)) {
            rooms.wake(index);
            let (seat, room) = rooms.seat_and_room(index);
            match seat.listener() {
                // A player's stream is not told, since it may be another process's.
                Some(listener) => listener.on_lost(Loss::Stopped),
                None => _ = seat.lose(&room.group, Loss::Stopped),
            }
            seat.forget_feed();
        }
        for pending in std::mem::take(&mut rooms.pending).into_values() {
            if let Kind::Post(_, Some(on_done)) = pending.kind {
                rooms.deferred.outcomes.push((on_done, false));
            }
        }
        has_dropped
    }
}
