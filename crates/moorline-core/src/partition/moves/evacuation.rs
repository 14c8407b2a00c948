//! Moves that no handler has asked for: a connection follows its packets, and an evacuation sends everybody away.

use super::wishes::Cause;
use crate::cluster::Cluster;
use crate::cluster::moves::{Moves, Name};
use crate::connection::Key;
use crate::partition::tuning::{BUSY_PERMILLE, FULL_PERMILLE};
use crate::{Instant, MILLISECOND, Micros, Partition};
use rand::Rng;
use rand::seq::IndexedRandom;

/// A worker's pace, for each of the two, while both ends have time to spare.
const INTERVAL: Micros = 500;
/// Its pace otherwise, unless a deadline needs more. It cannot stop, since forwarding may be what takes the time
/// (journal/cluster-at-scale.md).
const BUSY_INTERVAL: Micros = 4 * MILLISECOND;
/// Time that was not used for moves is not made up for beyond this, so that they come in no bursts.
const BURST: Micros = 20 * MILLISECOND;
/// So many moves go together. One alone takes five packets on a link, which cost more than its record.
const BATCH: u64 = 8;
/// Connections that cannot move spend none of the pace, but each costs a cache miss.
const LOOKS_IN_A_STEP: usize = 1024;
/// A worker's load varies by this much from one measurement to the next, in thousandths.
const LOAD_NOISE: u16 = 50;
/// A move costs as much as forwarding this many datagrams. Drawing lots needs no count for each connection.
const FORWARDED_FOR_A_MOVE: u32 = 16;

/// The moves so far have had the time up to here.
#[derive(Default)]
pub(super) struct Pace(Instant);

impl Pace {
    fn is_due(&self, now: Instant) -> bool {
        self.0 <= now
    }

    fn spend(&mut self, now: Instant, interval: Micros) {
        self.0 = self.0.max(Instant(now.0.saturating_sub(BURST))) + interval;
    }
}

fn interval(has_time: bool) -> Micros {
    if has_time { INTERVAL } else { BUSY_INTERVAL }
}

fn has_time(load: u16) -> bool {
    u32::from(load) < BUSY_PERMILLE
}

/// An evacuation goes round the connections until it is over, since some cannot go at first.
pub(super) struct Sweep {
    pace: Pace,
    /// What the deadline allows.
    interval_max: Micros,
    cursor: u32,
    pub has_gone_round: bool,
    pub next_step: Instant,
}

impl Partition {
    pub(super) fn busy_permille(&self) -> u16 {
        self.load.busy_permille as u16
    }

    /// This gateway has forwarded a packet, so the balancer sends that connection here.
    pub(in crate::partition) fn invite(&mut self, name: Name) {
        let (now, interval) = (self.cx.now, interval(has_time(self.busy_permille())));
        let would_invite = |this: &mut Self, cluster: &Cluster, moves: &Moves| {
            let is_drawn = this.cx.rng.random_ratio(1, FORWARDED_FOR_A_MOVE);
            let would_invite = moves.ledger().would_invite(cluster, name.gateway, is_drawn);
            would_invite && this.room_for_arrivals(moves) > 0
        };
        if self.moving.inviting.is_due(now) && self.with_moves(would_invite) == Some(true) {
            self.moving.inviting.spend(now, interval);
            self.moving.invitations.get_or_insert((Vec::new(), now + BATCH * interval)).0.push(name);
        }
    }

    pub(super) fn send_invitations(&mut self) {
        if let Some((names, _)) = self.moving.invitations.take_if(|(_, due)| *due <= self.cx.now)
            && let Some(cluster) = self.endpoint.cluster()
        {
            names.into_iter().for_each(|name| cluster.invite(name, self.busy_permille()));
        }
    }

