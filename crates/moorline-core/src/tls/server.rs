//! A server's TLS settings.

use super::chain::{self, Dated};
use super::identity::{Credentials, certificates_from_pem, private_key_from_pem, root_store};
use super::peer::PeerChecks;
use super::provider::{CIPHER_SUITES, provider};
use super::rehearsal::{Demand, KnownDemand};
use super::screened::Screened;
use super::tickets::{Asking, IssuingOnly, Tickets};
use super::{Protocols, rehearsal, unusable};
use crate::ConfigError;
use crate::keys::Keyring;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, DnsName, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{CipherSuite, DistinguishedName, KeyLog, RootCertStore, ServerConfig, quic};
use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use webpki::KeyUsage;

/// What the names of the roots may take of a CertificateRequest, which like any message has 64 KiB.
const HINTS_LEN_MAX: usize = 63 << 10;

/// A server's certificates and TLS settings. Clones share them.
#[derive(Clone)]
pub struct ServerTls {
    pub(super) config: Arc<ServerConfig>,
    pub(super) protocols: Protocols,
    /// Only the builder names this function, so a program that is only a client links none of rustls's server.
    pub(super) accept: fn(ServerConfig, Vec<u8>) -> Result<quic::Connection, rustls::Error>,
    /// What tickets are bound to. None if there is no resumption.
    ticket_policy: Option<Arc<[u8]>>,
    asking: Option<Asking>,
    pub(super) checks: Arc<PeerChecks>,
    pub(super) has_slow_verifier: bool,
    /// Only for a configuration whose verifier is hidden in it.
    demand: Option<Arc<KnownDemand>>,
    has_resolver: bool,
    expiry: Option<UnixTime>,
}

impl ServerTls {
    /// Starts from a certificate chain, leaf first, and the leaf's key.
    pub fn builder(chain: Vec<CertificateDer<'static>>, key: PrivateKeyDer<'static>) -> ServerTlsBuilder {
        ServerTlsBuilder {
            default: Credentials { chain, key },
            named: Vec::new(),
            resolver: None,
            clients: ClientCheck::None,
            protocols: Protocols::default(),
            resumption: None,
            key_log: None,
            cipher_suites: None,
            dated: Dated::All,
        }
    }

    /// Starts from the contents of PEM files. One file that has both may be passed twice.
    ///
    /// Put the leaf first. A server refuses its own chain if it is damaged, outside its dates, or has issuers but not the
    /// leaf's, though only clients can check the last signature. Keys are RSA of 2,048 bits or more, ECDSA or Ed25519,
    /// unencrypted, in PKCS#8, SEC1 or PKCS#1 form. By default `openssl req -x509` makes an authority's certificate, which
    /// clients accept only if they pin it (`CaUsedAsEndEntity`).
    ///
    /// # Errors
    /// If either cannot be read. The error says which, and why.
    pub fn from_pem(cert_pem: &[u8], key_pem: &[u8]) -> Result<ServerTlsBuilder, ConfigError> {
        Ok(Self::builder(certificates_from_pem(cert_pem)?, private_key_from_pem(key_pem)?))
    }

    /// The user's client verifier is opaque, so it is assumed to be slow and to ask for certificates.
    pub(super) fn adopted(config: ServerConfig, protocols: Protocols) -> Self {
        Self {
            checks: Arc::new(PeerChecks { is_adopted: true, ..checks(&config, None, None) }),
            config: Arc::new(config),
            protocols,
            accept,
            ticket_policy: None,
            asking: None,
            has_slow_verifier: true,
            demand: Some(Arc::default()),
            has_resolver: true,
            expiry: None,
        }
    }

    /// Whether handshakes call the application's resolver or verifier, and so run on the TLS pool.
    pub fn has_slow_hooks(&self) -> bool {
        self.has_resolver || self.has_slow_verifier
    }

    /// When the first certificate of any of its chains expires. None if a resolver chooses them.
    pub fn expiry(&self) -> Option<UnixTime> {
        self.expiry
    }

    /// Whether it would have let in a client that another server has. The application's verifier may block, so
    /// it judges a certificate in [`Self::slow_verdict`].
    pub(crate) fn would_admit(&self, peer: &super::PeerInfo) -> bool {
        let chain = peer.certificates.as_deref().unwrap_or_default();
        peer.alpn.as_deref().is_none_or(|agreed| self.config.alpn_protocols.iter().any(|it| it == agreed))
            && (self.has_slow_verifier && !chain.is_empty() || self.checks.verify_resumed(chain).is_ok())
            && !(chain.is_empty() && self.hidden_demand() == Some(Demand::Mandatory))
    }

