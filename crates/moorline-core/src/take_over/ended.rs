//! A connection that has ended, while its application on another thread still has something to read.

use crate::endpoint::Key;
use crate::snapshot::{Saved, load};
use crate::tls::PeerInfo;
use crate::wire::Reader;
use crate::{
    ConnectionError, ConnectionRef, DatagramOutcome, Endpoint, Group, Instant, Member, Route, SendError, StreamId,
};
use bytes::Bytes;
use std::collections::VecDeque;

/// All that is left of it, besides what its application saves.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct Ended {
    pub peer: PeerInfo,
    pub route: Route,
    pub error: ConnectionError,
}

/// What an application on other threads may have to pass on, in the form that it has in a snapshot.
pub trait Portable: Sized {
    /// Appends it.
    fn put(&self, out: &mut Vec<u8>);
    /// Reads what [`Self::put`] wrote.
    fn take(from: &mut &[u8]) -> Option<Self>;
}

macro_rules! portable {
    ($($type:ty),*) => {$(
        impl Portable for $type {
            fn put(&self, out: &mut Vec<u8>) {
                super::put_bytes(out, |out| self.save(out));
            }

            fn take(from: &mut &[u8]) -> Option<Self> {
                load(&mut Reader::new(super::take_bytes(from).ok()?))
            }
        }
    )*};
}

portable!(
    Option<Option<SendError>>,
    Option<Instant>,
    VecDeque<Route>,
    VecDeque<Bytes>,
    VecDeque<(u64, DatagramOutcome)>
);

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
