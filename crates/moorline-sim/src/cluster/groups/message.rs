//! A stream begins with its party and its room. A message has its sender, its number and its length, and then bytes that
//! follow from those.

use super::record::MessageId;
use crate::check::{End, stream_bytes};
use moorline_core::{Side, StreamId};

pub(super) const GREETING: &[u8] = b"in";
pub(super) const CODE_LOST: u64 = 3;

pub(super) fn put<const N: usize>(numbers: [usize; N]) -> Vec<u8> {
    numbers.iter().flat_map(|&number| (number as u32).to_be_bytes()).collect()
}

pub(super) fn take<const N: usize>(from: &mut &[u8]) -> Option<[usize; N]> {
    let numbers = from.split_off(..4 * N)?.as_chunks().0;
    Some(std::array::from_fn(|index| u32::from_be_bytes(numbers[index]) as usize))
}

fn content((sender, number): MessageId, len: usize) -> &'static [u8] {
    stream_bytes(End { dial: 0, side: Side::Client }, StreamId(sender as u64), number as u64, len)
}

pub(super) fn message(id @ (sender, number): MessageId, len: usize) -> Vec<u8> {
    [&put([sender, number, content(id, len).len()]), content(id, len)].concat()
}

/// The first message if it is whole, with its length and whether its content is right.
pub(super) fn first_in(bytes: &[u8]) -> Option<(MessageId, usize, bool)> {
    let mut rest = bytes;
    let [sender, number, len] = take(&mut rest)?;
    let is_right = rest.split_off(..len)? == content((sender, number), len);
    Some(((sender, number), bytes.len() - rest.len(), is_right))
}
