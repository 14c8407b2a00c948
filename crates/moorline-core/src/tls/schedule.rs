//! HKDF for rustls's key schedule. It does no hashing for the keys and IVs of
//! [`NoKeys`](super::no_keys::NoKeys).

use crate::keys::kdf::{HASH_LEN_MAX, Hash, Kdf};
use rustls::crypto::hmac::Tag;
use rustls::crypto::tls13::{Hkdf, HkdfExpander, OkmBlock, OutputLengthError};
use std::sync::OnceLock;
use zeroize::Zeroizing;

/// Where the label is among the parts of an HkdfLabel, as rustls passes them.
const LABEL_PART: usize = 3;

/// Whether rustls is deriving a key for its own ciphers, or the secret of their next generation.
fn is_unused(info: &[&[u8]]) -> bool {
    matches!(info.get(LABEL_PART).copied(), Some(b"key" | b"iv" | b"quic key" | b"quic iv" | b"quic hp" | b"quic ku"))
}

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
        Box::new(Expander { hash: *self, secret: secret.clone(), keyed: OnceLock::new() })
    }

    fn hmac_sign(&self, key: &OkmBlock, message: &[u8]) -> Tag {
        Tag::new(sign(*self, &Kdf::new(*self, key.as_ref()), [message]).as_ref())
    }
}

struct Expander {
    hash: Hash,
    secret: OkmBlock,
    keyed: OnceLock<Kdf>,
}

impl HkdfExpander for Expander {
    /// Only exporters need more than one block, and a session offers none.
    fn expand_slice(&self, info: &[&[u8]], output: &mut [u8]) -> Result<(), OutputLengthError> {
        if !is_unused(info) {
            output.copy_from_slice(self.expand_block(info).as_ref().get(..output.len()).ok_or(OutputLengthError)?);
        }
        Ok(())
    }

    fn expand_block(&self, info: &[&[u8]]) -> OkmBlock {
        const FIRST_BLOCK: &[u8] = &[1];
        if is_unused(info) {
            return OkmBlock::new(&[0; HASH_LEN_MAX][..self.hash.len()]);
        }
        let keyed = self.keyed.get_or_init(|| Kdf::new(self.hash, self.secret.as_ref()));
        sign(self.hash, keyed, info.iter().copied().chain([FIRST_BLOCK]))
    }

    fn hash_len(&self) -> usize {
        self.hash.len()
    }
}
