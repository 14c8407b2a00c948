//! Scripted tests: real endpoints and raw peers in a [`world`](crate::world) where work takes no time, joined by a
//! link that the test controls and can read.

#![allow(missing_docs)]

mod app;
mod credentials;
mod host;
mod link;
mod stage;
mod world;

pub use crate::world::{Costs, Datagram, HostId, MS, Packet, RawId, RawPeer, RawSetup, SECOND};
pub use app::{Acceptor, App, Log, Reading, Recorder, pattern};
pub use credentials::{Credentials, NAME};
pub use host::Host;
pub use link::Fate;
pub use stage::{CLIENT, SERVER};
pub use world::World;

pub use moorline_core::Direction::{Bidirectional, Unidirectional};
pub use moorline_core::wire::{Frame, Level};
pub use moorline_core::{Code, ConnectionError, Instant, Metric, Micros, Side, StreamId};

/// The link's round trip, unless a test changes [`World::one_way`].
pub const RTT: Micros = 20 * MS;

/// Every order of `items`.
pub fn permutations<T: Copy>(items: &[T]) -> Vec<Vec<T>> {
    let starting_with = |first: usize| {
        let rest = [&items[..first], &items[first + 1..]].concat();
        permutations(&rest).into_iter().map(move |order| [vec![items[first]], order].concat())
    };
    if items.is_empty() { vec![Vec::new()] } else { (0..items.len()).flat_map(starting_with).collect() }
}

pub fn is_data(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::Stream { .. })
}

pub fn is_fin(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::Stream { fin: true, .. })
}

pub fn is_crypto(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::Crypto { .. })
}

pub fn is_challenge(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::PathChallenge(_))
}

pub fn is_close(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::TransportClose { .. } | Frame::ApplicationClose { .. })
}

/// The client's unidirectional stream with this index.
pub fn client_stream(index: u64) -> StreamId {
    StreamId::new(Side::Client, Unidirectional, index)
}