    fn hidden_demand(&self) -> Option<Demand> {
        Some(self.demand.as_ref()?.of(&self.config, self.checks.now()))
    }

    /// The call that asks the application's verifier about a client's chain, if it must be asked. It may block, or panic.
    pub(crate) fn slow_verdict(
        &self,
        chain: impl FnOnce() -> Option<Vec<CertificateDer<'static>>>,
    ) -> Option<Box<dyn FnOnce() -> bool + Send>> {
        let chain = self.has_slow_verifier.then(chain)?.filter(|chain| !chain.is_empty())?;
        let (checks, config) = (self.checks.clone(), self.config.clone());
        match self.hidden_demand() {
            None => Some(Box::new(move || checks.verify_resumed(&chain).is_ok())),
            Some(Demand::Nothing) => None,
            Some(Demand::Optional | Demand::Mandatory) => Some(Box::new(move || rehearsal::admits(&config, &chain))),
        }
    }

    /// The same settings with further application protocols, which are the least preferred.
    pub(crate) fn with_protocols(mut self, names: impl Iterator<Item = &'static [u8]>) -> Self {
        for name in names {
            Arc::make_mut(&mut self.config).alpn_protocols.push(name.into());
            self.protocols = Protocols(self.protocols.0.iter().cloned().chain([name.into()]).collect());
        }
        self
    }

    pub(super) fn opening_no_tickets(&self) -> Self {
        let mut config = ServerConfig::clone(&self.config);
        config.ticketer = Arc::new(IssuingOnly(config.ticketer));
        Self { config: Arc::new(config), ..self.clone() }
    }

    /// The same settings, with session tickets that are good for a day on every server that has this
    /// keyring, until their secret is retired. An endpoint calls this itself.
    pub fn with_ticket_keys(&self, keyring: &Keyring) -> Self {
        let Some(policy) = &self.ticket_policy else { return self.clone() };
        let mut config = ServerConfig::clone(&self.config);
        let random = config.crypto_provider().secure_random;
        let mut tickets = Tickets::new(keyring, policy, config.time_provider.clone(), random);
        tickets.asking = self.asking.clone();
        config.ticketer = Arc::new(tickets);
        config.send_tls13_tickets = 1;
        // Each would hold the client's chain.
        let may_hold_chains = self.checks.verifier.is_some() || self.has_slow_verifier;
        config.max_tls13_tickets = if may_hold_chains { 0 } else { super::TICKETS_MAX.into() };
        Self { config: Arc::new(config), ..self.clone() }
    }
}

impl fmt::Debug for ServerTls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ServerTls").finish_non_exhaustive()
    }
}

fn accept(config: ServerConfig, parameters: Vec<u8>) -> Result<quic::Connection, rustls::Error> {
    quic::ServerConnection::new(config.into(), quic::Version::V1, parameters).map(Into::into)
}

fn checks(
    config: &ServerConfig,
    verifier: Option<Arc<dyn ClientCertVerifier>>,
    roots: Option<Arc<RootCertStore>>,
) -> PeerChecks {
    let (decompressors, clock) = (config.cert_decompressors.clone(), config.time_provider.clone());
    let roots = roots.map(|roots| (roots, KeyUsage::client_auth()));
    PeerChecks { verifier, is_servers: true, is_adopted: false, roots, decompressors, clock }
}

/// What tickets are bound to on a server that admits every client.
pub(super) const OPEN_POLICY: &[u8] = b"anyone";

