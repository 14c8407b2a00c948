//! Which retired secrets a server has erased, so that the next does not take them on again from the keyring.
//!
//! The file has one fingerprint on each line. Without it a start holds every secret, since it may owe resets under any.

use super::record::Hint;
use crate::files::fingerprint;
use moorline_core::ConfigError;
use moorline_core::keys::{Keyring, Secret, Stage};
use std::collections::BTreeMap;

/// The fingerprint of the last secret that this process has seen under each config ID.
#[derive(Default)]
pub(super) struct Seen(BTreeMap<u8, String>);

impl Seen {
    pub fn add(&mut self, keyring: &Keyring) {
        self.0.extend(keyring.secrets().iter().map(|secret| (secret.config_id, fingerprint(secret))));
    }

    /// The file's text, for a server that holds these secrets now.
    pub fn erased_from(&mut self, held: &Keyring) -> String {
        self.add(held);
        let is_held = |config_id| held.secrets().iter().any(|secret| secret.config_id == config_id);
        self.0.iter().filter(|it| !is_held(*it.0)).map(|it| format!("{}\n", it.1)).collect()
    }
}

/// What the last server on this address has left.
#[derive(Default)]
pub(super) struct Erased {
    text: String,
    /// A bit for each config ID under which it had a peer. The file is stale if it names that secret.
    in_use: u8,
}

impl Erased {
    pub fn new(text: String, hints: &[Hint]) -> Self {
        Self { text, in_use: hints.iter().fold(0, |bits, hint| bits | 1 << hint.config_id()) }
    }

    pub fn leave_out(&self, listed: &Keyring) -> Result<Keyring, ConfigError> {
        let is_erased = |secret: &Secret| {
            secret.stage == Stage::Retired
                && self.in_use & 1 << secret.config_id == 0
                && self.text.lines().any(|line| line == fingerprint(secret))
        };
        // A vector that grew would leave copies of the secrets behind.
        let mut secrets = Vec::with_capacity(listed.secrets().len());
        secrets.extend(listed.secrets().iter().filter(|secret| !is_erased(secret)).cloned());
        Keyring::new(secrets)
    }
}
