//! What is checked of a peer's certificates besides the one call that rustls makes of a verifier.

use super::messages::{BODY_LEN_MAX, HEADER_LEN};
use super::{der, path_search};
use crate::wire::Reader;
use crate::{Code, TransportError};
use rustls::compress::CertDecompressor;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{AlertDescription, Error, HandshakeType, RootCertStore};
use std::sync::Arc;
use webpki::{EndEntityCert, KeyUsage};

/// One side's settings for these checks.
pub(super) struct PeerChecks {
    /// A server's, which judges resumed sessions too.
    pub verifier: Option<Arc<dyn ClientCertVerifier>>,
    pub is_servers: bool,
    pub is_adopted: bool,
    /// The built-in verifier's. Another does not say which path it took.
    pub roots: Option<(Arc<RootCertStore>, KeyUsage)>,
    pub decompressors: Vec<&'static dyn CertDecompressor>,
    pub clock: Arc<dyn TimeProvider>,
}

impl PeerChecks {
    pub fn now(&self) -> UnixTime {
        self.clock.current_time().unwrap_or_else(UnixTime::now)
    }

    /// Refuses a Certificate message that would keep an adopted configuration's verifier busy, since that one cannot be
    /// [screened](super::screened). A malformed message is for rustls to refuse.
    pub fn screen(&self, message: &[u8]) -> Result<(), TransportError> {
        if !self.is_adopted {
            return Ok(());
        }
        let is_costly = |body: &[u8]| certificates_in(body).is_some_and(|chain| path_search::is_too_long(&chain));
        let is_refused = match (message[0].into(), &message[HEADER_LEN..]) {
            (HandshakeType::Certificate, body) => is_costly(body),
            (HandshakeType::CompressedCertificate, body) => self.decompress(body).is_some_and(|body| is_costly(&body)),
            _ => false,
        };
        if is_refused { Err(alert(AlertDescription::BadCertificate).because(path_search::TOO_LONG)) } else { Ok(()) }
    }

    /// RFC 8879 4.
    fn decompress(&self, body: &[u8]) -> Option<Vec<u8>> {
        let reader = &mut Reader::new(body);
        let algorithm = reader.u16()?.into();
        let decompressor = self.decompressors.iter().find(|it| it.algorithm() == algorithm)?;
        let mut plain = vec![0; u24(reader).filter(|&len| len <= BODY_LEN_MAX + 1)?];
        decompressor.decompress(u24_prefixed(reader)?, &mut plain).ok().map(|()| plain)
    }

    /// The ticket may be from a server with another verifier, or from before the certificate expired or was revoked.
    pub fn verify_resumed(&self, chain: &[CertificateDer<'_>]) -> Result<(), TransportError> {
        let Some(verifier) = &self.verifier else { return Ok(()) };
        let verdict = match chain.split_first() {
            None if verifier.offer_client_auth() && verifier.client_auth_mandatory() => {
                Err(Error::NoCertificatesPresented)
            }
            None => Ok(()),
            Some((leaf, rest)) => verifier.verify_client_cert(leaf, rest, self.now()).map(drop),
        };
        verdict.map_err(|cause| {
            let description = match &cause {
                Error::NoCertificatesPresented => AlertDescription::CertificateRequired,
                Error::InvalidCertificate(cause) => cause.clone().into(),
                _ => AlertDescription::HandshakeFailure,
            };
            alert(description).because(cause.to_string())
        })
    }

    /// Of a chain that has passed: the leaf, and the issuers that are known to lead from it to a root.
    pub fn verified_part(&self, chain: &[CertificateDer<'static>]) -> Arc<[CertificateDer<'static>]> {
        chain.iter().take(1).cloned().chain(self.issuers_on_path(chain).unwrap_or_default()).collect()
    }

    /// Empty unless the verifier is a server's own.
    pub fn offered_issuers(&self, chain: &[CertificateDer<'static>]) -> Vec<CertificateDer<'static>> {
        chain.get(1..).filter(|_| self.is_servers && self.roots.is_none()).unwrap_or_default().into()
    }

    fn issuers_on_path(&self, chain: &[CertificateDer<'_>]) -> Option<Vec<CertificateDer<'static>>> {
        let ((leaf, rest), (store, usage)) = (chain.split_first().filter(|it| !it.1.is_empty())?, self.roots.as_ref()?);
        let (leaf, algorithms) = (EndEntityCert::try_from(leaf).ok()?, super::provider::ALGORITHMS.all);
        let rest = path_search::without_repeats(rest);
        let path = leaf.verify_for_usage(algorithms, &store.roots, &rest, self.now(), *usage, None, None).ok()?;
        Some(path.intermediate_certificates().map(|issuer| issuer.der().into_owned()).collect())
    }

    /// A NewSessionTicket message whose lifetime ends before the first of the server's certificates does, or None if
    /// that leaves it none. Those that had expired when the handshake `began` did not matter to the verifier.
    pub fn shorten_ticket(&self, message: &[u8], chain: &[CertificateDer<'_>], began: UnixTime) -> Option<Vec<u8>> {
        let mut message = message.to_vec();
        let end = chain.iter().filter_map(|it| der::not_after(it)).filter(|&end| end >= began.as_secs()).min();
        if let (Some(end), Some(lifetime)) = (end, message[HEADER_LEN..].first_chunk_mut()) {
            // rustls reads the clock again, and the second may have changed by then.
            let left = end.saturating_sub(self.now().as_secs() + 1).min(u32::from_be_bytes(*lifetime).into());
            // 0 means "discard" (RFC 8446 4.6.1).
            *lifetime = u32::try_from(left).ok().filter(|&left| left > 0)?.to_be_bytes();
        }
        Some(message)
    }
}

fn alert(description: AlertDescription) -> Code {
    Code::from_tls_alert(description.into())
}

/// RFC 8446 4.4.2.
fn certificates_in(body: &[u8]) -> Option<Vec<CertificateDer<'_>>> {
    let reader = &mut Reader::new(body);
    let context_len = reader.u8()?;
    reader.bytes(context_len.into())?;
    let list = &mut Reader::new(u24_prefixed(reader)?);
    let entry = || {
        let (certificate, extensions_len) = (u24_prefixed(list)?, list.u16()?);
        list.bytes(extensions_len.into()).map(|_| certificate.into())
    };
    Some(std::iter::from_fn(entry).collect())
}

fn u24(reader: &mut Reader<'_>) -> Option<usize> {
    Some(usize::from(reader.u8()?) << 16 | usize::from(reader.u16()?))
}

fn u24_prefixed<'a>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
    let len = u24(reader)?;
    reader.bytes(len)
}
