//! Sums in ones' complement (RFC 1071).
//!
//! `internet-checksum` takes under 64 bytes two at a time, which came to 700 instructions for a received packet.

#[inline]
pub fn sum(words: &[u32]) -> u64 {
    words.iter().copied().map(u64::from).sum()
}

/// To 16 bits.
#[inline]
pub fn fold(sum: u64) -> u16 {
    let half = (sum.wrapping_add(sum.rotate_left(32)) >> 32) as u32;
    (half.wrapping_add(half.rotate_left(16)) >> 16) as u16
}

/// The folded sum of big-endian pairs of bytes. It is the same in either byte order, but for a swap at the end.
#[inline(always)]
pub fn of_bytes(bytes: &[u8]) -> u16 {
    let (words, tail) = bytes.as_chunks();
    // A loop over the tail would be mispredicted for most packets.
    let tail = match bytes.last_chunk() {
        Some(&last) => u64::from_le_bytes(last) >> 8 >> (56 - 8 * tail.len()),
        None => tail.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    let halves = |word: u64| (word >> 32) + u64::from(word as u32);
    fold(words.iter().map(|&word| halves(u64::from_le_bytes(word))).sum::<u64>() + halves(tail)).swap_bytes()
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_length_has_the_sum_that_a_library_computes() {
        let mixed = Vec::from_iter((0..2000u32).map(|index| (index.wrapping_mul(0x9e37_79b9) >> 24) as u8));
        for bytes in [mixed, vec![0xff; 2000], vec![0; 2000]] {
            for part in (0..2000).map(|len| &bytes[..len]) {
                assert_eq!((!super::of_bytes(part)).to_be_bytes(), internet_checksum::checksum(part), "{}", part.len());
            }
        }
    }
}
