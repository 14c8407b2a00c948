//! HKDF for rustls's key schedule.

use crate::keys::kdf::{HASH_LEN_MAX, Hash, Kdf};
use rustls::crypto::hmac::Tag;
use rustls::crypto::tls13::{Hkdf, HkdfExpander, OkmBlock, OutputLengthError};
use zeroize::Zeroizing;

fn sign<'a>(hash: Hash, key: &Kdf, parts: impl IntoIterator<Item = &'a [u8]>) -> OkmBlock {
    let mut block = Zeroizing::new([0; HASH_LEN_MAX]);
    key.sign(parts, &mut block[..hash.len()]);
    OkmBlock::new(&block[..hash.len()])
}

impl Hkdf for Hash {
    fn extract_from_zero_ikm(&self, salt: Option<&[u8]>) -> Box<dyn HkdfExpander> {
        self.extract_from_secret(salt, &[0; HASH_LEN_MAX][..self.len()])
    }

    fn extract_from_secret(&self, salt: Option<&[u8]>, secret: &[u8]) -> Box<dyn HkdfExpander> {
        // HMAC pads its key with zeros, so an empty salt is the RFC's default of zeros.
        self.expander_for_okm(&sign(*self, &Kdf::new(*self, salt.unwrap_or_default()), [secret]))
    }

    fn expander_for_okm(&self, secret: &OkmBlock) -> Box<dyn HkdfExpander> {
        Box::new(Expander { hash: *self, keyed: Kdf::new(*self, secret.as_ref()) })
    }

    fn hmac_sign(&self, key: &OkmBlock, message: &[u8]) -> Tag {
        Tag::new(sign(*self, &Kdf::new(*self, key.as_ref()), [message]).as_ref())
    }
}

struct Expander {
    hash: Hash,
    keyed: Kdf,
}

impl HkdfExpander for Expander {
    fn expand_slice(&self, info: &[&[u8]], output: &mut [u8]) -> Result<(), OutputLengthError> {
        self.keyed.expand(info, output).then_some(()).ok_or(OutputLengthError)
    }

    fn expand_block(&self, info: &[&[u8]]) -> OkmBlock {
        const FIRST_BLOCK: &[u8] = &[1];
        sign(self.hash, &self.keyed, info.iter().copied().chain([FIRST_BLOCK]))
    }

    fn hash_len(&self) -> usize {
        self.hash.len()
    }
}
