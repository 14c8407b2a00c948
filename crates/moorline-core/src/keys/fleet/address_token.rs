//! Tokens that prove a client's address, and the integrity tag of a Retry (RFC 9000 8.1).
//!
//! A token is its kind, its config ID and a random nonce, then, sealed, the time of issue and (for a
//! Retry) the client's first ID. The address is authenticated but not carried.

use super::{FleetKeys, Stage, erase};
use crate::wire::{ConnectionId, Reader, TAG_LEN};
use aes_gcm_siv::{AeadInOut, Aes128GcmSiv, KeyInit};
use rand::RngCore;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;

/// First bytes. They tell the kinds apart even when the key is gone (RFC 9000 8.1.1).
const RETRY_KIND: u8 = b'R';
const ADDRESS_KIND: u8 = b'A';

/// Longer than a client keeps resending its Initial.
const RETRY_LIFETIME_S: u64 = 15;
const ADDRESS_LIFETIME_S: u64 = 86_400;
/// How far the issuing gateway's clock may be ahead of ours: an hour, and a margin.
const CLOCK_SKEW_MAX_S: u64 = 3_660;

const HEADER_LEN: usize = 2 + NONCE_LEN;
const SEALED_LEN_MIN: usize = size_of::<u64>() + TAG_LEN;
const SEALED_LEN_MAX: usize = SEALED_LEN_MIN + ConnectionId::LEN_MAX;

/// What the token in an Initial proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddressToken {
    /// The client has answered our Retry.
    Retry {
        /// The ID that its first Initial was sent to.
        original_id: ConnectionId,
    },
    /// A Retry token that is stale, altered or another's. The client will not take a second Retry,
    /// so close with INVALID_TOKEN (RFC 9000 8.1.2).
    InvalidRetry,
    /// A good token from a NEW_TOKEN frame.
    Validated,
    /// Nothing: go on as if there were no token (RFC 9000 8.1.3).
    Unknown,
}

/// A fleet seals 2^32 tokens in days, which is plain GCM's limit for random nonces. Under GCM-SIV a
/// repeated nonce gives nothing away.
pub(super) struct TokenKey(Aes128GcmSiv);

impl Drop for TokenKey {
    fn drop(&mut self) {
        erase(&mut self.0);
    }
}

impl TokenKey {
    pub(super) fn new(key: [u8; 16]) -> Self {
        Self(Aes128GcmSiv::new(&key.into()))
    }

    fn seal(&self, rng: &mut impl RngCore, prefix: [u8; 2], binding: &[u8], unix_s: u64, id: &[u8]) -> Vec<u8> {
        let mut nonce = [0; NONCE_LEN];
        rng.fill_bytes(&mut nonce);
        let mut sealed = Vec::with_capacity(SEALED_LEN_MAX);
        sealed.extend(unix_s.to_be_bytes().iter().chain(id));
        let tag = self.0.encrypt_inout_detached(&nonce.into(), binding, sealed.as_mut_slice().into());
        [&prefix[..], &nonce, &sealed, &tag.expect("a token is short enough to seal")].concat()
    }

    /// The time of issue and the ID.
    fn open(&self, nonce: [u8; NONCE_LEN], sealed: &[u8], binding: &[u8]) -> Option<(u64, ConnectionId)> {
        let (sealed, tag) = sealed.split_last_chunk::<TAG_LEN>()?;
        let mut buffer = [0; SEALED_LEN_MAX];
        let plain = buffer.get_mut(..sealed.len())?;
        plain.copy_from_slice(sealed);
        self.0.decrypt_inout_detached(&nonce.into(), binding, plain.into(), tag.into()).ok()?;
        let mut reader = Reader::new(plain);
        Some((reader.u64()?, ConnectionId::new(reader.rest())?))
    }
}

fn address_binding(client: IpAddr) -> [u8; 16] {
    super::as_ipv6(client).octets()
}

fn retry_binding(client: SocketAddr, retry_id: &ConnectionId) -> Vec<u8> {
    [&address_binding(client.ip())[..], &client.port().to_be_bytes(), retry_id].concat()
}

