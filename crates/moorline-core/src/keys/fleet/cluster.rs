//! What a cluster's gateways send each other on their usual port, and how it proves the keyring.
//!
//! ```text
//! a probe or its echo       40 ff "moorlin" | message | config | MAC
//! a link's 1-RTT datagram   38 | the datagram but its first byte | that byte
//! any other of a link's     39 | the datagram but its first byte | that byte | config | MAC
//! ```
//!
//! To a server outside any cluster, a probe is a packet with an unroutable ID, and a link's datagram is an envelope under
//! a config ID that no secret has. As in an envelope, the ID stays where the kernel's steering looks for it.

use super::FleetKeys;
use super::envelope::{LONG_ID_SHIFT, long_id_span};
use crate::wire::Writer;
use subtle::ConstantTimeEq;

/// The steering sends all datagrams that begin with it to one partition.
pub(crate) const PROBE_PREFIX: &[u8; 9] = b"\x40\xffmoorlin";
const LINK_SHORT: u8 = 0x38;
const LINK_LONG: u8 = 0x39;
const MAC_LEN: usize = 16;
/// The most that wrapping adds to a link's datagram.
pub(crate) const LINK_OVERHEAD: usize = 1 + size_of::<Signature>();

/// The config ID of a secret, and a MAC under it.
pub(crate) type Signature = [u8; 1 + MAC_LEN];

/// What a signature is for, so that none is good for anything else.
#[derive(Clone, Copy)]
pub(crate) enum Signed {
    /// With the number of the gateway that it is for.
    Probe(u16),
    LinkHandshake,
    LinkProof,
    Detour(u16),
    Control,
}

impl FleetKeys {
    /// Under the minting secret, which every sibling accepts.
    pub(crate) fn sign(&self, what: Signed, bytes: &[u8]) -> Signature {
        self.sign_under(self.minting_config, what, bytes).expect("every secret has keys")
    }

    /// A secret that a reload has retired counts until it is forgotten, since a sibling may still sign with it.
    pub(crate) fn verify(&self, what: Signed, bytes: &[u8], signature: &Signature) -> bool {
        self.sign_under(signature[0], what, bytes).is_some_and(|ours| ours.ct_eq(signature).into())
    }

    pub(super) fn sign_under(&self, config_id: u8, what: Signed, bytes: &[u8]) -> Option<Signature> {
        let (kind, to) = match what {
            Signed::Probe(to) => (0, to),
            Signed::LinkHandshake => (1, 0),
            Signed::LinkProof => (2, 0),
            Signed::Detour(to) => (3, to),
            Signed::Control => (4, 0),
        };
        let mut signature = [config_id; _];
        let keys = self.keys(config_id).filter(|keys| keys.has_been_live)?;
        keys.cluster.sign([&[kind][..], &to.to_be_bytes(), bytes], &mut signature[1..]);
        Some(signature)
    }

    pub(crate) fn seal_probe(&self, to_gateway: u16, message: &[u8]) -> Vec<u8> {
        [&PROBE_PREFIX[..], message, &self.sign(Signed::Probe(to_gateway), message)].concat()
    }

    /// The message of a probe that a sibling sealed for us.
    pub(crate) fn open_probe<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (message, signature) = datagram.strip_prefix(PROBE_PREFIX)?.split_last_chunk()?;
        self.verify(Signed::Probe(self.gateway()), message, signature).then_some(message)
    }

    /// A 1-RTT packet has its link's own protection. Any other is signed, so that no stranger can begin a handshake.
    pub(crate) fn wrap_link_datagram(&self, datagram: &[u8], writer: &mut Writer) {
        let (start, is_long) = (writer.position(), datagram[0] & 0x80 != 0);
        let inner = writer.reserve(datagram.len());
        inner.copy_from_slice(datagram);
        if let Some(span) = long_id_span(inner) {
            span.rotate_left(LONG_ID_SHIFT);
        }
        inner[0] = if is_long { LINK_LONG } else { LINK_SHORT };
        writer.u8(datagram[0]);
        if is_long {
            let signature = self.sign(Signed::LinkHandshake, &writer.written()[start..]);
            writer.bytes(&signature);
        }
    }

    /// Undoes [`Self::wrap_link_datagram`], in place.
    pub(crate) fn unwrap_link_datagram<'a>(&self, mut wrapped: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let is_long = *wrapped.first()? == LINK_LONG;
        if is_long {
            let (signed, signature) = wrapped.split_last_chunk_mut()?;
            wrapped = self.verify(Signed::LinkHandshake, signed, signature).then_some(signed)?;
        }
        let (&mut first, datagram) = wrapped.split_last_mut()?;
        *datagram.first_mut().filter(|_| (first & 0x80 != 0) == is_long)? = first;
        if let Some(span) = long_id_span(datagram) {
            span.rotate_right(LONG_ID_SHIFT);
        }
        Some(datagram)
    }
}

/// Whether `datagram` claims to be a link's.
pub(crate) fn is_link_datagram(datagram: &[u8]) -> bool {
    matches!(datagram.first(), Some(&(LINK_SHORT | LINK_LONG)))
}
