//! Each target reads its input as a script of events, and panics if the transport misbehaves.
//! The harness fails any run with a panic in the transport, an audit repair or a worker that spins.

mod application;
mod connection;
mod frames;
#[path = "../../harness/mod.rs"]
mod harness;
mod initials;
mod script;

pub use connection::connection;
pub use initials::initials;
