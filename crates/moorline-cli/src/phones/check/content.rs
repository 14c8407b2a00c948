//! The bytes that streams carry: keyed content from phones, and the protocol's fixed pattern.

use crate::harbor::{PATTERN_RUN_MAX, pattern};
use crate::phones::rng::word;

/// Appends `len` bytes of the content for `key`, starting at `offset`.
pub fn append(key: u64, offset: u64, len: usize, out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + len, 0);
    fill(key, offset, &mut out[start..]);
}

pub fn matches(key: u64, offset: u64, bytes: &[u8]) -> bool {
    let mut expected = [0; 256];
    bytes.chunks(256).zip((offset..).step_by(256)).all(|(chunk, offset)| {
        fill(key, offset, &mut expected[..chunk.len()]);
        *chunk == expected[..chunk.len()]
    })
}

fn fill(key: u64, offset: u64, out: &mut [u8]) {
    let skip = (offset % 8) as usize;
    let mut words = (offset / 8..).map(|index| word(key, index).to_le_bytes());
    let mut next = || words.next().unwrap_or_default();
    let (head, body) = out.split_at_mut((8 - skip).min(out.len()));
    head.copy_from_slice(&next()[skip..skip + head.len()]);
    let (whole, tail) = body.as_chunks_mut::<8>();
    whole.fill_with(&mut next);
    tail.copy_from_slice(&next()[..tail.len()]);
}

pub fn matches_pattern(offset: u64, bytes: &[u8]) -> bool {
    let mut runs = bytes.chunks(PATTERN_RUN_MAX).zip((offset..).step_by(PATTERN_RUN_MAX));
    runs.all(|(run, offset)| run == pattern(offset, run.len()))
}
