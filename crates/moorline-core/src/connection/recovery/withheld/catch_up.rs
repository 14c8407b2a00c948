//! How ACKs catch up with the bulk data that came while they stopped short of a withheld packet.
//!
//! One ACK of it all would free the peer's whole window at once. That burst overflows the path's queue, so the window
//! never grows to cover the next wait. Instead the ACKs keep the spacing in which the packets came, a little compressed.
//! No packet waits longer than the withheld one did (journal/withheld-acks.md).

use super::Edge;
use crate::{Instant, MILLISECOND, Micros};
use std::collections::VecDeque;

/// Packets that come within this share an ACK, as timers are no finer.
const STEP: Micros = 2 * MILLISECOND;
/// Later packets share the last step.
const STEPS_MAX: usize = 256;

/// In the order of their numbers, and of their times once they have any.
#[derive(Debug, Default)]
pub(super) struct CatchUp(VecDeque<Edge>);

impl CatchUp {
    /// Takes the newest packet. If it `is_hidden` behind a withheld one, its time is set when that is released.
    pub fn push(&mut self, mut edge: Edge, is_hidden: bool) {
        let now = edge.arrived;
        match self.0.back() {
            Some(last) if last.until > now => edge.until = last.until + compressed(now - last.arrived),
            _ if is_hidden => {}
            _ => return self.clear(),
        }
        while self.0.pop_front_if(|first| Instant::default() < first.until && first.until <= now).is_some() {}
        if self.0.len() < STEPS_MAX && self.0.back().is_none_or(|last| now - last.arrived >= STEP) {
            self.0.push_back(edge);
        }
    }

    /// ACKs stop short of the packet `number` no longer.
    pub fn begin(&mut self, now: Instant, number: u64, arrived: Instant) {
        self.0.retain(|edge| edge.number > number || edge.until > now);
        for edge in self.above(number) {
            edge.until = edge.until.max(now + compressed(edge.arrived - arrived));
        }
    }

    pub fn edge(&self, now: Instant) -> Option<Edge> {
        self.0.iter().find(|edge| edge.until > now).copied()
    }

    pub fn above(&mut self, number: u64) -> impl Iterator<Item = &mut Edge> {
        self.0.iter_mut().rev().take_while(move |edge| edge.number > number)
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// Any faster, and the peer builds a queue. With no compression, the ACKs of a steady flow would never catch up.
fn compressed(span: Micros) -> Micros {
    span * 7 / 8
}
