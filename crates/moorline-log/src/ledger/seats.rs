//! A room's seats, found by member or by turn.

use super::{End, Position, Start, Turn};
use crate::{Millis, Source};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::HashMap;

/// Up to this many, a search of the seats is quicker than a hash.
const UNINDEXED_MAX: usize = 16;

pub(super) type Name = SmallVec<[u8; 16]>;

/// The name of the ended seat that a `Close` leaves. No member has it.
pub(super) const CLOSE_MARK: &[u8] = b"";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    /// A gateway has its turn.
    Attached(Source, Turn),
    /// It has no turn, and counts as present until then.
    InGrace { until: Millis },
    /// The room has been told that it left. It can resume until then.
    Absent { until: Millis },
    /// It heard the entries up to `index`. Until then a resume is told so, and the fates of its messages.
    Ended { end: End, index: u64, until: Millis },
}

impl State {
    pub fn is_present(self) -> bool {
        matches!(self, Self::Attached(..) | Self::InGrace { .. })
    }

    pub fn until(self) -> Option<Millis> {
        match self {
            Self::Attached(..) => None,
            Self::InGrace { until } | Self::Absent { until } | Self::Ended { until, .. } => Some(until),
        }
    }

    pub fn end(self) -> Option<End> {
        if let Self::Ended { end, .. } = self { Some(end) } else { None }
    }

    pub fn turn(self) -> Option<(Source, Turn)> {
        if let Self::Attached(source, turn) = self { Some((source, turn)) } else { None }
    }
}

/// What another join must show to get a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Claim {
    /// A first join made the seat, so every other instance's resume is of an older one.
    #[default]
    Joined,
    /// A resume from there made it, since its seat was lost or forgotten. So was any device that had replaced it.
    Resumed(Position),
    /// Its member was kicked. Only a join that names this number was admitted after that.
    Kicked(u64),
    /// As `Joined`, in place of that call of `join`, whose welcome may have been lost.
    Replaced { instance: u64, call: u64 },
}

/// Its fields and their order are part of the saved form.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Seat {
    pub member: Name,
    /// Changed only by [`Seats::set_state`].
    pub state: State,
    pub instance: u64,
    pub attempt: u64,
    /// Rises with the room's seats. It is 0 for a mark that no join has had.
    pub number: u64,
    /// The room's index when it began.
    pub since: u64,
    pub count: u64,
    pub last_refused: u64,
    pub grace_ms: u32,
    pub is_announced: bool,
    /// It is saved apart.
    #[serde(skip)]
    pub claim: Claim,
    /// When its member's replays so far are paid for. Like the history, it may differ between copies.
    #[serde(skip)]
    pub replays_paid_at: Millis,
    /// Since when it has been present and unable to ask, as far as this copy knows.
    #[serde(skip)]
    pub away_since: Option<Millis>,
    /// A `Keep` has lately given it its turn, which hears nothing.
    #[serde(skip)]
    pub is_kept: bool,
    #[serde(skip)]
    pub said_at: Option<Millis>,
    #[serde(skip)]
    pub monologue: Monologue,
}

/// A seat's latest messages with no other entry between them. A gateway may hold all their confirmations back.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Monologue {
    /// The room's index before the first, and with the last.
    pub after: u64,
    pub last: u64,
}

impl Seat {
    /// It has ended, and is due. A join or a kick fills it in.
    pub fn vacant(member: &[u8]) -> Self {
        let (member, state) = (Name::from_slice(member), State::Ended { end: End::Left, index: 0, until: 0 });
        let (instance, attempt, number, since, count, last_refused, grace_ms, is_announced) = Default::default();
        Self {
            member,
            state,
            instance,
            attempt,
            number,
            since,
            count,
            last_refused,
            grace_ms,
            is_announced,
            claim: Claim::Joined,
            replays_paid_at: 0,
            away_since: None,
            is_kept: false,
            said_at: None,
            monologue: Monologue::default(),
        }
    }

    pub fn is_listed(&self) -> bool {
        self.is_announced && self.state.is_present()
    }

    /// What a first join must name to take its place.
    pub fn contest(&self) -> u64 {
        if let Claim::Kicked(contest) = self.claim { contest } else { self.number }
    }

    /// Whether a device that resumes from there had replaced this seat's, in a log that is gone.
    pub fn yields_to(&self, start: Start) -> bool {
        matches!((self.claim, start), (Claim::Resumed(own), Start::After(other)) if own.log == other.log && own.index < other.index)
    }

    fn spilled_len(&self) -> usize {
        if self.member.spilled() { self.member.len() } else { 0 }
    }
}

#[derive(Clone, Debug, Default)]
struct Index {
    by_member: HashMap<Name, usize>,
    by_turn: HashMap<(Source, Turn), usize>,
}

