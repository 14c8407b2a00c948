//! The Harbor protocol's bytes, for both ends: stream headers, room messages, tick records and the
//! pattern. Integers are big-endian.

use std::time::{SystemTime, UNIX_EPOCH};

/// The application protocol's name in the TLS handshake.
pub const ALPN: &str = "harbor/1";
/// The path of its WebTransport sessions.
pub const PATH: &str = "/harbor";
/// The stream reset code for a room member or tick reader that fell too far behind.
pub const CODE_TOO_SLOW: u64 = 1;
/// The stream reset code for a header that is unknown, cut short or out of range.
pub const CODE_BAD_HEADER: u64 = 2;
/// The stream reset code for a room whose messages can no longer be given without a gap.
pub const CODE_ROOM_LOST: u64 = 3;
/// The empty message with which a gateway confirms that a phone has joined a room.
pub const JOINED: &[u8] = &[0, 0];
/// A tick record's sequence number and timestamp.
pub const RECORD_HEAD_LEN: usize = 16;

/// The first bytes of a stream, which say what it is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    Echo,
    Room { room: u64 },
    Tick { period_ms: u32, size: u16 },
    Download { length: u64 },
}

/// Why bytes are not a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeaderError {
    /// More bytes may complete it.
    Incomplete,
    /// It is unknown or out of range.
    Invalid,
}

impl Header {
    /// Splits `bytes` into a header and what follows it.
    pub fn parse(bytes: &[u8]) -> Result<(Self, &[u8]), HeaderError> {
        let mut rest = bytes;
        let header = match take(&mut rest)? {
            [b'E'] => Self::Echo,
            [b'R'] => Self::Room { room: u64::from_be_bytes(take(&mut rest)?) },
            [b'T'] => Self::Tick {
                period_ms: u32::from_be_bytes(take(&mut rest)?),
                size: u16::from_be_bytes(take(&mut rest)?),
            },
            [b'D'] => Self::Download { length: u64::from_be_bytes(take(&mut rest)?) },
            _ => return Err(HeaderError::Invalid),
        };
        match header {
            Self::Tick { period_ms, size } if !is_valid_tick(period_ms, size) => Err(HeaderError::Invalid),
            _ => Ok((header, rest)),
        }
    }

    /// Appends the header to `out`.
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Echo => out.push(b'E'),
            Self::Room { room } => out.extend([b'R'].into_iter().chain(room.to_be_bytes())),
            Self::Tick { period_ms, size } => {
                out.extend([b'T'].into_iter().chain(period_ms.to_be_bytes()).chain(size.to_be_bytes()));
            }
            Self::Download { length } => out.extend([b'D'].into_iter().chain(length.to_be_bytes())),
        }
    }
}

/// Whether a header may ask for such records.
pub fn is_valid_tick(period_ms: u32, size: u16) -> bool {
    period_ms > 0 && usize::from(size) >= RECORD_HEAD_LEN
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], HeaderError> {
    let (taken, rest) = bytes.split_first_chunk().ok_or(HeaderError::Incomplete)?;
    *bytes = rest;
    Ok(*taken)
}

/// The size, with its length, of the room message that `bytes` starts. `None` until the length is there.
pub fn framed_len(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk().map(|length| 2 + usize::from(u16::from_be_bytes(*length)))
}

/// How many of `bytes` are whole room messages.
pub fn whole_messages_len(bytes: &[u8]) -> usize {
    let mut whole = 0;
    while let Some(size) = framed_len(&bytes[whole..]).filter(|size| whole + size <= bytes.len()) {
        whole += size;
    }
    whole
}

/// A tick record of `size` bytes: its head, and the rest.
pub fn record(sequence: u64, unix_ns: u64, size: u16) -> ([[u8; 8]; 2], &'static [u8]) {
    ([sequence, unix_ns].map(u64::to_be_bytes), pattern(0, usize::from(size) - RECORD_HEAD_LEN))
}

/// The clock of a tick record's timestamp.
pub fn unix_ns() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_nanos() as u64)
}

/// The pattern repeats after this many bytes.
pub const PATTERN_PERIOD: usize = 251;
/// The most that [`pattern`] gives at once.
pub const PATTERN_RUN_MAX: usize = 64 << 10;

static PATTERN: [u8; PATTERN_RUN_MAX + PATTERN_PERIOD] = {
    let mut bytes = [0; _];
    let mut index = 0;
    while index < bytes.len() {
        bytes[index] = (index % PATTERN_PERIOD) as u8;
        index += 1;
    }
    bytes
};

/// The pattern from `offset` on: `len` bytes of it, or [`PATTERN_RUN_MAX`] if that is less.
pub fn pattern(offset: u64, len: usize) -> &'static [u8] {
    &PATTERN[(offset % PATTERN_PERIOD as u64) as usize..][..len.min(PATTERN_RUN_MAX)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_are_incomplete_until_their_last_byte() {
        for (header, bytes) in [
            (Header::Echo, &b"E"[..]),
            (Header::Room { room: 0x0102 }, b"R\0\0\0\0\0\0\x01\x02"),
            (Header::Tick { period_ms: 1, size: 16 }, b"T\0\0\0\x01\0\x10"),
            (Header::Download { length: 7 }, b"D\0\0\0\0\0\0\0\x07"),
        ] {
            let mut written = Vec::new();
            header.write(&mut written);
            assert_eq!(written, bytes);
            for cut in 0..bytes.len() {
                assert_eq!(Header::parse(&bytes[..cut]), Err(HeaderError::Incomplete));
            }
            written.push(9);
            assert_eq!(Header::parse(&written), Ok((header, &[9][..])));
        }
    }

    #[test]
    fn unknown_kinds_and_ticks_out_of_range_are_invalid() {
        for bytes in [&b"e"[..], b"T\0\0\0\0\0\x10", b"T\0\0\0\x01\0\x0f"] {
            assert_eq!(Header::parse(bytes), Err(HeaderError::Invalid));
        }
    }

    #[test]
    fn only_whole_messages_are_counted() {
        let bytes = [0, 0, 0, 1, 7, 0, 2, 7, 7];
        let counts: Vec<_> = (0..=bytes.len()).map(|cut| whole_messages_len(&bytes[..cut])).collect();
        assert_eq!(counts, [0, 0, 2, 2, 2, 5, 5, 5, 5, 9]);
    }

    #[test]
    fn the_pattern_continues_from_any_offset() {
        for offset in [0, 250, 251, u64::MAX / 2] {
            let run = pattern(offset, usize::MAX);
            assert_eq!(run.len(), PATTERN_RUN_MAX);
            assert!(run.iter().zip(offset..).all(|(&byte, index)| u64::from(byte) == index % 251));
        }
    }
}
