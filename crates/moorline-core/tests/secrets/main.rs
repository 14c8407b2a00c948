//! What a handshake gives, retiring a secret, and TLS hooks that are slower than the clients who come.

mod handshakes;
#[path = "../harness/mod.rs"]
mod harness;
mod ration;
mod retirement;
mod slow_hooks;
