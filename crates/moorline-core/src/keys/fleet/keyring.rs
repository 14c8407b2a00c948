//! The fleet's secrets, and how they are replaced with no restart.

use crate::ConfigError;
use rand::TryRngCore;
use rand::rngs::OsRng;
use std::fmt;
use zeroize::Zeroize;

/// Where a secret is in its life. Every gateway must accept a secret before any mints with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Understood, but not used for anything new.
    Accepted,
    /// Used for every new ID and token.
    Minting,
    /// The secret serves only connections whose IDs were minted under it, and is forgotten after a grace period.
    Retired,
}

/// One of the fleet's secrets. Its bytes are zeroed when it is dropped.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret {
    /// Names this secret in the first byte of each ID, from 0 to [`Keyring::CONFIG_ID_MAX`].
    pub config_id: u8,
    /// Where it is in its life.
    pub stage: Stage,
    /// Uniformly random bytes.
    pub bytes: [u8; 32],
}

impl Secret {
    /// The AES-128 key with which a QUIC-LB balancer reads a numbered gateway's IDs under this secret's config ID.
    ///
    /// The server ID is the gateway's number in 2 big-endian bytes, the nonce has 14 bytes, and the first byte encodes
    /// the length. The key lets its holder link a connection's IDs, but not make a reset, a token or a ticket.
    pub fn quic_lb_key(&self) -> [u8; 16] {
        *super::id_key(self, &super::Identity::Numbered(0))
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        self.bytes.zeroize();
    }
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
        OsRng.try_fill_bytes(&mut bytes).expect("the system has a random number generator");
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

    /// `next`, plus our secrets that it leaves out, retired: live IDs may still use them. A retired secret that we
    /// do not hold is left out, or loading a file again would bring back one that was forgotten.
    pub(super) fn followed_by(&self, next: &Self) -> Result<Self, ConfigError> {
        let is_held = |new: &Secret| self.0.iter().any(|old| (old.config_id, old.bytes) == (new.config_id, new.bytes));
        let mut secrets = Self::empty();
        secrets.extend(next.0.iter().filter(|new| new.stage != Stage::Retired || is_held(new)).cloned());
        for old in &self.0 {
            match next.0.iter().find(|new| new.config_id == old.config_id) {
                Some(new) if new.bytes != old.bytes && old.stage != Stage::Retired => {
                    let cause =
                        format!("the secret with config ID {} is in use: give the new one another ID", old.config_id);
                    return Err(ConfigError(cause.into()));
                }
                Some(new) if new.bytes != old.bytes && new.stage != Stage::Retired => {
                    let id = old.config_id;
                    let cause = format!("config ID {id} is a retired secret's until its grace is over: try again then");
                    return Err(ConfigError(cause.into()));
                }
                _ if secrets.iter().any(|new| new.config_id == old.config_id) => {}
                _ => secrets.push(Secret { stage: Stage::Retired, ..old.clone() }),
            }
        }
        Ok(Self(secrets))
    }

    pub(super) fn without(&self, config_id: u8) -> Self {
        let mut secrets = Self::empty();
        secrets.extend(self.0.iter().filter(|secret| secret.config_id != config_id).cloned());
        Self(secrets)
    }

    /// With room for every secret, since growing would leave copies behind.
    fn empty() -> Vec<Secret> {
        Vec::with_capacity(usize::from(Self::CONFIG_ID_MAX) + 1)
    }
}
