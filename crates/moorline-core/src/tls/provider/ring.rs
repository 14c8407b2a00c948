//! What the provider takes from ring, and from `ml-kem`, in a build without aws-lc. `aws_lc.rs` has the same names.

pub(super) use ring::{agreement, error, rand, signature};

use ml_kem::kem::{Decapsulate, Encapsulate, Kem as _, KeyExport, TryKeyInit};
use ml_kem::{DecapsulationKey, EncapsulationKey, MlKem768};
use rustls::SignatureScheme;
use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{AlgorithmIdentifier, PrivateKeyDer, alg_id};
use signature::{EcdsaKeyPair, EcdsaSigningAlgorithm};
use webpki::ring::*;
use zeroize::Zeroizing;

pub(super) const ALGORITHMS: WebPkiSupportedAlgorithms = WebPkiSupportedAlgorithms {
    all: webpki::ALL_VERIFICATION_ALGS,
    // TLS 1.3 has one algorithm for each scheme. PKCS#1 is listed for certificates, and never signs a handshake.
    mapping: &[
        (SignatureScheme::ECDSA_NISTP384_SHA384, &[ECDSA_P384_SHA384]),
        (SignatureScheme::ECDSA_NISTP256_SHA256, &[ECDSA_P256_SHA256]),
        (SignatureScheme::ED25519, &[ED25519]),
        (SignatureScheme::RSA_PSS_SHA512, &[RSA_PSS_2048_8192_SHA512_LEGACY_KEY]),
        (SignatureScheme::RSA_PSS_SHA384, &[RSA_PSS_2048_8192_SHA384_LEGACY_KEY]),
        (SignatureScheme::RSA_PSS_SHA256, &[RSA_PSS_2048_8192_SHA256_LEGACY_KEY]),
        (SignatureScheme::RSA_PKCS1_SHA512, &[RSA_PKCS1_2048_8192_SHA512]),
        (SignatureScheme::RSA_PKCS1_SHA384, &[RSA_PKCS1_2048_8192_SHA384]),
        (SignatureScheme::RSA_PKCS1_SHA256, &[RSA_PKCS1_2048_8192_SHA256]),
    ],
};

pub(super) const CURVES: [(SignatureScheme, AlgorithmIdentifier, &EcdsaSigningAlgorithm); 2] = [
    (SignatureScheme::ECDSA_NISTP256_SHA256, alg_id::ECDSA_P256, &signature::ECDSA_P256_SHA256_ASN1_SIGNING),
    (SignatureScheme::ECDSA_NISTP384_SHA384, alg_id::ECDSA_P384, &signature::ECDSA_P384_SHA384_ASN1_SIGNING),
];

/// ring reads only PKCS#8, which is a SEC1 key after a version and the curve's `id` (RFC 5208 5).
pub(super) fn ecdsa_pair(
    curve: &'static EcdsaSigningAlgorithm,
    id: &[u8],
    key: &PrivateKeyDer<'_>,
) -> Option<EcdsaKeyPair> {
    const INTEGER: u8 = 0x02;
    const OCTET_STRING: u8 = 0x04;
    const SEQUENCE: u8 = 0x30;
    let element = |tag: u8, content: &[u8]| {
        let header = match u8::try_from(content.len()).ok()? {
            short @ ..0x80 => &[tag, short][..],
            long => &[tag, 0x81, long],
        };
        Some(Zeroizing::new([header, content].concat()))
    };
    let load = |pkcs8: &[u8]| EcdsaKeyPair::from_pkcs8(curve, pkcs8, &rand::SystemRandom::new()).ok();
    let PrivateKeyDer::Sec1(sec1) = key else { return load(key.secret_der()) };
    let fields =
        [&element(INTEGER, &[0])?[..], &element(SEQUENCE, id)?, &element(OCTET_STRING, sec1.secret_sec1_der())?];
    load(&element(SEQUENCE, &Zeroizing::new(fields.concat()))?)
}

pub(super) fn rsa_signature_len(pair: &signature::RsaKeyPair) -> usize {
    pair.public().modulus_len()
}

pub(super) fn agree<R>(
    private: agreement::EphemeralPrivateKey,
    share: &[u8],
    take: impl FnOnce(&[u8]) -> R,
) -> Option<R> {
    let peer = agreement::UnparsedPublicKey::new(private.algorithm(), share);
    agreement::agree_ephemeral(private, &peer, take).ok()
}

/// A client's ML-KEM-768 key.
pub(super) struct Kem(DecapsulationKey<MlKem768>);

impl Kem {
    /// With the public key.
    pub fn generate() -> Option<(Self, Vec<u8>)> {
        let (key, public) = MlKem768::generate_keypair();
        Some((Self(key), public.to_bytes().to_vec()))
    }

    /// The ciphertext and the secret.
    pub fn encapsulate(public: &[u8]) -> Option<(Vec<u8>, Zeroizing<Vec<u8>>)> {
        let (ciphertext, secret) = EncapsulationKey::<MlKem768>::new_from_slice(public).ok()?.encapsulate();
        Some((ciphertext.to_vec(), secret.to_vec().into()))
    }

    pub fn decapsulate(&self, ciphertext: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        Some(self.0.decapsulate_slice(ciphertext).ok()?.to_vec().into())
    }
}
