//! Records that wait at their source until all that it had accepted for its groups is confirmed. Nothing has been sent, so
//! the source may take one back by itself.

use super::{Departure, Ledger, Name, Record};
use crate::Instant;
use crate::cluster::Link;
use crate::shards::{Barrier, Shards};

/// For each record. The phone sends any others again.
const PACKETS_MAX: usize = 64;

pub(crate) struct Held {
    pub link: Link,
    pub number: u64,
    /// Its connection's, which follow it.
    pub packets: Vec<Vec<u8>>,
    names: Vec<Name>,
    pass: u64,
    barrier: Barrier,
}

impl Held {
    pub(super) fn new(link: &Link, number: u64, record: &Record<'_>, barrier: Barrier) -> Self {
        let names = record.names.iter().map(|old| old.name).collect();
        Self { link: link.clone(), number, packets: Vec::new(), names, pass: record.pass, barrier }
    }
}

impl Ledger {
    /// `None` unless the record of the connection with that name is held. Otherwise whether there was room.
    pub(super) fn hold_packet(&mut self, name: Name, packet: &[u8]) -> Option<bool> {
        let held = self.held.iter_mut().find(|held| held.names.contains(&name))?;
        Some((held.packets.len() < PACKETS_MAX).then(|| held.packets.push(packet.to_vec())).is_some())
    }

    /// Its target has refused nothing, so the connection leans as it did.
    pub fn take_withdrawn(&mut self, held: &Held) -> Option<Departure> {
        let mut departure = self.departures.awaited.remove(&(held.link.gateway(), held.number))?;
        self.leanings.set(departure.reserved, std::mem::take(&mut departure.leaning));
        Some(departure)
    }

    /// Sends those that may go, in their order. Returns those that are taken back, and whether any still waits.
    pub fn release(&mut self, shards: &Shards, now: Instant) -> (Vec<Held>, bool) {
        let mut withdrawn = Vec::new();
        while let Some(held) = self.held.pop_front() {
            let Some(departure) = self.departures.awaited.get(&(held.link.gateway(), held.number)) else { continue };
            // A target that has withdrawn its pass may exit without another look.
            let channel = super::channel_of(&mut self.channels, &held.link).filter(|it| it.pass == Some(held.pass));
            let Some(channel) = channel else {
                withdrawn.push(held);
                continue;
            };
            if shards.has_passed(&held.barrier) && channel.offer(&departure.message) {
                held.packets.iter().for_each(|packet| _ = channel.offer(packet));
            } else if held.barrier.until <= now {
                withdrawn.push(held);
            } else {
                self.held.push_front(held);
                break;
            }
        }
        (withdrawn, !self.held.is_empty())
    }
}
