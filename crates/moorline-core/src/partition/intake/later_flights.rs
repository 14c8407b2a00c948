//! The later datagrams of handshakes that have begun, while they can still set off TLS work: the rest of a ClientHello,
//! a second one, or a client's certificate. They share the time of new handshakes (Rule 5), and need no new verdict.

use crate::Instant;
use crate::connection::OwnedDatagram;
use crate::endpoint::Key;
use crate::keys::IdContents;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

pub(super) struct LaterFlight {
    pub since: Instant,
    pub key: Key,
    pub id: Option<IdContents>,
    pub datagram: OwnedDatagram,
}

#[derive(Default)]
pub(super) struct LaterFlights {
    queue: VecDeque<LaterFlight>,
    by_slot: HashMap<u32, usize>,
    /// Those that wait for the end of a take-over's hold.
    set_aside: Vec<LaterFlight>,
}

impl LaterFlights {
    pub fn len(&self) -> usize {
        self.queue.len() + self.set_aside.len()
    }

    /// For one that has just been popped.
    pub fn set_aside(&mut self, later_flight: LaterFlight) {
        *self.by_slot.entry(later_flight.key.slot).or_default() += 1;
        self.set_aside.push(later_flight);
    }

    pub fn put_back(&mut self) {
        self.set_aside.drain(..).rev().for_each(|later_flight| self.queue.push_front(later_flight));
    }

    pub fn held_for(&self, key: Key) -> usize {
        self.by_slot.get(&key.slot).copied().unwrap_or(0)
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.queue.front().map(|later_flight| later_flight.since)
    }

    pub fn push(&mut self, later_flight: LaterFlight) {
        *self.by_slot.entry(later_flight.key.slot).or_default() += 1;
        self.queue.push_back(later_flight);
    }

    pub fn pop(&mut self) -> Option<LaterFlight> {
        let later_flight = self.queue.pop_front()?;
        if let Entry::Occupied(mut held) = self.by_slot.entry(later_flight.key.slot) {
            *held.get_mut() -= 1;
            if *held.get() == 0 {
                held.remove();
            }
        }
        Some(later_flight)
    }
}
