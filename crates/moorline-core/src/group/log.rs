//! A group's published bytes, from the slowest cursor to the head. Each byte is stored once.

use crate::memory::spares::Spares;
use crate::source::Source;
use bytes::Bytes;
use std::collections::VecDeque;
use std::ops::Range;

/// Send buffers share full segments, and copy from the last. A smaller size would mean more reference counting for
/// each member, and a larger one more copying.
pub(super) const SEGMENT_LEN: usize = 16 << 10;
/// Send buffers copy anything shorter.
pub(super) const SHARED_LEN_MIN: u64 = 2048;
/// Most messages fit this, and in a small group are gone before the next is published.
const SPARE_TAIL: usize = 256;

thread_local! {
    static SPARE_TAILS: Spares<u8, SPARE_TAIL> = const { Spares::new() };
}

struct Segment {
    bytes: Bytes,
    /// How many cursors point into it.
    cursors: u32,
}

/// Bytes read from the log.
pub(super) enum Piece<'a> {
    Shared(Bytes),
    Tail(&'a [u8]),
}

impl Piece<'_> {
    pub fn source(&self) -> Source<'_> {
        match self {
            Self::Shared(bytes) => Source::Shared(bytes),
            Self::Tail(bytes) => Source::Borrowed(bytes),
        }
    }
}

#[derive(Default)]
pub(super) struct Log {
    /// The offset of the first byte that is held.
    start: u64,
    head: u64,
    /// The bytes after the last full segment.
    tail: Vec<u8>,
    #[expect(clippy::box_collection, reason = "few groups ever fill a segment")]
    segments: Option<Box<VecDeque<Segment>>>,
    /// A copy of a part of the tail, and its offset.
    shared_tail: Option<Box<(u64, Bytes)>>,
    cursors: u32,
    cursors_in_tail: u32,
    cursors_at_head: u32,
}

impl Log {
    fn segments_len(&self) -> usize {
        self.segments.as_ref().map_or(0, |segments| segments.len() * SEGMENT_LEN)
    }

    pub fn len(&self) -> u64 {
        self.head - self.start
    }

    pub fn head(&self) -> u64 {
        self.head
    }

    pub fn cursors(&self) -> u32 {
        self.cursors
    }

    /// The memory that it takes, beyond the one small buffer that any group may have.
    pub fn footprint(&self) -> usize {
        self.segments_len() + self.tail.capacity().saturating_sub(SPARE_TAIL)
    }

    /// The bytes that a cursor has passed and still keeps, since a segment is freed whole.
    pub fn kept_before(&self, cursor: u64) -> u64 {
        (cursor - self.start) % SEGMENT_LEN as u64
    }

    #[inline]
    fn cursors_around(&mut self, offset: u64) -> &mut u32 {
        debug_assert!((self.start..=self.head()).contains(&offset), "a cursor is outside the log");
        let index = (offset - self.start) as usize / SEGMENT_LEN;
        let segment = self.segments.as_mut().and_then(|segments| segments.get_mut(index));
        segment.map_or(&mut self.cursors_in_tail, |segment| &mut segment.cursors)
    }

    #[inline]
    pub fn add_cursor(&mut self, offset: u64) {
        *self.cursors_around(offset) += 1;
        self.cursors_at_head += u32::from(offset == self.head());
        self.cursors += 1;
    }

    /// Frees the bytes that only this cursor needed.
    #[inline]
    pub fn remove_cursor(&mut self, offset: u64) {
        *self.cursors_around(offset) -= 1;
        self.cursors_at_head -= u32::from(offset == self.head());
        self.cursors -= 1;
        if self.cursors_at_head == self.cursors || self.segments.is_some() {
            self.free_passed();
        }
    }

    fn free_passed(&mut self) {
        if self.cursors_at_head == self.cursors {
            (self.start, self.segments, self.shared_tail) = (self.head(), None, None);
            Spares::keep(&SPARE_TAILS, std::mem::take(&mut self.tail));
        }
        while self.segments.as_mut().and_then(|segments| segments.pop_front_if(|first| first.cursors == 0)).is_some() {
            self.start += SEGMENT_LEN as u64;
        }
    }

    #[inline(always)]
    pub fn move_cursor(&mut self, from: u64, to: u64) {
        self.add_cursor(to);
        self.remove_cursor(from);
    }

