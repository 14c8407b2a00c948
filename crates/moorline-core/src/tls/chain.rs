//! Finds the faults of a server's own chain that would have its clients refuse it.
//!
//! Only clients know the roots. So a chain may hold cross-signatures in any order, any of them may be the one that a
//! client needs, and damage to the last issuer's own signature cannot be seen.

use super::der::{self, seconds};
use super::messages::BODY_LEN_MAX;
use super::path_search;
use super::provider::ALGORITHMS;
use crate::ConfigError;
use rustls::pki_types::{CertificateDer, UnixTime};
use std::time::Duration;
use x509_parser::certificate::X509Certificate;

/// Which certificates must be within their dates.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Dated {
    None,
    LeafAndIssuer,
    All,
}

/// Returns when the first certificate expires.
pub(super) fn check(ders: &[CertificateDer<'_>], dated: Dated) -> Result<UnixTime, ConfigError> {
    // The Certificate message frames each with 5 bytes, and all with 4.
    if 4 + ders.iter().map(|der| der.len() + 5).sum::<usize>() > BODY_LEN_MAX {
        return Err(ConfigError("the certificate chain is longer than the 64 KiB that clients take".into()));
    }
    let chain = ders.iter().enumerate().map(parse).collect::<Result<Vec<_>, _>>()?;
    if path_search::is_too_long(ders) {
        return Err(ConfigError(path_search::TOO_LONG.into()));
    }
    let issuers = (0..chain.len()).map(|index| issuers_of(&chain, ders, index)).collect::<Result<Vec<_>, _>>()?;
    let now = UnixTime::now().as_secs();
    let require_one_in_date = |choices: &[usize]| {
        let faults: Option<Vec<_>> = choices.iter().map(|&index| date_fault(&chain, index, now)).collect();
        faults.and_then(|faults| faults.into_iter().next()).map_or(Ok(()), Err)
    };
    if dated >= Dated::LeafAndIssuer {
        require_one_in_date(&[0])?;
        require_one_in_date(&issuers[0])?;
    }
    // Some clients may do without, so a start, which has no older chain to keep, goes on.
    let object = |fault| match dated {
        Dated::All => Err(fault),
        Dated::LeafAndIssuer => {
            tracing::warn!("{fault}: clients that need it cannot connect");
            Ok(())
        }
        Dated::None => Ok(()),
    };
    if chain.len() > 1 && issuers[0].is_empty() && chain[0].subject() != chain[0].issuer() {
        object(fault(0, "has no issuer in its chain"))?;
    }
    let mut expiry = u64::MAX;
    for index in 0..chain.len() {
        let renewals = renewals_of(&chain, index);
        require_one_in_date(&renewals).or_else(object)?;
        expiry = expiry.min(renewals.iter().map(|&it| seconds(chain[it].validity().not_after)).fold(0, u64::max));
    }
    Ok(UnixTime::since_unix_epoch(Duration::from_secs(expiry)))
}

fn parse<'a>((index, der): (usize, &'a CertificateDer<'_>)) -> Result<X509Certificate<'a>, ConfigError> {
    match x509_parser::parse_x509_certificate(der) {
        Ok(([], certificate)) => Ok(certificate),
        _ => Err(fault(index, "is damaged: it is not a valid X.509 certificate")),
    }
}

fn date_fault(chain: &[X509Certificate<'_>], index: usize, now: u64) -> Option<ConfigError> {
    let (from, until) = (chain[index].validity().not_before, chain[index].validity().not_after);
    match now {
        _ if now > seconds(until) => Some(fault(index, &format!("expired on {until}"))),
        _ if now < seconds(from) => Some(fault(index, &format!("is not valid until {from}"))),
        _ => None,
    }
}

/// The certificates that serve every client as `chain[index]` does, itself included.
fn renewals_of(chain: &[X509Certificate<'_>], index: usize) -> Vec<usize> {
    let role = |at: usize| (at == 0, chain[at].subject(), chain[at].public_key().raw, chain[at].issuer());
    (0..chain.len()).filter(|&other| role(other) == role(index)).collect()
}

/// The certificates that signed `chain[index]`. It is an error if the issuer is named but did not sign.
fn issuers_of(
    chain: &[X509Certificate<'_>],
    ders: &[CertificateDer<'_>],
    index: usize,
) -> Result<Vec<usize>, ConfigError> {
    let certificate = &chain[index];
    let named = || (1..chain.len()).filter(|&other| chain[other].subject() == certificate.issuer());
    let issuers: Vec<_> = named().filter(|&other| may_have_signed(&chain[other], certificate, &ders[index])).collect();
    match named().next() {
        Some(other) if issuers.is_empty() && certificate.subject() != certificate.issuer() => {
            Err(fault(other, &format!("did not sign {}: one is damaged, or from another chain", name(index))))
        }
        _ => Ok(issuers),
    }
}

/// By the algorithms that our own clients have. Any other is for clients to judge.
fn may_have_signed(issuer: &X509Certificate<'_>, certificate: &X509Certificate<'_>, encoded: &[u8]) -> bool {
    let (key, signature) = (issuer.public_key(), &certificate.signature_value.data);
    let (key_kind, signature_kind) = (der::fields(key.raw).next(), der::fields(encoded).nth(1));
    let for_key = || ALGORITHMS.all.iter().filter(|it| Some(&*it.public_key_alg_id()) == key_kind);
    let is_known = ALGORITHMS.all.iter().any(|it| Some(&*it.signature_alg_id()) == signature_kind);
    let signed = certificate.tbs_certificate.as_ref();
    !is_known
        || for_key().next().is_none()
        || for_key()
            .filter(|it| Some(&*it.signature_alg_id()) == signature_kind)
            .any(|it| it.verify_signature(&key.subject_public_key.data, signed, signature).is_ok())
}

fn name(index: usize) -> String {
    if index == 0 { "the certificate".into() } else { format!("certificate {} of the chain", index + 1) }
}

fn fault(index: usize, what: &str) -> ConfigError {
    ConfigError(format!("{} {what}", name(index)).into())
}
