//! Loads a private key, and signs handshakes with it.

use super::library::error::Unspecified;
use super::library::rand::SystemRandom;
use super::library::signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RsaKeyPair};
use super::library::{CURVES, ecdsa_pair, rsa_signature_len};
use rustls::SignatureScheme::{self, *};
use rustls::crypto::KeyProvider;
use rustls::pki_types::{AlgorithmIdentifier, PrivateKeyDer, SubjectPublicKeyInfoDer, alg_id};
use rustls::sign::{Signer, SigningKey, public_key_to_spki};
use rustls::{Error, SignatureAlgorithm};
use std::sync::Arc;

/// Each kind of key has a signer for each of its schemes, most preferred first.
#[derive(Debug)]
struct PrivateKey {
    algorithm: SignatureAlgorithm,
    public: SubjectPublicKeyInfoDer<'static>,
    signers: Vec<SchemeSigner>,
}

#[derive(Clone, Debug)]
struct SchemeSigner(SignatureScheme, Pair);

#[derive(Clone, Debug)]
enum Pair {
    Ecdsa(Arc<EcdsaKeyPair>),
    Ed25519(Arc<Ed25519KeyPair>),
    Rsa(Arc<RsaKeyPair>, &'static dyn signature::RsaEncoding),
}

#[derive(Debug)]
pub(super) struct Loader;

impl KeyProvider for Loader {
    fn load_private_key(&self, key: PrivateKeyDer<'static>) -> Result<Arc<dyn SigningKey>, Error> {
        let key = zeroize::Zeroizing::new(key);
        let der = key.secret_der();
        let loaded = load_ecdsa(&key).or_else(|| load_ed25519(der)).or_else(|| load_rsa(der));
        Ok(Arc::new(loaded.ok_or(Error::General("the private key is not RSA, ECDSA or Ed25519".into()))?))
    }
}

impl PrivateKey {
    fn new(algorithm: SignatureAlgorithm, id: AlgorithmIdentifier, pair: &impl KeyPair) -> Self {
        Self { algorithm, public: public_key_to_spki(&id, pair.public_key()), signers: Vec::new() }
    }
}

fn load_ecdsa(key: &PrivateKeyDer<'_>) -> Option<PrivateKey> {
    CURVES.into_iter().find_map(|(scheme, id, curve)| {
        let pair = ecdsa_pair(curve, id.as_ref(), key)?;
        let key = PrivateKey::new(SignatureAlgorithm::ECDSA, id, &pair);
        Some(PrivateKey { signers: vec![SchemeSigner(scheme, Pair::Ecdsa(pair.into()))], ..key })
    })
}

fn load_ed25519(der: &[u8]) -> Option<PrivateKey> {
    let pair = Ed25519KeyPair::from_pkcs8_maybe_unchecked(der).ok()?;
    let key = PrivateKey::new(SignatureAlgorithm::ED25519, alg_id::ED25519, &pair);
    Some(PrivateKey { signers: vec![SchemeSigner(ED25519, Pair::Ed25519(pair.into()))], ..key })
}

/// TLS 1.3 signs only with PSS (RFC 8446 4.4.3).
fn load_rsa(der: &[u8]) -> Option<PrivateKey> {
    let pair = Arc::new(RsaKeyPair::from_pkcs8(der).or_else(|_| RsaKeyPair::from_der(der)).ok()?);
    let schemes: [(_, &dyn signature::RsaEncoding); _] = [
        (RSA_PSS_SHA512, &signature::RSA_PSS_SHA512),
        (RSA_PSS_SHA384, &signature::RSA_PSS_SHA384),
        (RSA_PSS_SHA256, &signature::RSA_PSS_SHA256),
    ];
    let signers = schemes.map(|(scheme, padding)| SchemeSigner(scheme, Pair::Rsa(pair.clone(), padding))).into();
    Some(PrivateKey { signers, ..PrivateKey::new(SignatureAlgorithm::RSA, alg_id::RSA_ENCRYPTION, &*pair) })
}

impl SigningKey for PrivateKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        Some(Box::new(self.signers.iter().find(|signer| offered.contains(&signer.0))?.clone()))
    }

    fn public_key(&self) -> Option<SubjectPublicKeyInfoDer<'_>> {
        Some(self.public.clone())
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        self.algorithm
    }
}

impl Pair {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Unspecified> {
        match self {
            Self::Ecdsa(pair) => Ok(pair.sign(&SystemRandom::new(), message)?.as_ref().into()),
            Self::Ed25519(pair) => Ok(pair.sign(message).as_ref().into()),
            Self::Rsa(pair, padding) => {
                let mut signature = vec![0; rsa_signature_len(pair)];
                pair.sign(*padding, &SystemRandom::new(), message, &mut signature).map(|()| signature)
            }
        }
    }
}

impl Signer for SchemeSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        self.1.sign(message).map_err(|_| Error::General("the private key could not sign".into()))
    }

    fn scheme(&self) -> SignatureScheme {
        self.0
    }
}
