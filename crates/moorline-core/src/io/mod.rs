//! Where the core meets its surroundings.

#[doc(hidden)]
pub mod bottleneck;
mod datagrams;
pub(crate) mod datapath;
pub(crate) mod hooks;
mod network;

pub use datagrams::*;
pub use network::Network;
pub(crate) use network::Via;
