//! Moving connections between partitions: for load, and at random for tests.

use crate::Partition;
use crate::{Instant, MILLISECOND, Micros, SECOND};
use rand::Rng;

const CHECK_EVERY: Micros = 500 * MILLISECOND;
/// A move costs a few packets, so only a busy partition that stays above another gives up work.
const BUSY_PERMILLE: f64 = 600.0;
const GAP_PERMILLE: f64 = 35.0;
/// Connections that the application placed are moved only for a gap that others have not closed.
const WIDE_GAP_PERMILLE: f64 = 150.0;
/// Loads are averaged over about this many reports, so that one download moves nobody.
const SMOOTHING: f64 = 16.0;
/// Busy time stops at the whole of it, so work that waits counts too: about what its sharing of packets saves.
const DELAY_PER_PERMILLE: Micros = 60;
const DELAY_COUNTED_MAX: Micros = 15 * MILLISECOND;
const CANDIDATES: usize = 512;
/// A connection's work says little until it has been counted this long.
const OBSERVED_MIN: Micros = 200 * MILLISECOND;

#[derive(Default)]
pub(super) struct Balance {
    last_check: Instant,
    datagrams_at_check: u64,
    /// Each partition's smoothed load.
    loads: Vec<f64>,
    last_shuffle: Option<Instant>,
}

impl Partition {
    /// A client's partitions have sockets of their own, so its connections stay put.
    fn may_move(&self) -> bool {
        self.cx.endpoint.partitions() > 1 && self.cx.endpoint.is_accepting() && self.connections.len() > 0
    }

    fn random_connection(&mut self) -> Option<u32> {
        let mut cursor = self.cx.rng.random_range(0..self.connections.positions());
        self.connections.advance(&mut cursor).or_else(|| self.connections.advance(&mut cursor))
    }

    fn shuffle_interval(&self) -> Option<Micros> {
        let rate = u64::from(self.cx.endpoint.config().shuffle_per_s);
        // Each connection is as likely to move as any other, or the partitions' shares would drift without bound.
        let (ours, all) = (self.connections.len() as u64, || self.cx.endpoint.connections());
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
        let earliest = Instant(now.0.saturating_sub(interval + CHECK_EVERY / 2));
        let mut last = self.upkeep.balance.last_shuffle.unwrap_or(now).max(earliest);
        while last + interval <= now {
            last = last + interval;
            let Some(slot) = self.random_connection() else { break };
            let destination = self.cx.partition + self.cx.rng.random_range(1..self.cx.endpoint.partitions());
            self.connections.with(&mut self.cx, slot, |connection, cx| connection.move_to(cx, destination));
        }
        self.upkeep.balance.last_shuffle = Some(last);
    }

    /// Gives the idlest partition an eighth of the difference, measured in datagrams.
    pub(in crate::partition) fn balance_load(&mut self, delay: Micros) {
        let behind = delay.min(DELAY_COUNTED_MAX) / DELAY_PER_PERMILLE;
        self.cx.usage().load_permille.set(u64::from(self.load.busy_permille) + behind);
        let (now, endpoint) = (self.cx.now, self.cx.endpoint.clone());
        self.upkeep.balance.loads.resize(endpoint.partitions(), 0.0);
        for (index, smoothed) in self.upkeep.balance.loads.iter_mut().enumerate() {
            *smoothed += (endpoint.usage(index).load_permille.get() as f64 - *smoothed) / SMOOTHING;
        }
        let elapsed = now - self.upkeep.balance.last_check;
        if elapsed < CHECK_EVERY || !endpoint.config().balance_load || !self.may_move() {
            return;
        }
        let datagrams = self.connections.work;
        let rate = (datagrams - self.upkeep.balance.datagrams_at_check) as f64 / elapsed as f64;
        (self.upkeep.balance.last_check, self.upkeep.balance.datagrams_at_check) = (now, datagrams);
        let loads = &self.upkeep.balance.loads;
        let idlest = (0..loads.len()).min_by(|&one, &other| loads[one].total_cmp(&loads[other])).unwrap_or(0);
        let (load, least) = (loads[self.cx.partition], loads[idlest]);
        if load < BUSY_PERMILLE || load < least + GAP_PERMILLE {
            return;
        }
        let (gap, moves_placed) = (rate * (load - least) / load, load >= least + WIDE_GAP_PERMILLE);
        let mut moved = 0.0;
        for _ in 0..CANDIDATES {
            let Some(slot) = self.random_connection().filter(|_| moved < gap / 8.0) else { break };
            let Some(accounting) = self.connections.get(slot).map(|connection| &connection.accounting) else { break };
            let work = f64::from(accounting.work) / (now - accounting.work_since).max(OBSERVED_MIN) as f64;
            // A quiet connection is not worth its move, and one that is most of the gap would only reverse it.
            let is_worth_it = work >= rate / self.connections.len() as f64 / 2.0 && moved + work <= gap / 2.0;
            if is_worth_it && (moves_placed || !accounting.is_placed) {
                moved += work;
                self.connections.with(&mut self.cx, slot, |connection, cx| connection.move_to(cx, idlest));
            }
        }
    }
}
