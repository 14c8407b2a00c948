//! HKDF (RFC 5869) with TLS 1.3's labels.
//!
//! A handshake derives about 50 values of one hash block each. At that size the calls into aws-lc
//! cost about as much as the hashing, so this uses the RustCrypto crates.

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256, Sha384};

/// The longest output of a [`enum@Hash`].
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

    pub(crate) fn digest(self, data: &[u8]) -> Vec<u8> {
        match self {
            Self::Sha256 => Sha256::digest(data).to_vec(),
            Self::Sha384 => Sha384::digest(data).to_vec(),
        }
    }
}

/// A keyed HMAC, from which any number of values can be derived.
pub(crate) enum Kdf {
    Sha256(Hmac<Sha256>),
    Sha384(Box<Hmac<Sha384>>),
}

impl Kdf {
    pub(crate) fn new(hash: Hash, key: &[u8]) -> Self {
        const ANY_LENGTH: &str = "HMAC takes a key of any length";
        match hash {
            Hash::Sha256 => Self::Sha256(Hmac::new_from_slice(key).expect(ANY_LENGTH)),
            Hash::Sha384 => Self::Sha384(Box::new(Hmac::new_from_slice(key).expect(ANY_LENGTH))),
        }
    }

    /// Fills `output`, which is at most one hash long, with the HMAC of the joined parts.
    pub(crate) fn sign<'a>(&self, parts: impl IntoIterator<Item = &'a [u8]>, output: &mut [u8]) {
        fn sign<'a>(mut mac: impl Mac, parts: impl IntoIterator<Item = &'a [u8]>, output: &mut [u8]) {
            parts.into_iter().for_each(|part| mac.update(part));
            output.copy_from_slice(&mac.finalize().as_bytes()[..output.len()]);
        }
        match self {
            Self::Sha256(mac) => sign(mac.clone(), parts, output),
            Self::Sha384(mac) => sign(Hmac::clone(mac), parts, output),
        }
    }

    /// HKDF-Expand of the joined parts of `info`. Returns false if `output` is over 255 hashes long.
    pub(crate) fn expand(&self, info: &[&[u8]], output: &mut [u8]) -> bool {
        let hash_len = if matches!(self, Self::Sha256(_)) { Hash::Sha256 } else { Hash::Sha384 }.len();
        if output.len() > usize::from(u8::MAX) * hash_len {
            return false;
        }
        let mut previous: &[u8] = &[];
        for (block, counter) in output.chunks_mut(hash_len).zip(1..=u8::MAX) {
            self.sign([previous].into_iter().chain(info.iter().copied()).chain([&[counter][..]]), block);
            previous = block;
        }
        true
    }

    /// HKDF-Expand-Label with an empty context (RFC 8446 7.1), for at most one hash of output.
    pub(crate) fn expand_label(&self, label: &[u8], output: &mut [u8]) {
        const PREFIX: &[u8] = b"tls13 ";
        const EMPTY_CONTEXT_AND_FIRST_BLOCK: &[u8] = &[0, 1];
        let lengths = [0, output.len() as u8, (PREFIX.len() + label.len()) as u8];
        self.sign([&lengths, PREFIX, label, EMPTY_CONTEXT_AND_FIRST_BLOCK], output);
    }
}
