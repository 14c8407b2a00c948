//! Which secrets are on their way out, and forgetting each once every partition has seen its grace end.

use super::{Endpoint, Settings};
use crate::keys::Stage;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// One retirement of one secret. A secret that is taken back and retired again gets another.
pub(crate) struct Retirement {
    pub config_id: u8,
    partitions_left: AtomicUsize,
}

impl Settings {
    /// Makes the retirements match the keys.
    pub(super) fn update_retirements(&mut self, partitions: usize) {
        let retired = self.keys.keyring().secrets().iter().filter(|secret| secret.stage == Stage::Retired);
        let retirement = |config_id| {
            let begun = self.retirements.iter().find(|begun| begun.config_id == config_id).cloned();
            begun.unwrap_or_else(|| Arc::new(Retirement { config_id, partitions_left: partitions.into() }))
        };
        self.retirements = retired.map(|secret| retirement(secret.config_id)).collect();
    }
}

impl Endpoint {
    /// One partition has closed the last of its connections that used the secret.
    pub(crate) fn finish_retirement(&self, retirement: &Arc<Retirement>) {
        if retirement.partitions_left.fetch_sub(1, Relaxed) > 1 {
            return;
        }
        self.reconfigure(|settings| {
            if settings.retirements.iter().any(|current| Arc::ptr_eq(current, retirement)) {
                settings.keys = Arc::new(settings.keys.without(retirement.config_id));
                settings.update_retirements(self.partitions());
                tracing::info!(config_id = retirement.config_id, "a retired secret was forgotten");
            }
        });
    }
}
