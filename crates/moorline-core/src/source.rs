//! What a send takes its bytes from.

use bytes::Bytes;

/// Bytes that a caller offers, either borrowed or already shareable.
pub(crate) enum Source<'a> {
    Borrowed(&'a [u8]),
    Shared(&'a Bytes),
}

impl Source<'_> {
    pub fn as_slice(&self) -> &[u8] {
        match self {
            Self::Borrowed(bytes) => bytes,
            Self::Shared(bytes) => bytes,
        }
    }
}
