//! Certificates and private keys: reading them from PEM, and checking that they belong together.

use super::path_search::without_repeats;
use super::unusable;
use crate::ConfigError;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use rustls::{Error, InconsistentKeys, RootCertStore};
use std::sync::Arc;

/// A certificate chain, leaf first, and the leaf's key.
pub(super) struct Credentials {
    pub(super) chain: Vec<CertificateDer<'static>>,
    pub(super) key: PrivateKeyDer<'static>,
}

impl Credentials {
    pub(super) fn load(self) -> Result<Arc<CertifiedKey>, ConfigError> {
        let cause = match CertifiedKey::from_der(without_repeats(&self.chain), self.key, &super::crypto_provider()) {
            Ok(loaded) => return Ok(Arc::new(loaded)),
            Err(Error::InconsistentKeys(InconsistentKeys::KeyMismatch)) => {
                "the private key does not match the certificate (the first one, if there is a chain)"
            }
            Err(Error::NoCertificatesPresented) => "the certificate chain is empty",
            Err(Error::InvalidCertificate(cause)) => {
                return Err(unusable("the certificate is not a valid X.509 v3 certificate", cause));
            }
            Err(_) => {
                "the private key is damaged, or is not RSA of 2048 bits or more, ECDSA on a NIST curve or Ed25519"
            }
        };
        Err(ConfigError(cause.into()))
    }
}

pub(super) fn root_store(roots: Vec<CertificateDer<'static>>) -> Result<Arc<RootCertStore>, ConfigError> {
    if roots.is_empty() {
        return Err(ConfigError("the list of trusted certificates is empty".into()));
    }
    let mut store = RootCertStore::empty();
    for (index, root) in roots.into_iter().enumerate() {
        store.add(root).map_err(|cause| unusable(&format!("trusted certificate {} is unusable", index + 1), cause))?;
    }
    Ok(Arc::new(store))
}

/// Every certificate in the text, in order.
///
/// # Errors
/// If there is none, or one is damaged or in a form that would be skipped, such as PKCS7, DER or UTF-16.
pub fn certificates_from_pem(text: &[u8]) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
    read_certificates(text, &[])
}

/// Systems' bundles have sections with OpenSSL's own trust settings, which may forbid the certificate.
pub(super) fn roots_from_pem(text: &[u8]) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
    read_certificates(text, &["TRUSTED CERTIFICATE"])
}

fn read_certificates(text: &[u8], may_skip: &[&str]) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
    const WHAT: &str = "cannot read the certificate";
    let text = normalized(text);
    let chain = CertificateDer::pem_slice_iter(&text).collect::<Result<Vec<_>, _>>();
    let chain = chain.and_then(|chain| if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) });
    let chain = chain.map_err(|error| unusable(WHAT, explain(&text, &error)))?;
    find_skipped(&text, may_skip).map_or(Ok(chain), |cause| Err(unusable(WHAT, cause)))
}

/// The parser takes all that it does not know for a comment. This says how a certificate has hidden there.
fn find_skipped(text: &[u8], may_skip: &[&str]) -> Option<String> {
    const NO_BEGIN: &str = "a PEM section has no BEGIN line, or that line is quoted or altered";
    const NOT_CERTIFICATES: [&str; 4] = [" KEY", " PARAMETERS", " REQUEST", " CRL"];
    // UTF-16 and DER always have zeros. Those at the end are padding, or a C string's.
    if text.iter().rev().skip_while(|&&byte| byte == 0).any(|&byte| byte == 0) {
        return Some("part of the file is UTF-16 or DER; save all of it as PEM in UTF-8".into());
    }
    let mut label = None;
    for line in text.split(|byte| b"\r\n".contains(byte)) {
        if let Some(rest) = line.strip_prefix(b"-----BEGIN ") {
            label = rest.split(|&byte| byte == b'-').next().map(String::from_utf8_lossy);
        } else if line.starts_with(b"-----END ") {
            if label.take().is_none() && line.starts_with(b"-----END CERTIFICATE-") {
                return Some(NO_BEGIN.into());
            }
        } else if !line.starts_with(b"#") && begins_der(line) {
            match label.as_deref() {
                None => return Some(NO_BEGIN.into()),
                Some("CERTIFICATE") => {}
                Some(it) if may_skip.contains(&it) || NOT_CERTIFICATES.iter().any(|end| it.ends_with(end)) => {}
                Some(it) => {
                    return Some(format!("one is saved as {it:?}; convert it with `openssl x509` or `openssl pkcs7`"));
                }
            }
        }
    }
    None
}

/// In base64, a DER sequence of over 127 bytes begins with "MI", and no word of a comment is that long.
fn begins_der(line: &[u8]) -> bool {
    let mut words = line.split(|byte| !byte.is_ascii_alphanumeric() && !b"+/".contains(byte));
    words.any(|word| word.starts_with(b"MI") && word.len() >= 48)
}

/// The first private key in the text, in PKCS#8, SEC1 or PKCS#1 form.
///
/// # Errors
/// If there is none, or it is damaged or encrypted.
pub fn private_key_from_pem(text: &[u8]) -> Result<PrivateKeyDer<'static>, ConfigError> {
    let text = normalized(text);
    if text.windows(b" ENCRYPTED ".len()).any(|word| word == b" ENCRYPTED " || word == b"4,ENCRYPTED") {
        return Err(unusable("cannot read the private key", "it is encrypted; decrypt it with `openssl pkey`"));
    }
    PrivateKeyDer::from_pem_slice(&text)
        .map_err(|error| unusable("cannot read the private key", explain(&text, &error)))
}

/// Puts each BEGIN at the start of a line, since the parser skips any other section in silence. Files that were
/// joined or pasted have them after a byte order mark, an indent, or the END of a file with no last newline.
fn normalized(text: &[u8]) -> zeroize::Zeroizing<Vec<u8>> {
    const BEGIN: &[u8] = b"-----BEGIN ";
    // With room for every added newline, so that no copy of a key is left behind.
    let mut lines = zeroize::Zeroizing::new(Vec::with_capacity(2 * text.len()));
    for line in text.split_inclusive(|byte| *byte == b'\n') {
        let mut line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii_start();
        if line.starts_with(b"-----END ")
            && let Some(begin) = line.windows(BEGIN.len()).position(|word| word == BEGIN)
        {
            lines.extend(line[..begin].iter().chain(b"\n"));
            line = &line[begin..];
        }
        lines.extend(line);
    }
    lines
}

/// Never quotes the text, which may be a key.
fn explain(text: &[u8], error: &pem::Error) -> &'static str {
    match error {
        pem::Error::NoItemsFound => match text {
            [] => "the file is empty",
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => "the file is UTF-16; save it as UTF-8",
            _ if PrivateKeyDer::from_pem_slice(text).is_ok() => "the file holds only a private key",
            _ if CertificateDer::from_pem_slice(text).is_ok() => "the file holds only certificates",
            _ => "the file has no PEM section (\"-----BEGIN ...\") of that kind",
        },
        pem::Error::MissingSectionEnd { .. } => "a PEM section has no END line; the file may be cut short",
        pem::Error::IllegalSectionStart { .. } => "a PEM section's BEGIN line is malformed",
        _ => "a PEM section is not valid base64",
    }
}
