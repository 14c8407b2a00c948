//! What the provider takes from aws-lc. `ring.rs` has the same names.

pub(super) use aws_lc_rs::{agreement, error, rand, signature};

use aws_lc_rs::kem::{DecapsulationKey, EncapsulationKey, ML_KEM_768};
use rustls::SignatureScheme;
use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{AlgorithmIdentifier, PrivateKeyDer, alg_id};
use signature::{EcdsaKeyPair, EcdsaSigningAlgorithm};
use webpki::aws_lc_rs::*;
use zeroize::Zeroizing;

pub(super) const ALGORITHMS: WebPkiSupportedAlgorithms = WebPkiSupportedAlgorithms {
    all: &[
        ECDSA_P256_SHA256,
        ECDSA_P256_SHA384,
        ECDSA_P256_SHA512,
        ECDSA_P384_SHA256,
        ECDSA_P384_SHA384,
        ECDSA_P384_SHA512,
        ECDSA_P521_SHA256,
        ECDSA_P521_SHA384,
        ECDSA_P521_SHA512,
        ED25519,
        RSA_PSS_2048_8192_SHA256_LEGACY_KEY,
        RSA_PSS_2048_8192_SHA384_LEGACY_KEY,
        RSA_PSS_2048_8192_SHA512_LEGACY_KEY,
        RSA_PKCS1_2048_8192_SHA256,
        RSA_PKCS1_2048_8192_SHA384,
        RSA_PKCS1_2048_8192_SHA512,
        RSA_PKCS1_2048_8192_SHA256_ABSENT_PARAMS,
        RSA_PKCS1_2048_8192_SHA384_ABSENT_PARAMS,
        RSA_PKCS1_2048_8192_SHA512_ABSENT_PARAMS,
        ML_DSA_44,
        ML_DSA_65,
        ML_DSA_87,
    ],
    // TLS 1.3 has one algorithm for each scheme. PKCS#1 is listed for certificates, and never signs a handshake.
    mapping: &[
        (SignatureScheme::ECDSA_NISTP384_SHA384, &[ECDSA_P384_SHA384]),
        (SignatureScheme::ECDSA_NISTP256_SHA256, &[ECDSA_P256_SHA256]),
        (SignatureScheme::ECDSA_NISTP521_SHA512, &[ECDSA_P521_SHA512]),
        (SignatureScheme::ED25519, &[ED25519]),
        (SignatureScheme::RSA_PSS_SHA512, &[RSA_PSS_2048_8192_SHA512_LEGACY_KEY]),
        (SignatureScheme::RSA_PSS_SHA384, &[RSA_PSS_2048_8192_SHA384_LEGACY_KEY]),
        (SignatureScheme::RSA_PSS_SHA256, &[RSA_PSS_2048_8192_SHA256_LEGACY_KEY]),
        (SignatureScheme::RSA_PKCS1_SHA512, &[RSA_PKCS1_2048_8192_SHA512]),
        (SignatureScheme::RSA_PKCS1_SHA384, &[RSA_PKCS1_2048_8192_SHA384]),
        (SignatureScheme::RSA_PKCS1_SHA256, &[RSA_PKCS1_2048_8192_SHA256]),
        (SignatureScheme::ML_DSA_44, &[ML_DSA_44]),
        (SignatureScheme::ML_DSA_65, &[ML_DSA_65]),
        (SignatureScheme::ML_DSA_87, &[ML_DSA_87]),
    ],
};

pub(super) const CURVES: [(SignatureScheme, AlgorithmIdentifier, &EcdsaSigningAlgorithm); 3] = [
    (SignatureScheme::ECDSA_NISTP256_SHA256, alg_id::ECDSA_P256, &signature::ECDSA_P256_SHA256_ASN1_SIGNING),
    (SignatureScheme::ECDSA_NISTP384_SHA384, alg_id::ECDSA_P384, &signature::ECDSA_P384_SHA384_ASN1_SIGNING),
    (SignatureScheme::ECDSA_NISTP521_SHA512, alg_id::ECDSA_P521, &signature::ECDSA_P521_SHA512_ASN1_SIGNING),
];

pub(super) fn ecdsa_pair(
    curve: &'static EcdsaSigningAlgorithm,
    _: &[u8],
    key: &PrivateKeyDer<'_>,
) -> Option<EcdsaKeyPair> {
    EcdsaKeyPair::from_private_key_der(curve, key.secret_der()).ok()
}

pub(super) fn rsa_signature_len(pair: &signature::RsaKeyPair) -> usize {
    pair.public_modulus_len()
}

pub(super) fn agree<R>(
    private: agreement::EphemeralPrivateKey,
    share: &[u8],
    take: impl FnOnce(&[u8]) -> R,
) -> Option<R> {
    let peer = agreement::UnparsedPublicKey::new(private.algorithm(), share);
    agreement::agree_ephemeral(private, peer, (), |secret| Ok(take(secret))).ok()
}

/// A client's ML-KEM-768 key.
pub(super) struct Kem(DecapsulationKey);

impl Kem {
    /// With the public key.
    pub fn generate() -> Option<(Self, Vec<u8>)> {
        let key = DecapsulationKey::generate(&ML_KEM_768).ok()?;
        let public = key.encapsulation_key().ok()?.key_bytes().ok()?.as_ref().to_vec();
        Some((Self(key), public))
    }

    /// The ciphertext and the secret.
    pub fn encapsulate(public: &[u8]) -> Option<(Vec<u8>, Zeroizing<Vec<u8>>)> {
        let (ciphertext, secret) = EncapsulationKey::new(&ML_KEM_768, public).ok()?.encapsulate().ok()?;
        Some((ciphertext.as_ref().to_vec(), secret.as_ref().to_vec().into()))
    }

    pub fn decapsulate(&self, ciphertext: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        Some(self.0.decapsulate(ciphertext.into()).ok()?.as_ref().to_vec().into())
    }
}
