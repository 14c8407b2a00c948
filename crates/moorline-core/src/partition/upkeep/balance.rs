//! Moving connections between partitions: for load, and at random for tests.

use crate::Partition;
use crate::partition::tuning::*;
use crate::{Instant, Metric, Micros, SECOND};
use rand::Rng;

/// Bounds the search for connections that are worth a move.
const CANDIDATES: usize = 512;

#[derive(Default)]
pub(super) struct Balance {
    last_check: Instant,
    datagrams_at_check: u64,
    /// Each partition's load, smoothed so that one download moves nobody.
    loads: Vec<f64>,
    last_shuffle: Option<Instant>,
}

impl Partition {
    /// A client's partitions have sockets of their own, so its connections stay put.
    fn may_move(&self) -> bool {
        self.endpoint.partitions() > 1 && self.endpoint.is_accepting() && self.connections.len() > 0
    }

    fn random_connection(&mut self) -> Option<u32> {
        let mut cursor = self.cx.rng.random_range(0..self.connections.positions());
        self.connections.advance(&mut cursor).or_else(|| self.connections.advance(&mut cursor))
    }

    fn shuffle_interval(&self) -> Option<Micros> {
        let rate = u64::from(self.endpoint.config().shuffle_per_s);
        // Each connection is as likely to move as any other, or the partitions' shares would drift without bound.
        let (ours, all) = (self.connections.len() as u64, || self.endpoint.connections_in_partitions());
        (rate > 0 && self.may_move()).then(|| (SECOND * all().max(ours) / (rate * ours)).max(1))
    }

    pub(super) fn shuffle_deadline(&self) -> Instant {
        self.shuffle_interval()
            .zip(self.upkeep.balance.last_shuffle)
            .map_or(Instant::NEVER, |(interval, last)| last + interval)
    }

    pub(super) fn shuffle(&mut self) {
        let Some(interval) = self.shuffle_interval() else { return };
        let now = self.cx.now;
        // What a pause has left undone is not made up for.
        let earliest = Instant(now.0.saturating_sub(interval + HEAVY_ROUND / 2));
        let mut last = self.upkeep.balance.last_shuffle.unwrap_or(now).max(earliest);
        while last + interval <= now {
            last = last + interval;
            let Some(slot) = self.random_connection() else { break };
            let destination = self.cx.partition + self.cx.rng.random_range(1..self.endpoint.partitions());
            self.connections.with(&mut self.cx, slot, |connection, cx| connection.move_to(cx, destination));
        }
        self.upkeep.balance.last_shuffle = Some(last);
    }

    fn free_places(&self, partition: usize) -> u64 {
        u64::from(self.cx.config.connections_per_worker_max)
            .saturating_sub(self.endpoint.usage(partition).connections.get())
    }

    /// Admission counts for all workers together, but steering may have given one of them everybody. The others may
    /// choose the same destination, so each takes only its part of the places there.
    fn shed_excess(&mut self) {
        let excess = self.connections.len().saturating_sub(self.cx.config.connections_per_worker_max as usize);
        if excess == 0 || !self.cx.config.balance_load || !self.may_move() {
            return;
        }
        let emptiest = (0..self.cx.partitions).max_by_key(|&index| self.free_places(index)).unwrap_or(0);
        let room = (self.free_places(emptiest) as usize).div_ceil(self.cx.partitions);
        for _ in 0..excess.min(room).min(CANDIDATES) {
            let Some(slot) = self.random_connection() else { break };
            if self.connections.get(slot).is_some_and(|it| !it.accounting.is_placed && !it.is_being_accepted()) {
                self.connections.with(&mut self.cx, slot, |connection, cx| connection.move_to(cx, emptiest));
            }
        }
    }

    /// Gives the idlest partition an eighth of the difference, measured in datagrams.
    pub(in crate::partition) fn balance_load(&mut self, delay: Micros) {
        self.shed_excess();
        // Busy time stops at the whole of it, so work that waits counts too: in full once it is late, and twice that
        // once heavy flows wait a whole round.
        let behind = WIDE_IMBALANCE_PERMILLE * delay.min(LATE) / LATE
            + WIDE_IMBALANCE_PERMILLE * delay.min(HEAVY_ROUND) / HEAVY_ROUND;
        // One with too many active connections refuses newcomers, so it passes some on although it is on time.
        let scheduler = &self.connections.scheduler;
        let behind = if scheduler.room(1) == 0 { 2 * WIDE_IMBALANCE_PERMILLE } else { behind };
        self.cx.metrics.set(Metric::ActiveConnections, scheduler.active().into());
        self.cx.usage().load_permille.set(u64::from(self.load.busy_permille) + behind);
        let (now, endpoint) = (self.cx.now, self.endpoint.clone());
        self.upkeep.balance.loads.resize(endpoint.partitions(), 0.0);
        for (index, smoothed) in self.upkeep.balance.loads.iter_mut().enumerate() {
            *smoothed += (endpoint.usage(index).load_permille.get() as f64 - *smoothed) * OVERDUE as f64
                / (2 * HEAVY_ROUND) as f64;
        }
        let elapsed = now - self.upkeep.balance.last_check;
        if elapsed < HEAVY_ROUND || !endpoint.config().balance_load || !self.may_move() {
            return;
        }
        let datagrams = self.connections.work;
        let rate = (datagrams - self.upkeep.balance.datagrams_at_check) as f64 / elapsed as f64;
        (self.upkeep.balance.last_check, self.upkeep.balance.datagrams_at_check) = (now, datagrams);
        let loads = &self.upkeep.balance.loads;
        let idlest = (0..loads.len()).min_by(|&one, &other| loads[one].total_cmp(&loads[other])).unwrap_or(0);
        let (load, least) = (loads[self.cx.partition], loads[idlest]);
        if load < BUSY_PERMILLE.into() || load < least + IMBALANCE_PERMILLE as f64 {
            return;
        }
        let (gap, moves_placed) = (rate * (load - least) / load, load >= least + WIDE_IMBALANCE_PERMILLE as f64);
        let mut moved = 0.0;
        for _ in 0..CANDIDATES {
            let Some(slot) = self.random_connection().filter(|_| moved < gap / 8.0) else { break };
            let Some(accounting) = self.connections.get(slot).map(|connection| &connection.accounting) else { break };
            let work = f64::from(accounting.work) / (now - accounting.work_since).max(HEAVY_ROUND / 2) as f64;
            // A quiet connection is not worth a move, and a very busy one would only reverse the imbalance.
            let is_worth_it = work >= rate / self.connections.len() as f64 / 2.0 && moved + work <= gap / 2.0;
            if is_worth_it && (moves_placed || !accounting.is_placed) {
                moved += work;
                self.connections.with(&mut self.cx, slot, |connection, cx| connection.move_to(cx, idlest));
            }
        }
    }
}
