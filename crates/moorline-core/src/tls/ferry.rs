//! The same certificates and trust, for TLS over TCP between a client and a ferry.

use super::provider::tcp_provider;
use super::{ClientTls, ServerTls, unusable};
use crate::ConfigError;
use rustls::client::Resumption;
use rustls::version::TLS13;
use rustls::{ClientConfig, ServerConfig};

const HTTP_1: &[u8] = b"http/1.1";
const NOT_SCREENED: &str = "a client with a tcp_port cannot use ClientTls::from_rustls, since a stranger on that port could \
                            keep its verifier busy; use ClientTls::with_verifier or ClientTls::trusting";

impl ClientTls {
    /// Settings that trust a ferry as they would its gateway.
    #[doc(hidden)]
    pub fn for_tcp(&self) -> Result<ClientConfig, ConfigError> {
        // Over TCP only the verifier sees the chain, and an adopted configuration does not give its verifier out.
        let verifier = self.verifier.clone().ok_or(ConfigError(NOT_SCREENED.into()))?;
        let mut config = ClientConfig::builder_with_provider(tcp_provider().into())
            .with_protocol_versions(&[&TLS13])
            .map_err(|cause| unusable("cannot set up TLS", cause))?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_no_client_auth();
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
