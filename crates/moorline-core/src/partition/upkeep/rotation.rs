//! Following the endpoint's settings and the reset-key epoch.

use crate::{Instant, Metric, Partition, micros};

pub(super) struct Rotation {
    settings_version: u64,
    first_epoch: u16,
    /// Epochs are counted from the clock's origin, so partitions agree without sharing anything.
    epochs_passed: Option<u64>,
    next_epoch: Instant,
}

impl Rotation {
    pub fn new(first_epoch: u16) -> Self {
        Self { settings_version: u64::MAX, first_epoch, epochs_passed: None, next_epoch: Instant::default() }
    }
}

impl Partition {
    /// Sets the time, which never runs backwards here, and what follows from it.
    #[inline]
    pub(in crate::partition) fn advance_to(&mut self, now: Instant) {
        self.note_stall(now);
        self.cx.now = self.cx.now.max(now);
        if self.upkeep.rotation.settings_version != self.endpoint.settings_version() {
            self.adopt_settings();
        }
        if self.cx.now >= self.upkeep.rotation.next_epoch {
            self.begin_epoch();
        }
    }

    fn adopt_settings(&mut self) {
        self.upkeep.rotation.settings_version = self.endpoint.settings_version();
        let settings = self.endpoint.settings();
        (self.cx.keys, self.cx.siblings, self.tls) = (settings.keys, settings.siblings, settings.tls);
        self.follow_retirements(&settings.retirements);
        // A gauge is summed over the partitions.
        let expiry = self.tls.as_ref().and_then(|tls| tls.expiry()).filter(|_| self.cx.partition == 0);
        self.cx.metrics.set(Metric::CertificateExpiry, expiry.map_or(0, |expiry| expiry.as_secs()));
    }

    fn begin_epoch(&mut self) {
        let length = micros(self.endpoint.config().rotate_reset_key_every);
        let passed = self.cx.now.0 / length;
        if let (Some(before), 0) = (self.upkeep.rotation.epochs_passed.replace(passed), self.cx.partition) {
            self.cx.metrics.add(Metric::ResetKeyRotations, passed - before);
        }
        let epoch = self.upkeep.rotation.first_epoch.wrapping_add(passed as u16);
        self.cx.epoch = crate::keys::id_epoch(epoch, self.cx.lends_ids());
        self.upkeep.rotation.next_epoch = Instant((passed + 1).saturating_mul(length));
    }
}
