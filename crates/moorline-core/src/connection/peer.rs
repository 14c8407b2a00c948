//! What is known of the peer, which connections share where it is the same.

use crate::tls::PeerInfo;
use bytes::Bytes;

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Peer {
    info: PeerInfo,
    /// What it has asked a layer for, in that layer's encoding. The layer saves it.
    pub request: Option<Bytes>,
}

impl From<PeerInfo> for Peer {
    fn from(info: PeerInfo) -> Self {
        Self { info, request: None }
    }
}

impl std::ops::Deref for Peer {
    type Target = PeerInfo;

    fn deref(&self) -> &PeerInfo {
        &self.info
    }
}
