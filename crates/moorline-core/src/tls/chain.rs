//! Finds the faults of a server's own chain that would have every client refuse it.
//!
//! Only clients know the roots. So a chain may hold spare or expired cross-signatures in any order, and damage to
//! the last issuer's own signature cannot be seen.

use crate::ConfigError;
use rustls::pki_types::{CertificateDer, UnixTime};
use std::time::Duration;
use x509_parser::certificate::X509Certificate;
use x509_parser::error::X509Error;
use x509_parser::time::ASN1Time;

/// Returns when the leaf or its issuer expires. Without `now`, dates are not checked.
pub(super) fn check(chain: &[CertificateDer<'_>], now: Option<UnixTime>) -> Result<UnixTime, ConfigError> {
    let chain = chain.iter().enumerate().map(parse).collect::<Result<Vec<_>, _>>()?;
    let issuers = (0..chain.len()).map(|index| issuer_of(&chain, index)).collect::<Result<Vec<_>, _>>()?;
    let mut expiry = u64::MAX;
    for index in [Some(0), issuers[0]].into_iter().flatten() {
        let (from, until) = (chain[index].validity().not_before, chain[index].validity().not_after);
        match now.map(|now| now.as_secs()) {
            Some(now) if now > seconds(until) => return Err(fault(index, &format!("expired on {until}"))),
            Some(now) if now < seconds(from) => return Err(fault(index, &format!("is not valid until {from}"))),
            _ => expiry = expiry.min(seconds(until)),
        }
    }
    Ok(UnixTime::since_unix_epoch(Duration::from_secs(expiry)))
}

fn parse<'a>((index, der): (usize, &'a CertificateDer<'_>)) -> Result<X509Certificate<'a>, ConfigError> {
    match x509_parser::parse_x509_certificate(der) {
        Ok(([], certificate)) => Ok(certificate),
        _ => Err(fault(index, "is damaged: it is not a valid X.509 certificate")),
    }
}

/// The longest-lived certificate that signed `chain[index]`. It is an error if the issuer is named but did not sign.
fn issuer_of(chain: &[X509Certificate<'_>], index: usize) -> Result<Option<usize>, ConfigError> {
    let certificate = &chain[index];
    let named = || (1..chain.len()).filter(|&other| chain[other].subject() == certificate.issuer());
    let has_signed = |&other: &usize| {
        // An algorithm that we cannot check is for clients to judge.
        certificate.verify_signature(Some(chain[other].public_key())) != Err(X509Error::SignatureVerificationError)
    };
    match (named().filter(has_signed).max_by_key(|&other| chain[other].validity().not_after), named().next()) {
        (None, Some(other)) if certificate.subject() != certificate.issuer() => {
            Err(fault(other, &format!("did not sign {}: one is damaged, or from another chain", name(index))))
        }
        (issuer, _) => Ok(issuer),
    }
}

fn seconds(time: ASN1Time) -> u64 {
    time.timestamp().try_into().unwrap_or(0)
}

fn name(index: usize) -> String {
    if index == 0 { "the certificate".into() } else { format!("certificate {} of the chain", index + 1) }
}

fn fault(index: usize, what: &str) -> ConfigError {
    ConfigError(format!("{} {what}", name(index)).into())
}
