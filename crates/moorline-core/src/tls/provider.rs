//! The cryptography that rustls is given.

use crate::ConfigError;
use crate::keys::Suite;
use rustls::CipherSuite;
use rustls::crypto::{CryptoProvider, aws_lc_rs};

/// AES-128 leads because it is the cheapest, and as strong as the key exchange and the certificate.
pub(super) const CIPHER_SUITES: [CipherSuite; 3] = [
    CipherSuite::TLS13_AES_128_GCM_SHA256,
    CipherSuite::TLS13_AES_256_GCM_SHA384,
    CipherSuite::TLS13_CHACHA20_POLY1305_SHA256,
];

pub(super) fn packet_suite(suite: CipherSuite) -> Option<Suite> {
    let index = CIPHER_SUITES.iter().position(|known| *known == suite)?;
    Some([Suite::Aes128, Suite::Aes256, Suite::ChaCha20][index])
}

pub(super) fn provider(suites: &[CipherSuite], post_quantum: bool) -> Result<CryptoProvider, ConfigError> {
    use aws_lc_rs::kx_group::{SECP256R1, X25519, X25519MLKEM768};
    let find = |wanted: &CipherSuite| {
        let found = aws_lc_rs::ALL_CIPHER_SUITES.iter().find(|suite| suite.suite() == *wanted);
        let found = found.filter(|_| packet_suite(*wanted).is_some()).copied();
        found.ok_or_else(|| ConfigError(format!("{wanted:?} is not one of QUIC's three cipher suites").into()))
    };
    Ok(CryptoProvider {
        cipher_suites: suites.iter().map(find).collect::<Result<_, _>>()?,
        // Not P-384: a rustls server ranks it above X25519, and would spend a round trip to get it.
        kx_groups: post_quantum.then_some(X25519MLKEM768).into_iter().chain([X25519, SECP256R1]).collect(),
        ..aws_lc_rs::default_provider()
    })
}
