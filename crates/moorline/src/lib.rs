//! A QUIC v1 transport for gateways that hold very many phones.

#![deny(unsafe_code)]
#![warn(missing_docs)]

mod bind;
mod client;
pub mod files;
mod hints;
mod link;
mod prometheus;
mod server;
mod sys;
#[cfg(test)]
mod tests;
mod tls_pool;
mod worker;

pub use bind::BindError;
pub use bytes::Bytes;
pub use client::{Client, ClientBuilder};
pub use link::{Link, Way};
pub use moorline_core::keys::{Keyring, Secret, Stage};
pub use moorline_core::tls::{ClientTls, ClientTlsBuilder, PeerInfo, ServerTls, ServerTlsBuilder};
pub use moorline_core::*;
pub use prometheus::prometheus;
pub use rustls;
pub use server::{Server, ServerBuilder};
pub use sys::now;
