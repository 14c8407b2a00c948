//! The cryptography that rustls is given.

use super::no_keys::NoKeys;
use crate::ConfigError;
use crate::keys::Suite;
use crate::keys::kdf::Hash;
use rustls::crypto::{CipherSuiteCommon, CryptoProvider, aws_lc_rs};
use rustls::{CipherSuite, SupportedCipherSuite, Tls13CipherSuite};
use std::sync::LazyLock;

/// AES-128 leads because it is the cheapest, and as strong as the key exchange and the certificate.
pub(super) const CIPHER_SUITES: [CipherSuite; 3] = [
    CipherSuite::TLS13_AES_128_GCM_SHA256,
    CipherSuite::TLS13_AES_256_GCM_SHA384,
    CipherSuite::TLS13_CHACHA20_POLY1305_SHA256,
];

const PACKET_SUITES: [Suite; 3] = [Suite::Aes128, Suite::Aes256, Suite::ChaCha20];

/// rustls's own suites, with quicker hashing and without its ciphers.
static TLS_SUITES: LazyLock<[Tls13CipherSuite; 3]> = LazyLock::new(|| {
    std::array::from_fn(|index| {
        let stock = aws_lc_rs::ALL_CIPHER_SUITES.iter().find(|stock| stock.suite() == CIPHER_SUITES[index]);
        let stock = stock.and_then(SupportedCipherSuite::tls13).expect("aws-lc-rs has every TLS 1.3 suite");
        let hash = match PACKET_SUITES[index].hash() {
            Hash::Sha256 => &Hash::Sha256,
            Hash::Sha384 => &Hash::Sha384,
        };
        Tls13CipherSuite {
            common: CipherSuiteCommon { hash_provider: hash, ..stock.common },
            hkdf_provider: hash,
            aead_alg: &NoKeys,
            quic: Some(&NoKeys),
        }
    })
});

fn position(suite: CipherSuite) -> Option<usize> {
    CIPHER_SUITES.iter().position(|known| *known == suite)
}

pub(super) fn packet_suite(suite: CipherSuite) -> Option<Suite> {
    position(suite).map(|index| PACKET_SUITES[index])
}

pub(super) fn provider(suites: &[CipherSuite], post_quantum: bool) -> Result<CryptoProvider, ConfigError> {
    use aws_lc_rs::kx_group::{SECP256R1, X25519, X25519MLKEM768};
    let find = |wanted: &CipherSuite| {
        let found = position(*wanted).map(|index| SupportedCipherSuite::Tls13(&TLS_SUITES[index]));
        found.ok_or_else(|| ConfigError(format!("{wanted:?} is not one of QUIC's three cipher suites").into()))
    };
    let provider = CryptoProvider {
        cipher_suites: suites.iter().map(find).collect::<Result<_, _>>()?,
        // Not P-384: a rustls server ranks it above X25519, and would spend a round trip to get it.
        kx_groups: post_quantum.then_some(X25519MLKEM768).into_iter().chain([X25519, SECP256R1]).collect(),
        ..aws_lc_rs::default_provider()
    };
    // The first draw gathers entropy for tens of milliseconds. Better here than on a worker.
    provider.secure_random.fill(&mut [0]).map_err(|_| ConfigError("the system gives no random numbers".into()))?;
    Ok(provider)
}
