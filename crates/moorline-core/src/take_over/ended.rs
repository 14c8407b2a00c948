//! A connection that has ended, while its application on another thread still has something to read.

use crate::endpoint::Key;
use crate::snapshot::{Loading, Saved, Saving, Value, decode, schema};
use crate::tls::PeerInfo;
use crate::{
    ConnectionError, ConnectionRef, DatagramOutcome, Endpoint, Group, Instant, Member, Route, SendError, StreamId,
};
use bytes::{Buf, BufMut, Bytes};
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

/// Moments count from the clock's beginning, so they pass only between processes of one machine.
macro_rules! portable {
    ($($type:ty => $form:ty,)*) => {$(
        impl Portable for $type {
            fn put(&self, out: &mut Vec<u8>) {
                let form: $form = self.save(&mut Saving::at(Instant(0)));
                super::put_bytes(out, |out| form.write(out));
            }

            fn take(from: &mut &[u8]) -> Option<Self> {
                Saved::load(decode::<$form>(super::take_bytes(from).ok()?)?, &Loading::at(Instant(0)))
            }
        }
    )*};
}

portable! {
    SendError => schema::SendError<'_>,
    ConnectionError => schema::ConnectionError<'_>,
    PeerInfo => schema::Peer<'_>,
    Instant => schema::Time,
    Route => schema::Route,
    VecDeque<Route> => Vec<schema::Route>,
    VecDeque<Bytes> => Vec<&[u8]>,
    VecDeque<(u64, DatagramOutcome)> => Vec<schema::DatagramNews>,
}

impl<T: Portable> Portable for Option<T> {
    fn put(&self, out: &mut Vec<u8>) {
        out.put_u8(self.is_some().into());
        self.iter().for_each(|value| value.put(out));
    }

    fn take(from: &mut &[u8]) -> Option<Self> {
        if from.try_get_u8().ok()? == 0 { Some(None) } else { T::take(from).map(Some) }
    }
}

/// It names no slot, so every operation gives [`Gone`](crate::Gone).
const NOWHERE: Key = Key { slot: u32::MAX, tag: 0 };

impl Ended {
    /// Appends it.
    pub fn write(&self, out: &mut Vec<u8>) {
        self.peer.put(out);
        self.route.put(out);
        self.error.put(out);
    }

    /// `None` if the bytes are not from [`Self::write`].
    pub fn read(mut saved: &[u8]) -> Option<Self> {
        let from = &mut saved;
        Some(Self { peer: Portable::take(from)?, route: Portable::take(from)?, error: Portable::take(from)? })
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
