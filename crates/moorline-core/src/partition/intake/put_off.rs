//! The incoming connections that a rush leaves no room for, or that an uplink may soon have room for again.
//!
//! A refusal costs a twentieth of a handshake, and its client soon dials again. One that gets no answer repeats its Initial
//! at doubling intervals (RFC 9002 6.2), whatever its stack. So it keeps its own ClientHello, and we keep only a time.

use crate::partition::tuning::{PUT_OFF_FOR, PUT_OFF_MAX};
use crate::{Instant, SECOND};
use std::collections::HashMap;

#[derive(Default)]
pub(super) struct PutOff {
    /// When each was first heard, by the start of the random ID that it made up. Two that collide are refused sooner.
    since: HashMap<[u8; 8], Instant>,
    next_purge: Instant,
}

impl PutOff {
    /// Whether this Initial may go unanswered. If not, its client must be refused.
    pub fn takes(&mut self, now: Instant, destination: &[u8]) -> bool {
        if now >= self.next_purge {
            self.next_purge = now + SECOND;
            // One that was still there would have repeated itself by now.
            self.since.retain(|_, since| now - *since < 2 * PUT_OFF_FOR + SECOND);
        }
        let Some(&name) = destination.first_chunk().filter(|_| self.since.len() < PUT_OFF_MAX) else { return false };
        let is_early = now - *self.since.entry(name).or_insert(now) < PUT_OFF_FOR;
        if !is_early {
            // The other datagrams of this repeat need no refusals of their own.
            self.since.remove(&name);
        }
        is_early
    }

    /// Frees the table, once that is over.
    pub fn clear(&mut self) {
        self.since.clear();
        self.since.shrink_to_fit();
    }
}
