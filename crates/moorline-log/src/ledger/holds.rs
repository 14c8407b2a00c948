//! The raw members that are between two gateways, and so will ask for the room's history.
//!
//! The source's `Hold` begins a move and the target's join ends it. They come by different queues, so either may be first.

use crate::{Millis, Source};
use std::collections::BTreeMap;

/// How long a move is waited for, which is longer than a connection outlives a move with no answer.
pub(super) const HOLD_TIME: Millis = 60_000;

#[derive(Clone, Copy, Debug)]
enum Move {
    AwaitsJoin,
    /// It has joined at that gateway.
    AwaitsHold(Source),
}

/// By the member's instance, with the time at which each is given up.
#[derive(Clone, Debug, Default)]
pub(super) struct Holds(BTreeMap<u64, (Move, Millis)>);

impl Holds {
    /// A saved room does not say who was moving, so no join ends this one.
    pub fn restore(until: Millis) -> Self {
        Self((until > 0).then_some((0, (Move::AwaitsJoin, until))).into_iter().collect())
    }

    pub fn note_hold(&mut self, instance: u64, source: Source, now: Millis) {
        // A `Hold` from the gateway that it has joined at begins its next move.
        if !matches!(self.0.remove(&instance), Some((Move::AwaitsHold(target), _)) if target != source) {
            self.0.insert(instance, (Move::AwaitsJoin, now + HOLD_TIME));
        }
    }

    pub fn note_join(&mut self, instance: u64, target: Source, now: Millis) {
        if !matches!(self.0.remove(&instance), Some((Move::AwaitsJoin, _))) {
            self.0.insert(instance, (Move::AwaitsHold(target), now + HOLD_TIME));
        }
    }

    /// When the last move that awaits its join is given up.
    pub fn until(&self) -> Option<Millis> {
        self.0.values().filter(|(it, _)| matches!(it, Move::AwaitsJoin)).map(|&(_, until)| until).max()
    }

    pub fn forget_lapsed(&mut self, now: Millis) {
        self.0.retain(|_, (_, until)| now < *until);
        if self.0.is_empty() {
            // An emptied tree keeps its root.
            self.0.clear();
        }
    }

    pub fn footprint(&self) -> usize {
        self.0.len() * 2 * size_of::<(u64, Move, Millis)>()
    }
}
