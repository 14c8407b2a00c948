//! Questions and answers of any size over datagrams, each proved by the keyring before it is parsed.

mod datagram;
mod filter;
mod network;
mod pieces;
mod rpc;

#[cfg(any(test, feature = "fuzzing"))]
pub(crate) use datagram::Keys;
#[cfg(test)]
pub(crate) use filter::Filter;
pub(crate) use network::{Network, Udp};
pub(crate) use rpc::{Failure, Rpc};
