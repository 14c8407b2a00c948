//! Certificates and private keys: reading them from PEM, and checking that they belong together.

use super::unusable;
use crate::ConfigError;
use rustls::crypto::CryptoProvider;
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
    pub(super) fn load(self, provider: &CryptoProvider) -> Result<Arc<CertifiedKey>, ConfigError> {
        let cause = match CertifiedKey::from_der(self.chain, self.key, provider) {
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
/// If there is none, or one is damaged.
pub fn certificates_from_pem(text: &[u8]) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
    let text = without_byte_order_marks(text);
    let chain = CertificateDer::pem_slice_iter(&text).collect::<Result<Vec<_>, _>>();
    let chain = chain.and_then(|chain| if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) });
    chain.map_err(|error| unusable("cannot read the certificate", explain(&text, &error)))
}

/// The first private key in the text, in PKCS#8, SEC1 or PKCS#1 form.
///
/// # Errors
/// If there is none, or it is damaged or encrypted.
pub fn private_key_from_pem(text: &[u8]) -> Result<PrivateKeyDer<'static>, ConfigError> {
    let text = without_byte_order_marks(text);
    if text.windows(b" ENCRYPTED ".len()).any(|word| word == b" ENCRYPTED " || word == b"4,ENCRYPTED") {
        return Err(unusable("cannot read the private key", "it is encrypted; decrypt it with `openssl pkey`"));
    }
    PrivateKeyDer::from_pem_slice(&text)
        .map_err(|error| unusable("cannot read the private key", explain(&text, &error)))
}

/// A chain that was joined from several files may have a mark before each certificate, and the
/// parser would skip those certificates in silence.
fn without_byte_order_marks(text: &[u8]) -> zeroize::Zeroizing<Vec<u8>> {
    let lines = text.split_inclusive(|byte| *byte == b'\n');
    lines.map(|line| line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line)).collect::<Vec<_>>().concat().into()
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
