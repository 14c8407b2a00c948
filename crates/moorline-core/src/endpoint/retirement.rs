//! Which secrets are on their way out, and forgetting each once every partition has seen its grace end.

use super::{Endpoint, Settings, lock};
use crate::Instant;
use crate::keys::Stage;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// One retirement of one secret. A secret that is taken back and retired again gets another.
pub(crate) struct Retirement {
    pub config_id: u8,
    partitions_left: AtomicUsize,
    grace: Mutex<Grace>,
}

#[derive(Clone, Copy)]
enum Grace {
    /// It has not begun on so many partitions.
    Beginning(usize),
    /// On the last partition.
    Ends(Instant),
    /// As it would have in a predecessor.
    Inherited(Instant),
}

impl Retirement {
    /// A partition has given all its connections new IDs. Returns when their grace ends, which is by `latest`.
    pub fn begin_grace(&self, latest: Instant) -> Instant {
        let grace = &mut *lock(&self.grace);
        match *grace {
            Grace::Inherited(end) => return end.min(latest),
            Grace::Beginning(partitions @ 2..) => *grace = Grace::Beginning(partitions - 1),
            _ => *grace = Grace::Ends(latest),
        }
        latest
    }
}

impl Settings {
    /// Makes the retirements match the keys.
    fn update_retirements(&mut self, partitions: usize) {
        let retired = self.keys.keyring().secrets().iter().filter(|secret| secret.stage == Stage::Retired);
        let retirement = |config_id| {
            let begun = self.retirements.iter().find(|begun| begun.config_id == config_id).cloned();
            begun.unwrap_or_else(|| {
                let grace = Mutex::new(Grace::Beginning(partitions));
                Arc::new(Retirement { config_id, partitions_left: partitions.into(), grace })
            })
        };
        self.retirements = retired.map(|secret| retirement(secret.config_id)).collect();
    }
}

impl Endpoint {
    /// Follows each change of the keys.
    pub(super) fn on_keys_changed(&self, settings: &mut Settings) {
        settings.update_retirements(self.partitions());
        self.cluster().into_iter().for_each(|cluster| cluster.follow_keys(&settings.keys));
        self.hints().into_iter().for_each(|hints| hints.hold_secrets(settings.keys.keyring()));
    }

    /// When each retired secret's grace ends, by config ID, if that is known yet.
    #[doc(hidden)]
    pub fn graces(&self) -> Vec<(u8, Instant)> {
        let end = |retirement: &Arc<Retirement>| match *lock(&retirement.grace) {
            Grace::Beginning(_) => None,
            Grace::Ends(end) | Grace::Inherited(end) => Some((retirement.config_id, end)),
        };
        self.settings().retirements.iter().filter_map(end).collect()
    }

    /// Takes a predecessor's [`Self::graces`], or each take-over would give its retired secrets a new one.
    #[doc(hidden)]
    pub fn inherit_graces(&self, graces: &[(u8, Instant)]) {
        for retirement in self.settings().retirements {
            if let Some(&(_, end)) = graces.iter().find(|(config_id, _)| *config_id == retirement.config_id) {
                *lock(&retirement.grace) = Grace::Inherited(end);
            }
        }
    }

    /// One partition has closed the last of its connections that used the secret.
    pub(crate) fn finish_retirement(&self, retirement: &Arc<Retirement>) {
        if retirement.partitions_left.fetch_sub(1, Relaxed) > 1 {
            return;
        }
        self.reconfigure(|settings| {
            if settings.retirements.iter().any(|current| Arc::ptr_eq(current, retirement)) {
                settings.keys = Arc::new(settings.keys.without(retirement.config_id));
                self.on_keys_changed(settings);
                tracing::info!(config_id = retirement.config_id, "a retired secret was forgotten");
            }
        });
    }
}