    /// In an evacuation this sends the busy first, and to where they will stay. They are what relieves a worker, so only
    /// the target's load sets the pace. A full one had better forward for them than serve them.
    pub(super) fn on_invitation(&mut self, cluster: &Cluster, moves: &Moves, key: Key, gateway: u16) {
        let cause = if self.moving.sweep.is_some() { Cause::Evacuation } else { Cause::Packets };
        let (leaning, now) = (moves.ledger().leanings.of(key), self.cx.now);
        let may_go = self.moving.invited.is_due(now)
            && self.may_be_wished_away(moves, key)
            && !leaning.rests(now)
            && (cause == Cause::Evacuation || leaning.choice.is_none());
        if let Some(load) = may_go.then(|| moves.ledger().prospect(cluster, gateway, now)).flatten().map(|it| it.load)
            && (u32::from(load) < FULL_PERMILLE || load <= self.busy_permille() + LOAD_NOISE)
        {
            self.moving.invited.spend(self.cx.now, interval(has_time(load)));
            self.wish(key, Some(gateway), cause);
        }
    }

    fn may_be_wished_away(&self, moves: &Moves, key: Key) -> bool {
        let connection =
            self.connections.get(key.slot).filter(|it| it.key == key && !it.has_ended() && !it.is_being_accepted());
        connection.is_some_and(|it| moves.shares(it.local_address()))
            && !self.moving.wishes.contains_key(&self.name_of(key))
    }

    pub(super) fn continue_evacuation(&mut self) {
        let (Some(evacuation), now) = (self.endpoint.evacuation(), self.cx.now) else { return };
        let interval_max =
            ((evacuation.period / 3).saturating_sub(BURST) / self.connections.len().max(1) as u64).max(1);
        let sweep = self.moving.sweep.get_or_insert(Sweep {
            pace: Pace(now),
            interval_max,
            cursor: 0,
            has_gone_round: false,
            next_step: now,
        });
        if now < sweep.next_step {
            return;
        }
        let is_over = evacuation.review(&self.endpoint, now, std::mem::take(&mut self.moving.has_had_place));
        let step = (BATCH * interval(self.cx.has_time_to_spare).min(sweep.interval_max)).clamp(MILLISECOND, BURST);
        sweep.next_step = if is_over { Instant::NEVER } else { now + step };
        self.note_leaving();
        if self.endpoint.drain_code().is_none() {
            self.with_moves(Self::sweep_away);
        }
    }

    /// A few siblings that may have places, with their loads. The first is the better of two that are drawn.
    pub(super) fn draw_targets(&mut self, cluster: &Cluster, moves: &Moves) -> Vec<(u16, u16)> {
        let Some(view) = cluster.view() else { return Vec::new() };
        let drawn = view.members().choose_multiple(&mut self.cx.rng, 4).map(|id| id.number);
        let prospect = |gateway| Some((gateway, moves.ledger().prospect(cluster, gateway, self.cx.now)?));
        let mut targets = Vec::from_iter(drawn.filter_map(prospect));
        targets.first_chunk_mut::<2>().into_iter().for_each(|two| two.sort_by_key(|&(_, prospect)| prospect));
        targets.into_iter().map(|(gateway, prospect)| (gateway, prospect.load)).collect()
    }

    fn sweep_away(&mut self, cluster: &Cluster, moves: &Moves) {
        let targets = self.draw_targets(cluster, moves);
        let Some(&(first, load)) = targets.first() else { return };
        let may_have_place = !moves.ledger().has_declined(first);
        let interval = interval(has_time(load.max(self.busy_permille())));
        for _ in 0..self.connections.len().min(LOOKS_IN_A_STEP) {
            let Some(sweep) = self.moving.sweep.as_mut().filter(|it| it.pace.is_due(self.cx.now)) else { return };
            let slot = self.connections.advance(&mut sweep.cursor);
            sweep.has_gone_round |= slot.is_none();
            // One that can move may be yet to come.
            self.moving.has_had_place |= may_have_place && !sweep.has_gone_round && self.moving.wishes.is_empty();
            let next = slot.and_then(|slot| self.connections.get(slot));
            let Some(key) = next.map(|it| it.key).filter(|&key| self.may_be_wished_away(moves, key)) else { continue };
            let leaning = moves.ledger().leanings.of(key);
            let other = targets.iter().map(|&(gateway, _)| gateway).find(|gateway| !leaning.refusers.contains(gateway));
            if other.is_none() && leaning.rests_in_an_evacuation(self.cx.now) {
                continue;
            }
            self.moving.sweep.iter_mut().for_each(|it| it.pace.spend(self.cx.now, interval.min(it.interval_max)));
            self.wish(key, other.filter(|_| !leaning.refusers.is_empty()), Cause::Evacuation);
        }
    }
}