enum ClientCheck {
    None,
    Roots(Vec<CertificateDer<'static>>),
    Custom(Arc<dyn ClientCertVerifier>),
}

#[derive(Default)]
struct LoadedCheck {
    verifier: Option<Arc<dyn ClientCertVerifier>>,
    roots: Option<Arc<RootCertStore>>,
    /// Bytes that differ between servers that admit different clients.
    policy: Vec<u8>,
}

impl ClientCheck {
    fn load(self, provider: &Arc<CryptoProvider>) -> Result<LoadedCheck, ConfigError> {
        match self {
            Self::None => Ok(LoadedCheck { policy: OPEN_POLICY.to_vec(), ..Default::default() }),
            Self::Roots(roots) => {
                let policy = b"roots".iter().chain(roots.iter().flat_map(|root| root.iter())).copied().collect();
                let roots = root_store(roots)?;
                let mut builder = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
                // With no names, a client may send any certificate (RFC 8446 4.4.2.3).
                if !hints_fit(&roots.subjects()) {
                    builder = builder.clear_root_hint_subjects();
                }
                let verifier = builder.build().map_err(|cause| unusable("cannot verify clients", cause))?;
                Ok(LoadedCheck { verifier: Some(verifier), roots: Some(roots), policy })
            }
            Self::Custom(verifier) => {
                let mut policy = [b"custom", &[u8::from(verifier.client_auth_mandatory())][..]].concat();
                // One that asks for no certificate need not have hints, and rustls's own panics.
                let hints = if verifier.offer_client_auth() { verifier.root_hint_subjects() } else { &[] };
                if !hints_fit(hints) {
                    return Err(unusable("cannot verify clients", "the verifier's root hints take more than 63 KiB"));
                }
                hints.iter().for_each(|name| policy.extend(name.as_ref()));
                Ok(LoadedCheck { verifier: Some(verifier), roots: None, policy })
            }
        }
    }
}

fn hints_fit(names: &[DistinguishedName]) -> bool {
    names.iter().map(|name| size_of::<u16>() + name.as_ref().len()).sum::<usize>() <= HINTS_LEN_MAX
}

/// Builds a [`ServerTls`].
#[must_use]
pub struct ServerTlsBuilder {
    default: Credentials,
    named: Vec<(String, Credentials)>,
    resolver: Option<Arc<dyn ResolvesServerCert>>,
    clients: ClientCheck,
    protocols: Protocols,
    resumption: Option<bool>,
    key_log: Option<Arc<dyn KeyLog>>,
    cipher_suites: Option<Vec<CipherSuite>>,
    dated: Dated,
}

impl ServerTlsBuilder {
    /// The application protocols to accept, most preferred first. The default is `moorline/1`.
    pub fn alpn(self, protocols: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        Self { protocols: Protocols::new(protocols), ..self }
    }

