//! The fleet's secrets, and how they are replaced with no restart.

use crate::ConfigError;
use std::fmt;

/// Where a secret is in its life. Every gateway must accept a secret before any mints with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Understood, but not used for anything new.
    Accepted,
    /// Used for every new ID and token.
    Minting,
    /// On its way out: it serves only the connections that still have IDs under it.
    Retired,
}

/// One of the fleet's secrets.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret {
    /// Names this secret in the first byte of each ID, from 0 to [`Keyring::CONFIG_ID_MAX`].
    pub config_id: u8,
    /// Where it is in its life.
    pub stage: Stage,
    /// Uniformly random bytes.
    pub bytes: [u8; 32],
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { config_id, stage, .. } = self;
        formatter.debug_struct("Secret").field("config_id", config_id).field("stage", stage).finish_non_exhaustive()
    }
}

/// Up to seven secrets, exactly one of which is minting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keyring(Vec<Secret>);

impl Keyring {
    /// QUIC-LB has three bits for the config ID, and keeps 7 for unroutable IDs.
    pub const CONFIG_ID_MAX: u8 = 6;

    /// Checks that the config IDs are in range and distinct, and that one secret is minting.
    pub fn new(secrets: Vec<Secret>) -> Result<Self, ConfigError> {
        for (index, &Secret { config_id, .. }) in secrets.iter().enumerate() {
            if config_id > Self::CONFIG_ID_MAX {
                return Err(ConfigError(format!("config ID {config_id} is not from 0 to 6").into()));
            }
            if secrets[..index].iter().any(|earlier| earlier.config_id == config_id) {
                return Err(ConfigError(format!("two secrets have config ID {config_id}").into()));
            }
        }
        match secrets.iter().filter(|secret| secret.stage == Stage::Minting).count() {
            1 => Ok(Self(secrets)),
            count => Err(ConfigError(format!("a keyring needs exactly one minting secret, not {count}").into())),
        }
    }

    /// One secret, with config ID 0.
    pub fn single(bytes: [u8; 32]) -> Self {
        Self(vec![Secret { config_id: 0, stage: Stage::Minting, bytes }])
    }

    /// One fresh secret. A later process cannot reset the connections that were made under it.
    pub fn random() -> Self {
        let mut bytes = [0; 32];
        aws_lc_rs::rand::fill(&mut bytes).expect("the system has a random number generator");
        Self::single(bytes)
    }

    /// The secrets, in the order given.
    pub fn secrets(&self) -> &[Secret] {
        &self.0
    }

    /// The secret that new IDs and tokens are made with.
    pub fn minting(&self) -> &Secret {
        self.0.iter().find(|secret| secret.stage == Stage::Minting).expect("a keyring has a minting secret")
    }

    /// `next`, plus our secrets that it leaves out, retired: live IDs may still use them.
    pub(super) fn followed_by(&self, next: &Self) -> Result<Self, ConfigError> {
        let mut secrets = next.0.clone();
        for old in &self.0 {
            match next.0.iter().find(|new| new.config_id == old.config_id) {
                None => secrets.push(Secret { stage: Stage::Retired, ..old.clone() }),
                Some(new) if new.bytes == old.bytes || old.stage == Stage::Retired => {}
                Some(Secret { config_id, .. }) => {
                    let cause = format!("the secret with config ID {config_id} is in use: give the new one another ID");
                    return Err(ConfigError(cause.into()));
                }
            }
        }
        Ok(Self(secrets))
    }
}