impl FleetKeys {
    /// A Retry's token: good for 15 s, from `client`, in an Initial sent to `retry_id`. Any numbered gateway takes it,
    /// since a balancer may send that Initial to another.
    pub fn retry_token(
        &self,
        rng: &mut impl RngCore,
        unix_s: u64,
        client: SocketAddr,
        original_id: &ConnectionId,
        retry_id: &ConnectionId,
    ) -> Vec<u8> {
        let binding = retry_binding(client, retry_id);
        self.minting_keys().retry.seal(rng, [RETRY_KIND, self.minting_config], &binding, unix_s, original_id)
    }

    /// A NEW_TOKEN frame's token: good for a day, at any numbered gateway, from any port of `client`.
    pub fn address_token(&self, rng: &mut impl RngCore, unix_s: u64, client: IpAddr) -> Vec<u8> {
        let binding = address_binding(client);
        self.minting_keys().address.seal(rng, [ADDRESS_KIND, self.minting_config], &binding, unix_s, &[])
    }

    /// Judges the `token` of an Initial that `client` sent to `destination`.
    pub fn check_token(
        &self,
        token: &[u8],
        unix_s: u64,
        client: SocketAddr,
        destination: &ConnectionId,
    ) -> AddressToken {
        let Some((&[kind, config_id, nonce @ ..], sealed)) = token.split_first_chunk::<HEADER_LEN>() else {
            return AddressToken::Unknown;
        };
        // Another stack's token must not be taken for a bad Retry token, which would end the connection.
        if config_id > super::Keyring::CONFIG_ID_MAX || !(SEALED_LEN_MIN..=SEALED_LEN_MAX).contains(&sealed.len()) {
            return AddressToken::Unknown;
        }
        let keys = self.keys(config_id);
        match kind {
            RETRY_KIND => keys
                .and_then(|keys| keys.retry.open(nonce, sealed, &retry_binding(client, destination)))
                .filter(|(issued_s, _)| issued_s.abs_diff(unix_s) <= RETRY_LIFETIME_S)
                .map_or(AddressToken::InvalidRetry, |(_, original_id)| AddressToken::Retry { original_id }),
            ADDRESS_KIND => keys
                .filter(|keys| keys.stage != Stage::Retired)
                .and_then(|keys| keys.address.open(nonce, sealed, &address_binding(client.ip())))
                .filter(|&(issued_s, _)| unix_s.saturating_sub(issued_s) <= ADDRESS_LIFETIME_S)
                .filter(|&(issued_s, _)| issued_s.saturating_sub(unix_s) <= CLOCK_SKEW_MAX_S)
                .map_or(AddressToken::Unknown, |_| AddressToken::Validated),
            _ => AddressToken::Unknown,
        }
    }
}

/// The last 16 bytes of a Retry that answers an Initial sent to `original_id` (RFC 9001 5.8).
pub fn retry_tag(original_id: &[u8], retry_without_tag: &[u8]) -> [u8; TAG_LEN] {
    static KEY: LazyLock<LessSafeKey> = LazyLock::new(|| {
        let key = UnboundKey::new(&AES_128_GCM, &0xbe0c_690b_9f66_575a_1d76_6b54_e368_c84e_u128.to_be_bytes());
        LessSafeKey::new(key.expect("the key has 128 bits"))
    });
    const NONCE: [u8; NONCE_LEN] = [0x46, 0x15, 0x99, 0xd3, 0x5d, 0x63, 0x2b, 0xf2, 0x23, 0x98, 0x25, 0xbb];

    let pseudo_packet = [&[original_id.len() as u8], original_id, retry_without_tag].concat();
    let tag = KEY.seal_in_place_separate_tag(Nonce::assume_unique_for_key(NONCE), Aad::from(pseudo_packet), &mut []);
    tag.expect("there is nothing to encrypt").as_ref().try_into().expect("a GCM tag has 16 bytes")
}
