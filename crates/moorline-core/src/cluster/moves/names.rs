//! Where the connections are that have had other IDs.

use crate::connection::Key;
use crate::keys::IdContents;
use crate::{Instant, Micros, SECOND, micros};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What all the IDs have in common that a connection was given during one stay on a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub gateway: u16,
    pub slot: u32,
    pub tag: u64,
}

impl Name {
    pub fn of(gateway: u16, Key { slot, tag }: Key) -> Self {
        Self { gateway, slot, tag }
    }

    pub fn key(self) -> Key {
        Key { slot: self.slot, tag: self.tag }
    }
}

impl From<IdContents> for Name {
    fn from(IdContents { gateway, slot, tag, .. }: IdContents) -> Self {
        Self { gateway, slot, tag }
    }
}

/// The name of an earlier stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OldName {
    pub name: Name,
    /// Its IDs have lower sequence numbers than this.
    pub below: u64,
    /// How much longer its connection may keep it.
    pub left: Micros,
}

/// A connection got to `gateway` with its move of that number. The latest move wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Claim {
    pub old: OldName,
    pub gateway: u16,
    pub moves: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Location {
    Here(Key),
    At(u16),
}

struct Entry {
    place: Location,
    moves: u64,
    /// When its connection must have given it up.
    due: Instant,
    forgotten_at: Instant,
}

/// How long a connection may keep an old ID. A peer that is silent for that long has timed out.
pub(crate) fn name_lifetime(idle_timeout: Duration) -> Micros {
    2 * micros(idle_timeout) + 10 * SECOND
}

/// How long a name is remembered that may be kept for `left`. The rest is for clocks' rates, and for the time that
/// records spend on links, which nobody counts.
pub(crate) fn remembered_for(left: Micros) -> Micros {
    left + left / 8 + 30 * SECOND
}

#[derive(Default)]
pub(crate) struct Places {
    entries: BTreeMap<Name, Entry>,
    by_expiry: BTreeSet<(Instant, Name)>,
}

impl Places {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Where its connection was last known to be, and after how many moves.
    pub fn find(&self, name: Name) -> Option<(Location, u64)> {
        self.entries.get(&name).map(|entry| (entry.place, entry.moves))
    }

    pub(super) fn note(&mut self, old: &OldName, place: Location, moves: u64, now: Instant) {
        let mut entry = Entry { place, moves, due: now + old.left, forgotten_at: now + remembered_for(old.left) };
        if let Some(known) = self.entries.get(&old.name) {
            // The claim of a move to here may come ahead of its record, while that is held.
            let wins_tie = matches!(place, Location::Here(_));
            if known.moves > moves || known.moves == moves && !wins_tie {
                return;
            }
            self.by_expiry.remove(&(known.forgotten_at, old.name));
            entry.forgotten_at = entry.forgotten_at.max(known.forgotten_at);
        }
        self.by_expiry.insert((entry.forgotten_at, old.name));
        self.entries.insert(old.name, entry);
    }

    /// After how many moves its connection got to where it should be, if that is not here.
    pub(super) fn searchable(&self, name: Name) -> Option<u64> {
        self.entries.get(&name).filter(|it| matches!(it.place, Location::At(_))).map(|it| it.moves)
    }

    pub(super) fn forget(&mut self, name: Name) {
        self.entries.remove(&name).inspect(|entry| _ = self.by_expiry.remove(&(entry.forgotten_at, name)));
    }

    /// A claim that the connection came here is kept too: an earlier process may have passed it on.
    pub(super) fn note_claim(&mut self, claim: Claim, own: u16, now: Instant) {
        let is_here = |(place, _)| matches!(place, Location::Here(_));
        if claim.gateway != own || !self.find(claim.old.name).is_some_and(is_here) {
            self.note(&claim.old, Location::At(claim.gateway), claim.moves, now);
        }
    }

    /// All that is known of the names that `issuer` gave.
    pub(super) fn claims_on(&self, issuer: u16, own: u16, now: Instant) -> Vec<Claim> {
        let issued = self.entries.range(Name { gateway: issuer, slot: 0, tag: 0 }..);
        let claim = |(&name, entry): (&Name, &Entry)| Claim {
            old: OldName { name, below: 0, left: entry.due - now },
            gateway: if let Location::At(gateway) = entry.place { gateway } else { own },
            moves: entry.moves,
        };
        issued.take_while(|(name, _)| name.gateway == issuer).map(claim).collect()
    }

    pub(super) fn expire(&mut self, now: Instant) {
        while let Some(&(_, name)) = self.by_expiry.first().filter(|(at, _)| *at <= now) {
            self.by_expiry.pop_first();
            self.entries.remove(&name);
        }
    }
}
