//! Packet protection (RFC 9001 5) and key updates (RFC 9001 6).

mod cipher;
mod exporter;
mod generations;
pub(crate) mod kdf;
mod level;
mod one_rtt;
mod protection;
mod suite;
#[cfg(test)]
mod tests;

pub(crate) use cipher::PacketKey;
pub use exporter::{ExportError, Exporter};
pub use level::LevelKeys;
pub use one_rtt::OneRttKeys;
pub use protection::Opened;
pub(crate) use suite::{Suite, TrafficSecret, TrafficSecrets};
