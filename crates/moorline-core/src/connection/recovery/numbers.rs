//! The packet numbers that have arrived.

use crate::cpu::usual::cold_path;
use crate::wire::range_set::RangeSet;
use std::ops::Range;

/// Peers skip a few numbers on purpose (RFC 9000 21.4), so even a clean path has some gaps.
const NEAR_MAX: usize = 3;

/// A [`RangeSet`] whose highest range is at hand, since nearly every packet only lengthens that.
#[derive(Debug, Default)]
pub(super) struct Numbers {
    /// Empty only if all is.
    highest: Range<u64>,
    lower: Lower,
}

/// The other ranges, ascending.
#[derive(Debug)]
enum Lower {
    /// How far each one's start and end lie below the start of the highest.
    Near {
        len: u8,
        depths: [[u16; 2]; NEAR_MAX],
    },
    Far(Box<RangeSet>),
}

impl Default for Lower {
    fn default() -> Self {
        Self::Near { len: 0, depths: Default::default() }
    }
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
        self.lower_len() + usize::from(!self.is_empty())
    }

    #[inline(always)]
    fn lower_len(&self) -> usize {
        match &self.lower {
            Lower::Near { len, .. } => usize::from(*len),
            Lower::Far(lower) => lower.len(),
        }
    }

    #[inline(always)]
    pub fn has_gaps(&self) -> bool {
        !matches!(self.lower, Lower::Near { len: 0, .. })
    }

    pub fn contains(&self, number: u64) -> bool {
        self.descending_from(u64::MAX).any(|range| range.contains(&number))
    }

    pub fn first(&self) -> Option<Range<u64>> {
        (!self.is_empty()).then(|| self.get(0))
    }

    /// Counted from the lowest.
    #[inline(always)]
    fn get(&self, index: usize) -> Range<u64> {
        let below = |depth: u16| self.highest.start - u64::from(depth);
        match &self.lower {
            Lower::Near { len, depths } if index < usize::from(*len) => {
                below(depths[index][0])..below(depths[index][1])
            }
            Lower::Near { .. } => self.highest.clone(),
            Lower::Far(lower) => lower.get(index).unwrap_or(self.highest.clone()),
        }
    }

    /// The ranges that end at or below `end`, from the highest down.
    #[inline(always)]
    pub fn descending_from(&self, end: u64) -> impl ExactSizeIterator<Item = Range<u64>> + Clone {
        let lower = || (0..self.lower_len()).take_while(|&index| self.get(index).end <= end).count();
        let count = if self.end() <= end { self.len() } else { lower() };
        Descending { numbers: self, count }
    }

    #[inline(always)]
    pub fn insert(&mut self, number: u64) {
        if number == self.highest.end { self.highest.end += 1 } else { self.insert_elsewhere(number) }
    }

    #[cold]
    fn insert_elsewhere(&mut self, number: u64) {
        self.change(|all| all.insert(number..number + 1));
    }

    /// Takes out the lowest range, unless that is the only one.
    pub fn pop_first(&mut self) -> Option<Range<u64>> {
        let first = self.has_gaps().then(|| self.get(0))?;
        self.change(|all| _ = all.pop_first());
        Some(first)
    }

    fn change(&mut self, change: impl FnOnce(&mut RangeSet)) {
        let mut all = match &mut self.lower {
            Lower::Near { .. } => self.to_set(),
            Lower::Far(lower) => std::mem::take(&mut **lower),
        };
        all.insert(self.highest.clone());
        change(&mut all);
        *self = all.into();
    }

    pub fn to_set(&self) -> RangeSet {
        let mut all = RangeSet::default();
        (0..self.len()).for_each(|index| all.insert(self.get(index)));
        all
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        if let Lower::Far(lower) = &self.lower {
            cold_path();
            crate::cpu::prefetch::prefetch(&**lower);
        }
    }

    pub fn shrink(&mut self) {
        if let Lower::Far(lower) = &mut self.lower {
            lower.shrink();
        }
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
        let highest = all.pop_last().unwrap_or_default();
        let depth = |number| u16::try_from(highest.start - number).ok();
        let mut depths = [[0; 2]; NEAR_MAX];
        let fit = all.iter().enumerate().try_for_each(|(index, range)| {
            *depths.get_mut(index)? = [depth(range.start)?, depth(range.end)?];
            Some(())
        });
        let lower =
            if fit.is_some() { Lower::Near { len: all.len() as u8, depths } } else { Lower::Far(Box::new(all)) };
        Self { highest, lower }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn agrees_with_a_range_set_in_any_order_of_arrival() {
        let mut rng = StdRng::seed_from_u64(1);
        for leap in [0, 65_520, 1 << 40].repeat(100) {
            let (mut numbers, mut set) = (Numbers::default(), RangeSet::default());
            for _ in 0..60 {
                let [number, end] = [(); 2].map(|()| rng.random_range(0..20) + leap * u64::from(rng.random_bool(0.05)));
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
