//! X25519, P-256, and the hybrid X25519MLKEM768, in which ML-KEM's part of every value comes first.

use super::library::agreement::{self, EphemeralPrivateKey};
use super::library::error::Unspecified;
use super::library::rand::SystemRandom;
use super::library::{Kem, agree};
use rustls::crypto::{ActiveKeyExchange, CompletedKeyExchange, SharedSecret, SupportedKxGroup};
use rustls::ffdhe_groups::FfdheGroup;
use rustls::{Error, NamedGroup, PeerMisbehaved};

const INVALID_SHARE: Error = Error::PeerMisbehaved(PeerMisbehaved::InvalidKeyShare);
const X25519_SHARE_LEN: usize = 32;
/// The first byte of the only form of a P-256 point that TLS 1.3 allows (RFC 8446 4.2.8.2).
const UNCOMPRESSED: u8 = 4;

fn no_randomness(_: Unspecified) -> Error {
    Error::FailedToGetRandomBytes
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Ecdh {
    X25519,
    P256,
}

impl Ecdh {
    fn generate(self) -> Result<EcdhKey, Error> {
        let algorithm = match self {
            Self::X25519 => &agreement::X25519,
            Self::P256 => &agreement::ECDH_P256,
        };
        let private = EphemeralPrivateKey::generate(algorithm, &SystemRandom::new()).map_err(no_randomness)?;
        Ok(EcdhKey { curve: self, share: private.compute_public_key().map_err(no_randomness)?, private })
    }
}

impl SupportedKxGroup for Ecdh {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        Ok(Box::new(self.generate()?))
    }

    fn ffdhe_group(&self) -> Option<FfdheGroup<'static>> {
        None
    }

    fn name(&self) -> NamedGroup {
        match self {
            Self::X25519 => NamedGroup::X25519,
            Self::P256 => NamedGroup::secp256r1,
        }
    }
}

struct EcdhKey {
    curve: Ecdh,
    private: EphemeralPrivateKey,
    share: agreement::PublicKey,
}

impl EcdhKey {
    /// The agreed secret, after `prefix`.
    fn agree(self, prefix: &[u8], peer_share: &[u8]) -> Result<SharedSecret, Error> {
        // aws-lc would also take other encodings.
        let is_plain = match self.curve {
            Ecdh::X25519 => peer_share.len() == X25519_SHARE_LEN,
            Ecdh::P256 => peer_share.first() == Some(&UNCOMPRESSED),
        };
        if !is_plain {
            return Err(INVALID_SHARE);
        }
        agree(self.private, peer_share, |secret| [prefix, secret].concat().into()).ok_or(INVALID_SHARE)
    }
}

impl ActiveKeyExchange for EcdhKey {
    fn complete(self: Box<Self>, peer_share: &[u8]) -> Result<SharedSecret, Error> {
        self.agree(&[], peer_share)
    }

    fn pub_key(&self) -> &[u8] {
        self.share.as_ref()
    }

    fn ffdhe_group(&self) -> Option<FfdheGroup<'static>> {
        None
    }

    fn group(&self) -> NamedGroup {
        self.curve.name()
    }
}

#[derive(Debug)]
pub(super) struct Hybrid;

/// ML-KEM's part, whose length that library checks, and X25519's.
fn split_hybrid(share: &[u8]) -> Result<(&[u8], &[u8; X25519_SHARE_LEN]), Error> {
    share.split_last_chunk().ok_or(INVALID_SHARE)
}

impl SupportedKxGroup for Hybrid {
    /// The client's side.
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let ((kem, kem_share), ecdh) =
            (Kem::generate().ok_or(Error::FailedToGetRandomBytes)?, Ecdh::X25519.generate()?);
        Ok(Box::new(HybridKey { share: [&kem_share, ecdh.pub_key()].concat(), kem, ecdh }))
    }

    /// The server's side.
    fn start_and_complete(&self, client_share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        let (kem_share, ecdh_share) = split_hybrid(client_share)?;
        let (ciphertext, kem_secret) = Kem::encapsulate(kem_share).ok_or(INVALID_SHARE)?;
        let ecdh = Ecdh::X25519.generate()?;
        let pub_key = [&ciphertext, ecdh.pub_key()].concat();
        Ok(CompletedKeyExchange { group: self.name(), pub_key, secret: ecdh.agree(&kem_secret, ecdh_share)? })
    }

    fn ffdhe_group(&self) -> Option<FfdheGroup<'static>> {
        None
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }
}

struct HybridKey {
    kem: Kem,
    ecdh: EcdhKey,
    share: Vec<u8>,
}

impl ActiveKeyExchange for HybridKey {
    fn complete(self: Box<Self>, server_share: &[u8]) -> Result<SharedSecret, Error> {
        let (ciphertext, ecdh_share) = split_hybrid(server_share)?;
        let kem_secret = self.kem.decapsulate(ciphertext).ok_or(INVALID_SHARE)?;
        self.ecdh.agree(&kem_secret, ecdh_share)
    }

    /// The X25519 key is offered by itself too, so that a server without the hybrid needs no second ClientHello.
    fn hybrid_component(&self) -> Option<(NamedGroup, &[u8])> {
        Some((self.ecdh.group(), self.ecdh.pub_key()))
    }

    fn complete_hybrid_component(self: Box<Self>, server_share: &[u8]) -> Result<SharedSecret, Error> {
        self.ecdh.agree(&[], server_share)
    }

    fn pub_key(&self) -> &[u8] {
        &self.share
    }

    fn ffdhe_group(&self) -> Option<FfdheGroup<'static>> {
        None
    }

    fn group(&self) -> NamedGroup {
        Hybrid.name()
    }
}
