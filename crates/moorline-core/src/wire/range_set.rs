//! A set of integers, kept as sorted ranges.

use smallvec::SmallVec;
use std::ops::Range;

/// Sorted, disjoint ranges that do not touch. One range, the usual case, needs no allocation.
#[derive(Debug, Default)]
pub(crate) struct RangeSet(SmallVec<[Range<u64>; 1]>);

impl RangeSet {
    pub fn insert(&mut self, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        if let Some(last) = self.0.last_mut().filter(|last| last.end == range.start) {
            last.end = range.end;
            return;
        }
        let first = self.0.partition_point(|held| held.end < range.start);
        let past = self.0.partition_point(|held| held.start <= range.end);
        if first == past {
            return self.0.insert(first, range);
        }
        self.0[first] = self.0[first].start.min(range.start)..self.0[past - 1].end.max(range.end);
        self.0.drain(first + 1..past);
    }

    pub fn remove(&mut self, range: Range<u64>) {
        let first = self.0.partition_point(|held| held.end <= range.start);
        let past = self.0.partition_point(|held| held.start < range.end);
        if range.is_empty() || first >= past {
            return;
        }
        let remains = [self.0[first].start..range.start, range.end..self.0[past - 1].end];
        self.0.drain(first..past);
        for rest in remains.into_iter().rev().filter(|rest| !rest.is_empty()) {
            self.0.insert(first, rest);
        }
    }

    pub fn contains(&self, value: u64) -> bool {
        self.0.get(self.0.partition_point(|held| held.end <= value)).is_some_and(|held| held.start <= value)
    }

    /// Removes the ranges that start at or before `edge`, and returns how far they extend `edge`.
    pub fn absorb(&mut self, edge: u64) -> u64 {
        let reached = self.0.partition_point(|held| held.start <= edge);
        if reached == 0 { edge } else { self.0.drain(..reached).fold(edge, |edge, held| edge.max(held.end)) }
    }

    /// The parts of `range` that are in the set.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let from = self.0[self.0.partition_point(|held| held.end <= range.start)..].iter();
        let overlapping = from.take_while(move |held| held.start < range.end);
        overlapping.map(move |held| held.start.max(range.start)..held.end.min(range.end))
    }

    pub fn pop_first(&mut self) -> Option<Range<u64>> {
        (!self.0.is_empty()).then(|| self.0.remove(0))
    }

    pub fn pop_last(&mut self) -> Option<Range<u64>> {
        self.0.pop()
    }

    pub fn get(&self, index: usize) -> Option<Range<u64>> {
        self.0.get(index).cloned()
    }

    pub fn first(&self) -> Option<Range<u64>> {
        self.0.first().cloned()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Range<u64>> + DoubleEndedIterator + Clone {
        self.0.iter().cloned()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The memory that it takes beyond its own size.
    pub fn footprint(&self) -> u64 {
        if self.0.spilled() { (self.0.capacity() * size_of::<Range<u64>>()) as u64 } else { 0 }
    }

    pub fn shrink(&mut self) {
        self.0.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn agrees_with_a_plain_set_under_random_changes() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut set, mut plain) = (RangeSet::default(), [false; 80]);
        for _ in 0..20_000 {
            let start = rng.random_range(0..70);
            let (end, insert) = (start + rng.random_range(0..8), rng.random());
            plain[start as usize..end as usize].fill(insert);
            if insert {
                set.insert(start..end)
            } else {
                set.remove(start..end)
            }
            assert!((0..80).all(|value| set.contains(value) == plain[value as usize]));
            assert!(set.0.windows(2).all(|pair| pair[0].end < pair[1].start));
        }
    }
}
