//! How ACKs catch up with the bulk data that came while they stopped short of a withheld packet.
//!
//! One ACK of it all would free the peer's whole window at once. That burst overflows the path's queue, so the window
//! never grows to cover the next wait. Instead the ACKs keep the spacing in which the packets came, a little compressed.
//! No packet waits longer than the withheld one did, nor past both that one's probe timeout and its own `max_ack_delay`
//! (journal/withheld-acks.md).

use super::{Edge, Packet};
use crate::{Instant, MILLISECOND, Micros};
use std::collections::VecDeque;

/// Packets that come within this share an ACK, as timers are no finer.
const STEP: Micros = 2 * MILLISECOND;
/// Later packets share the last step.
const STEPS_MAX: usize = 256;

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    /// In the order of their numbers, and of their times once they have any.
    edges: VecDeque<Edge>,
    /// Until when the withheld packet might have kept every ACK back.
    excused_until: Instant,
    ack_delay: Micros,
}

impl CatchUp {
    /// Takes the newest packet. If it `is_hidden` behind a withheld one, its time is set when that is released.
    pub fn push(&mut self, mut edge: Edge, is_hidden: bool, ack_delay: Micros) {
        self.ack_delay = ack_delay;
        let now = edge.arrived;
        match self.edges.back() {
            Some(last) if last.until > now => {
                edge.until = (last.until + compressed(now - last.arrived)).min(self.excused_until.max(now + ack_delay));
            }
            _ if is_hidden => {}
            _ => return self.clear(),
        }
        while self.edges.pop_front_if(|first| Instant::default() < first.until && first.until <= now).is_some() {}
        if self.edges.len() < STEPS_MAX && self.edges.back().is_none_or(|last| now - last.arrived >= STEP) {
            self.edges.push_back(edge);
        }
    }

    /// ACKs stop short of this packet no longer.
    pub fn begin(&mut self, now: Instant, &Packet { number, arrived, hidden_until, .. }: &Packet) {
        self.excused_until = self.excused_until.max(hidden_until);
        let (excused_until, ack_delay) = (self.excused_until, self.ack_delay);
        self.edges.retain(|edge| edge.number > number || edge.until > now);
        for edge in self.above(number) {
            let spaced = now + compressed(edge.arrived - arrived);
            edge.until = edge.until.max(spaced.min(excused_until.max(edge.arrived + ack_delay)));
        }
    }

    pub fn edge(&self, now: Instant) -> Option<Edge> {
        self.edges.iter().find(|edge| edge.until > now).copied()
    }

    pub fn above(&mut self, number: u64) -> impl Iterator<Item = &mut Edge> {
        self.edges.iter_mut().rev().take_while(move |edge| edge.number > number)
    }

    pub fn clear(&mut self) {
        self.edges.clear();
    }
}

/// Any faster, and the peer builds a queue. With no compression, the ACKs of a steady flow would never catch up.
fn compressed(span: Micros) -> Micros {
    span * 31 / 32
}
