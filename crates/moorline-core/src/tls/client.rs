//! A client's TLS settings.

use super::identity::{Credentials, root_store, roots_from_pem};
use super::peer::PeerChecks;
use super::provider::{CIPHER_SUITES, provider};
use super::screened::Screened;
use super::vetted_tickets::VettedTickets;
use super::{Protocols, unusable};
use crate::ConfigError;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, TicketRequest, WebPkiServerVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CertificateError, CipherSuite, ClientConfig, DigitallySignedStruct, Error, KeyLog, PeerIncompatible, RootCertStore,
    SignatureScheme,
};
use std::fmt;
use std::sync::Arc;
use webpki::KeyUsage;

/// Whom a client trusts, and its other TLS settings. Clones share them, and the session tickets.
#[derive(Clone)]
pub struct ClientTls {
    pub(super) config: Arc<ClientConfig>,
    pub(super) protocols: Protocols,
    pub(super) checks: Arc<PeerChecks>,
    /// `None` in an adopted configuration, which does not give its own out.
    pub(super) verifier: Option<Arc<dyn ServerCertVerifier>>,
    resumes: bool,
    has_slow_hooks: bool,
    /// Whether its session store is the application's.
    pub(super) has_slow_store: bool,
    pub(super) vetted_tickets: Option<Arc<VettedTickets>>,
}

impl ClientTls {
    /// Trusts servers that have a certificate for the dialled name, which one of `roots` vouches for.
    pub fn trusting(roots: Vec<CertificateDer<'static>>) -> ClientTlsBuilder {
        ClientTlsBuilder::new(Trust::Roots(roots))
    }

    /// As [`trusting`](Self::trusting), with the contents of a PEM file.
    ///
    /// # Errors
    /// If it holds no certificate, or a damaged one.
    pub fn trusting_pem(pem: &[u8]) -> Result<ClientTlsBuilder, ConfigError> {
        roots_from_pem(pem).map(Self::trusting)
    }

    /// Trusts only a server that has the key of exactly this certificate, whatever its names and dates.
    pub fn pinned(certificate: CertificateDer<'static>) -> ClientTlsBuilder {
        ClientTlsBuilder::new(Trust::Pinned(certificate))
    }

    /// Lets `verifier` judge servers. It may block, since it runs on the TLS pool.
    ///
    /// Before a session is resumed, it judges that session's chain again, with no OCSP response. If that no longer
    /// passes, the handshake is a full one.
    pub fn with_verifier(verifier: Arc<dyn ServerCertVerifier>) -> ClientTlsBuilder {
        ClientTlsBuilder::new(Trust::Custom(verifier))
    }

    pub(super) fn adopted(config: ClientConfig, protocols: Protocols, resumes: bool) -> Self {
        let checks = Arc::new(PeerChecks { is_adopted: true, ..checks(&config, None) });
        Self {
            config: Arc::new(config),
            protocols,
            checks,
            verifier: None,
            resumes,
            has_slow_hooks: true,
            has_slow_store: resumes,
            vetted_tickets: None,
        }
    }

    /// The same settings, asking a server for `count` tickets (RFC 9149), unless the application has chosen a number.
    pub(crate) fn asking_for_tickets(&self, count: u8) -> Self {
        let mut tls = self.clone();
        if self.resumes && count > 1 {
            let request = TicketRequest { new_session_count: count, resumption_count: count };
            Arc::make_mut(&mut tls.config).send_ticket_request.get_or_insert(request);
        }
        tls
    }

    /// Whether it takes session tickets, for which a session must be kept a little past its handshake.
    pub fn resumes(&self) -> bool {
        self.resumes
    }

    /// Whether handshakes call the application's verifier, and so run on the TLS pool.
    pub fn has_slow_hooks(&self) -> bool {
        self.has_slow_hooks
    }
}

impl fmt::Debug for ClientTls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ClientTls").finish_non_exhaustive()
    }
}

fn checks(config: &ClientConfig, roots: Option<Arc<RootCertStore>>) -> PeerChecks {
    let (decompressors, clock) = (config.cert_decompressors.clone(), config.time_provider.clone());
    let roots = roots.map(|roots| (roots, KeyUsage::server_auth()));
    PeerChecks { verifier: None, is_servers: false, is_adopted: false, roots, decompressors, clock }
}

