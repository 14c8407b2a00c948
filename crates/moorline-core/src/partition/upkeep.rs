//! A partition's slow duties: following the settings and the epoch, and keeping to the memory budget.

use super::Partition;
use crate::connection::{Connection, Context};
use crate::keys::Stage;
use crate::{Instant, MILLISECOND, Metric, Micros, micros};

const MEMORY_CHECK_EVERY: Micros = 10 * MILLISECOND;
/// A search for peers that pin memory reads every connection, and may find none.
const HOARDER_SEARCH_EVERY: Micros = 200 * MILLISECOND;
/// A QUIC-LB config ID has three bits.
const CONFIG_IDS: usize = 8;

pub(super) struct Upkeep {
    settings_version: u64,
    first_epoch: u16,
    /// Epochs are counted from the clock's origin, so partitions agree without sharing anything.
    epochs_passed: Option<u64>,
    next_epoch: Instant,
    retired_since: [Instant; CONFIG_IDS],
    next_memory_check: Instant,
    next_hoarder_search: Instant,
    pub memory_is_short: bool,
}

impl Upkeep {
    pub fn new(first_epoch: u16) -> Self {
        Self {
            settings_version: u64::MAX,
            first_epoch,
            epochs_passed: None,
            next_epoch: Instant::default(),
            retired_since: [Instant::NEVER; CONFIG_IDS],
            next_memory_check: Instant::default(),
            next_hoarder_search: Instant::default(),
            memory_is_short: false,
        }
    }

    /// For each config ID, whether its secret was retired longer ago than connections are given.
    pub fn overdue_secrets(&self, cx: &Context) -> [bool; CONFIG_IDS] {
        self.retired_since.map(|since| since + micros(cx.endpoint.config().retired_secret_grace) <= cx.now)
    }
}

impl Partition {
    /// Sets the time, which never runs backwards here, and what follows from it.
    #[inline]
    pub(super) fn advance_to(&mut self, now: Instant) {
        self.cx.now = self.cx.now.max(now);
        if self.upkeep.settings_version != self.cx.endpoint.settings_version() {
            self.adopt_settings();
        }
        if self.cx.now >= self.upkeep.next_epoch {
            self.begin_epoch();
        }
    }

    fn adopt_settings(&mut self) {
        self.upkeep.settings_version = self.cx.endpoint.settings_version();
        let settings = self.cx.endpoint.settings();
        (self.cx.keys, self.cx.siblings, self.tls) = (settings.keys, settings.siblings, settings.tls);
        for (config_id, since) in (0..).zip(&mut self.upkeep.retired_since) {
            let retired = self.cx.keys.stage(config_id) == Some(Stage::Retired);
            *since = if retired { self.cx.now.min(*since) } else { Instant::NEVER };
        }
    }

    fn begin_epoch(&mut self) {
        let length = micros(self.cx.endpoint.config().rotate_reset_key_every);
        let passed = self.cx.now.0 / length;
        if let (Some(before), 0) = (self.upkeep.epochs_passed.replace(passed), self.cx.partition) {
            self.cx.metrics.add(Metric::ResetKeyRotations, passed - before);
        }
        self.cx.epoch = self.upkeep.first_epoch.wrapping_add(passed as u16);
        self.upkeep.next_epoch = Instant((passed + 1).saturating_mul(length));
    }

    /// Rule 3: first windows stop growing, then newcomers are refused, then the largest holders go. Peers
    /// that stop reading or leave gaps go before newcomers are refused, or they could keep everybody out for good.
    pub(super) fn keep_to_budget(&mut self) {
        if self.cx.now < self.upkeep.next_memory_check {
            return;
        }
        self.upkeep.next_memory_check = self.cx.now + MEMORY_CHECK_EVERY;
        let endpoint = &self.cx.endpoint;
        let (held, budget) = (endpoint.total(Metric::HeldBytes), endpoint.config().memory_budget);
        self.cx.windows_may_grow = held <= budget / 2;
        let now = self.cx.now;
        if now >= self.upkeep.next_hoarder_search && held > budget / 8 * 5 {
            self.upkeep.next_hoarder_search = now + HOARDER_SEARCH_EVERY;
            self.evict_above(budget / 8 * 5, |connection| connection.is_held_up_by_peer(now));
        }
        self.evict_above(budget, |_| true);
        self.upkeep.memory_is_short = self.cx.endpoint.total(Metric::HeldBytes) > budget / 4 * 3;
    }

    /// A partition that holds more than its share may not sleep for long, or its hoarders could have
    /// newcomers refused on the others.
    pub(super) fn budget_deadline(&self) -> Instant {
        let endpoint = &self.cx.endpoint;
        let share = endpoint.config().memory_budget / 8 * 5 / endpoint.partitions() as u64;
        let Upkeep { next_memory_check, next_hoarder_search, .. } = self.upkeep;
        if self.cx.metrics.get(Metric::HeldBytes) <= share {
            Instant::NEVER
        } else if next_hoarder_search > next_memory_check {
            next_hoarder_search
        } else {
            next_memory_check + HOARDER_SEARCH_EVERY / 4
        }
    }

    /// Ends the largest streams of `eligible` connections, if the endpoint holds more than `ceiling`.
    fn evict_above(&mut self, ceiling: u64, eligible: impl Fn(&Connection) -> bool) {
        let held = self.cx.endpoint.total(Metric::HeldBytes);
        // Only a partition that holds more than its share gives any up, and enough to last a while.
        let share = ceiling / self.cx.endpoint.partitions() as u64;
        let held_here = |partition: &Self| partition.cx.metrics.get(Metric::HeldBytes);
        if held <= ceiling || held_here(self) <= share {
            return;
        }
        let target = held_here(self).saturating_sub(held - ceiling).max(share) / 16 * 15;
        let holding = |partition: &Self, slot| {
            let connection = partition.residents.get(slot).filter(|it| it.held() > 0 && eligible(it))?;
            Some((connection.held(), slot))
        };
        let slots = 0..self.residents.slots();
        let mut largest: std::collections::BinaryHeap<_> = slots.filter_map(|slot| holding(self, slot)).collect();
        while let Some((before, slot)) = largest.pop().filter(|_| held_here(self) > target) {
            self.residents.with(&mut self.cx, slot, |connection, cx| {
                connection.evict(cx);
                connection.tell_end(cx);
            });
            largest.extend(holding(self, slot).filter(|&(left, _)| left < before));
        }
    }
}
