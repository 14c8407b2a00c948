//! TLS handshakes in memory.

mod handshake;
mod pair;
mod pem;
mod resumption;
