//! Moves that no handler has asked for: a connection follows its packets, and an evacuation sends everybody away.

use super::departure::Cause;
use crate::cluster::Cluster;
use crate::cluster::moves::Moves;
use crate::connection::Key;
use crate::{Instant, MILLISECOND, Micros, Partition};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::net::SocketAddr;

/// A worker's pace. A move costs each end about a tenth of this (journal/evacuation.md).
const INTERVAL: Micros = 500;
/// Time that was not used for moves is not made up for beyond this, so that they come in no bursts.
const BURST: Micros = 10 * MILLISECOND;
const STEP: Micros = 4 * MILLISECOND;
/// A move costs as much as forwarding this many datagrams. Drawing lots needs no count for each connection.
const FORWARDED_FOR_A_MOVE: u32 = 16;

#[derive(Default)]
pub(super) struct Pace {
    /// The moves so far have had the time up to here.
    used_until: Instant,
    sweep: Option<Sweep>,
}

/// An evacuation goes round the connections until it is over, since some cannot go at first.
struct Sweep {
    interval: Micros,
    cursor: u32,
    next_step: Instant,
}

impl Pace {
    pub fn deadline(&self) -> Instant {
        self.sweep.as_ref().map_or(Instant::NEVER, |sweep| sweep.next_step)
    }

    /// Takes one move's time, if that leaves `spared`.
    fn take(&mut self, now: Instant, spared: Micros) -> bool {
        let interval = self.sweep.as_ref().map_or(INTERVAL, |sweep| sweep.interval);
        let until = self.used_until.max(Instant(now.0.saturating_sub(BURST))) + interval;
        let has_time = until + spared <= now;
        if has_time {
            self.used_until = until;
        }
        has_time
    }
}

impl Partition {
    /// The balancer gives this connection's packets to `forwarder`.
    pub(in crate::partition) fn follow_packets(&mut self, key: Key, forwarder: SocketAddr) {
        let is_evacuating = self.moving.pace.sweep.is_some();
        if self.moves().is_none() || !is_evacuating && !self.cx.rng.random_ratio(1, FORWARDED_FOR_A_MOVE) {
            return;
        }
        self.with_moves(|this, cluster, moves| {
            (this.may_be_wished_away(moves, key) && this.moving.pace.take(this.cx.now, 0)).then_some(())?;
            let (&gateway, _) = this.cx.siblings.iter().find(|&(_, &it)| crate::driver::canonical(it) == forwarder)?;
            let mut ledger = moves.ledger();
            ((is_evacuating || !ledger.is_placed(key)) && ledger.is_open(cluster, gateway)).then_some(())?;
            drop(ledger);
            this.wish(key, gateway, if is_evacuating { Cause::Evacuation } else { Cause::Packets });
            Some(())
        });
    }

    fn may_be_wished_away(&self, moves: &Moves, key: Key) -> bool {
        let connection = self.connections.get(key.slot).filter(|it| it.key == key && !it.has_ended());
        connection.is_some_and(|it| moves.shares(it.local_address()))
            && !self.moving.wishes.contains_key(&self.name_of(key))
    }

    pub(super) fn continue_evacuation(&mut self) {
        let (Some(evacuation), now) = (self.endpoint.evacuation(), self.cx.now) else { return };
        let interval = (evacuation.period / 3 / self.connections.len().max(1) as u64).clamp(1, INTERVAL);
        let sweep = self.moving.pace.sweep.get_or_insert(Sweep { interval, cursor: 0, next_step: now });
        if now < sweep.next_step {
            return;
        }
        let is_over = evacuation.review(&self.endpoint, now, std::mem::take(&mut self.moving.has_wished));
        sweep.next_step = if is_over { Instant::NEVER } else { now + STEP };
        self.note_leaving();
        if self.endpoint.drain_code().is_none() {
            self.with_moves(Self::sweep_away);
        }
    }

    /// Those whose packets show where they belong come first, so the busy go first and move only once.
    fn sweep_away(&mut self, cluster: &Cluster, moves: &Moves) {
        let Some(view) = cluster.view(self.cx.now) else { return };
        for _ in 0..self.connections.len() {
            let has_time = self.moving.pace.take(self.cx.now, BURST / 2);
            let Some(sweep) = self.moving.pace.sweep.as_mut().filter(|_| has_time) else { return };
            let next = self.connections.advance(&mut sweep.cursor).and_then(|slot| self.connections.get(slot));
            let Some(key) = next.map(|it| it.key).filter(|&key| self.may_be_wished_away(moves, key)) else { continue };
            let mut drawn = view.members().choose_multiple(&mut self.cx.rng, 4).map(|peer| peer.gateway);
            if let Some(gateway) = drawn.find(|&gateway| moves.ledger().is_open(cluster, gateway)) {
                self.wish(key, gateway, Cause::Evacuation);
            }
        }
    }
}
