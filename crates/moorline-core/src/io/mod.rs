//! Where the core meets its surroundings.

#[doc(hidden)]
pub mod bottleneck;
mod datagrams;
pub(crate) mod datapath;
pub(crate) mod hooks;

pub use datagrams::*;