    /// A certificate for clients that ask for `name` (SNI), which may be a wildcard such as
    /// `*.example.com`. All other clients get the builder's first certificate.
    pub fn certificate_for(
        mut self,
        name: impl Into<String>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Self {
        self.named.push((name.into(), Credentials { chain, key }));
        self
    }

    /// Chooses the certificate of each handshake, in place of those given here. If it returns None,
    /// that handshake fails. It may block, since it runs on the TLS pool.
    pub fn resolver(self, resolver: Arc<dyn ResolvesServerCert>) -> Self {
        Self { resolver: Some(resolver), ..self }
    }

    /// Admits only clients with a certificate that one of `roots` vouches for.
    pub fn require_client_certificates(self, roots: Vec<CertificateDer<'static>>) -> Self {
        Self { clients: ClientCheck::Roots(roots), ..self }
    }

    /// Lets `verifier` judge clients' certificates. It may block, since it runs on the TLS pool.
    pub fn client_verifier(self, verifier: Arc<dyn ClientCertVerifier>) -> Self {
        Self { clients: ClientCheck::Custom(verifier), ..self }
    }

    /// Whether each client gets a ticket with which to resume. There is never 0-RTT data.
    ///
    /// By default it is on while clients are not asked for certificates. A resumed client's certificate is verified
    /// again. If it no longer passes, the handshake is a full one. A client whose chain is over 8 KiB gets no ticket.
    pub fn resumption(self, enabled: bool) -> Self {
        Self { resumption: Some(enabled), ..self }
    }

    /// Hands every session's secrets to `log`, so that a packet capture can be decrypted.
    pub fn key_log(self, log: Arc<dyn KeyLog>) -> Self {
        Self { key_log: Some(log), ..self }
    }

    /// The TLS 1.3 cipher suites to accept, most preferred first. They must include AES-128-GCM, which every QUIC
    /// endpoint needs for its Initial packets. By default all three are accepted, and the client's order decides.
    pub fn cipher_suites(self, suites: &[CipherSuite]) -> Self {
        Self { cipher_suites: Some(suites.to_vec()), ..self }
    }

    /// Serves certificates that have expired or are not valid yet, for clients that pin them and for tests.
    pub fn allow_invalid_dates(self) -> Self {
        Self { dated: Dated::None, ..self }
    }

    /// Only warns of a certificate that is outside its dates, unless it is the leaf or the leaf's issuer. It may be a
    /// cross-signature that most clients do without, so this is for a start, when there is no older chain to keep.
    /// It also only warns of a chain in which nothing has issued the leaf.
    pub fn allow_invalid_upper_dates(self) -> Self {
        Self { dated: self.dated.min(Dated::LeafAndIssuer), ..self }
    }

    /// Checks the settings and loads the keys.
    ///
    /// # Errors
    /// If a key does not match its certificate, a chain is damaged or outside its dates, or a setting is unusable.
    pub fn build(self) -> Result<ServerTls, ConfigError> {
        let suites = self.cipher_suites.as_deref().unwrap_or(&CIPHER_SUITES);
        let provider = Arc::new(provider(suites, true)?);
        if !suites.contains(&CipherSuite::TLS13_AES_128_GCM_SHA256) {
            return Err(ConfigError("a server's cipher suites must include TLS13_AES_128_GCM_SHA256".into()));
        }
        let (has_resolver, has_slow_verifier) =
            (self.resolver.is_some(), matches!(self.clients, ClientCheck::Custom(_)));
        let dated = if has_resolver { Dated::None } else { self.dated };
        let certificates = Certificates::load(self.default, self.named, dated)?;
        let expiry = (!has_resolver).then_some(certificates.expiry);
        let LoadedCheck { verifier, roots, policy } = self.clients.load(&provider)?;
        let verifier = verifier.map(|verifier| Arc::new(Screened(verifier)) as Arc<dyn ClientCertVerifier>);
        let asks = verifier.as_ref().is_some_and(|verifier| verifier.offer_client_auth());
        let ticket_policy = self.resumption.unwrap_or(!asks).then(|| policy.into());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(|cause| unusable("cannot set up TLS", cause))?
            .with_client_cert_verifier(verifier.clone().unwrap_or_else(WebPkiClientVerifier::no_client_auth))
            .with_cert_resolver(self.resolver.unwrap_or_else(|| Arc::new(certificates)));
        config.ignore_client_order = self.cipher_suites.is_some();
        config.alpn_protocols = self.protocols.for_rustls()?;
        config.key_log = self.key_log.unwrap_or(config.key_log);
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        let tls = ServerTls {
            checks: checks(&config, verifier.clone(), roots).into(),
            config: Arc::new(config),
            protocols: self.protocols,
            accept,
            ticket_policy,
            asking: verifier.map(|verifier| Asking {
                verifier,
                asked_at_first: asks,
                allows_tickets: self.resumption == Some(true),
            }),
            has_slow_verifier,
            demand: None,
            has_resolver,
            expiry,
        };
        Ok(tls.with_ticket_keys(&Keyring::random()))
    }
}

impl fmt::Debug for ServerTlsBuilder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ServerTlsBuilder").finish_non_exhaustive()
    }
}

#[derive(Debug)]
struct Certificates {
    default: Arc<CertifiedKey>,
    /// By lower-case name. A wildcard's starts at its dot.
    named: HashMap<String, Arc<CertifiedKey>>,
    expiry: UnixTime,
}

impl Certificates {
    fn load(default: Credentials, named: Vec<(String, Credentials)>, dated: Dated) -> Result<Self, ConfigError> {
        let default = default.load()?;
        let mut expiry = chain::check(&default.cert, dated)?;
        let load_named = |(name, credentials): (String, Credentials)| {
            let what = format!("the certificate for {name:?}");
            DnsName::try_from(name.strip_prefix("*.").unwrap_or(&name)).map_err(|cause| unusable(&what, cause))?;
            let loaded = credentials.load().map_err(|cause| unusable(&what, cause))?;
            expiry = expiry.min(chain::check(&loaded.cert, dated).map_err(|cause| unusable(&what, cause))?);
            Ok((name.trim_start_matches('*').trim_end_matches('.').to_ascii_lowercase(), loaded))
        };
        let named = named.into_iter().map(load_named).collect::<Result<_, ConfigError>>()?;
        Ok(Self { default, named, expiry })
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let find = |name: &str| self.named.get(name).or_else(|| self.named.get(&name[name.find('.')?..]));
        Some(hello.server_name().and_then(find).unwrap_or(&self.default).clone())
    }
}
