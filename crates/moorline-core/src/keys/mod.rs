//! Packet protection, and the keys that follow from the fleet's secrets.

mod fleet;
mod packet;

pub use fleet::*;
pub use packet::*;
