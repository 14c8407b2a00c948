//! The optional features on real sockets, each through handles and through handlers.

mod ecn;
mod handlers;
mod logs;
mod resumption;
#[allow(dead_code, reason = "these tests need only part of it")]
#[path = "../handles/support.rs"]
mod support;
mod ways;
