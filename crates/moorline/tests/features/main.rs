//! The optional features on real sockets, each through handles and through handlers.

mod drains;
mod ecn;
mod handlers;
mod logs;
mod resumption;
#[path = "../support/mod.rs"]
mod support;
mod ways;
