//! The async handles, over loopback.

mod adapters;
mod backends;
mod connections;
mod datagrams;
mod drain_codes;
mod drained_members;
mod dropped_readers;
mod endings;
mod evictions;
mod failover;
mod groups;
mod leftovers;
mod listening;
mod opening;
mod qlog;
mod quinn_peer;
#[cfg(target_os = "linux")]
mod runtimes;
mod streams;
#[path = "../support/mod.rs"]
mod support;
mod wake_ups;
