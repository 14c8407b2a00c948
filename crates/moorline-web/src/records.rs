//! A type, a length and a value: the form of HTTP/3's frames (RFC 9114 7.1) and of capsules (RFC 9297 3.2).
//!
//! h3's own parser holds each frame whole, however long. This one holds nothing, so its state can be saved.

use crate::codes::{self, Violation};
use h3::proto::varint::VarInt;
use moorline_core::wire::Reader;

pub const DATA: u64 = 0x00;
pub const HEADERS: u64 = 0x01;
pub const SETTINGS: u64 = 0x04;
pub const GOAWAY: u64 = 0x07;

/// A type and a length.
pub const HEAD_LEN_MAX: usize = 16;

/// Whether HTTP/3 gives a frame type a meaning, or forbids it (RFC 9114 11.2.1). Any other frame is skipped.
pub fn is_known_frame(kind: u64) -> bool {
    matches!(kind, 0x00..=0x09 | 0x0d | 0x41)
}

pub fn put_varint(out: &mut Vec<u8>, value: u64) {
    VarInt::from_u64(value).expect("it has 62 bits").encode(out);
}

pub fn record(kind: u64, value: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(HEAD_LEN_MAX + value.len());
    put_varint(&mut out, kind);
    put_varint(&mut out, value.len() as u64);
    out.extend(value);
    out
}

/// Where a reader is, within a record that it takes a piece at a time.
#[derive(Clone, Copy, Default)]
pub struct Records {
    pub kind: u64,
    pub left: u64,
}

impl Records {
    /// Takes a type and a piece of its value from the front of `data`, or nothing if it needs more.
    ///
    /// A value comes whole where `len_max` gives its type a limit.
    pub fn next<'a>(
        &mut self,
        data: &mut &'a [u8],
        len_max: impl Fn(u64) -> Option<usize>,
    ) -> Result<Option<(u64, &'a [u8])>, Violation> {
        let mut reader = Reader::new(data);
        if self.left == 0 {
            let (Some(kind), Some(len)) = (reader.varint(), reader.varint()) else { return Ok(None) };
            match len_max(kind) {
                Some(most) if len > most as u64 => {
                    return Err(Violation(codes::EXCESSIVE_LOAD, "a frame or capsule is too long"));
                }
                Some(_) if len > reader.rest().len() as u64 => return Ok(None),
                _ => *self = Self { kind, left: len },
            }
        } else if data.is_empty() {
            return Ok(None);
        }
        let (piece, rest) = reader.rest().split_at(self.left.min(reader.rest().len() as u64) as usize);
        (self.left, *data) = (self.left - piece.len() as u64, rest);
        Ok(Some((self.kind, piece)))
    }
}
