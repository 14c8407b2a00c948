//! The cryptography that rustls is given.
//!
//! It is put together here and not taken from one of rustls's features. Cargo shares features across a program, and
//! rustls panics in a program that chose one provider by its feature once a library turns on the other.

mod key_exchange;
#[cfg_attr(feature = "aws-lc", path = "aws_lc.rs")]
#[cfg_attr(not(feature = "aws-lc"), path = "ring.rs")]
mod library;
mod no_keys;
mod records;
mod schedule;
mod signing;
mod transcript;

pub(super) use records::tcp_provider;

use crate::ConfigError;
use crate::keys::Suite;
use crate::keys::kdf::Hash;
use key_exchange::{Ecdh, Hybrid};
use no_keys::NoKeys;
use rustls::crypto::{
    CipherSuiteCommon, CryptoProvider, GetRandomFailed, SecureRandom, SupportedKxGroup, WebPkiSupportedAlgorithms,
};
use rustls::{CipherSuite, SupportedCipherSuite, Tls13CipherSuite};

/// AES-128 leads because it is the cheapest, and as strong as the key exchange and the certificate.
pub(super) const CIPHER_SUITES: [CipherSuite; 3] = [
    CipherSuite::TLS13_AES_128_GCM_SHA256,
    CipherSuite::TLS13_AES_256_GCM_SHA384,
    CipherSuite::TLS13_CHACHA20_POLY1305_SHA256,
];

pub(super) const ALGORITHMS: WebPkiSupportedAlgorithms = library::ALGORITHMS;

const PACKET_SUITES: [Suite; 3] = [Suite::Aes128, Suite::Aes256, Suite::ChaCha20];

static TLS_SUITES: [Tls13CipherSuite; 3] = [tls_suite(0), tls_suite(1), tls_suite(2)];

/// Not P-384: a rustls server ranks it above X25519, and would spend a round trip to get it.
static GROUPS: [&dyn SupportedKxGroup; 3] = [&Hybrid, &Ecdh::X25519, &Ecdh::P256];

/// A suite that hashes, and has no ciphers.
const fn tls_suite(index: usize) -> Tls13CipherSuite {
    let hash = match PACKET_SUITES[index].hash() {
        Hash::Sha256 => &Hash::Sha256,
        Hash::Sha384 => &Hash::Sha384,
    };
    Tls13CipherSuite {
        common: CipherSuiteCommon { suite: CIPHER_SUITES[index], hash_provider: hash, confidentiality_limit: 0 },
        hkdf_provider: hash,
        aead_alg: &NoKeys,
        quic: Some(&NoKeys),
    }
}

#[derive(Debug)]
struct Random;

impl SecureRandom for Random {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        library::rand::SecureRandom::fill(&library::rand::SystemRandom::new(), bytes).map_err(|_| GetRandomFailed)
    }
}

/// Moorline's cryptography, for rustls's calls that load a key, or build a verifier or a configuration.
///
/// It knows only TLS 1.3, and gives other QUIC stacks no keys. Do not install it as the default.
pub fn crypto_provider() -> CryptoProvider {
    CryptoProvider { key_provider: &signing::Loader, cipher_suites: records::suites(), ..without_key_loader() }
}

/// A session is given its keys loaded.
fn without_key_loader() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: TLS_SUITES.iter().map(SupportedCipherSuite::Tls13).collect(),
        kx_groups: GROUPS.to_vec(),
        signature_verification_algorithms: ALGORITHMS,
        secure_random: &Random,
        key_provider: &NoKeys,
    }
}

fn position(suite: CipherSuite) -> Option<usize> {
    CIPHER_SUITES.iter().position(|known| *known == suite)
}

pub(super) fn packet_suite(suite: CipherSuite) -> Option<Suite> {
    position(suite).map(|index| PACKET_SUITES[index])
}

pub(super) fn provider(suites: &[CipherSuite], post_quantum: bool) -> Result<CryptoProvider, ConfigError> {
    let find = |wanted: &CipherSuite| {
        let found = position(*wanted).map(|index| SupportedCipherSuite::Tls13(&TLS_SUITES[index]));
        found.ok_or_else(|| ConfigError(format!("{wanted:?} is not one of QUIC's three cipher suites").into()))
    };
    let mut provider = without_key_loader();
    provider.cipher_suites = suites.iter().map(find).collect::<Result<_, _>>()?;
    provider.kx_groups.retain(|group| post_quantum || group.name() != Hybrid.name());
    // The first draw gathers entropy for tens of milliseconds. Better here than on a worker.
    provider.secure_random.fill(&mut [0]).map_err(|_| ConfigError("the system gives no random numbers".into()))?;
    Ok(provider)
}
