//! Packet protection, and the keys that follow from the fleet's secrets.

mod fleet;
mod packet;

pub(crate) use fleet::Incarnation;
pub use fleet::*;
pub use packet::*;
