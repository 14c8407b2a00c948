//! Records that wait at their source until all that it had accepted for its groups is confirmed, and a renewal that began
//! after their seal has shown the target `Up`. Nothing has been sent, so the source may take one back by itself.
//!
//! The source's clock may stop. But a sealed connection is silent, so its phone's own idle timeout bounds that renewal's age.

use super::{Departure, Ledger, Name, Record};
use crate::Instant;
use crate::cluster::{Cluster, Link};
use crate::shards::Barrier;

/// For each record. The phone sends any others again.
const PACKETS_MAX: usize = 64;

/// What a record waits for.
pub(crate) struct Hold {
    pub sealed: Instant,
    /// The connection is served here again, if it has had no renewal by then.
    pub renewal_due: Instant,
    pub barrier: Barrier,
}

pub(crate) struct Held {
    pub link: Link,
    pub number: u64,
    /// Its connection's, which follow it.
    pub packets: Vec<Vec<u8>>,
    names: Vec<Name>,
    pass: u64,
    hold: Hold,
}

impl Held {
    pub(super) fn new(link: &Link, number: u64, record: &Record<'_>, hold: Hold) -> Self {
        let names = record.names.iter().map(|old| old.name).collect();
        Self { link: link.clone(), number, packets: Vec::new(), names, pass: record.pass, hold }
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
        self.note_return(&mut departure);
        Some(departure)
    }

    /// Sends those that may go, in their order. Returns those that are taken back, and whether any still waits.
    pub fn release(&mut self, cluster: &Cluster, now: Instant) -> (Vec<Held>, bool) {
        let (mut withdrawn, view) = (Vec::new(), cluster.view());
        while let Some(held) = self.held.pop_front() {
            let Some(departure) = self.departures.awaited.get(&(held.link.gateway(), held.number)) else { continue };
            // A target that has withdrawn its pass may exit without another look.
            let channel = super::channel_of(&mut self.channels, &held.link).filter(|it| it.pass == Some(held.pass));
            let Some(channel) = channel else {
                withdrawn.push(held);
                continue;
            };
            let Hold { sealed, renewal_due, ref barrier } = held.hold;
            let is_confirmed = cluster.shards().has_passed(barrier);
            let is_leased = view.as_ref().is_some_and(|view| view.is_leased_since(held.link.peer(), sealed));
            let until = if is_confirmed && !is_leased { renewal_due } else { barrier.until };
            if is_confirmed && is_leased && channel.offer(&departure.message) {
                held.packets.iter().for_each(|packet| _ = channel.offer(packet));
            } else if until <= now {
                withdrawn.push(held);
            } else {
                // A renewal that has come since may have had the target `Silent` just before its return.
                view.iter().filter(|_| !is_leased).for_each(|view| cluster.want_view_since(view.leases.asked + 1));
                self.held.push_front(held);
                break;
            }
        }
        (withdrawn, !self.held.is_empty())
    }
}
