//! What a log asks of the rooms that it orders.

use crate::Member;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Milliseconds on a log's own clock, which its leaders stamp on entries. It never runs backwards.
pub type Millis = u64;

/// A part of a whole, in 65,535ths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fraction(pub u16);

impl Fraction {
    /// The whole.
    pub const ALL: Self = Self(u16::MAX);

    /// That part of `time`, which is under 2^48.
    pub fn of(self, time: Millis) -> Millis {
        time * u64::from(self.0) / u64::from(Self::ALL.0)
    }
}

/// What memory allows each room. Each falls while its own budget is passed, so the longest histories yield first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rations {
    /// The length of a history that reaches back past its recent part.
    pub old_len: usize,
    /// The length of any history that is not owed.
    pub recent_len: usize,
    /// The age of history that somebody is known to need.
    pub owed: Millis,
    /// How much of its time a seat is kept whose member is not present. Only a leader's counts, since copies must agree on seats.
    pub seat_time: Fraction,
}

impl Rations {
    /// Memory sets no limit.
    pub const AMPLE: Self =
        Self { old_len: usize::MAX, recent_len: usize::MAX, owed: Millis::MAX, seat_time: Fraction::ALL };

    /// A feed or a held history this short is kept past its age, since that costs little and saves its members a reset.
    /// But many such can fill the budget. So once memory allows under 2 s, this falls too.
    pub fn len_spared(self) -> usize {
        (256 << 10) * self.owed.min(2000) as usize / 2000
    }
}

/// What a copy knows as it looks after its rooms. Copies may differ in all of it.
#[derive(Clone, Copy)]
pub struct Sweep<'a> {
    /// The log's clock.
    pub now: Millis,
    /// What memory allows.
    pub rations: Rations,
    /// The latest times in which the shard committed nothing, so that no join was answered.
    pub stalls: &'a [Range<Millis>],
    /// For how long a gateway has gone unheard. That is [`Millis::MAX`] for a process that has ended.
    pub silence: &'a dyn Fn(Source) -> Millis,
}

/// The bytes that a room holds after [`Room::trim`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Kept {
    /// The least [`Rations::old_len`] that would leave it as it is.
    pub old_len: usize,
    /// The same for [`Rations::recent_len`].
    pub recent_len: usize,
    /// History that somebody is known to need.
    pub owed: usize,
    /// Seats whose members are not present, and the room itself if it has no others.
    pub vacant: usize,
}

/// The two kinds have separate names, so that a raw group's bytes never reach a room of players.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RoomId {
    /// A raw group.
    Group(u64),
    /// A room of players that resume.
    Players(u64),
}

impl RoomId {
    /// The application's number for it.
    pub fn name(self) -> u64 {
        let (Self::Group(name) | Self::Players(name)) = self;
        name
    }

    /// Its shard, among that many. All gateways and releases must agree on this.
    pub fn shard(self, shards: u16) -> u16 {
        ((crate::mix(self.name()) >> 32) as u32 % u32::from(shards)) as u16
    }
}

/// One run of one gateway, as logs name it: shorter than its [`Id`](crate::Id), and higher for each later run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Source(pub u64);

impl Source {
    /// That member's.
    pub fn of(member: &Member) -> Self {
        Self(member.since << 16 | u64::from(member.id.number))
    }

    pub(crate) fn number(self) -> u16 {
        self.0 as u16
    }

    pub(crate) fn since(self) -> u64 {
        self.0 >> 16
    }
}

/// Where and when a command is applied.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// The room.
    pub room: RoomId,
    /// The log's random ID.
    pub log: u64,
    /// Counts the commands of the whole shard, from 1.
    pub index: u64,
    /// The time at which the leader took the command.
    pub now: Millis,
    /// The gateway that submitted it, or `None` for a command from [`Room::upkeep`].
    pub source: Option<Source>,
}

