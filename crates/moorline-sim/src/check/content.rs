//! The bytes that each stream must carry, so that a reader's every byte can be checked.

use super::End;
use moorline_core::StreamId;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use std::sync::LazyLock;

/// A prime, so that no window or packet size is a multiple of it.
const PERIOD: usize = 65_521;

/// One period of noise, twice over, so that any piece of up to a period is one slice.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut period = vec![0; PERIOD];
    StdRng::seed_from_u64(0).fill_bytes(&mut period);
    period.repeat(2)
});

/// What `sender` writes at `offset`: `length` bytes, or a period's worth if that is less.
pub(crate) fn stream_bytes(sender: End, stream: StreamId, offset: u64, length: usize) -> &'static [u8] {
    let start = u64::from(sender.dial) * 7_919 + sender.side as u64 * 30_011 + stream.0 * 613 + offset;
    &NOISE[start as usize % PERIOD..][..length.min(PERIOD)]
}

pub(crate) fn is_stream_content(sender: End, stream: StreamId, offset: u64, data: &[u8]) -> bool {
    let offsets = (offset..).step_by(PERIOD);
    data.chunks(PERIOD).zip(offsets).all(|(piece, offset)| piece == stream_bytes(sender, stream, offset, piece.len()))
}

/// The unreliable datagram that `sender` numbers `number`.
pub(crate) fn datagram_bytes(sender: End, number: u64) -> Vec<u8> {
    [&number.to_be_bytes(), stream_bytes(sender, StreamId(0), number, number as usize * 97 % 900)].concat()
}
