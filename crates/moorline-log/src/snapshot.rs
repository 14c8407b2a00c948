//! How a recruit gets a shard's state while the shard goes on.
//!
//! The recruit follows the log from where the snapshot began. Between its entries come the rooms, one at a time, each
//! as it then is, and after them the feeds. So no step is longer than one room, and nothing is frozen or cloned.

use crate::copy::Copy;
use crate::feed::{Counts, Feed};
use crate::machine::{Gateway, Intake, Machine, Workspace};
use crate::tape::Tape;
use crate::wire::{self, NUMBER_MAX, PIECE};
use crate::{Micros, Millis, Room, RoomId, Source};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

/// Each follows the offset in the log that it is as of.
#[derive(Serialize, Deserialize)]
enum Part<'a> {
    Begin {
        index: u64,
        now: Millis,
        clock: Millis,
        intakes: Vec<(Source, Intake)>,
        rooms: Vec<RoomId>,
    },
    /// `None` if it has been forgotten meanwhile.
    Room(RoomId, #[serde(borrow)] Option<&'a Bytes>),
    Feed(Source, Counts, #[serde(borrow)] &'a Bytes),
    End,
}

/// The leader's side.
pub(crate) struct Sender {
    /// Parts that are written and not yet sent. No entry may pass them.
    pub unsent: Tape,
    rest: Rest,
}

enum Rest {
    Rooms(Vec<RoomId>),
    Feeds(Vec<Source>),
    Nothing,
}

impl Sender {
    pub fn new<R: Room>(copy: &Copy<R>, now: Micros) -> Self {
        let Machine { index, gateways, .. } = &copy.machine;
        let rooms: Vec<_> = copy.machine.rooms().keys().copied().collect();
        let intakes = gateways.iter().map(|(&source, gateway)| (source, gateway.intake.clone())).collect();
        let mut sender = Self { unsent: Tape::default(), rest: Rest::Rooms(rooms.clone()) };
        let clock = copy.clock(now);
        sender.put(copy, Part::Begin { index: *index, now: copy.machine.now, clock, intakes, rooms });
        sender
    }

    fn put<R>(&mut self, copy: &Copy<R>, part: Part) {
        wire::put(&(copy.applied, part), self.unsent.writer());
    }

    /// Writes about a frame's worth. The recruit must have been sent all that `copy` has applied.
    pub fn write<R: Room>(&mut self, copy: &Copy<R>, scratch: &mut Vec<u8>) {
        while self.unsent.len() < PIECE {
            match &mut self.rest {
                Rest::Rooms(rooms) => match rooms.pop() {
                    Some(id) => {
                        scratch.clear();
                        let saved = copy.machine.rooms().get(&id).map(|room| room.save(scratch));
                        self.put(copy, Part::Room(id, saved.map(|()| Bytes::new(scratch))));
                    }
                    None => self.rest = Rest::Feeds(copy.machine.gateways.keys().copied().collect()),
                },
                Rest::Feeds(sources) => match sources.pop() {
                    Some(source) => {
                        if let Some(gateway) = copy.machine.gateways.get(&source) {
                            scratch.clear();
                            let counts = gateway.feed.save(scratch);
                            self.put(copy, Part::Feed(source, counts, Bytes::new(scratch)));
                        }
                    }
                    None => {
                        self.put(copy, Part::End);
                        self.rest = Rest::Nothing;
                    }
                },
                Rest::Nothing => return,
            }
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.rest, Rest::Nothing) && self.unsent.is_empty()
    }
}

/// The recruit's side.
#[derive(Default)]
pub(crate) struct Receiver {
    pub unread: Tape,
}

impl Receiver {
    /// Says whether `copy` is now whole, or returns `None` if the snapshot is malformed.
    pub fn read<R: Room>(
        &mut self,
        bytes: &[u8],
        copy: &mut Copy<R>,
        now: Micros,
        space: &mut Workspace<R>,
    ) -> Option<bool> {
        self.unread.writer().extend_from_slice(bytes);
        let mut rest = self.unread.all();
        while let Some((offset, part)) = wire::take::<(u64, Part)>(&mut rest) {
            if !matches!(part, Part::Begin { .. }) {
                while copy.apply(offset.min(copy.log.end()), now, space) {}
                (copy.applied == offset).then_some(())?;
            }
            match part {
                Part::Begin { index, now: latest, clock, intakes, rooms } => {
                    [offset, index, latest, clock].iter().all(|&it| it < NUMBER_MAX).then_some(())?;
                    let mut machine = Machine::new(copy.machine.log);
                    (machine.index, machine.now) = (index, latest);
                    let gateway = |(source, intake)| (source, Gateway { intake, ..Gateway::default() });
                    machine.gateways = intakes.into_iter().map(gateway).collect();
                    machine.missing = rooms.into_iter().map(|id| (id, ())).collect();
                    *copy = Copy::new(machine, offset, clock, now);
                }
                Part::Room(id, saved) => {
                    copy.machine.missing.swap_remove(&id)?;
                    if let Some(saved) = saved {
                        copy.machine.install(id, R::restore(saved)?);
                    }
                }
                Part::Feed(source, counts, items) => {
                    copy.machine.gateways.entry(source).or_default().feed = Feed::restore(counts, items)?
                }
                Part::End => {
                    return std::mem::take(&mut copy.machine.missing).is_empty().then_some(true);
                }
            }
        }
        self.unread.forget(self.unread.len() - rest.len());
        Some(false)
    }
}
