//! TLS handshakes in memory.

mod chains;
mod handshake;
mod pair;
mod pem;
mod provider;
mod resumption;
