//! A QUIC v1 transport for gateways that hold very many phones.

#![deny(unsafe_code)]
#![warn(missing_docs)]

pub mod files;
mod link;
#[allow(dead_code, unused_imports)]
mod sys;

pub use bytes::Bytes;
pub use link::{Link, Way};
pub use moorline_core::*;
pub use rustls;
pub use sys::now;
