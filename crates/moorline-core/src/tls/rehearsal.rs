//! Asking the client verifier within a rustls configuration, which only a handshake can reach.
//!
//! So one is played in memory, up to the client's Certificate. rustls judges that before it asks for any proof of the key.
//! None of the configuration's other hooks is called.

use super::anonymous::Anybody;
use super::path_search;
use bytes::BufMut;
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::quic::{ClientConnection, ServerConnection, Space, Version};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{ClientConfig, Error, HandshakeType, NoKeyLog, ServerConfig, SignatureAlgorithm, SignatureScheme};
use std::net::{IpAddr, Ipv4Addr};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, PoisonError};

/// What a verifier wants of clients. It says so without judging a certificate, and so without blocking.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Demand {
    Nothing,
    Optional,
    Mandatory,
}

/// The last answer, and the second in which it was given. A verifier may change its mind.
#[derive(Default)]
pub(super) struct KnownDemand(Mutex<Option<(UnixTime, Demand)>>);

impl KnownDemand {
    pub fn of(&self, config: &ServerConfig, now: UnixTime) -> Demand {
        let ask = || match begin(config) {
            Some((_, false)) => Demand::Nothing,
            _ if admits(config, &[]) => Demand::Optional,
            _ => Demand::Mandatory,
        };
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        known.take_if(|(at, _)| *at != now);
        known.get_or_insert_with(|| (now, catch_unwind(AssertUnwindSafe(ask)).unwrap_or(Demand::Mandatory))).1
    }
}

/// Whether a client with that chain, which may be empty, would get past the verifier.
pub(super) fn admits(config: &ServerConfig, chain: &[CertificateDer<'_>]) -> bool {
    begin(config).is_some_and(|(mut server, asks)| {
        !asks
            || !path_search::is_too_long(chain)
                && server.read_hs_in_space(&certificate_message(chain), Space::Handshake).is_ok()
    })
}

/// A server that has sent its flight, and whether that asks for a certificate.
fn begin(config: &ServerConfig) -> Option<(ServerConnection, bool)> {
    // A verifier takes either certificates or raw keys, and refuses a hello that offers the other.
    [false, true].into_iter().find_map(|has_raw_key| begin_with(config, has_raw_key).ok())
}

fn begin_with(config: &ServerConfig, has_raw_key: bool) -> Result<(ServerConnection, bool), Error> {
    let (mut config, prop) = (config.clone(), Arc::new(Prop { has_raw_key }));
    let mut client = ClientConfig::builder_with_details(config.crypto_provider().clone(), config.time_provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Anybody))
        .with_client_cert_resolver(prop.clone());
    (client.alpn_protocols, client.resumption) = (config.alpn_protocols.clone(), Resumption::disabled());
    (config.cert_resolver, config.key_log, config.cert_compressors) = (prop, Arc::new(NoKeyLog), Vec::new());
    let (mut hello, mut flight, name) = (Vec::new(), Vec::new(), IpAddr::from(Ipv4Addr::LOCALHOST).into());
    ClientConnection::new(client.into(), Version::V1, name, Vec::new())?.write_hs(&mut hello);
    let mut server = ServerConnection::new(config.into(), Version::V1, Vec::new())?;
    server.read_hs_in_space(&hello, Space::Initial)?;
    while server.write_hs(&mut flight).is_some() {}
    let has = |wanted| types_in(&flight).any(|it| it == wanted);
    if !has(HandshakeType::Finished) {
        return Err(Error::HandshakeNotComplete);
    }
    Ok((server, has(HandshakeType::CertificateRequest)))
}

fn types_in(mut flight: &[u8]) -> impl Iterator<Item = HandshakeType> {
    std::iter::from_fn(move || {
        let (&[kind, high, middle, low], rest) = flight.split_first_chunk()?;
        flight = rest.get(u32::from_be_bytes([0, high, middle, low]) as usize..)?;
        Some(kind.into())
    })
}

/// RFC 8446 4.4.2, with no context and no extensions.
fn certificate_message(chain: &[CertificateDer<'_>]) -> Vec<u8> {
    let list_len: u64 = chain.iter().map(|it| 3 + it.len() as u64 + 2).sum();
    let mut message = vec![HandshakeType::Certificate.into()];
    message.put_uint(1 + 3 + list_len, 3);
    message.put_u8(0);
    message.put_uint(list_len, 3);
    for certificate in chain {
        message.put_uint(certificate.len() as u64, 3);
        message.put_slice(certificate);
        message.put_u16(0);
    }
    message
}

/// Stands in for both ends' credentials. Nobody reads what it signs.
#[derive(Clone, Copy, Debug)]
struct Prop {
    has_raw_key: bool,
}

impl ResolvesClientCert for Prop {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        None
    }

    fn only_raw_public_keys(&self) -> bool {
        self.has_raw_key
    }

    fn has_certs(&self) -> bool {
        false
    }
}

impl ResolvesServerCert for Prop {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(Arc::new(CertifiedKey::new(vec![vec![0].into()], Arc::new(*self))))
    }
}

impl SigningKey for Prop {
    fn choose_scheme(&self, _: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        Some(Box::new(*self))
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for Prop {
    fn sign(&self, _: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(vec![0])
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}
