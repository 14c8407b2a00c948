//! TLS in which neither end is authenticated, for a protocol that then proves who they are over the exporter.

use super::provider::ALGORITHMS;
use super::{ClientTls, Protocols, ServerTls, crypto_provider};
use crate::ConfigError;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme};
use std::sync::Arc;

/// An Ed25519 key of zeros, as PKCS #8 (RFC 8410 7). TLS needs a signature, and nothing relies on this one.
const KEY: [&[u8]; 2] = [b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20", &[0; 32]];

/// The settings of both ends, with no resumption.
pub(crate) fn anonymous(alpn: &str) -> Result<(ServerTls, ClientTls), ConfigError> {
    let (provider, protocols) = (Arc::new(crypto_provider()), Protocols::new([alpn]));
    let failed = |cause| super::unusable("cannot set up TLS", cause);
    let key = provider.key_provider.load_private_key(PrivateKeyDer::Pkcs8(KEY.concat().into())).map_err(failed)?;
    let certificate = SingleCertAndKey::from(CertifiedKey::new(vec![vec![0].into()], key));
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(failed)?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(certificate));
    (server.alpn_protocols, server.send_tls13_tickets) = (protocols.for_rustls()?, 0);
    server.session_storage = Arc::new(NoServerSessionStorage {});
    let mut client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(failed)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Anybody))
        .with_no_client_auth();
    (client.alpn_protocols, client.resumption) = (protocols.for_rustls()?, Resumption::disabled());
    Ok((ServerTls::adopted(server, protocols.clone()), ClientTls::adopted(client, protocols, false)))
}

#[derive(Debug)]
pub(super) struct Anybody;

impl ServerCertVerifier for Anybody {
    fn verify_server_cert(
        &self,
        _leaf: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _leaf: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
    }

    fn verify_tls13_signature(
        &self,
        _message: &[u8],
        _leaf: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        ALGORITHMS.supported_schemes()
    }
}
