//! Raw keys, and the key schedules that they expand to.

use super::kdf::Kdf;
use super::suite::Suite;
use crate::wire::TAG_LEN;
use aws_lc_rs::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey, quic};
use zeroize::Zeroize;

pub(super) const KEY_LEN_MAX: usize = 32;
pub(super) const SAMPLE_LEN: usize = 16;
const IV_LEN: usize = 12;

/// A header-protection key, padded with zeros.
pub(super) struct HeaderKey(pub(super) [u8; KEY_LEN_MAX]);

/// An AEAD key, padded with zeros, and its IV.
pub(crate) struct PacketKey {
    key: [u8; KEY_LEN_MAX],
    iv: [u8; IV_LEN],
}

impl Drop for HeaderKey {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl Drop for PacketKey {
    fn drop(&mut self) {
        self.key.zeroize();
    }
}

impl HeaderKey {
    pub(super) fn expand(&self, suite: Suite) -> HeaderCipher {
        let algorithm = match suite {
            Suite::Aes128 => &quic::AES_128,
            Suite::Aes256 => &quic::AES_256,
            Suite::ChaCha20 => &quic::CHACHA20,
        };
        let key = quic::HeaderProtectionKey::new(algorithm, &self.0[..suite.key_len()]);
        HeaderCipher(key.expect("the key has the suite's length"))
    }
}

impl PacketKey {
    pub(crate) fn derive(suite: Suite, secret: &Kdf) -> Self {
        let mut derived = Self { key: [0; KEY_LEN_MAX], iv: [0; IV_LEN] };
        secret.expand_label(b"quic key", &mut derived.key[..suite.key_len()]);
        secret.expand_label(b"quic iv", &mut derived.iv);
        derived
    }

    pub(crate) fn expand(&self, suite: Suite) -> PacketCipher {
        let algorithm = match suite {
            Suite::Aes128 => &aead::AES_128_GCM,
            Suite::Aes256 => &aead::AES_256_GCM,
            Suite::ChaCha20 => &aead::CHACHA20_POLY1305,
        };
        let key = UnboundKey::new(algorithm, &self.key[..suite.key_len()]).expect("the key has the suite's length");
        PacketCipher { key: LessSafeKey::new(key), iv: self.iv }
    }

    /// Reads its first and last byte.
    pub(super) fn touch(&self) -> u8 {
        self.key[0] ^ self.iv[IV_LEN - 1]
    }
}

pub(super) struct HeaderCipher(quic::HeaderProtectionKey);

impl HeaderCipher {
    pub(super) fn mask(&self, sample: &[u8; SAMPLE_LEN]) -> [u8; 5] {
        self.0.new_mask(sample).expect("every suite takes a sample of this length")
    }
}

pub(crate) struct PacketCipher {
    key: LessSafeKey,
    iv: [u8; IV_LEN],
}

impl PacketCipher {
    /// Encrypts `body` in place, but for its last [`TAG_LEN`] bytes, which receive the tag.
    pub(crate) fn seal(&self, number: u64, header: &[u8], body: &mut [u8]) {
        let (payload, tag_space) = body.split_at_mut(body.len() - TAG_LEN);
        let tag = self.key.seal_in_place_separate_tag(self.nonce(number), Aad::from(header), payload);
        tag_space.copy_from_slice(tag.expect("a packet is far below the cipher's size limit").as_ref());
    }

    /// Decrypts `body`, which ends with the tag, in place. False if it is not authentic.
    pub(crate) fn open(&self, number: u64, header: &[u8], body: &mut [u8]) -> bool {
        self.key.open_in_place(self.nonce(number), Aad::from(header), body).is_ok()
    }

    /// RFC 9001 5.3.
    fn nonce(&self, number: u64) -> Nonce {
        let mut nonce = self.iv;
        nonce[IV_LEN - 8..].iter_mut().zip(number.to_be_bytes()).for_each(|(byte, number)| *byte ^= number);
        Nonce::assume_unique_for_key(nonce)
    }
}
