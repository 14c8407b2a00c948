//! HKDF (RFC 5869) with TLS 1.3's labels.

use aws_lc_rs::hmac;

/// The longest output of a [`Hash`].
pub(crate) const HASH_LEN_MAX: usize = 48;

#[derive(Clone, Copy)]
pub(crate) enum Hash {
    Sha256,
    Sha384,
}

impl Hash {
    pub(crate) const fn len(self) -> usize {
        match self {
            Self::Sha256 => 32,
            Self::Sha384 => 48,
        }
    }
}

/// A keyed HMAC, from which any number of values can be derived.
pub(crate) struct Kdf(hmac::Key);

impl Kdf {
    pub(crate) fn new(hash: Hash, key: &[u8]) -> Self {
        let algorithm = match hash {
            Hash::Sha256 => hmac::HMAC_SHA256,
            Hash::Sha384 => hmac::HMAC_SHA384,
        };
        Self(hmac::Key::new(algorithm, key))
    }

    /// Fills `output`, which is at most one hash long, with the HMAC of the joined parts.
    pub(crate) fn sign<'a>(&self, parts: impl IntoIterator<Item = &'a [u8]>, output: &mut [u8]) {
        let mut context = hmac::Context::with_key(&self.0);
        parts.into_iter().for_each(|part| context.update(part));
        output.copy_from_slice(&context.sign().as_ref()[..output.len()]);
    }

    /// HKDF-Expand-Label with an empty context (RFC 8446 7.1), for at most one hash of output.
    pub(crate) fn expand_label(&self, label: &[u8], output: &mut [u8]) {
        const PREFIX: &[u8] = b"tls13 ";
        const EMPTY_CONTEXT_AND_FIRST_BLOCK: &[u8] = &[0, 1];
        let lengths = [0, output.len() as u8, (PREFIX.len() + label.len()) as u8];
        self.sign([&lengths, PREFIX, label, EMPTY_CONTEXT_AND_FIRST_BLOCK], output);
    }
}
