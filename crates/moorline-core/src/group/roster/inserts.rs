//! Bytes for one member alone, each at a place in the shared log.

use smallvec::SmallVec;
use std::collections::VecDeque;

/// Those that come before all else that the member is owed. Most are a one-byte confirmation, which then allocates nothing.
#[derive(Default)]
pub(super) struct Prefix {
    bytes: [u8; 7],
    len: u8,
}

impl Prefix {
    #[inline]
    pub fn get(&self) -> Option<&[u8]> {
        (self.len > 0).then(|| &self.bytes[..self.len.into()])
    }

    /// Returns whether they fit.
    pub fn push(&mut self, bytes: &[u8]) -> bool {
        let Some(place) = self.bytes[self.len.into()..].get_mut(..bytes.len()) else { return false };
        place.copy_from_slice(bytes);
        self.len += bytes.len() as u8;
        true
    }

    pub fn advance(&mut self, len: usize) {
        self.bytes.rotate_left(len);
        self.len -= len as u8;
    }
}

/// The rest, in the order of their offsets.
#[derive(Default)]
pub(super) struct Inserts(VecDeque<(u64, SmallVec<[u8; 8]>)>);

impl Inserts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn next(&self) -> Option<u64> {
        Some(self.0.front()?.0)
    }

    pub fn push(&mut self, offset: u64, bytes: &[u8]) {
        match self.0.back_mut() {
            Some((last, earlier)) if *last == offset => earlier.extend_from_slice(bytes),
            _ => self.0.push_back((offset, bytes.into())),
        }
    }

    /// A cursor may have passed the offset, since it skips its member's own messages together.
    pub fn due_at(&self, cursor: u64) -> Option<&[u8]> {
        self.0.front().filter(|(offset, _)| *offset <= cursor).map(|(_, bytes)| &bytes[..])
    }

    /// The stream has taken so many bytes of the first.
    pub fn advance(&mut self, len: usize) {
        self.0.pop_front_if(|(_, bytes)| {
            bytes.drain(..len);
            bytes.is_empty()
        });
    }
}
