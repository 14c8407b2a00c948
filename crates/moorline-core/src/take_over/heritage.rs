//! What an endpoint holds only in memory, and its connections' IDs depend on.

use super::Unfit;
use super::record::{put_bytes, take_bytes};
use crate::Endpoint;
use crate::driver::EndpointSetup;
use crate::keys::{FleetKeys, Identity, Keyring, Secret, Stage, Steering};
use bytes::{Buf, BufMut};
use zeroize::Zeroizing;

const STAGES: [Stage; 3] = [Stage::Accepted, Stage::Minting, Stage::Retired];

/// An endpoint's identity, secrets, epochs and steering.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heritage {
    pub(crate) first_epoch: u16,
    pub(crate) steering: Steering,
    identity: Identity,
    keyring: Keyring,
}

impl Endpoint {
    /// It changes with the keyring.
    #[doc(hidden)]
    pub fn heritage(&self) -> Heritage {
        let keys = self.settings().keys;
        let (identity, keyring) = (keys.identity().clone(), keys.keyring().clone());
        Heritage { first_epoch: self.first_epoch(), steering: self.steering(), identity, keyring }
    }
}

impl Heritage {
    /// The secrets in force.
    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// It holds the secrets.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let mut out = Zeroizing::new(Vec::with_capacity(1024));
        out.put_u16(self.first_epoch);
        self.steering.constants().into_iter().for_each(|constant| out.put_u32(constant));
        out.put_u16(self.steering.partitions() as u16);
        out.put_u8(matches!(self.identity, Identity::Numbered(_)).into());
        put_bytes(&mut out, |out| match &self.identity {
            Identity::Numbered(number) => out.put_u16(*number),
            Identity::Unnumbered(name) => out.put_slice(name),
        });
        for secret in self.keyring.secrets() {
            out.put_u8(secret.config_id);
            out.put_u8(STAGES.iter().position(|&stage| stage == secret.stage).expect("all are listed") as u8);
            out.put_slice(&secret.bytes);
        }
        out
    }

    /// Reads what [`Self::to_bytes`] wrote.
    pub fn from_bytes(mut from: &[u8]) -> Result<Self, Unfit> {
        let first_epoch = from.try_get_u16()?;
        let constants = [from.try_get_u32()?, from.try_get_u32()?, from.try_get_u32()?, from.try_get_u32()?];
        let steering = Steering::from_constants(constants, from.try_get_u16()?.max(1).into());
        let identity = match (from.try_get_u8()?, take_bytes(&mut from)?) {
            (0, name) => Identity::Unnumbered(name.to_vec()),
            (_, mut number) => Identity::Numbered(number.try_get_u16()?),
        };
        let mut secrets = Vec::with_capacity(from.len() / size_of::<Secret>());
        while !from.is_empty() {
            let (config_id, stage) = (from.try_get_u8()?, usize::from(from.try_get_u8()?));
            secrets.push(Secret { config_id, stage: *STAGES.get(stage).ok_or(Unfit::Unreadable)?, bytes: [0; _] });
            secrets.last_mut().map(|secret| from.try_copy_to_slice(&mut secret.bytes)).transpose()?;
        }
        Ok(Self { first_epoch, steering, identity, keyring: Keyring::new(secrets).map_err(|_| Unfit::Unreadable)? })
    }

    /// Makes `setup` a successor's. Its `keyring` must be one that a reload would accept. With none, the secrets stay.
    pub fn pass_to(mut self, setup: &mut EndpointSetup, keyring: Option<&Keyring>) -> Result<(), Unfit> {
        let name = |identity: &Identity| match identity {
            Identity::Numbered(number) => format!("number {number}"),
            Identity::Unnumbered(_) => "no number".into(),
        };
        let [theirs, ours] = [&self.identity, &setup.identity].map(name);
        if theirs != ours {
            return Err(Unfit::Setting(format!("the running server has {theirs}, and this one has {ours}")));
        }
        let keys = FleetKeys::new(&self.keyring, &self.identity).reloaded(keyring.unwrap_or(&self.keyring));
        let unfit = |error| Unfit::Setting(format!("the keyring cannot follow the running server's: {error}"));
        (setup.keyring, setup.identity) = (keys.map_err(unfit)?.keyring().clone(), self.identity.clone());
        // Spare IDs would steer by the old count. After a new epoch, housekeeping replaces them all.
        self.first_epoch = self.first_epoch.wrapping_add((self.steering.partitions() != setup.partitions).into());
        setup.heritage = Some(self);
        Ok(())
    }
}
