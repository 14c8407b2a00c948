//! An echo stream must return exactly the bytes that were sent.

use super::{Checked, Finding, Wrong, content, require};
use crate::phones::clock::Micros;
use std::collections::VecDeque;

pub struct EchoCheck {
    key: u64,
    sent: u64,
    received: u64,
    /// The end offset and scheduled time of each message that is not back yet.
    waiting: VecDeque<(u64, Micros)>,
}

impl EchoCheck {
    pub fn new(key: u64) -> Self {
        Self { key, sent: 0, received: 0, waiting: VecDeque::new() }
    }

    pub fn compose(&mut self, len: usize, scheduled: Micros, out: &mut Vec<u8>) {
        content::append(self.key, self.sent, len, out);
        self.sent += len as u64;
        self.waiting.push_back((self.sent, scheduled));
    }

    pub fn feed(&mut self, bytes: &[u8], findings: &mut Vec<Finding>) -> Checked {
        let end = self.received + bytes.len() as u64;
        require(end <= self.sent, Wrong::Duplicate)?;
        require(content::matches(self.key, self.received, bytes), Wrong::BadBytes)?;
        self.received = end;
        while let Some((_, scheduled)) = self.waiting.pop_front_if(|message| message.0 <= end) {
            findings.push(Finding::Delivered(scheduled));
        }
        Ok(())
    }

    pub fn finish(&self) -> Checked {
        require(self.received == self.sent, Wrong::Gap)
    }

    /// When the oldest message that is not back was scheduled.
    pub fn oldest(&self) -> Option<Micros> {
        self.waiting.front().map(|message| message.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn two_messages() -> (EchoCheck, Vec<u8>) {
        let (mut check, mut wire) = (EchoCheck::new(7), Vec::new());
        check.compose(29, 100, &mut wire);
        check.compose(700, 200, &mut wire);
        (check, wire)
    }

    #[test]
    fn any_split_is_accepted() {
        for size in 1..300 {
            let ((mut check, wire), mut findings) = (two_messages(), Vec::new());
            wire.chunks(size).for_each(|chunk| check.feed(chunk, &mut findings).unwrap());
            assert_eq!(findings, [Finding::Delivered(100), Finding::Delivered(200)]);
            assert_eq!((check.oldest(), check.finish()), (None, Ok(())));
        }
    }

    #[test]
    fn every_corrupted_byte_is_caught() {
        for position in 0..729 {
            let (mut check, mut wire) = two_messages();
            wire[position] ^= 1;
            assert_eq!(check.feed(&wire, &mut Vec::new()), Err(Wrong::BadBytes));
        }
    }

    #[test]
    fn missing_and_extra_bytes_are_caught() {
        let (mut check, wire) = two_messages();
        check.feed(&wire[..728], &mut Vec::new()).unwrap();
        assert_eq!((check.oldest(), check.finish()), (Some(200), Err(Wrong::Gap)));
        assert_eq!(check.feed(&wire[727..], &mut Vec::new()), Err(Wrong::Duplicate));
    }
}