enum Trust {
    Roots(Vec<CertificateDer<'static>>),
    Pinned(CertificateDer<'static>),
    Custom(Arc<dyn ServerCertVerifier>),
}

/// Builds a [`ClientTls`].
#[must_use]
pub struct ClientTlsBuilder {
    trust: Trust,
    /// Loaded where it is given, so that a client without a certificate links no code to sign.
    certificate: Option<Result<Arc<CertifiedKey>, ConfigError>>,
    protocols: Protocols,
    resumption: bool,
    post_quantum: bool,
    key_log: Option<Arc<dyn KeyLog>>,
    cipher_suites: Vec<CipherSuite>,
}

impl ClientTlsBuilder {
    fn new(trust: Trust) -> Self {
        Self {
            trust,
            certificate: None,
            protocols: Protocols::default(),
            resumption: true,
            post_quantum: true,
            key_log: None,
            cipher_suites: CIPHER_SUITES.to_vec(),
        }
    }

    /// The application protocols to offer. The default is `moorline/1`.
    pub fn alpn(self, protocols: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        Self { protocols: Protocols::new(protocols), ..self }
    }

    /// The chain, leaf first, and the key to present to a server that asks for them.
    pub fn client_certificate(self, chain: Vec<CertificateDer<'static>>, key: PrivateKeyDer<'static>) -> Self {
        Self { certificate: Some(Credentials { chain, key }.load()), ..self }
    }

    /// Whether to keep servers' tickets in memory and resume with them. On by default.
    /// No session is resumed once a certificate of its server's chain has expired.
    pub fn resumption(self, enabled: bool) -> Self {
        Self { resumption: enabled, ..self }
    }

    /// Whether to offer X25519MLKEM768 ahead of X25519. On by default. It adds a packet each way.
    pub fn post_quantum(self, enabled: bool) -> Self {
        Self { post_quantum: enabled, ..self }
    }

    /// The TLS 1.3 cipher suites to offer, most preferred first. The default is AES-128-GCM,
    /// AES-256-GCM, ChaCha20-Poly1305. rustls cannot do without AES-128-GCM, so if that is not
    /// listed it is offered last.
    pub fn cipher_suites(self, suites: &[CipherSuite]) -> Self {
        let unlisted = Some(CipherSuite::TLS13_AES_128_GCM_SHA256).filter(|required| !suites.contains(required));
        Self { cipher_suites: suites.iter().copied().chain(unlisted).collect(), ..self }
    }

    /// Hands every session's secrets to `log`, so that a packet capture can be decrypted.
    pub fn key_log(self, log: Arc<dyn KeyLog>) -> Self {
        Self { key_log: Some(log), ..self }
    }

    /// Checks the settings and loads the certificates.
    ///
    /// # Errors
    /// If a certificate, a key or a setting is unusable.
    pub fn build(self) -> Result<ClientTls, ConfigError> {
        let provider = Arc::new(provider(&self.cipher_suites, self.post_quantum)?);
        let has_slow_hooks = matches!(self.trust, Trust::Custom(_));
        let builder = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(|cause| unusable("cannot set up TLS", cause))?;
        let mut store = None;
        let verifier: Arc<dyn ServerCertVerifier> = match self.trust {
            Trust::Roots(roots) => {
                WebPkiServerVerifier::builder_with_provider(store.insert(root_store(roots)?).clone(), provider.clone())
                    .build()
                    .map_err(|cause| unusable("cannot set up TLS", cause))?
            }
            Trust::Pinned(certificate) => {
                let pin = Pin { certificate, algorithms: provider.signature_verification_algorithms };
                Arc::new(pin)
            }
            Trust::Custom(custom) => custom,
        };
        let verifier: Arc<dyn ServerCertVerifier> = Arc::new(Screened(verifier));
        let vetted_tickets = (has_slow_hooks && self.resumption).then(|| VettedTickets::new(verifier.clone()));
        let builder = builder.dangerous().with_custom_certificate_verifier(verifier.clone());
        let mut config = match self.certificate {
            Some(own) => builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(own?))),
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = self.protocols.for_rustls()?;
        config.key_log = self.key_log.unwrap_or(config.key_log);
        if !self.resumption {
            config.resumption = Resumption::disabled();
        }
        let (checks, protocols, resumes) = (checks(&config, store).into(), self.protocols, self.resumption);
        Ok(ClientTls {
            config: Arc::new(config),
            protocols,
            checks,
            verifier: Some(verifier),
            resumes,
            has_slow_hooks,
            has_slow_store: false,
            vetted_tickets,
        })
    }
}

impl fmt::Debug for ClientTlsBuilder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ClientTlsBuilder").finish_non_exhaustive()
    }
}

#[derive(Debug)]
struct Pin {
    certificate: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Pin {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let is_pinned = *leaf == self.certificate;
        is_pinned.then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _leaf: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls13RequiredForQuic.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, leaf, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
