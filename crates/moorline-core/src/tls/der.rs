//! Single fields of a certificate (RFC 5280 4.1), for which a client should not link a whole parser.

use x509_parser::asn1_rs::{Any, Class, FromDer};
use x509_parser::time::ASN1Time;

/// The contents of each field of a SEQUENCE.
pub(super) fn fields(sequence: &[u8]) -> impl Iterator<Item = &[u8]> {
    elements(Any::from_der(sequence).map_or(&[], |(_, any)| any.data)).map(|field| field.data)
}

fn elements(mut bytes: &[u8]) -> impl Iterator<Item = Any<'_>> {
    std::iter::from_fn(move || {
        let element;
        (bytes, element) = Any::from_der(bytes).ok()?;
        Some(element)
    })
}

/// In Unix seconds.
pub(super) fn not_after(certificate: &[u8]) -> Option<u64> {
    // The version is optional, and tagged. The serial number, the algorithm and the issuer follow it.
    let validity = elements(fields(certificate).next()?).filter(|field| field.class() == Class::Universal).nth(3)?;
    let (after_not_before, _) = Any::from_der(validity.data).ok()?;
    ASN1Time::from_der(after_not_before).ok().map(|(_, time)| seconds(time))
}

pub(super) fn seconds(time: ASN1Time) -> u64 {
    time.timestamp().try_into().unwrap_or(0)
}
