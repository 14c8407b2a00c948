//! The same certificates and trust, for TLS over TCP between a client and a ferry.

use super::path_search::Screened;
use super::provider::tcp_provider;
use super::{ClientTls, ServerTls, unusable};
use crate::ConfigError;
use rustls::client::Resumption;
use rustls::version::TLS13;
use rustls::{ClientConfig, ServerConfig};
use std::sync::Arc;

const HTTP_1: &[u8] = b"http/1.1";

impl ClientTls {
    /// Settings that trust a ferry as they would its gateway.
    #[doc(hidden)]
    pub fn for_tcp(&self) -> Result<ClientConfig, ConfigError> {
        let mut config = match &self.verifier {
            Some(verifier) => ClientConfig::builder_with_provider(tcp_provider().into())
                .with_protocol_versions(&[&TLS13])
                .map_err(|cause| unusable("cannot set up TLS", cause))?
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(Screened(verifier.clone())))
                .with_no_client_auth(),
            None => ClientConfig::clone(&self.config),
        };
        (config.alpn_protocols, config.resumption) = (vec![HTTP_1.into()], Resumption::disabled());
        Ok(config)
    }
}

impl ServerTls {
    /// A ferry's settings. It asks for no client certificate, which is the gateway's business.
    #[doc(hidden)]
    pub fn for_tcp(&self) -> Result<ServerConfig, ConfigError> {
        let mut config = ServerConfig::builder_with_provider(tcp_provider().into())
            .with_protocol_versions(&[&TLS13])
            .map_err(|cause| unusable("cannot set up TLS", cause))?
            .with_no_client_auth()
            .with_cert_resolver(self.config.cert_resolver.clone());
        (config.alpn_protocols, config.send_tls13_tickets) = (vec![HTTP_1.into()], 0);
        Ok(config)
    }
}
