//! An application's error codes among HTTP/3's own (draft-ietf-webtrans-http3, "Resetting Data Streams").

/// Marks an error code that is HTTP/3's own, and not from the peer's application. The other bits are that code.
pub const HTTP3_CODE: u64 = 1 << 61;

// RFC 9114 8.1 and RFC 9204 6.
pub const NO_ERROR: u64 = HTTP3_CODE | 0x100;
pub const STREAM_CREATION_ERROR: u64 = HTTP3_CODE | 0x103;
pub const CLOSED_CRITICAL_STREAM: u64 = HTTP3_CODE | 0x104;
pub const FRAME_UNEXPECTED: u64 = HTTP3_CODE | 0x105;
pub const FRAME_ERROR: u64 = HTTP3_CODE | 0x106;
pub const EXCESSIVE_LOAD: u64 = HTTP3_CODE | 0x107;
pub const SETTINGS_ERROR: u64 = HTTP3_CODE | 0x109;
pub const MISSING_SETTINGS: u64 = HTTP3_CODE | 0x10a;
pub const REQUEST_REJECTED: u64 = HTTP3_CODE | 0x10b;
pub const REQUEST_INCOMPLETE: u64 = HTTP3_CODE | 0x10d;
pub const MESSAGE_ERROR: u64 = HTTP3_CODE | 0x10e;
pub const QPACK_DECOMPRESSION_FAILED: u64 = HTTP3_CODE | 0x200;

const FIRST: u64 = 0x52e4_a40f_a8db;
const LAST: u64 = 0x52e5_ac98_3162;
/// One code in this many is reserved (RFC 9114 8.1), and skipped.
const PERIOD: u64 = 0x1f;

/// The peer has broken a rule of HTTP/3: the code that it is given, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Violation(pub u64, pub &'static str);

/// WebTransport's codes have 32 bits.
pub fn capped(code: u64) -> u32 {
    code.try_into().unwrap_or(u32::MAX)
}

pub fn to_wire(code: u64) -> u64 {
    let capped = u64::from(capped(code));
    if code & HTTP3_CODE != 0 { code & (HTTP3_CODE - 1) } else { FIRST + capped + capped / (PERIOD - 1) }
}

pub fn from_wire(code: u64) -> u64 {
    match code {
        FIRST..=LAST if !(code - 0x21).is_multiple_of(PERIOD) => (code - FIRST) - (code - FIRST) / PERIOD,
        // Some clients close with 0, which HTTP/3 does not define.
        _ if code == 0 || code | HTTP3_CODE == NO_ERROR => 0,
        _ => code | HTTP3_CODE,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_fill_the_drafts_range_and_skip_the_reserved_ones() {
        assert_eq!(
            [0, 0x1d, 0x1e, u32::MAX.into(), 1 << 40].map(to_wire),
            [FIRST, FIRST + 0x1d, FIRST + 0x1f, LAST, LAST]
        );
        for code in (0..1000).chain(u64::from(u32::MAX) - 1000..=u32::MAX.into()).chain([REQUEST_REJECTED]) {
            assert_eq!(from_wire(to_wire(code)), code);
        }
        assert_eq!(from_wire(FIRST + 0x1e), HTTP3_CODE | (FIRST + 0x1e));
    }
}
