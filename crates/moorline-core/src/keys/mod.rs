//! Packet protection, and the keys that follow from the fleet's secrets.

mod fleet;

pub use fleet::*;
