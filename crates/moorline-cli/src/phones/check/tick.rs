//! Tick records must be consecutive and carry the pattern.

use super::{Checked, Finding, Splitter, Wrong, be_u64, content, require};
use crate::phones::clock::Micros;

pub struct TickCheck {
    pub period: Micros,
    size: usize,
    next: u64,
    last_stamp: Option<Micros>,
    splitter: Splitter,
}

impl TickCheck {
    pub fn new(period: Micros, size: usize) -> Self {
        Self { period, size, next: 0, last_stamp: None, splitter: Splitter::default() }
    }

    pub fn feed(&mut self, bytes: &[u8], findings: &mut Vec<Finding>) -> Checked {
        let size = self.size;
        let check = |record: &[u8]| {
            let (sequence, unix) = (be_u64(&record[..8]), be_u64(&record[8..16]) / 1_000);
            require(content::matches_pattern(0, &record[16..]), Wrong::BadBytes)?;
            require(sequence >= self.next, Wrong::Duplicate)?;
            require(sequence == self.next, Wrong::Gap)?;
            self.next += 1;
            let slip = self.last_stamp.replace(unix).map_or(0, |last| unix.saturating_sub(last));
            findings.push(Finding::Tick { unix, slip: slip.saturating_sub(self.period) });
            Ok(())
        };
        self.splitter.feed(bytes, |_| Some(size), check)
    }

    pub fn finish(&self) -> Checked {
        self.splitter.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(sequences: &[u64], pattern: [u8; 3]) -> Checked {
        let record = |n: &u64| [&n.to_be_bytes()[..], &(n * 10).to_be_bytes(), &pattern].concat();
        let wire: Vec<u8> = sequences.iter().flat_map(record).collect();
        let mut check = TickCheck::new(10, 19);
        wire.chunks(7).try_for_each(|chunk| check.feed(chunk, &mut Vec::new())).and_then(|()| check.finish())
    }

    #[test]
    fn only_consecutive_patterned_records_pass() {
        assert_eq!(run(&[0, 1, 2], [0, 1, 2]), Ok(()));
        assert_eq!(run(&[1, 2], [0, 1, 2]), Err(Wrong::Gap));
        assert_eq!(run(&[0, 2], [0, 1, 2]), Err(Wrong::Gap));
        assert_eq!(run(&[0, 1, 1], [0, 1, 2]), Err(Wrong::Duplicate));
        assert_eq!(run(&[0], [0, 1, 3]), Err(Wrong::BadBytes));
    }
}
