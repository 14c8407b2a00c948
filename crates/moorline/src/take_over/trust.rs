//! Who may be given the secrets and the connections.
//!
//! The line admits only this user's number, and reaches the whole network namespace. Containers that have nothing else in
//! common often share both. So a successor must prove that it has one of the secrets already. Only where the server was
//! given no keyring, and there is nothing to prove, is it enough to be in the same PID namespace.

use crate::{Keyring, Secret, Stage};
use moorline_io::Line;
use ring::hmac;
use std::io;

pub(super) type Proof = [u8; 32];

/// It has the listener's name, so that one who poses as a server cannot pass the proof on to the true one.
fn key(line: &Line) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, &[b"moorline take-over proof ", line.name()].concat())
}

pub(super) fn prove(line: &Line, keyring: Option<&Keyring>) -> Vec<Proof> {
    let prove = |secret: &Secret| hmac::sign(&key(line), &secret.bytes).as_ref().try_into().expect("it is SHA-256");
    keyring.into_iter().flat_map(Keyring::secrets).map(prove).collect()
}

fn is_proved(line: &Line, proofs: &[Proof], keyring: &Keyring) -> bool {
    let is_proved = |secret: &Secret| proofs.iter().any(|proof| hmac::verify(&key(line), &secret.bytes, proof).is_ok());
    keyring.secrets().iter().filter(|secret| secret.stage != Stage::Retired).any(is_proved)
}

/// `is_shared` says whether the keyring is one that the server was given.
pub(super) fn check_successor(line: &Line, proofs: &[Proof], keyring: &Keyring, is_shared: bool) -> io::Result<()> {
    if !is_shared {
        return check_neighbour(line, proofs, keyring);
    }
    let cause = "the successor does not prove that it has the running server's keyring. Give it that keyring, or have the \
         running server load the new one first";
    is_proved(line, proofs, keyring).then_some(()).ok_or_else(|| io::Error::other(cause))
}

/// Also for an earlier process, which is given nothing, and whose secrets may have been retired since.
pub(super) fn check_neighbour(line: &Line, proofs: &[Proof], keyring: &Keyring) -> io::Result<()> {
    let cause = "the caller does not prove that it has the running server's keyring, and is in another PID namespace \
         or cannot be looked up in /proc, as for want of descriptors";
    let is_trusted = is_proved(line, proofs, keyring) || line.is_in_our_pid_namespace();
    is_trusted.then_some(()).ok_or_else(|| io::Error::other(cause))
}
