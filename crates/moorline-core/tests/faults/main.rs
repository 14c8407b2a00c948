//! Failures that other QUIC stacks have had, each as a short story on a virtual clock.

#[path = "../harness/mod.rs"]
mod harness;

mod crowding;
mod deaf_peers;
mod moved_close;
mod wakeups;
