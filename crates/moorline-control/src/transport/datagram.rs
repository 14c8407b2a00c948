//! One datagram of the control traffic.
//!
//! ```text
//! c0 "ctrl" | key tag (4) | version | kind | id (8) | token (16) | piece (2) | pieces (2) | body | MAC (16)
//! ```
//!
//! Every version keeps this header, so that it can tell another version so.

use moorline_core::keys::{CONTROL_PREFIX, FleetKeys, Keyring};
use std::sync::Arc;
use subtle::ConstantTimeEq;

/// Of everything in a body.
pub const VERSION: u8 = 1;
/// What QUIC needs of every path.
pub const DATAGRAM_MAX: usize = 1200;
pub const BODY_MAX: usize = DATAGRAM_MAX - HEADER_LEN - MAC_LEN;
const HEADER_LEN: usize = CONTROL_PREFIX.len() + 34;
const MAC_LEN: usize = 16;

/// Names a secret, and is known only to those who hold it or see the traffic. So the kernel can drop a stranger's flood.
pub type Tag = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Question,
    Answer,
    /// The question was not served, since its token was not fresh. This has one that is.
    Challenge,
    /// The question was not served, since its version is not this datagram's.
    OtherVersion,
}

/// Shows that a question was made lately, and for this very process. No clock of the asker's is involved.
#[derive(Clone, Copy, Debug, Default)]
pub struct Token {
    pub process: u64,
    /// Milliseconds since that process began.
    pub issued_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub tag: Tag,
    pub version: u8,
    pub kind: Kind,
    /// Random for each question, and repeated by its answer.
    pub id: u64,
    pub token: Token,
    pub piece: u16,
    pub pieces: u16,
}

/// The secrets in force, by their tags.
pub struct Keys {
    fleet: Arc<FleetKeys>,
    config_ids: Vec<(Tag, u8)>,
}

impl Keys {
    pub fn new(fleet: Arc<FleetKeys>) -> Self {
        let tagged = |config_id| Some((*fleet.control_mac(config_id, b"tag")?.first_chunk()?, config_id));
        Self { config_ids: (0..=Keyring::CONFIG_ID_MAX).filter_map(tagged).collect(), fleet }
    }

    pub fn are_of(&self, fleet: &Arc<FleetKeys>) -> bool {
        Arc::ptr_eq(&self.fleet, fleet)
    }

    pub fn tags(&self) -> Vec<Tag> {
        self.config_ids.iter().map(|&(tag, _)| tag).collect()
    }

    /// Every gateway accepts the minting secret.
    pub fn minting(&self) -> Tag {
        self.config_ids.iter().find(|it| it.1 == self.fleet.minting_config()).expect("a minting secret is live").0
    }

    fn mac(&self, tag: Tag, bytes: &[u8]) -> Option<[u8; MAC_LEN]> {
        self.fleet.control_mac(self.config_ids.iter().find(|it| it.0 == tag)?.1, bytes)
    }

    /// `None` if the header's secret has been forgotten.
    pub fn seal(&self, header: &Header, body: &[u8]) -> Option<Vec<u8>> {
        let Header { tag, version, kind, id, token, piece, pieces } = *header;
        let words = [id, token.process, token.issued_ms].map(u64::to_be_bytes);
        let counts = [piece, pieces].map(u16::to_be_bytes);
        let parts = [&CONTROL_PREFIX, &tag[..], &[version, kind as u8], words.as_flattened(), counts.as_flattened()];
        let mut datagram = parts.concat();
        datagram.extend(body);
        datagram.extend(self.mac(tag, &datagram)?);
        Some(datagram)
    }

    pub fn open<'a>(&self, datagram: &'a [u8]) -> Option<(Header, &'a [u8])> {
        let (signed, mac) = datagram.split_last_chunk::<MAC_LEN>()?;
        let mut rest = signed.strip_prefix(&CONTROL_PREFIX)?;
        let tag = take(&mut rest)?;
        bool::from(self.mac(tag, signed)?.ct_eq(mac)).then_some(())?;

        let [version, kind] = take(&mut rest)?;
        let kind = *[Kind::Question, Kind::Answer, Kind::Challenge, Kind::OtherVersion].get(usize::from(kind))?;
        let mut word = || take(&mut rest).map(u64::from_be_bytes);
        let (id, token) = (word()?, Token { process: word()?, issued_ms: word()? });
        let (piece, pieces) = (u16::from_be_bytes(take(&mut rest)?), u16::from_be_bytes(take(&mut rest)?));
        Some((Header { tag, version, kind, id, token, piece, pieces }, rest))
    }
}

fn take<const LEN: usize>(bytes: &mut &[u8]) -> Option<[u8; LEN]> {
    bytes.split_off(..LEN)?.try_into().ok()
}
