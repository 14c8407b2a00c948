//! Real endpoints and scripted raw peers on a virtual clock, joined by a link that a test controls.
//!
//! A test binary takes it in with `#[path = "../harness/mod.rs"] mod harness;`.

// Each test binary uses a part of it.
#![allow(dead_code, unused_imports)]

mod app;
mod credentials;
mod datagram;
mod host;
mod raw;
mod stage;
mod world;

pub use app::{App, Log, Reading, pattern};
pub use credentials::{Credentials, NAME};
pub use datagram::{Datagram, Fate, Packet};
pub use host::{Host, HostId};
pub use raw::{RawId, RawPeer, RawSetup};
pub use stage::{CLIENT, SERVER};
pub use world::World;

pub use moorline_core::Direction::{Bidirectional, Unidirectional};
pub use moorline_core::wire::{Frame, Level};
pub use moorline_core::{Code, ConnectionError, Instant, Metric, Micros, Side, StreamId};

pub const MS: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
/// The link's round trip, unless a test changes [`World::one_way`].
pub const RTT: Micros = 20 * MS;
