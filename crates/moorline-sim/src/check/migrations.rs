//! P5: a client whose network changes late in an outage tries its new address, or is told at once that it cannot.

use super::deadlines::Deadline;
use super::packets::Wire;
use super::{Checker, End, SLACK, Verdict, demand};
use moorline_core::Instant;
use std::collections::BTreeSet;
use std::net::IpAddr;

/// How many spare IDs a Moorline server gives a Moorline client.
const SPARES: u32 = 4;

/// The peer's IDs at one end, by their sequence numbers.
#[derive(Default)]
pub(super) struct Spares {
    received: BTreeSet<u64>,
    used: BTreeSet<u64>,
    /// When it last heard its peer, and how many IDs it has begun to use since.
    spent: (Instant, u32),
}

impl Spares {
    pub fn on_received(&mut self, sequence: u64) {
        self.received.insert(sequence);
    }
}

impl Checker {
    /// However often its network changes, a client's spares must outlast a silence of three quarters of its idle timeout.
    pub(super) fn judge_spending(&mut self, client: End, sequence: u64) -> Verdict {
        let Some(tap) = self.party(client).tap else { return Ok(()) };
        let Wire { spares, last_received_at: heard_at, .. } = &mut self.wires[tap];
        if !spares.used.insert(sequence) {
            return Ok(());
        }
        spares.spent = (*heard_at, if spares.spent.0 == *heard_at { spares.spent.1 + 1 } else { 1 });
        let (party, Spares { received, used, spent: (heard_at, spent) }) =
            (self.party(client), &self.wires[tap].spares);
        let is_last = || received.difference(used).all(|it| party.retired.contains(it));
        // An answer to a reachability probe is reason enough to spend one, and so is a close.
        if *spent >= SPARES && party.is_open() && party.probe_answered_at < *heard_at && is_last() {
            let silence = self.now - *heard_at;
            let is_late = silence >= self.idle_timeout(client) / 4 * 3;
            demand!(is_late, "P5 stranded", "{client} spent its last ID after {silence} us with no answer");
            self.reach("judged: a last ID that was spent with no answer");
        }
        Ok(())
    }

    /// Earlier in a silence, or with no ID spent in it, a client may wait where it is for an ID to come.
    pub(super) fn on_migrating(&mut self, client: End, address: Option<IpAddr>) {
        let idle_timeout = self.idle_timeout(client);
        let is_late = self.wire(client).is_some_and(|wire| {
            let is_halfway = wire.unanswered_since.is_some_and(|since| self.now - since > idle_timeout / 2);
            wire.is_confirmed && wire.has_retired_unanswered && is_halfway && wire.stretched_timeout() < idle_timeout
        });
        self.party_mut(client).awaited_address = address.filter(|_| is_late);
        if let Some(address) = self.party(client).awaited_address {
            self.expect(client, SLACK, Deadline::SendsFrom(address));
        }
    }

    pub(super) fn judge_migration(&mut self, client: End, since: Instant, address: IpAddr) -> Verdict {
        let party = self.party(client);
        let is_excused = !party.is_open() || self.dropped_until(client).max(self.pair(client).rebound_at) >= since;
        // A host whose network changed during a pause hears of that as it resumes, and then goes where its socket is.
        let told = self.host_of(client).and_then(|host| self.told_in_pause.get(&host).zip(self.machines.get(&host)));
        let was_told_late = told.is_some_and(|(&at, it)| it.down_from <= at && it.down_until + SLACK >= since);
        let has_followed =
            |wire: &Wire| wire.last_sealed_at >= since && wire.route.is_some_and(|it| it.local.is_none());
        let is_excused = is_excused || was_told_late && self.wire(client).is_some_and(has_followed);
        demand!(party.awaited_address != Some(address) || is_excused, "P5 stranded", "{client} never tried {address}");
        self.reach("judged: a change of network late in an outage");
        Ok(())
    }
}
