//! Connection IDs: the local ones, which we issue, and the peer's, which are our packets' DCIDs (RFC 9000 5.1).

mod local;
mod peer;
mod pending;

pub(super) use local::{LocalIds, Minter, Stamp};
pub(super) use peer::PeerIds;

use crate::keys::IdContents;
use crate::snapshot::saved;
use crate::wire::ConnectionId;

/// Names one connection for good: a slot is reused, but with another random tag. Each of our IDs holds it, encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Key {
    pub slot: u32,
    /// 40 bits, never 0.
    pub tag: u64,
}

/// Which of our IDs the peer sends to. With the connection's [`Key`] and the gateway's number, that is the whole ID.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct IdInUse {
    pub config_id: u8,
    pub epoch: u16,
    pub counter: u32,
}

impl From<IdContents> for IdInUse {
    fn from(IdContents { config_id, epoch, counter, .. }: IdContents) -> Self {
        Self { config_id, epoch, counter }
    }
}

/// All of it is protocol state.
#[repr(C)]
pub(super) struct ConnectionIds {
    pub in_use: IdInUse,
    pub peer: PeerIds,
    pub local: LocalIds,
}

impl ConnectionIds {
    /// Both IDs in use lie within so many bytes.
    pub const HOT_LEN: usize = size_of::<IdInUse>() + size_of::<ConnectionId>();

    /// Our IDs are counted from `counter`, which is random. `peer` is the destination of the first packets.
    pub fn new(stamp: Stamp, counter: u32, peer: ConnectionId) -> Self {
        let in_use = IdInUse { config_id: stamp.config_id, epoch: stamp.epoch, counter: 0 };
        Self { local: LocalIds::new(stamp, counter), peer: PeerIds::new(peer), in_use }
    }

    pub fn is_at_rest(&self) -> bool {
        let Self { local, peer, in_use: _ } = self;
        !(local.has_unacknowledged() || local.wants_minting() || peer.has_unacknowledged() || peer.is_current_unused())
    }

    pub fn has_frames(&self) -> bool {
        self.local.has_frames() || self.peer.has_frames()
    }
}

saved!(IdInUse => IdInUse { config_id, epoch, counter });
saved!(ConnectionIds => Ids<'a> { local, peer, in_use });
