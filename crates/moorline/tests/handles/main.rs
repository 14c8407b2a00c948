//! The async handles, over loopback.

mod connections;
mod endings;
mod listening;
mod opening;
mod qlog;
mod quinn_peer;
mod streams;
#[path = "../support/mod.rs"]
mod support;
