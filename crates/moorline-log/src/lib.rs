//! The replicated logs that order Moorline's rooms. Nothing here reads a clock or a socket.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod copy;
mod event;
mod feed;
mod follower;
mod leader;
pub mod ledger;
mod links;
mod machine;
mod node;
mod plan;
mod planner;
mod reader;
mod room;
mod roster;
mod shard;
mod snapshot;
mod tap;
mod tape;
mod upkeep;
mod wire;

pub use event::{Event, Own};
pub use links::LinkError;
pub use node::{Node, Part, RestoreError};
pub use plan::{Change, Id, Member, Plan, Report, Row, State};
pub use planner::{Planner, Sighting};
pub use room::{Effects, Millis, Room, RoomId, Source, Step};

/// Microseconds on the caller's clock, which never runs backwards.
pub type Micros = u64;

/// How many shards a cluster is founded with: enough to give each worker of 100 gateways a few.
pub const SHARDS: u16 = 2048;

/// How long a gateway may go unheard before its copies are replaced. A wrong guess costs only their work.
pub const SILENT_AFTER: Micros = 400_000;

/// Its order does not depend on its hashes, so seeds repeat. Its hashes are keyed, since phones choose rooms' names.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;

/// SplitMix64's finalizer.
fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
