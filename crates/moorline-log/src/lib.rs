//! The replicated logs that order Moorline's rooms. Nothing here reads a clock or a socket.
//!
//! Rooms hash to *shards*. A shard is a log in memory with three *copies*, and all must acknowledge an entry, so any one
//! of them can lead next. The [`Plan`] has a [`Row`] for each shard, which names its copies and perhaps a *recruit*. The
//! [`Planner`] changes the plan, and a Raft group elsewhere stores it.
//!
//! A gateway runs a few [`Node`]s, each for a [`Part`] of the shards. A command takes this way:
//!
//! | Step | File |
//! |---|---|
//! | It waits in its gateway's *queue* for that shard, until it is answered. | `tap`, `lease` |
//! | The leader appends the queue's bytes to the log, and sends them on. | `leader`, `follower`, `copy` |
//! | Once all have them, each copy applies the command to its [`Room`], which is a [`ledger::Ledger`] in a gateway. | `machine` |
//! | That adds an item to the *feed* of each gateway that it concerns. | `feed` |
//! | The leader sends each feed, and the gateway's node tells its items as [`Event`]s. | `reader`, `tap` |
//!
//! After a change of leader or a new link, a gateway sends its queue again and asks for its feed from its *cursor*. So
//! its members notice only a delay. A lone gateway runs the same code, with one copy:
//!
//! ```
//! use moorline_log::ledger::{Command, Ledger};
//! use moorline_log::{Event, Node, Part, RoomId};
//!
//! let mut node = Node::<Ledger>::lone(Part::new(0, 1), 0x5eed, Default::default());
//! node.submit(RoomId::Players(7), 1, |out| Command::Post(b"hello").encode(out));
//! let mut answered = None;
//! node.flush(0, &mut |event| {
//!     if let Event::Item { own: Some(own), .. } = event {
//!         answered = Some(own.token);
//!     }
//! });
//! assert_eq!(answered, Some(1));
//! ```

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod copy;
mod event;
mod feed;
mod follower;
mod leader;
mod lease;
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
pub use plan::{Change, End, Id, Member, Plan, Report, Row, State};
pub use planner::{Planner, Sighting};
pub use room::{Effects, Fraction, Kept, Millis, Rations, Room, RoomId, Source, Step, Sweep};
pub use upkeep::{Budget, Memory};

/// Microseconds on the caller's clock, which never runs backwards.
pub type Micros = u64;

/// How many shards a cluster is founded with by default. More spread a large cluster's work and repairs, but each is colder in
/// the caches: journal/cost-of-the-log.md.
pub const SHARDS: u16 = 64;

/// The most that a cluster can have.
pub const SHARDS_MAX: u16 = 2048;

/// How many nodes a gateway runs, which gives each worker of a large machine about one. It divides the count of shards.
pub const NODES: u16 = 16;

/// How long a gateway may go unheard before its copies are replaced. A wrong guess costs only their work.
pub const SILENT_AFTER: Micros = 400_000;

/// How long the others keep what a silent gateway may need, even if they are stopping. Its members are promised that a pause
/// of 30 s costs them nothing.
pub const GONE_AFTER: Micros = 31_000_000;

/// Its order does not depend on its hashes, so seeds repeat. Its hashes are keyed, since phones choose rooms' names.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;

/// SplitMix64's finalizer.
fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