impl Index {
    fn add(&mut self, seat: &Seat, at: usize) {
        self.by_member.insert(seat.member.clone(), at);
        self.by_turn.extend(seat.state.turn().map(|turn| (turn, at)));
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Seats {
    all: Vec<Seat>,
    /// The gateways that have turns here, in order, and how many each has.
    readers: SmallVec<[(Source, u32); 2]>,
    /// No seat's state runs out before this.
    due: Option<Millis>,
    index: Option<Box<Index>>,
    spilled_len: usize,
    /// How many are not present, and how many of those have ended.
    vacant: u32,
    ended: u32,
    /// Otherwise none is in its grace or has an `away_since`, which spares a sweep the search.
    pub may_have_away: bool,
}

impl Seats {
    pub fn restore(all: Vec<Seat>, due: Millis) -> Self {
        let mut seats = Self { due: Some(due), may_have_away: true, ..Self::default() };
        all.iter().for_each(|seat| seats.count(seat.state, 1));
        seats.all = all;
        seats.build_index();
        seats
    }

    pub fn readers(&self) -> impl Iterator<Item = Source> {
        self.readers.iter().map(|reader| reader.0)
    }

    pub fn due(&self) -> Millis {
        self.due.unwrap_or(Millis::MAX)
    }

    pub fn vacant(&self) -> usize {
        self.vacant as usize
    }

    pub fn ended(&self) -> usize {
        self.ended as usize
    }

    pub fn all(&self) -> &[Seat] {
        &self.all
    }

    pub fn all_mut(&mut self) -> &mut [Seat] {
        &mut self.all
    }

    pub fn get_mut(&mut self, at: usize) -> &mut Seat {
        &mut self.all[at]
    }

    pub fn of_member(&self, member: &[u8]) -> Option<usize> {
        match &self.index {
            Some(index) => index.by_member.get(member).copied(),
            None => self.all.iter().position(|seat| *seat.member == *member),
        }
    }

    pub fn of_turn(&self, source: Source, turn: Turn) -> Option<usize> {
        match &self.index {
            Some(index) => index.by_turn.get(&(source, turn)).copied(),
            None => self.all.iter().position(|seat| seat.state == State::Attached(source, turn)),
        }
    }

    /// Returns the state before.
    pub fn set_state(&mut self, at: usize, state: State) -> State {
        let was = std::mem::replace(&mut self.all[at].state, state);
        if let Some(index) = &mut self.index {
            was.turn().into_iter().for_each(|turn| _ = index.by_turn.remove(&turn));
            index.by_turn.extend(state.turn().map(|turn| (turn, at)));
        }
        self.count(state, 1);
        self.count(was, -1);
        self.may_have_away |= matches!(state, State::InGrace { .. });
        self.due = self.due.into_iter().chain(state.until()).min();
        was
    }

    fn count(&mut self, state: State, change: i32) {
        self.vacant = self.vacant.saturating_add_signed(if state.is_present() { 0 } else { change });
        self.ended = self.ended.saturating_add_signed(if state.end().is_some() { change } else { 0 });
        let Some((source, _)) = state.turn() else { return };
        match self.readers.binary_search_by_key(&source, |reader| reader.0) {
            Ok(at) => match self.readers[at].1.saturating_add_signed(change) {
                0 => _ = self.readers.remove(at),
                turns => self.readers[at].1 = turns,
            },
            Err(at) => self.readers.insert(at, (source, 1)),
        }
    }

    pub fn add(&mut self, seat: Seat) -> usize {
        self.count(seat.state, 1);
        let at = self.all.len();
        self.spilled_len += seat.spilled_len();
        self.index.iter_mut().for_each(|index| index.add(&seat, at));
        self.all.reserve_exact(if at == self.all.capacity() { 2 + at / 4 } else { 0 });
        self.all.push(seat);
        if at == UNINDEXED_MAX {
            self.build_index();
        }
        at
    }

    pub fn forget(&mut self, is_spent: impl Fn(&Seat) -> bool) {
        let (len, mut all) = (self.all.len(), std::mem::take(&mut self.all));
        all.extract_if(.., |seat| is_spent(seat)).for_each(|seat| self.count(seat.state, -1));
        self.all = all;
        self.due = self.all.iter().filter_map(|seat| seat.state.until()).min();
        if self.all.len() < len {
            self.all.shrink_to_fit();
            self.build_index();
        }
    }

    fn build_index(&mut self) {
        self.spilled_len = self.all.iter().map(Seat::spilled_len).sum();
        self.index = (self.all.len() > UNINDEXED_MAX).then(Box::default);
        if let Some(index) = &mut self.index {
            self.all.iter().enumerate().for_each(|(at, seat)| index.add(seat, at));
        }
    }

    pub fn footprint(&self) -> usize {
        let index_len = self.index.as_ref().map_or(0, |index| {
            index.by_member.capacity() * size_of::<(Name, usize)>()
                + index.by_turn.capacity() * size_of::<((Source, Turn), usize)>()
                + self.spilled_len
        });
        self.all.capacity() * size_of::<Seat>() + self.spilled_len + index_len
    }
}
