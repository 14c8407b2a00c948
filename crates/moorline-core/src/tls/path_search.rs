//! Bounds the search for a certification path before a verifier begins it.
//!
//! A verifier tries every order of the issuers whose names fit, and checks no signature until it reaches a root. So
//! nine issuers that share a name take it seconds.

use rustls::pki_types::{CertificateDer, SubjectPublicKeyInfoDer};
use std::collections::BTreeSet;
use webpki::EndEntityCert;

/// An ordinary chain takes one for each issuer, and a few more with cross-signatures.
const STEPS_MAX: usize = 16;

pub(super) const TOO_LONG: &str = "the certificate chain's issuers can be ordered in too many ways, or are repeated";

/// Tools repeat whole bundles, and each repeated issuer doubles the paths.
pub(super) fn without_repeats<'a>(chain: &[CertificateDer<'a>]) -> Vec<CertificateDer<'a>> {
    let mut seen = BTreeSet::new();
    chain.iter().filter(|&certificate| seen.insert(&certificate[..])).cloned().collect()
}

/// Whether trying every path by the names alone takes too many steps. The leaf is first.
pub(super) fn is_too_long(chain: &[CertificateDer<'_>]) -> bool {
    // What cannot be parsed is on no path.
    let parsed: Vec<_> = chain.iter().filter_map(|der| EndEntityCert::try_from(der).ok()).collect();
    let Some((leaf, issuers)) = parsed.split_first() else { return false };
    let mut search = Search { issuers, path: Vec::new(), steps: 0 };
    search.go_on_from(leaf);
    search.steps > STEPS_MAX
}

struct Search<'a> {
    issuers: &'a [EndEntityCert<'a>],
    /// No path has one name with one key twice (RFC 4158 2.4.2).
    path: Vec<(&'a [u8], SubjectPublicKeyInfoDer<'static>)>,
    steps: usize,
}

impl Search<'_> {
    fn go_on_from(&mut self, certificate: &EndEntityCert<'_>) {
        for issuer in self.issuers.iter().filter(|issuer| issuer.subject() == certificate.issuer()) {
            let identity = (issuer.subject(), issuer.subject_public_key_info());
            if self.steps > STEPS_MAX {
                return;
            }
            if !self.path.contains(&identity) {
                self.steps += 1;
                self.path.push(identity);
                self.go_on_from(issuer);
                self.path.pop();
            }
        }
    }
}
