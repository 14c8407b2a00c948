//! How streams are fed: by handlers, writers and groups, under priorities and the memory budget.

#[path = "../harness/mod.rs"]
mod harness;

mod abandoned_waits;
mod allocations;
mod busy_readers;
mod drained_members;
mod frames_apart;
mod group_endings;
mod group_lag;
mod group_room;
mod groups;
mod late_leaves;
mod memory;
mod mixes;
mod pollers;
mod posts;
mod pressure;
mod priority;
#[path = "../properties/snapshots.rs"]
mod properties;
mod race;
mod receive_rate;
mod room;
mod shares;
mod snapshots;
mod troubled_line;
mod whole_messages;
