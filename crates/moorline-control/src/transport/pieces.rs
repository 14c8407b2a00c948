//! A message that takes several datagrams.

use super::datagram::BODY_MAX;
use std::collections::BTreeMap;

/// Each piece with its index, and their count. They begin at a random one, or a small buffer would always drop the same.
pub fn split(message: &[u8]) -> (impl Iterator<Item = (u16, &[u8])>, u16) {
    let count = message.len().div_ceil(BODY_MAX).max(1);
    let first = rand::random_range(0..count);
    let piece =
        move |index: usize| (index as u16, &message[index * BODY_MAX..message.len().min((index + 1) * BODY_MAX)]);
    ((first..count).chain(0..first).map(piece), u16::try_from(count).expect("no message nears 70 MB"))
}

/// Gathers the pieces of all attempts, so that a long message passes a lossy path in a few.
#[derive(Default)]
pub struct Pieces(BTreeMap<u16, Vec<u8>>);

impl Pieces {
    /// The message, once it is whole.
    pub fn add(&mut self, index: u16, count: u16, piece: &[u8]) -> Option<Vec<u8>> {
        self.0.insert(index, piece.to_vec());
        (self.0.len() == count.into()).then(|| std::mem::take(&mut self.0).into_values().flatten().collect())
    }
}
