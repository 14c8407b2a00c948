//! Gathers CRYPTO bytes into whole handshake messages. Each is a type byte, a three-byte length and a body.

use crate::wire::Reader;
use std::borrow::Cow;

pub(super) const HEADER_LEN: usize = 4;
/// rustls refuses a longer body.
pub(super) const BODY_LEN_MAX: usize = 0xffff;

const PRE_SHARED_KEY: u16 = 41;

/// The length of the first ticket that a ClientHello offers (RFC 8446 4.1.2 and 4.2.11).
pub(super) fn ticket_len(hello: &[u8]) -> Option<usize> {
    fn short<'a>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
        reader.u8().and_then(|len| reader.bytes(len.into()))
    }
    fn long<'a>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
        reader.u16().and_then(|len| reader.bytes(len.into()))
    }
    let body = &mut Reader::new(hello.get(HEADER_LEN..)?);
    let (_version_and_random, _session_id, _suites, _compressions) =
        (body.bytes(34)?, short(body)?, long(body)?, short(body)?);
    let extensions = &mut Reader::new(long(body)?);
    loop {
        if let (PRE_SHARED_KEY, offer) = (extensions.u16()?, long(extensions)?) {
            let identities = long(&mut Reader::new(offer))?;
            return long(&mut Reader::new(identities)).map(<[u8]>::len);
        }
    }
}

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
