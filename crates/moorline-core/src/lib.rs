//! Moorline's protocol: QUIC v1 connections and the partitions that own them, with no sockets,
//! threads or clock. Applications depend on the `moorline` crate, which supplies those.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod config;
mod error;
mod io;
pub mod keys;
mod metrics;
mod stream_id;
#[cfg(test)]
mod test_vectors;
mod time;
pub mod tls;
pub mod wire;

pub use config::*;
pub use error::*;
pub use io::*;
pub use metrics::*;
pub use stream_id::*;
pub use time::*;
