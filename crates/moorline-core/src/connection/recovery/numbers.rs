//! The packet numbers that have arrived.

use crate::wire::range_set::RangeSet;
use std::ops::Range;

/// A [`RangeSet`] whose highest range is at hand, since nearly every packet only lengthens that.
#[derive(Debug, Default)]
pub(super) struct Numbers {
    /// Empty only if all is.
    highest: Range<u64>,
    /// Never empty.
    lower: Option<Box<RangeSet>>,
}

impl Numbers {
    /// One more than the largest, or 0.
    #[inline(always)]
    pub fn end(&self) -> u64 {
        self.highest.end
    }

    pub fn is_empty(&self) -> bool {
        self.highest.is_empty()
    }

    /// How many ranges they form.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.lower.as_ref().map_or(usize::from(!self.is_empty()), |lower| lower.len() + 1)
    }

    #[inline(always)]
    pub fn has_gaps(&self) -> bool {
        self.lower.is_some()
    }

    pub fn contains(&self, number: u64) -> bool {
        self.highest.contains(&number) || self.lower.as_ref().is_some_and(|lower| lower.contains(number))
    }

    pub fn first(&self) -> Option<Range<u64>> {
        (!self.is_empty()).then(|| self.get(0))
    }

    /// Counted from the lowest.
    #[inline(always)]
    fn get(&self, index: usize) -> Range<u64> {
        self.lower.as_ref().and_then(|lower| lower.get(index)).unwrap_or(self.highest.clone())
    }

    /// The ranges that end at or below `end`, from the highest down.
    #[inline(always)]
    pub fn descending_from(&self, end: u64) -> impl ExactSizeIterator<Item = Range<u64>> + Clone {
        let lower = || self.lower.as_ref().map_or(0, |lower| lower.iter().take_while(|range| range.end <= end).count());
        let count = if self.end() <= end { self.len() } else { lower() };
        Descending { numbers: self, count }
    }

    #[inline(always)]
    pub fn insert(&mut self, number: u64) {
        if number == self.highest.end { self.highest.end += 1 } else { self.insert_elsewhere(number) }
    }

    #[cold]
    fn insert_elsewhere(&mut self, number: u64) {
        let all = self.lower.get_or_insert_default();
        all.insert(self.highest.clone());
        all.insert(number..number + 1);
        self.highest = all.pop_last().unwrap_or_default();
        self.lower.take_if(|lower| lower.is_empty());
    }

    /// Takes out the lowest range, unless that is the only one.
    pub fn pop_first(&mut self) -> Option<Range<u64>> {
        let first = self.lower.as_mut()?.pop_first();
        self.lower.take_if(|lower| lower.is_empty());
        first
    }

    pub fn to_set(&self) -> RangeSet {
        let mut all = RangeSet::default();
        (0..self.len()).for_each(|index| all.insert(self.get(index)));
        all
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        self.lower.iter().for_each(|lower| crate::cpu::prefetch::prefetch(&**lower));
    }

    pub fn shrink(&mut self) {
        self.lower.iter_mut().for_each(|lower| lower.shrink());
    }
}

#[derive(Clone)]
struct Descending<'a> {
    numbers: &'a Numbers,
    count: usize,
}

impl Iterator for Descending<'_> {
    type Item = Range<u64>;

    #[inline(always)]
    fn next(&mut self) -> Option<Range<u64>> {
        self.count = self.count.checked_sub(1)?;
        Some(self.numbers.get(self.count))
    }

    #[inline(always)]
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.count, Some(self.count))
    }
}

impl ExactSizeIterator for Descending<'_> {}

impl From<RangeSet> for Numbers {
    fn from(mut all: RangeSet) -> Self {
        Self { highest: all.pop_last().unwrap_or_default(), lower: (!all.is_empty()).then(|| Box::new(all)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn agrees_with_a_range_set_in_any_order_of_arrival() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let (mut numbers, mut set) = (Numbers::default(), RangeSet::default());
            for _ in 0..60 {
                let [number, end] = [(); 2].map(|()| rng.random_range(0..20));
                numbers.insert(number);
                set.insert(number..number + 1);
                if end == 0 && set.len() > 1 {
                    assert_eq!(numbers.pop_first(), set.pop_first());
                    numbers = numbers.to_set().into();
                }
                assert!(numbers.descending_from(end).eq(set.iter().rev().filter(|range| range.end <= end)));
                assert_eq!((numbers.contains(end), numbers.first()), (set.contains(end), set.first()));
                assert_eq!(numbers.has_gaps(), set.len() > 1);
            }
        }
    }
}
