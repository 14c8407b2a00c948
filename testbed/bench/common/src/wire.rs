//! Stream headers, room messages and the byte pattern.

use bytes::Bytes;
use std::time::Duration;

/// Reset code: the reader has fallen more than [`MAX_BACKLOG`] behind.
pub const TOO_SLOW: u32 = 1;
/// Reset code: the header is unknown, cut short or out of range.
pub const BAD_HEADER: u32 = 2;
pub const MAX_BACKLOG: usize = 256 << 10;
/// The empty message that confirms a join.
pub const JOINED: &[u8] = &[0, 0];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Header {
    Echo,
    Room(u64),
    Tick { period: Duration, size: u16 },
    Download(u64),
    Bad,
}

#[derive(Default)]
pub struct HeaderParser {
    bytes: [u8; 9],
    len: u8,
}

impl HeaderParser {
    /// Takes header bytes off the front of `input`, and returns the header once it is complete.
    pub fn feed(&mut self, input: &mut &[u8]) -> Option<Header> {
        while let Some(&byte) = input.split_off_first() {
            self.bytes[usize::from(self.len)] = byte;
            self.len += 1;
            let [kind, rest @ ..] = self.bytes;
            return Some(match (kind, self.len) {
                (b'E', _) => Header::Echo,
                (b'R', 9) => Header::Room(u64::from_be_bytes(rest)),
                (b'D', 9) => Header::Download(u64::from_be_bytes(rest)),
                (b'T', 7) => {
                    let [a, b, c, d, e, f, ..] = rest;
                    match (u32::from_be_bytes([a, b, c, d]), u16::from_be_bytes([e, f])) {
                        (ms @ 1.., size @ 16..) => Header::Tick { period: Duration::from_millis(ms.into()), size },
                        _ => Header::Bad,
                    }
                }
                (b'R' | b'D' | b'T', _) => continue,
                _ => Header::Bad,
            });
        }
        None
    }
}

/// Holds back the unfinished tail of a room member's bytes, so that only whole messages are relayed.
#[derive(Default)]
pub struct Framer {
    partial: Vec<u8>,
}

impl Framer {
    /// Returns the messages that `input` completes, back to back and with their lengths.
    pub fn feed(&mut self, input: &[u8]) -> Option<Bytes> {
        if self.partial.is_empty() {
            let (whole, tail) = input.split_at(whole_messages(input));
            self.partial.extend_from_slice(tail);
            return (!whole.is_empty()).then(|| Bytes::copy_from_slice(whole));
        }
        self.partial.extend_from_slice(input);
        let end = whole_messages(&self.partial);
        (end > 0).then(|| {
            let tail = self.partial.split_off(end);
            std::mem::replace(&mut self.partial, tail).into()
        })
    }
}

fn whole_messages(bytes: &[u8]) -> usize {
    let mut end = 0;
    while let [high, low, body @ ..] = &bytes[end..] {
        let len = usize::from(u16::from_be_bytes([*high, *low]));
        if body.len() < len {
            break;
        }
        end += 2 + len;
    }
    end
}

const PATTERN_PERIOD: usize = 251;
const PATTERN_RUN: usize = 64 << 10;

static PATTERN: [u8; PATTERN_RUN + PATTERN_PERIOD] = {
    let mut bytes = [0; PATTERN_RUN + PATTERN_PERIOD];
    let mut i = 0;
    while i < bytes.len() {
        bytes[i] = (i % PATTERN_PERIOD) as u8;
        i += 1;
    }
    bytes
};

/// The pattern from `offset` up to `end`, or the first 64 KiB of that.
pub fn pattern(offset: u64, end: u64) -> &'static [u8] {
    let len = (end - offset).min(PATTERN_RUN as u64) as usize;
    &PATTERN[(offset % PATTERN_PERIOD as u64) as usize..][..len]
}
