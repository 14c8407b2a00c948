//! Connection IDs and their stateless reset tokens.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use subtle::ConstantTimeEq;

/// A connection ID of up to 20 bytes, held inline. The default is the empty one.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ConnectionId {
    len: u8,
    /// Zero past `len`, so that the derived comparison is right.
    bytes: [u8; Self::LEN_MAX],
}

impl ConnectionId {
    /// The longest ID of QUIC version 1 (RFC 9000 17.2).
    pub const LEN_MAX: usize = 20;

    /// Copies `id`, unless it is too long.
    #[inline]
    pub fn new(id: &[u8]) -> Option<Self> {
        let mut bytes = [0; Self::LEN_MAX];
        bytes.get_mut(..id.len())?.copy_from_slice(id);
        Some(Self { len: id.len() as u8, bytes })
    }
}

impl Deref for ConnectionId {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[..usize::from(self.len)]
    }
}

impl fmt::Debug for ConnectionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// The secret that ends the connection using one ID. It is compared in constant time (RFC 9000 10.3.1).
#[derive(Clone, Copy, Eq)]
pub struct ResetToken(pub [u8; 16]);

impl ResetToken {
    /// The shortest stateless reset (RFC 9000 10.3).
    pub(crate) const RESET_SIZE_MIN: usize = 21;

    /// The token that `datagram` would carry if it were a stateless reset.
    pub fn tail_of(datagram: &[u8]) -> Option<Self> {
        datagram.last_chunk().filter(|_| datagram.len() >= Self::RESET_SIZE_MIN).copied().map(Self)
    }
}

impl PartialEq for ResetToken {
    fn eq(&self, other: &Self) -> bool {
        u128::from_ne_bytes(self.0).ct_eq(&u128::from_ne_bytes(other.0)).into()
    }
}

impl Hash for ResetToken {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl fmt::Debug for ResetToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ResetToken(..)")
    }
}
