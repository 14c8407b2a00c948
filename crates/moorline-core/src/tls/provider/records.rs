//! Cipher suites that protect TLS records (RFC 8446 5.2), for a ferry's tunnels. rustls's own come only with its features.

use super::tls_suite;
use ring::aead::{self, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter, Nonce,
    OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm, UnsupportedOperationError,
    make_tls13_aad,
};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, SupportedCipherSuite, Tls13CipherSuite};

/// RFC 8446 5.5. rustls updates the key by then.
const RECORDS_PER_KEY: u64 = 1 << 24;

static CIPHERS: [Cipher; 3] =
    [Cipher(&aead::AES_128_GCM), Cipher(&aead::AES_256_GCM), Cipher(&aead::CHACHA20_POLY1305)];
static SUITES: [Tls13CipherSuite; 3] = [suite(0), suite(1), suite(2)];

const fn suite(index: usize) -> Tls13CipherSuite {
    let hashing = tls_suite(index);
    let common = CipherSuiteCommon { confidentiality_limit: RECORDS_PER_KEY, ..hashing.common };
    Tls13CipherSuite { common, aead_alg: &CIPHERS[index], ..hashing }
}

pub(super) fn suites() -> Vec<SupportedCipherSuite> {
    SUITES.iter().map(SupportedCipherSuite::Tls13).collect()
}

/// It has no post-quantum exchange, since all that it carries is QUIC's ciphertext.
pub(in crate::tls) fn tcp_provider() -> CryptoProvider {
    let mut provider = super::without_key_loader();
    provider.cipher_suites = suites();
    provider.kx_groups = vec![&super::Ecdh::X25519, &super::Ecdh::P256];
    provider
}

struct Cipher(&'static aead::Algorithm);

impl Cipher {
    fn keyed(&self, key: &AeadKey, iv: Iv) -> Box<Keyed> {
        Box::new(Keyed(LessSafeKey::new(UnboundKey::new(self.0, key.as_ref()).expect("it has `key_len` bytes")), iv))
    }
}

impl Tls13AeadAlgorithm for Cipher {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        self.keyed(&key, iv)
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        self.keyed(&key, iv)
    }

    fn key_len(&self) -> usize {
        self.0.key_len()
    }

    fn extract_keys(&self, _: AeadKey, _: Iv) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

struct Keyed(LessSafeKey, Iv);

impl Keyed {
    fn nonce(&self, sequence: u64) -> aead::Nonce {
        aead::Nonce::assume_unique_for_key(Nonce::new(&self.1, sequence).0)
    }
}

impl MessageEncrypter for Keyed {
    fn encrypt(&mut self, message: OutboundPlainMessage<'_>, sequence: u64) -> Result<OutboundOpaqueMessage, Error> {
        let len = self.encrypted_payload_len(message.payload.len());
        let mut payload = PrefixedPayload::with_capacity(len);
        payload.extend_from_chunks(&message.payload);
        payload.extend_from_slice(&message.typ.to_array());
        let sealed =
            self.0.seal_in_place_append_tag(self.nonce(sequence), Aad::from(make_tls13_aad(len)), &mut payload);
        sealed.map_err(|_| Error::EncryptError)?;
        Ok(OutboundOpaqueMessage::new(ContentType::ApplicationData, ProtocolVersion::TLSv1_2, payload))
    }

    fn encrypted_payload_len(&self, payload_len: usize) -> usize {
        payload_len + 1 + self.0.algorithm().tag_len()
    }
}

impl MessageDecrypter for Keyed {
    fn decrypt<'a>(
        &mut self,
        mut message: InboundOpaqueMessage<'a>,
        sequence: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let aad = Aad::from(make_tls13_aad(message.payload.len()));
        let opened = self.0.open_in_place(self.nonce(sequence), aad, &mut message.payload);
        let len = opened.map_err(|_| Error::DecryptError)?.len();
        message.payload.truncate(len);
        message.into_tls13_unpadded_message()
    }
}
