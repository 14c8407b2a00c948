//! Connection IDs: those that we issue, and those that the peer does (RFC 9000 5.1).

mod local;
mod peer;
mod pending;

pub(crate) use local::{LocalIds, Stamp};
pub(crate) use peer::PeerIds;
