//! How the datagrams of a cluster's control thread are told from players', and how they prove the keyring.

use super::{FleetKeys, Signed};

/// A long header of a version that QUIC does not have. The kernel steers such datagrams to the control thread's socket,
/// and AF_XDP leaves every long header to the kernel.
pub const CONTROL_PREFIX: [u8; 5] = *b"\xc0ctrl";

impl FleetKeys {
    /// The MAC of a control datagram. `None` without that secret, or if it was retired before this process got it.
    pub fn control_mac(&self, config_id: u8, bytes: &[u8]) -> Option<[u8; 16]> {
        self.sign_under(config_id, Signed::Control, bytes).map(|[_, mac @ ..]| mac)
    }
}

impl crate::Endpoint {
    /// The keys in force, for the cluster's control thread.
    #[doc(hidden)]
    pub fn fleet_keys(&self) -> std::sync::Arc<FleetKeys> {
        self.settings().keys
    }
}
