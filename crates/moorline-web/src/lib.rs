//! WebTransport for Moorline. A server's handlers, handles and groups serve a browser's session as they serve a native
//! connection, on the same port.
//!
//! Give a [`WebTransport`] to `ServerBuilder::layer`. Each connection carries one session, and no other HTTP/3.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod client;
mod codes;
mod control;
mod framing;
mod messages;
mod prefix;
#[cfg(any(test, feature = "fuzzing"))]
#[doc(hidden)]
pub mod properties;
mod records;
mod request_stream;
mod server;
mod session;

pub use client::session;
pub use codes::HTTP3_CODE;
pub use http;
pub use server::{SessionRequest, WebTransport};

/// HTTP/3's name in the TLS handshake. A server adds it by itself, and a client's TLS settings must have it.
pub const ALPN: &str = "h3";

#[doc = include_str!("../GUIDE.md")]
pub mod guide {}
