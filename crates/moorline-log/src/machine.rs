//! What a shard's committed entries come to: its rooms, and each gateway's place in its queue and its feed.

use crate::feed::Feed;
use crate::reader::Reader;

use crate::wire::{self, Entry, NUMBER_MAX, Record};
use crate::{Effects, Map, Micros, Millis, Room, RoomId, Source, Step};
use indexmap::map::RawEntryApiV1;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::hash::BuildHasher;
use std::ops::Range;

/// How far the log has got in one gateway's queue.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Intake {
    offset: u64,
    /// The beginning of a record that came in pieces.
    #[serde(with = "serde_bytes")]
    partial: Vec<u8>,
}

impl Intake {
    /// The offset after the last record that was applied.
    pub fn taken(&self) -> u64 {
        self.offset.saturating_sub(self.partial.len() as u64)
    }
}

#[derive(Default)]
pub(crate) struct Gateway {
    pub intake: Intake,
    pub feed: Feed,
    /// Only a leader has these two.
    pub reader: Option<Reader>,
    /// The feed had this many items at that time, and its reader has yet to have them all.
    pub mark: Option<(u64, Micros)>,
}

impl Gateway {
    pub fn owe(&mut self, source: Source, owed: &mut Owed) {
        if self.reader.as_mut().is_some_and(|reader| !std::mem::replace(&mut reader.is_owed, true)) {
            owed.push(source);
        }
    }
}

type Owed = SmallVec<[Source; 6]>;

/// What all of a node's shards share while they apply commands.
pub(crate) struct Workspace<R: Room> {
    pub settings: R::Settings,
    effects: Effects,
    pub scratch: Vec<u8>,
}

impl<R: Room> Workspace<R> {
    pub fn new(settings: R::Settings) -> Self {
        Self { settings, effects: Effects::default(), scratch: Vec::new() }
    }

    pub fn shrink(&mut self) {
        self.scratch.clear();
        self.scratch.shrink_to(wire::PIECE);
        self.effects.clear();
        self.effects.bytes.shrink_to(wire::PIECE);
    }
}

pub(crate) struct Machine<R> {
    pub log: u64,
    /// How many commands have been applied.
    pub index: u64,
    /// The latest of their times.
    pub now: Millis,
    pub gateways: Map<Source, Gateway>,
    /// The readers that have not been sent all of their feeds.
    pub owed: Owed,
    rooms: Map<RoomId, R>,
    room_bytes: usize,
    /// Rooms whose state a recruit has yet to get. It skips their commands, which that state will include.
    pub missing: Map<RoomId, ()>,
}

impl<R: Room> Machine<R> {
    pub fn new(log: u64) -> Self {
        let (gateways, owed, rooms, missing) = Default::default();
        Self { log, index: 0, now: 0, gateways, owed, rooms, room_bytes: 0, missing }
    }

    pub fn rooms(&self) -> &Map<RoomId, R> {
        &self.rooms
    }

    pub fn install(&mut self, id: RoomId, room: R) {
        self.room_bytes += room.bytes_held();
        self.rooms.insert(id, room);
    }

    /// A gateway's rooms fit no cache. The name is not compared, which would wait for the very line that is asked for.
    pub fn prefetch(&self, room: RoomId) {
        if let Some((id, room)) = self.rooms.raw_entry_v1().from_hash(self.rooms.hasher().hash_one(room), |_| true) {
            let lines =
                (0..size_of::<R>()).step_by(64).map(|at| std::ptr::from_ref(room).cast::<u8>().wrapping_add(at));
            lines.chain([std::ptr::from_ref(id).cast()]).for_each(branches::prefetch_read_data::<u8, 0>);
        }
    }

    /// The same for the rooms of a queue's records.
    pub fn prefetch_all(&self, mut records: &[u8]) {
        while let Some(Record { room, .. }) = wire::take(&mut records) {
            self.prefetch(room);
        }
    }

    pub fn apply(&mut self, entry: Entry, space: &mut Workspace<R>) {
        match entry {
            Entry::Queued { at, source, offset, bytes } => {
                self.now = self.now.max(at.min(NUMBER_MAX));
                self.take_in(source, offset, bytes, space);
            }
            Entry::Upkeep { at, record } => {
                self.now = self.now.max(at.min(NUMBER_MAX));
                self.step(None, record, space);
            }
            Entry::Forget(source) => _ = self.gateways.swap_remove(&source),
        }
    }

    /// A gateway sends again all that is unanswered whenever it is in doubt. This alone makes each record count once.
    fn take_in(&mut self, source: Source, offset: u64, bytes: &[u8], space: &mut Workspace<R>) {
        let intake = &mut self.gateways.entry(source).or_default().intake;
        let Some(new) = intake.offset.checked_sub(offset).and_then(|had| bytes.get(had as usize..)) else { return };
        intake.offset = intake.offset.saturating_add(new.len() as u64);
        let mut joined = std::mem::take(&mut intake.partial);
        let mut rest = new;
        if !joined.is_empty() {
            joined.extend_from_slice(new);
            rest = &joined;
        }
        while let Some(record) = wire::take(&mut rest) {
            self.step(Some(source), record, space);
        }
        if !rest.is_empty() {
            self.gateways[&source].intake.partial = if rest.len() == joined.len() { joined } else { rest.to_vec() };
        }
    }

    fn step(&mut self, source: Option<Source>, Record { room: id, command }: Record, space: &mut Workspace<R>) {
        self.index += 1;
        if self.missing.contains_key(&id) {
            return;
        }
        let Workspace { settings, effects, scratch } = space;
        let step = Step { room: id, log: self.log, index: self.index, now: self.now, source };
        let room = self.rooms.entry(id).and_modify(|room| self.room_bytes -= room.bytes_held());
        let room = room.or_insert_with(|| R::new(&step));
        effects.clear();
        room.apply(&step, command, settings, effects);
        if room.is_over() {
            self.rooms.swap_remove(&id);
        } else {
            self.room_bytes += room.bytes_held();
        }
        effects.deal(source, scratch, |reader, item, shared| {
            if let Some(gateway) = self.gateways.get_mut(&reader) {
                gateway.feed.push((Some(reader) != source).then_some(id), item, shared);
                gateway.owe(reader, &mut self.owed);
            }
        });
    }

    /// Calls `visit` with the rooms at those places.
    pub fn sweep(&mut self, places: Range<usize>, mut visit: impl FnMut(RoomId, &mut R)) {
        for place in places.start..places.end.min(self.rooms.len()) {
            let (&id, room) = self.rooms.get_index_mut(place).expect("it is below the length");
            self.room_bytes -= room.bytes_held();
            visit(id, room);
            self.room_bytes += room.bytes_held();
        }
    }

    /// Gives back the memory that it no longer needs, and counts the rest.
    pub fn shrink(&mut self) -> usize {
        if self.rooms.is_empty() {
            self.rooms.shrink_to_fit();
            self.gateways.shrink_to_fit();
        } else if self.rooms.capacity() > 4 * self.rooms.len() + 4 {
            self.rooms.shrink_to(2 * self.rooms.len());
        }
        let gateways = self.gateways.values_mut().map(|it| it.feed.shrink() + it.intake.partial.capacity());
        gateways.sum::<usize>()
            + self.gateways.capacity() * size_of::<(Source, Gateway, [usize; 2])>()
            + self.rooms.capacity() * size_of::<(RoomId, R, [usize; 2])>()
            + self.room_bytes
    }
}
