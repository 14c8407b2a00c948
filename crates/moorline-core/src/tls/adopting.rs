//! Taking over a rustls configuration that a program already has.
//!
//! It is kept whole, because its verifier cannot be read out of it, and dropping that in silence would admit anybody.

use super::provider::packet_suite;
use super::{ClientTls, Protocols, ServerTls, unusable};
use crate::ConfigError;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::server::NoServerSessionStorage;
use rustls::{ClientConfig, ServerConfig};

impl ClientTls {
    /// Takes a rustls configuration with its verifier, certificate, protocols, key log and provider. Early data and
    /// resumption are turned off, since that verifier could not be asked about a resumed session. Its hooks may block, so
    /// its handshakes run on the TLS pool. [`Self::with_verifier`] resumes, and asks. A client with a `tcp_port` refuses these settings.
    ///
    /// # Errors
    /// If it names no application protocol, or cannot serve QUIC.
    pub fn from_rustls(mut config: ClientConfig) -> Result<Self, ConfigError> {
        config.resumption = Resumption::disabled();
        Self::adopt(config, false)
    }

    /// [`Self::from_rustls`] with the configuration's sessions too, for a verifier that never changes its mind. It is not
    /// asked about a resumed session, so a chain that it has since come to refuse is resumed until it expires.
    ///
    /// # Errors
    /// As [`Self::from_rustls`].
    pub fn from_rustls_resuming(config: ClientConfig) -> Result<Self, ConfigError> {
        Self::adopt(config, true)
    }

    fn adopt(mut config: ClientConfig, resumes: bool) -> Result<Self, ConfigError> {
        config.check_quic().map_err(|cause| unusable("these TLS settings cannot serve QUIC", cause))?;
        let protocols = check(config.crypto_provider(), &config.alpn_protocols)?;
        (config.enable_early_data, config.max_fragment_size) = (false, None);
        Ok(Self::adopted(config, protocols, resumes))
    }
}

impl ServerTls {
    /// Takes a rustls configuration with its certificates, client verifier, protocols, key log and provider. Early data
    /// and resumption are turned off, since a ticket could not be bound to that verifier. Its hooks may block, so its
    /// handshakes run on the TLS pool. [`Self::builder`] has neither limit.
    ///
    /// # Errors
    /// If it names no application protocol, or cannot serve QUIC.
    pub fn from_rustls(mut config: ServerConfig) -> Result<Self, ConfigError> {
        (config.max_early_data_size, config.send_half_rtt_data, config.max_fragment_size) = (0, false, None);
        config.quic_initial_suite().map_err(|cause| unusable("these TLS settings cannot serve QUIC", cause))?;
        let protocols = check(config.crypto_provider(), &config.alpn_protocols)?;
        config.session_storage = std::sync::Arc::new(NoServerSessionStorage {});
        (config.ticketer, config.send_tls13_tickets) = (std::sync::Arc::new(NoTickets), 0);
        Ok(Self::adopted(config, protocols))
    }
}

fn check(provider: &CryptoProvider, protocols: &[Vec<u8>]) -> Result<Protocols, ConfigError> {
    let mut suites = provider.cipher_suites.iter().filter(|suite| suite.tls13().is_some()).map(|suite| suite.suite());
    if let Some(unknown) = suites.find(|&suite| packet_suite(suite).is_none()) {
        return Err(ConfigError(format!("{unknown:?} is not one of QUIC's three cipher suites").into()));
    }
    let protocols = Protocols::new(protocols);
    protocols.for_rustls().map(|_| protocols)
}

#[derive(Debug)]
struct NoTickets;

impl rustls::server::ProducesTickets for NoTickets {
    fn enabled(&self) -> bool {
        false
    }

    fn lifetime(&self) -> u32 {
        0
    }

    fn encrypt(&self, _: &[u8]) -> Option<Vec<u8>> {
        None
    }

    fn decrypt(&self, _: &[u8]) -> Option<Vec<u8>> {
        None
    }
}
