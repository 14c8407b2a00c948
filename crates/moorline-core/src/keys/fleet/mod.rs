//! Keys that follow from the fleet's secrets: for connection IDs, reset tokens, address tokens and
//! forwarding. They never change once derived, so partitions share them without a lock.

mod address_token;
mod envelope;
mod id;
mod keyring;
mod steering;

pub use address_token::{AddressToken, retry_tag};
pub use envelope::{ENVELOPE_OVERHEAD_V4, ENVELOPE_OVERHEAD_V6, is_envelope};
pub(crate) use id::config_id_of;
pub use id::{IdContents, IssuedId};
pub use keyring::{Keyring, Secret, Stage};
pub use steering::Steering;

use crate::ConfigError;
use address_token::TokenKey;
use aws_lc_rs::hmac;
use id::{IdCipher, ResetKey};
use std::fmt;
use std::net::{IpAddr, Ipv6Addr};

/// What sets a gateway apart from the others that hold the same secrets (RFC 9000 21.11).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Identity {
    /// A number that no other live gateway has. Siblings can read it from this gateway's IDs.
    Numbered(u16),
    /// Bytes that no other live gateway has, such as host name, address and port. No sibling can
    /// read this gateway's IDs or tokens.
    Unnumbered(Vec<u8>),
}

impl Identity {
    fn gateway(&self) -> u16 {
        match *self {
            Self::Numbered(gateway) => gateway,
            Self::Unnumbered(_) => 0,
        }
    }
}

/// Who else derives the same key.
#[derive(Clone, Copy)]
enum Scope {
    Fleet,
    Gateway,
}

/// Everything derived from one secret.
struct SecretKeys {
    id: IdCipher,
    stage: Stage,
    reset: ResetKey,
    retry: TokenKey,
    address: TokenKey,
    envelope: hmac::Key,
}

impl SecretKeys {
    fn new(secret: &Secret, identity: &Identity) -> Self {
        let derive = |label, scope| derive_key(secret, label, scope, identity);
        Self {
            id: IdCipher::new(derive("connection id", Scope::Fleet)),
            stage: secret.stage,
            reset: ResetKey::new(derive("stateless reset", Scope::Gateway)),
            retry: TokenKey::new(derive("retry token", Scope::Gateway)),
            address: TokenKey::new(derive("address token", Scope::Fleet)),
            envelope: hmac::Key::new(hmac::HMAC_SHA256, &derive("envelope", Scope::Fleet)),
        }
    }
}

/// The secret is already uniform, so one HMAC derives a key. Each label ends at a zero byte and the
/// identity is tagged and comes last, so no two keys share an input.
fn derive_key(secret: &Secret, label: &str, scope: Scope, identity: &Identity) -> [u8; 16] {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &secret.bytes));
    context.update(b"moorline v1 ");
    context.update(label.as_bytes());
    context.update(&[0, secret.config_id]);
    match (identity, scope) {
        (Identity::Numbered(_), Scope::Fleet) => context.update(&[0]),
        (Identity::Numbered(gateway), Scope::Gateway) => context.update(&[&[1][..], &gateway.to_be_bytes()].concat()),
        (Identity::Unnumbered(name), _) => context.update(&[&[2][..], name].concat()),
    }
    truncated(context)
}

fn truncated<const N: usize>(context: hmac::Context) -> [u8; N] {
    *context.sign().as_ref().first_chunk().expect("HMAC-SHA256 gives 32 bytes")
}

fn as_ipv6(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    }
}

/// One gateway's keys, for every secret of a keyring.
pub struct FleetKeys {
    by_config: [Option<Box<SecretKeys>>; Keyring::CONFIG_ID_MAX as usize + 1],
    minting_config: u8,
    keyring: Keyring,
    identity: Identity,
}

impl FleetKeys {
    /// Derives the keys. The same keyring and identity always give the same ones.
    pub fn new(keyring: &Keyring, identity: &Identity) -> Self {
        let mut by_config = [const { None }; _];
        for secret in keyring.secrets() {
            by_config[usize::from(secret.config_id)] = Some(Box::new(SecretKeys::new(secret, identity)));
        }
        let minting_config = keyring.minting().config_id;
        Self { by_config, minting_config, keyring: keyring.clone(), identity: identity.clone() }
    }

    /// The keys after a change of keyring. A secret that `keyring` leaves out is kept as retired until
    /// its config ID is taken again. Changing the bytes of one that is not retired is an error.
    pub fn reloaded(&self, keyring: &Keyring) -> Result<Self, ConfigError> {
        Ok(Self::new(&self.keyring.followed_by(keyring)?, &self.identity))
    }

    /// The secrets in force, including those kept by [`Self::reloaded`].
    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// The number in our IDs: 0 for an unnumbered gateway.
    #[inline]
    pub fn gateway(&self) -> u16 {
        self.identity.gateway()
    }

    /// The config ID of new IDs.
    #[inline]
    pub fn minting_config(&self) -> u8 {
        self.minting_config
    }

    /// The stage of the secret with that config ID, if there is one.
    #[inline]
    pub fn stage(&self, config_id: u8) -> Option<Stage> {
        Some(self.keys(config_id)?.stage)
    }

    #[inline]
    fn keys(&self, config_id: u8) -> Option<&SecretKeys> {
        self.by_config.get(usize::from(config_id))?.as_deref()
    }

    fn minting_keys(&self) -> &SecretKeys {
        self.keys(self.minting_config).expect("every secret has keys")
    }
}

impl fmt::Debug for FleetKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { keyring, identity, .. } = self;
        formatter
            .debug_struct("FleetKeys")
            .field("keyring", keyring)
            .field("identity", identity)
            .finish_non_exhaustive()
    }
}
