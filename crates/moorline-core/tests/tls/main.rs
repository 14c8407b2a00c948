//! TLS handshakes in memory.

mod chains;
mod finished;
mod handshake;
mod pair;
mod pem;
mod provider;
mod resumption;