/// What one command makes gateways hear. Each gets one item: all that was told to it, joined in order.
/// The command's source always gets one, even if it is empty.
#[derive(Debug, Default)]
pub struct Effects {
    pub(crate) readers: Vec<Source>,
    pub(crate) bytes: Vec<u8>,
    /// Ranges of the two above.
    pub(crate) parts: Vec<(Range<usize>, Range<usize>)>,
}

impl Effects {
    /// Tells each of these gateways what `write` appends. None may be named twice in one call.
    pub fn tell(&mut self, readers: impl IntoIterator<Item = Source>, write: impl FnOnce(&mut Vec<u8>)) {
        let (first_reader, first_byte) = (self.readers.len(), self.bytes.len());
        self.readers.extend(readers);
        if self.readers.len() > first_reader {
            write(&mut self.bytes);
            self.parts.push((first_reader..self.readers.len(), first_byte..self.bytes.len()));
        }
    }

    /// Appends that gateway's item to `out`, and says whether it was told anything.
    pub fn item(&self, reader: Source, out: &mut Vec<u8>) -> bool {
        let parts = self.parts.iter().filter(|(readers, _)| self.readers[readers.clone()].contains(&reader));
        parts.map(|(_, bytes)| out.extend_from_slice(&self.bytes[bytes.clone()])).count() > 0
    }

    /// Gives each gateway its one item. Other gateways than the source share a `T` while they get the same.
    pub(crate) fn deal<T: Default>(
        &self,
        source: Option<Source>,
        scratch: &mut Vec<u8>,
        mut give: impl FnMut(Source, &[u8], &mut T),
    ) {
        for (readers, bytes) in &self.parts {
            let (earlier, later) = (&self.readers[..readers.start], &self.readers[readers.end..]);
            let mut shared = T::default();
            for &reader in self.readers[readers.clone()].iter().filter(|it| !earlier.contains(it)) {
                if later.contains(&reader) {
                    scratch.clear();
                    self.item(reader, scratch);
                    give(reader, scratch, &mut T::default());
                } else if Some(reader) == source {
                    give(reader, &self.bytes[bytes.clone()], &mut T::default());
                } else {
                    give(reader, &self.bytes[bytes.clone()], &mut shared);
                }
            }
        }
        if let Some(source) = source.filter(|source| !self.readers.contains(source)) {
            give(source, &[], &mut T::default());
        }
    }

    /// Makes it ready for the next command.
    pub fn clear(&mut self) {
        self.readers.clear();
        self.bytes.clear();
        self.parts.clear();
    }
}

/// One room's state. Every copy of the shard applies each committed command once, in the same order.
///
/// So the state, and who is told of each command, must follow from the commands alone. History is the exception:
/// each copy trims its own, so what a replay holds may differ between copies. A gateway hears one copy's item, whole.
pub trait Room: Sized {
    /// What a gateway's operator may set, such as limits on history. Copies may differ in it.
    type Settings: Clone + Default;

    /// A room that the shard does not have, just before its first command. It may have been forgotten earlier.
    fn new(step: &Step) -> Self;

    /// Applies a command. It must not panic, whatever the bytes.
    fn apply(&mut self, step: &Step, command: &[u8], settings: &Self::Settings, effects: &mut Effects);

    /// The leader asks about once a second. To change the state as time passes, or because a gateway that has
    /// members here has been silent for long, append a command to `command`. It may be applied twice.
    fn upkeep(&self, sweep: &Sweep<'_>, command: &mut Vec<u8>);

    /// Drops history that is no longer wanted, and nearly all that is past its ration. Every copy calls this about once a second.
    fn trim(&mut self, sweep: &Sweep<'_>, settings: &Self::Settings) -> Kept;

    /// Whether to forget the room. It is asked after each command, and must not depend on what `trim` has done.
    fn is_over(&self) -> bool;

    /// The heap memory that it holds. It is asked around each command, so it must be quick.
    fn bytes_held(&self) -> usize;

    /// Appends the whole state, for a recruit or a take-over.
    fn save(&self, out: &mut Vec<u8>);

    /// `None` if the bytes are not from `save`.
    fn restore(bytes: &[u8]) -> Option<Self>;
}
