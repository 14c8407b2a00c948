//! Judges a run by what gateways submitted and were told, and by the plans that were committed.

use crate::common::{Act, Command, Told, digest};
use moorline_log::{Event, Id, Micros, Millis, Own, Plan, RoomId, Source};
use std::collections::{BTreeMap, HashMap, VecDeque};

/// A rule, and how it was broken.
pub type Failure = (&'static str, String);

macro_rules! demand {
    ($holds:expr, $rule:literal, $($why:tt)*) => {
        if !$holds {
            return Err(($rule, format!($($why)*)));
        }
    };
}
pub(crate) use demand;

struct Submitted {
    room: RoomId,
    at: Micros,
    padding: usize,
    /// The shard's log and the highest index that anybody had heard in it.
    heard: (u64, u64),
    /// Where it was applied.
    place: Option<(u64, u64)>,
}

/// One process's side.
#[derive(Default)]
struct View {
    /// By shard.
    unanswered: BTreeMap<u16, VecDeque<u64>>,
    /// The log, index and time of the last item, by shard.
    last: BTreeMap<u16, (u64, u64, Millis)>,
    /// The rooms that it is in, each with its count and digest.
    rooms: HashMap<RoomId, (u64, u64)>,
    longest_wait: Micros,
    source: Option<Source>,
}

#[derive(Default)]
pub struct Checker {
    shards: u16,
    /// By ID, from 1.
    commands: Vec<Submitted>,
    views: BTreeMap<Id, View>,
    order: HashMap<(u64, u64), Told>,
    heard: BTreeMap<u16, (u64, u64)>,
    superseded: HashMap<u64, Micros>,
    /// Reported last, so that the rule against confirming in a superseded log gets its chance.
    pub replaced_alive: Option<String>,
    pub gaps: usize,
    pub losses: usize,
    pub drops: usize,
    pub strandings: usize,
    pub answers: usize,
}

pub fn padding(id: u64, length: usize) -> impl Iterator<Item = u8> {
    (0..length).map(move |place| (id as usize + place + (place >> 8)) as u8)
}

impl Checker {
    pub fn new(shards: u16) -> Self {
        Self { shards, ..Self::default() }
    }

    /// Returns the command's ID.
    pub fn on_submit(&mut self, by: Id, room: RoomId, padding: usize, at: Micros) -> u64 {
        let shard = room.shard(self.shards);
        let heard = self.heard.get(&shard).copied().unwrap_or_default();
        self.commands.push(Submitted { room, at, padding, heard, place: None });
        let id = self.commands.len() as u64;
        self.views.entry(by).or_default().unanswered.entry(shard).or_default().push_back(id);
        id
    }

    pub fn on_plan(&mut self, old: &Plan, new: &Plan, is_alive: impl Fn(Id) -> bool, now: Micros) {
        for member in new.members.values() {
            self.views.entry(member.id).or_default().source = Some(Source::of(member));
        }
        for (old, new) in old.rows.iter().zip(&new.rows).filter(|(old, new)| old.log != new.log && old.log != 0) {
            self.superseded.insert(old.log, now);
            if old.copies.iter().any(|&id| is_alive(id)) {
                self.replaced_alive = Some(format!("{old:?} gave way to {new:?}"));
            }
        }
    }

    pub fn on_event(&mut self, me: Id, event: Event, now: Micros) -> Result<(), Failure> {
        let (shards, view) = (self.shards, self.views.entry(me).or_default());
        match event {
            Event::Item { room, bytes, own } => return self.on_item(me, room, bytes, own, now),
            Event::Gap { shard } => {
                self.gaps += 1;
                view.rooms.retain(|room, _| room.shard(shards) != shard);
            }
            Event::Lost { shard } => {
                self.losses += 1;
                view.rooms.retain(|room, _| room.shard(shards) != shard);
                view.last.remove(&shard);
            }
            Event::Unanswered { room, own, .. } => self.on_answer(me, room, own, now)?,
            Event::Stranded { is_stranded, .. } => self.strandings += usize::from(is_stranded),
            Event::BadLink { peer, error } => return Err(("bad link", format!("{me:?} from {peer:?}: {error}"))),
        }
        Ok(())
    }

    fn on_answer(&mut self, me: Id, room: RoomId, own: Own, now: Micros) -> Result<(), Failure> {
        let view = self.views.entry(me).or_default();
        let oldest = view.unanswered.entry(room.shard(self.shards)).or_default().pop_front();
        demand!(oldest == Some(own.token), "own order", "{me:?} got {} back, and not {oldest:?}", own.token);
        let submitted = &self.commands[own.token as usize - 1];
        let (command, rest) = postcard::take_from_bytes::<Command>(own.command).unwrap();
        let is_same = command.id == own.token && room == submitted.room && rest.len() == submitted.padding;
        demand!(is_same, "own order", "{me:?} got {command:?} back as {}", own.token);
        view.longest_wait = view.longest_wait.max(now - submitted.at);
        self.answers += 1;
        Ok(())
    }

    fn on_item(&mut self, me: Id, room: RoomId, bytes: &[u8], own: Option<Own>, now: Micros) -> Result<(), Failure> {
        let Ok((told, rest)) = postcard::take_from_bytes::<Told>(bytes) else {
            return Err(("bytes", format!("{me:?} got no item in {} bytes", bytes.len())));
        };
        let (Told { command: Command { id, act }, log, index, .. }, shard) = (told, room.shard(self.shards));
        let is_whole = rest.iter().copied().take(told.padding).eq(padding(id, told.padding));
        demand!(is_whole, "bytes", "{me:?} got {told:?} altered");
        let first = *self.order.entry((log, index)).or_insert(told);
        demand!(first == told, "one order", "{me:?} got {told:?} where another got {first:?}");
        if let Some(own) = own {
            demand!(own.token == id, "own order", "{me:?} got {told:?} as the answer to {}", own.token);
            self.on_answer(me, room, own, now)?;
        }
        if id != 0 {
            let submitted = &mut self.commands[id as usize - 1];
            demand!(submitted.room == room && submitted.padding == told.padding, "bytes", "{told:?} in {room:?}");
            let place = *submitted.place.get_or_insert((log, index));
            demand!(place == (log, index), "no repeat", "{told:?} was applied at {place:?} too");
            let (heard_log, heard) = submitted.heard;
            demand!(heard_log != log || heard < index, "no loss", "{told:?} was submitted after {heard} was heard");
            let is_late = self.superseded.get(&log).is_some_and(|&at| at < submitted.at);
            demand!(!is_late, "superseded log", "{told:?} was submitted after its log had been replaced");
        }
        if !self.superseded.contains_key(&log) {
            let heard = self.heard.entry(shard).or_default();
            *heard = (log, if heard.0 == log { heard.1.max(index) } else { index });
        }

        let view = self.views.entry(me).or_default();
        if let Some(last) = view.last.insert(shard, (log, index, told.now)) {
            demand!(last.0 == log, "no gap", "{me:?} passed from {last:?} to {told:?} untold");
            demand!(last.1 < index, "no repeat", "{me:?} got {told:?} after {last:?}");
            demand!(last.2 <= told.now, "clock", "{me:?} got {told:?} after {last:?}");
        }
        if let Some(known) = view.rooms.get_mut(&room) {
            let next = (known.0 + 1, digest(known.1, id));
            demand!(next == (told.count, told.digest), "no gap", "{me:?} got {told:?} after {known:?} in {room:?}");
            *known = next;
        }
        match act {
            Act::Join if own.is_some() => _ = view.rooms.insert(room, (told.count, told.digest)),
            Act::Leave if own.is_some() => _ = view.rooms.remove(&room),
            Act::Drop(source) if view.source == Some(source) => {
                self.drops += usize::from(view.rooms.remove(&room).is_some());
            }
            _ => {}
        }
        Ok(())
    }

    /// Once all is quiet, the members of a room must have heard the same end.
    pub fn check_ends(&self, living: &[Id]) -> Result<(), Failure> {
        let mut ends = HashMap::new();
        for (id, view) in living.iter().filter_map(|id| Some((id, self.views.get(id)?))) {
            let waiting: Vec<_> = view.unanswered.iter().filter(|(_, queue)| !queue.is_empty()).collect();
            demand!(waiting.is_empty(), "recovery", "{id:?} has had no answer to {waiting:?}");
            for (room, end) in &view.rooms {
                let other = ends.entry(room).or_insert(end);
                demand!(*other == end, "recovery", "{room:?} ends at {end:?} for {id:?}, and at {other:?} for another");
            }
        }
        Ok(())
    }

    pub fn longest_wait(&self, id: Id) -> Micros {
        self.views.get(&id).map_or(0, |view| view.longest_wait)
    }

    pub fn forget_waits(&mut self) {
        self.views.values_mut().for_each(|view| view.longest_wait = 0);
    }
}
