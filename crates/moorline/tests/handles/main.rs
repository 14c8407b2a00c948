//! The async handles, over loopback.

mod connections;
mod datagrams;
mod endings;
mod leftovers;
mod listening;
mod opening;
mod qlog;
mod quinn_peer;
mod streams;
#[path = "../support/mod.rs"]
mod support;
