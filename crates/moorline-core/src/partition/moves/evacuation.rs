//! Moves that no handler has asked for: a connection follows its packets, and an evacuation sends everybody away.

use super::departure::Cause;
use crate::cluster::Cluster;
use crate::cluster::moves::{Moves, Name};
use crate::connection::Key;
use crate::{Instant, MILLISECOND, Micros, Partition};
use rand::Rng;
use rand::seq::IndexedRandom;

/// A worker's pace, for each of the two, while both ends have time to spare.
const INTERVAL: Micros = 500;
/// Its pace otherwise, unless a deadline needs more. It cannot stop, since forwarding may be what takes the time
/// (journal/cluster-at-scale.md).
const BUSY_INTERVAL: Micros = 4 * MILLISECOND;
/// Time that was not used for moves is not made up for beyond this, so that they come in no bursts.
const BURST: Micros = 10 * MILLISECOND;
const STEP: Micros = 4 * MILLISECOND;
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
    /// This gateway has forwarded a packet, so the balancer sends that connection here.
    pub(in crate::partition) fn invite(&mut self, name: Name) {
        let now = self.cx.now;
        let invite = |this: &mut Self, cluster: &Cluster, moves: &Moves| {
            moves.ledger().invite(cluster, name, this.cx.rng.random_ratio(1, FORWARDED_FOR_A_MOVE))
        };
        if self.moving.inviting.is_due(now) && self.with_moves(invite) == Some(true) {
            self.moving.inviting.spend(now, interval(self.cx.has_time_to_spare));
        }
    }

    /// In an evacuation this sends the busy first, and to where they will stay.
    pub(super) fn on_invitation(&mut self, cluster: &Cluster, moves: &Moves, key: Key, gateway: u16) {
        let cause = if self.moving.sweep.is_some() { Cause::Evacuation } else { Cause::Packets };
        let may_go = self.moving.invited.is_due(self.cx.now)
            && self.may_be_wished_away(moves, key)
            && (cause == Cause::Evacuation || !moves.ledger().is_placed(key));
        if let Some(has_time) = may_go.then(|| moves.ledger().has_time(cluster, gateway)).flatten() {
            self.moving.invited.spend(self.cx.now, interval(has_time && self.cx.has_time_to_spare));
            self.wish(key, gateway, cause);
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
        let interval_max = (evacuation.period / 3 / self.connections.len().max(1) as u64).max(1);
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
        let has_wishes = std::mem::take(&mut self.moving.has_wished) || !self.moving.wishes.is_empty();
        let is_over = evacuation.review(&self.endpoint, now, has_wishes);
        sweep.next_step = if is_over { Instant::NEVER } else { now + STEP };
        self.note_leaving();
        if self.endpoint.drain_code().is_none() {
            self.with_moves(Self::sweep_away);
        }
    }

    fn sweep_away(&mut self, cluster: &Cluster, moves: &Moves) {
        let Some(view) = cluster.view(self.cx.now) else { return };
        for _ in 0..self.connections.len() {
            let Some(sweep) = self.moving.sweep.as_mut().filter(|it| it.pace.is_due(self.cx.now)) else { return };
            let slot = self.connections.advance(&mut sweep.cursor);
            sweep.has_gone_round |= slot.is_none();
            let next = slot.and_then(|slot| self.connections.get(slot));
            let mut has_time = self.cx.has_time_to_spare;
            if let Some(key) = next.map(|it| it.key).filter(|&key| self.may_be_wished_away(moves, key)) {
                let mut drawn = view.members().choose_multiple(&mut self.cx.rng, 4).map(|peer| peer.gateway);
                if let Some((gateway, target_has_time)) =
                    drawn.find_map(|it| Some((it, moves.ledger().has_time(cluster, it)?)))
                {
                    self.wish(key, gateway, Cause::Evacuation);
                    has_time &= target_has_time;
                }
            }
            if let Some(sweep) = &mut self.moving.sweep {
                sweep.pace.spend(self.cx.now, interval(has_time).min(sweep.interval_max));
            }
        }
    }
}
