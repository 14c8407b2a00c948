//! The keys that follow from a keyring, as several gateways of one fleet see them.

mod envelopes;
mod ids;
mod keyring;
mod released;
mod tokens;

use moorline_core::keys::*;

fn gateway(number: u16) -> FleetKeys {
    FleetKeys::new(&Keyring::single([1; 32]), &Identity::Numbered(number))
}

fn unnumbered(name: &str) -> FleetKeys {
    FleetKeys::new(&Keyring::single([1; 32]), &Identity::Unnumbered(name.into()))
}

/// Each secret is its config ID, its stage, and the byte that it repeats.
fn secrets(secrets: &[(u8, Stage, u8)]) -> Vec<Secret> {
    secrets.iter().map(|&(config_id, stage, byte)| Secret { config_id, stage, bytes: [byte; 32] }).collect()
}

fn keyring(entries: &[(u8, Stage, u8)]) -> Keyring {
    Keyring::new(secrets(entries)).unwrap()
}

fn mint(keys: &FleetKeys, epoch: u16) -> IssuedId {
    keys.mint(epoch, 3, 4, &mut 5, &Steering::new(0, 1), 0)
}
