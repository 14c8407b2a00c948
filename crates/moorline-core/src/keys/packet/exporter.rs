//! Keying material for the application (RFC 8446 7.5).

use super::kdf::{HASH_LEN_MAX, Kdf};
use super::suite::{Suite, TrafficSecret};
use std::fmt;
use zeroize::Zeroizing;

const LABEL_PREFIX: &[u8] = b"tls13 ";

/// Derives secrets that only the two ends of one connection share. It is the same before and after a key update.
#[derive(Clone)]
pub struct Exporter {
    pub(super) suite: Suite,
    pub(super) secret: TrafficSecret,
}

/// The label has over 249 bytes, or the output is over 255 hashes long: 8,160 bytes always work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the exporter's label or output is too long")]
pub struct ExportError;

impl Exporter {
    /// Fills `output` with the keying material of this label and context, which also depends on its length.
    pub fn export(&self, output: &mut [u8], label: &[u8], context: &[u8]) -> Result<(), ExportError> {
        let hash = self.suite.hash();
        let mut secret = Zeroizing::new([0; HASH_LEN_MAX]);
        let secret = &mut secret[..hash.len()];
        expand_label(&self.secret.kdf(self.suite), label, &hash.digest(&[]), secret)?;
        expand_label(&Kdf::new(hash, secret), b"exporter", &hash.digest(context), output)
    }
}

/// RFC 8446 7.1.
fn expand_label(secret: &Kdf, label: &[u8], context_hash: &[u8], output: &mut [u8]) -> Result<(), ExportError> {
    let output_len = u16::try_from(output.len()).map_err(|_| ExportError)?.to_be_bytes();
    let label_len = u8::try_from(LABEL_PREFIX.len() + label.len()).map_err(|_| ExportError)?;
    let info = [&output_len, &[label_len][..], LABEL_PREFIX, label, &[context_hash.len() as u8], context_hash];
    secret.expand(&info, output).then_some(()).ok_or(ExportError)
}

impl fmt::Debug for Exporter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Exporter").finish_non_exhaustive()
    }
}
