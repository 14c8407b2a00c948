//! Datagrams that no QUIC stack would send.

use crate::phones::rng::Rng;

const INITIAL_SIZE: usize = 1200;

/// Random bytes: bare, behind an unknown version, or behind the header of a version 1 Initial.
pub fn scanner_bytes(rng: &mut Rng) -> Vec<u8> {
    match rng.below(3) {
        0 => noise(1 + rng.index(1400), rng),
        1 => initial(0x1a2a_3a4a, rng),
        _ => initial(1, rng),
    }
}

/// An Initial that ends before its Length says. With its tag gone, noise is as good as ciphertext.
pub fn truncated_initial(rng: &mut Rng) -> Vec<u8> {
    let mut bytes = initial(1, rng);
    bytes.truncate(1 + rng.index(INITIAL_SIZE - 1));
    bytes
}

/// Whether a datagram starts with a version 1 Initial (RFC 9000 17.2.2).
pub fn is_initial(datagram: &[u8]) -> bool {
    matches!(datagram, [0xc0..=0xcf, 0, 0, 0, 1, ..])
}

fn noise(len: usize, rng: &mut Rng) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill(&mut bytes);
    bytes
}

fn initial(version: u32, rng: &mut Rng) -> Vec<u8> {
    let mut bytes = noise(INITIAL_SIZE, rng);
    bytes[0] = 0xc0;
    bytes[1..5].copy_from_slice(&version.to_be_bytes());
    // An 8-byte destination ID, no source ID, no token, and a Length that fills the datagram.
    bytes[5] = 8;
    bytes[14..16].fill(0);
    bytes[16..18].copy_from_slice(&(0x4000 | (INITIAL_SIZE as u16 - 18)).to_be_bytes());
    bytes
}
