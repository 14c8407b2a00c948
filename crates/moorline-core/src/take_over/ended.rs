//! A connection that has ended, while its application on another thread still has something to read.

use crate::endpoint::Key;
use crate::snapshot::{Saved, load};
use crate::tls::PeerInfo;
use crate::wire::Reader;
use crate::{ConnectionError, ConnectionRef, Endpoint, Group, Member, Route, StreamId};

/// All that is left of it, besides what its application saves.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct Ended {
    pub peer: PeerInfo,
    pub route: Route,
    pub error: ConnectionError,
}

/// It names no slot, so every operation gives [`Gone`](crate::Gone).
const NOWHERE: Key = Key { slot: u32::MAX, tag: 0 };

impl Ended {
    /// Appends it.
    pub fn write(&self, out: &mut Vec<u8>) {
        self.peer.save(out);
        self.route.save(out);
        self.error.save(out);
    }

    /// `None` if the bytes are not from [`Self::write`].
    pub fn read(saved: &[u8]) -> Option<Self> {
        let from = &mut Reader::new(saved);
        Some(Self { peer: load(from)?, route: load(from)?, error: load(from)? })
    }

    /// A handle on it in the successor.
    pub fn handle(endpoint: &Endpoint) -> ConnectionRef {
        endpoint.connection(NOWHERE)
    }

    /// A member that gets nothing, and can still publish what its stream had received.
    pub fn member(group: &Group, stream: StreamId) -> Member {
        Member::join(group, NOWHERE, stream).0
    }
}
