//! Following the endpoint's settings and the reset-key epoch.

use crate::Partition;
use crate::connection::Context;
use crate::keys::Stage;
use crate::{Instant, Metric, micros};

/// A QUIC-LB config ID has three bits.
const CONFIG_IDS: usize = 8;

pub(super) struct Rotation {
    settings_version: u64,
    first_epoch: u16,
    /// Epochs are counted from the clock's origin, so partitions agree without sharing anything.
    epochs_passed: Option<u64>,
    next_epoch: Instant,
    retired_since: [Instant; CONFIG_IDS],
}

impl Rotation {
    pub fn new(first_epoch: u16) -> Self {
        Self {
            settings_version: u64::MAX,
            first_epoch,
            epochs_passed: None,
            next_epoch: Instant::default(),
            retired_since: [Instant::NEVER; CONFIG_IDS],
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
    pub(in crate::partition) fn advance_to(&mut self, now: Instant) {
        self.note_stall(now);
        self.cx.now = self.cx.now.max(now);
        if self.upkeep.rotation.settings_version != self.cx.endpoint.settings_version() {
            self.adopt_settings();
        }
        if self.cx.now >= self.upkeep.rotation.next_epoch {
            self.begin_epoch();
        }
    }

    fn adopt_settings(&mut self) {
        self.upkeep.rotation.settings_version = self.cx.endpoint.settings_version();
        let settings = self.cx.endpoint.settings();
        (self.cx.keys, self.cx.siblings, self.tls) = (settings.keys, settings.siblings, settings.tls);
        for (config_id, since) in (0..).zip(&mut self.upkeep.rotation.retired_since) {
            let retired = self.cx.keys.stage(config_id) == Some(Stage::Retired);
            *since = if retired { self.cx.now.min(*since) } else { Instant::NEVER };
        }
    }

    fn begin_epoch(&mut self) {
        let length = micros(self.cx.endpoint.config().rotate_reset_key_every);
        let passed = self.cx.now.0 / length;
        if let (Some(before), 0) = (self.upkeep.rotation.epochs_passed.replace(passed), self.cx.partition) {
            self.cx.metrics.add(Metric::ResetKeyRotations, passed - before);
        }
        self.cx.epoch = self.upkeep.rotation.first_epoch.wrapping_add(passed as u16);
        self.upkeep.rotation.next_epoch = Instant((passed + 1).saturating_mul(length));
    }
}
