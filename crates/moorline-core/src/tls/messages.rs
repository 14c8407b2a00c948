//! Gathers CRYPTO bytes into whole handshake messages. Each is a type byte, a three-byte length and a body.

use std::borrow::Cow;

pub(super) const HEADER_LEN: usize = 4;
/// rustls refuses a longer body.
pub(super) const BODY_LEN_MAX: usize = 0xffff;

/// The part of a message that has come so far.
#[derive(Default)]
pub(super) struct Messages(Vec<u8>);

impl Messages {
    pub fn unfinished(&self) -> &[u8] {
        &self.0
    }

    /// Whether `bytes` finish a message.
    pub fn is_finished_by(&self, bytes: &[u8]) -> bool {
        self.len_with(bytes).is_some_and(|len| self.0.len() + bytes.len() >= len)
    }

    /// Takes one message from the front of `bytes`, or keeps them all for later.
    pub fn take<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let len = self.len_with(bytes).unwrap_or(HEADER_LEN);
        let piece;
        (piece, *bytes) = bytes.split_at(bytes.len().min(len - self.0.len()));
        if piece.len() == len {
            return Some(piece.into());
        }
        // The buffer doubles, but never past the message.
        let filled = self.0.len() + piece.len();
        if filled > self.0.capacity() {
            self.0.reserve_exact(len.min(2 * filled) - self.0.len());
        }
        self.0.extend_from_slice(piece);
        (filled == len).then(|| std::mem::take(&mut self.0).into())
    }

    /// The message's length, once its header is known. One that is too long ends there, for rustls to refuse.
    fn len_with(&self, bytes: &[u8]) -> Option<usize> {
        let mut length = self.0.iter().chain(bytes).skip(1).copied();
        let body_len = u32::from_be_bytes([0, length.next()?, length.next()?, length.next()?]) as usize;
        Some(HEADER_LEN + if body_len > BODY_LEN_MAX { 0 } else { body_len })
    }
}
