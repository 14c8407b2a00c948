//! TLS handshakes in memory.

mod authority;
mod chains;
mod costly_chains;
mod finished;
mod handshake;
mod own_chain;
mod pair;
mod pem;
mod provider;
mod resumption;
mod trust;
