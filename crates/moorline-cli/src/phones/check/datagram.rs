//! A datagram may be lost or late. If it comes back, it must come unchanged and once.

use super::{Wrong, be_u64, content, require};
use crate::phones::clock::Micros;
use crate::phones::rng::derive;

/// The channel, a sequence number and the scheduled time.
const HEAD_LEN: usize = 1 + 4 + 8;
/// A power of two that is more than reordering takes.
const REMEMBERED: u32 = 128;

/// All of one phone's datagrams.
pub struct DatagramCheck {
    key: u64,
    sent: u32,
    /// One more than the highest sequence number that came back, and a bit for each of the last that did.
    returned_below: u32,
    returned: u128,
}

impl DatagramCheck {
    pub fn new(key: u64) -> Self {
        Self { key, sent: 0, returned_below: 0, returned: 0 }
    }

    fn content_key(&self, head: &[u8], len: usize) -> u64 {
        derive(&[self.key, be_u64(&head[..5]), be_u64(&head[5..]), len as u64])
    }

    pub fn compose(&mut self, channel: u8, len: usize, scheduled: Micros) -> Vec<u8> {
        let mut data = Vec::with_capacity(len);
        data.extend([channel].into_iter().chain(self.sent.to_be_bytes()).chain(scheduled.to_be_bytes()));
        self.sent += 1;
        content::append(self.content_key(&data, len), 0, len - HEAD_LEN, &mut data);
        data
    }

    /// Returns when it was scheduled.
    pub fn feed(&mut self, data: &[u8]) -> Result<Micros, Wrong> {
        let (head, body) =
            data.split_at_checked(HEAD_LEN).filter(|parts| !parts.1.is_empty()).ok_or(Wrong::BadBytes)?;
        require(content::matches(self.content_key(head, data.len()), 0, body), Wrong::BadBytes)?;
        let below = be_u64(&head[1..5]) as u32 + 1;
        if below > self.returned_below {
            self.returned = self.returned.checked_shl(below - self.returned_below).unwrap_or(0);
            self.returned_below = below;
        }
        if self.returned_below - below < REMEMBERED {
            let bit = 1 << (self.returned_below - below);
            require(self.returned & bit == 0, Wrong::Duplicate)?;
            self.returned |= bit;
        }
        Ok(be_u64(&head[5..]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_and_reordering_pass_and_a_repeat_does_not() {
        let mut check = DatagramCheck::new(7);
        let sent = Vec::from_iter((0..300).map(|at| check.compose(0, 24, at)));
        for at in [1, 0, 200, 299, 210] {
            assert_eq!(check.feed(&sent[at]), Ok(at as Micros));
        }
        assert_eq!([299, 200].map(|at| check.feed(&sent[at])), [Err(Wrong::Duplicate); 2]);
    }

    #[test]
    fn every_corrupted_byte_and_every_cut_is_caught() {
        let mut check = DatagramCheck::new(7);
        let sent = check.compose(3, 40, 99);
        for at in 0..sent.len() {
            let mut changed = sent.clone();
            changed[at] ^= 1;
            assert_eq!([check.feed(&changed), check.feed(&sent[..at])], [Err(Wrong::BadBytes); 2]);
        }
    }
}
