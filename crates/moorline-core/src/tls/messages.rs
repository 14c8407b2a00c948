//! Gathers CRYPTO bytes into whole handshake messages. Each is a type byte, a three-byte length and a body.

use crate::wire::Reader;
use std::borrow::Cow;

pub(super) const HEADER_LEN: usize = 4;
/// rustls refuses a longer body.
pub(super) const BODY_LEN_MAX: usize = 0xffff;

const ALPN: u16 = 16;
const PRE_SHARED_KEY: u16 = 41;

fn short<'a>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
    reader.u8().and_then(|len| reader.bytes(len.into()))
}

fn long<'a>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
    reader.u16().and_then(|len| reader.bytes(len.into()))
}

/// The list with which an extension of a ClientHello begins (RFC 8446 4.1.2).
fn list_of(hello: &[u8], wanted: u16) -> Option<Reader<'_>> {
    let body = &mut Reader::new(hello.get(HEADER_LEN..)?);
    let (_version_and_random, _session_id, _suites, _compressions) =
        (body.bytes(34)?, short(body)?, long(body)?, short(body)?);
    let extensions = &mut Reader::new(long(body)?);
    loop {
        let (kind, extension) = (extensions.u16()?, long(extensions)?);
        if kind == wanted {
            return long(&mut Reader::new(extension)).map(Reader::new);
        }
    }
}

/// The length of the first ticket that a ClientHello offers (RFC 8446 4.2.11).
pub(super) fn ticket_len(hello: &[u8]) -> Option<usize> {
    long(&mut list_of(hello, PRE_SHARED_KEY)?).map(<[u8]>::len)
}

/// Whether a ClientHello offers an application protocol (RFC 7301 3.1).
pub(super) fn offers_protocol(hello: &[u8], name: &[u8]) -> bool {
    list_of(hello, ALPN).is_some_and(|mut names| std::iter::from_fn(|| short(&mut names)).any(|it| it == name))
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