    pub fn append(&mut self, mut bytes: &[u8]) {
        debug_assert!(self.cursors > 0 && !bytes.is_empty(), "nothing would free these bytes");
        (self.head, self.cursors_at_head) = (self.head + bytes.len() as u64, 0);
        if self.tail.capacity() == 0 && bytes.len() <= SPARE_TAIL {
            self.tail = Spares::take(&SPARE_TAILS);
        }
        while !bytes.is_empty() {
            let (fitting, rest) = bytes.split_at(bytes.len().min(SEGMENT_LEN - self.tail.len()));
            self.tail.reserve_exact((self.tail.len() + fitting.len()).next_power_of_two() - self.tail.len());
            self.tail.extend_from_slice(fitting);
            if self.tail.len() == SEGMENT_LEN {
                let (bytes, cursors) =
                    (std::mem::take(&mut self.tail).into(), std::mem::take(&mut self.cursors_in_tail));
                self.segments.get_or_insert_default().push_back(Segment { bytes, cursors });
            }
            bytes = rest;
        }
    }

    /// [`Self::append`], with no copy of a predecessor's whole segment.
    pub fn append_shared(&mut self, bytes: Bytes) {
        if bytes.len() != SEGMENT_LEN || !self.tail.is_empty() {
            return self.append(&bytes);
        }
        (self.head, self.cursors_at_head) = (self.head + bytes.len() as u64, 0);
        let cursors = std::mem::take(&mut self.cursors_in_tail);
        self.segments.get_or_insert_default().push_back(Segment { bytes, cursors });
    }

    /// Lets members share a long `run` of the tail, of which each would otherwise keep a copy.
    #[inline(always)]
    pub fn share_tail(&mut self, run: Range<u64>) {
        if run.end >= run.start + SHARED_LEN_MIN
            && self.cursors > 2
            && let Piece::Tail(bytes) = self.read(run.start, run.end)
        {
            self.shared_tail = Some(Box::new((run.start, Bytes::copy_from_slice(bytes))));
        }
    }

    /// The first bytes of `from..to`: those that lie in one segment, or in the copy of the tail.
    #[inline(always)]
    pub fn read(&self, from: u64, to: u64) -> Piece<'_> {
        if let Some((start, bytes)) = self.shared_tail.as_deref()
            && (*start..start + bytes.len() as u64).contains(&from)
        {
            return Piece::Shared(bytes.slice((from - start) as usize..bytes.len().min((to - start) as usize)));
        }
        let (index, skipped) = ((from - self.start) as usize / SEGMENT_LEN, (from - self.start) as usize % SEGMENT_LEN);
        let range = skipped..SEGMENT_LEN.min(skipped + (to - from) as usize);
        match self.segments.as_ref().and_then(|segments| segments.get(index)) {
            Some(segment) => Piece::Shared(segment.bytes.slice(range)),
            None => Piece::Tail(&self.tail[range]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn cursors_read_what_was_appended_and_little_before_the_slowest_is_kept() {
        for seed in 0..50 {
            let (mut rng, mut log, mut written) = (StdRng::seed_from_u64(seed), Log::default(), Vec::new());
            let mut cursors = [0; 3];
            cursors.iter().for_each(|&cursor| log.add_cursor(cursor));
            for _ in 0..300 {
                let cursor = &mut cursors[rng.random_range(0..3)];
                if *cursor == log.head() || rng.random_ratio(1, 8) {
                    let len = [1, 200, SEGMENT_LEN, 20_000][rng.random_range(0..4)];
                    written.extend((0..len).map(|_| rng.random::<u8>()));
                    log.append(&written[written.len() - len..]);
                    continue;
                }
                if rng.random() {
                    log.share_tail(*cursor..log.head());
                }
                let bytes = log.read(*cursor, log.head()).source().as_slice().to_vec();
                assert!(!bytes.is_empty() && written[*cursor as usize..].starts_with(&bytes));
                let to = *cursor + if rng.random() { bytes.len() } else { rng.random_range(0..bytes.len()) } as u64;
                log.move_cursor(std::mem::replace(cursor, to), to);
                assert!(log.len() < log.head() - cursors.iter().min().unwrap() + SEGMENT_LEN as u64);
            }
            cursors.iter().for_each(|&cursor| log.remove_cursor(cursor));
            assert_eq!((log.len(), log.footprint(), log.head()), (0, 0, written.len() as u64));
        }
    }
}
