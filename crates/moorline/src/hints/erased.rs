//! Which retired secrets a server has erased, so that the next does not take them on again from the keyring.
//!
//! The file has one fingerprint on each line. That of a secret in its grace is followed by the Unix time of its retirement, in
//! milliseconds. Without the file a start holds every secret, since it may owe resets under any.

use super::record::Hint;
use super::unix_time;
use crate::files::fingerprint;
use moorline_core::ConfigError;
use moorline_core::keys::{Keyring, Secret, Stage};
use std::collections::BTreeMap;
use std::time::Duration;

/// The fingerprint of the last secret that this process has seen under each config ID, and when that was retired.
#[derive(Default)]
pub(super) struct Seen(BTreeMap<u8, (String, Option<Duration>)>);

impl Seen {
    pub fn new(listed: &Keyring, last: &Erased) -> Self {
        Self(listed.secrets().iter().map(|it| (it.config_id, (fingerprint(it), last.retired_at(it)))).collect())
    }

    /// The file's text, for a server that holds these secrets now.
    pub fn erased_from(&mut self, held: &Keyring) -> String {
        for secret in held.secrets() {
            let seen = self.0.entry(secret.config_id).or_default();
            *seen = (fingerprint(secret), (secret.stage == Stage::Retired).then(|| seen.1.unwrap_or_else(unix_time)));
        }
        let is_held = |config_id| held.secrets().iter().any(|secret| secret.config_id == config_id);
        let lines = self.0.iter().filter_map(|(&config_id, (print, retired_at))| match is_held(config_id) {
            true => retired_at.map(|at| format!("{print} {}\n", at.as_millis())),
            false => Some(format!("{print}\n")),
        });
        lines.collect()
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

    fn retired_at(&self, secret: &Secret) -> Option<Duration> {
        let start = fingerprint(secret) + " ";
        self.text.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok()).map(Duration::from_millis)
    }

    /// A secret under which resets are owed gets a whole grace for them.
    pub fn graces_spent(&self, held: &Keyring) -> impl Iterator<Item = (u8, Duration)> {
        let unused = held.secrets().iter().filter(|secret| self.in_use & 1 << secret.config_id == 0);
        unused.filter_map(|secret| Some((secret.config_id, unix_time().saturating_sub(self.retired_at(secret)?))))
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
