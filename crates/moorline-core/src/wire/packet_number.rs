//! Truncated packet numbers (RFC 9000 17.1, A.2, A.3).

use super::VARINT_MAX;

/// How many bytes of `number` to send: enough for more than twice the unacknowledged span.
#[inline]
pub fn packet_number_len(number: u64, largest_acked: Option<u64>) -> usize {
    match largest_acked.map_or(number + 1, |acked| number.saturating_sub(acked)) {
        0..0x80 => 1,
        0x80..0x8000 => 2,
        0x8000..0x80_0000 => 3,
        _ => 4,
    }
}

/// The number nearest to `expected` (the largest received, plus 1) whose last `len` bytes are `truncated`.
#[inline]
pub fn expand_packet_number(truncated: u64, len: usize, expected: u64) -> u64 {
    let window = 1 << (8 * len);
    let candidate = expected & !(window - 1) | truncated;
    if candidate + window / 2 <= expected && candidate + window <= VARINT_MAX {
        candidate + window
    } else if candidate > (expected + window / 2).min(VARINT_MAX) && candidate >= window {
        candidate - window
    } else {
        candidate
    }
}
