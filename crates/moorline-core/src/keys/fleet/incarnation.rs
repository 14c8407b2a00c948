//! How a client learns that its server has restarted, which a reset does not tell from its own connection's expiry.

use super::{Identity, Steering};
use crate::keys::kdf::Hash;

/// A transport parameter. Its upper half stands for the server, and its lower for that server's start. 0 is unknown.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Incarnation(pub u64);

impl Incarnation {
    /// The steering is drawn at each start, and passes a take-over.
    pub fn new(identity: &Identity, steering: &Steering) -> Self {
        let digest = |bytes: &[u8]| u64::from(u32::from_be_bytes(Hash::Sha256.digest(bytes).as_chunks().0[0]));
        let server = match identity {
            Identity::Numbered(number) => digest(&number.to_be_bytes()),
            Identity::Unnumbered(name) => digest(name),
        };
        // It fits a varint, and is never 0.
        Self((server >> 3 | 1 << 29) << 32 | digest(steering.constants().map(u32::to_be_bytes).as_flattened()))
    }

    /// Not if it is another server's, as one address may lead to several.
    pub fn is_restart_of(self, earlier: Self) -> bool {
        self != earlier && self.0 >> 32 == earlier.0 >> 32
    }
}
