//! Where a connection's handler wants it, and who has refused it.

use crate::connection::Key;
use crate::{Instant, Micros, SECOND};
use std::collections::{BTreeMap, BTreeSet};

/// A refusal restarts a connection's tasks. So it does not follow its packets for this long, and twice as long after each
/// further one.
const FIRST_REST: Micros = 2 * SECOND;
const LONGEST_REST: Micros = 300 * SECOND;
/// An evacuation's alternative is a drain, so it keeps asking. This leaves a session time to enter its rooms again.
const REST_IN_AN_EVACUATION: Micros = SECOND / 2;

#[derive(Clone, Default)]
pub(crate) struct Leaning {
    /// The gateway that its handler has chosen last.
    pub choice: Option<u16>,
    pub refusers: BTreeSet<u16>,
    refused_at: Instant,
    rest: Micros,
}

impl Leaning {
    pub(super) fn note_refusal(&mut self, gateway: u16, now: Instant) {
        self.refusers.insert(gateway);
        self.rest = (2 * self.rest).clamp(FIRST_REST, LONGEST_REST);
        self.refused_at = now;
    }

    pub fn rests(&self, now: Instant) -> bool {
        now - self.refused_at < self.rest
    }

    pub fn rests_in_an_evacuation(&self, now: Instant) -> bool {
        now - self.refused_at < self.rest.min(REST_IN_AN_EVACUATION)
    }
}

/// By slot, with the tag of the last connection that had one.
#[derive(Default)]
pub(crate) struct Leanings(BTreeMap<u32, (u64, Leaning)>);

impl Leanings {
    pub fn of(&self, key: Key) -> Leaning {
        self.0.get(&key.slot).filter(|(tag, _)| *tag == key.tag).map(|(_, it)| it.clone()).unwrap_or_default()
    }

    /// The connection must exist.
    pub(super) fn set(&mut self, key: Key, leaning: Leaning) {
        self.0.insert(key.slot, (key.tag, leaning));
    }

    pub fn choose(&mut self, key: Key, gateway: u16) {
        self.set(key, Leaning { choice: Some(gateway), ..self.of(key) });
    }
}
