//! A list that is kept in short runs, so that a change in the middle of a long one moves few items.

use smallvec::SmallVec;

const RUN_LEN_MAX: usize = 512;

/// Two items need no allocation.
type Run<T> = SmallVec<[T; 2]>;

pub(super) struct Runs<T> {
    first: Run<T>,
    /// None of these is empty.
    #[allow(clippy::box_collection, reason = "every connection has a list, and few have a long one")]
    later: Option<Box<Vec<Run<T>>>>,
}

impl<T> Default for Runs<T> {
    fn default() -> Self {
        Self { first: Run::new(), later: None }
    }
}

impl<T> Runs<T> {
    fn runs(&self) -> impl Iterator<Item = &Run<T>> {
        [&self.first].into_iter().chain(self.later.as_deref().into_iter().flatten())
    }

    fn runs_mut(&mut self) -> impl Iterator<Item = &mut Run<T>> {
        [&mut self.first].into_iter().chain(self.later.as_deref_mut().into_iter().flatten())
    }

    pub fn len(&self) -> usize {
        self.runs().map(Run::len).sum()
    }

    /// As for a slice.
    pub fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        let later = self.later.as_deref().map_or(&[][..], Vec::as_slice);
        let (passed, last) = match &later[..later.partition_point(|run| is_before(&run[0]))] {
            [] => (0, &self.first),
            [passed @ .., last] => (self.first.len() + passed.iter().map(Run::len).sum::<usize>(), last),
        };
        passed + last.partition_point(is_before)
    }

    /// The run that holds `position`, and the place in it. The list's end is that of its last run.
    fn locate(&self, mut position: usize) -> (usize, usize) {
        let (mut index, mut len) = (0, self.first.len());
        for next in self.later.as_deref().into_iter().flatten() {
            if position < len {
                break;
            }
            (index, position, len) = (index + 1, position - len, next.len());
        }
        (index, position)
    }

    pub fn iter_from(&self, position: usize) -> impl Iterator<Item = &T> {
        let (index, at) = self.locate(position);
        self.runs().skip(index).flatten().skip(at)
    }

    pub fn iter_mut_from(&mut self, position: usize) -> impl Iterator<Item = &mut T> {
        let (index, at) = self.locate(position);
        self.runs_mut().skip(index).flatten().skip(at)
    }

    pub fn insert(&mut self, position: usize, item: T) {
        let (index, at) = self.locate(position);
        let run = self.runs_mut().nth(index).expect("it has been located");
        run.insert(at, item);
        if run.len() > RUN_LEN_MAX {
            let half = run.drain(RUN_LEN_MAX / 2..).collect();
            run.shrink_to_fit();
            self.later.get_or_insert_default().insert(index, half);
        }
    }

    pub fn remove(&mut self, position: usize) {
        let (index, at) = self.locate(position);
        let run = self.runs_mut().nth(index).expect("it has been located");
        run.remove(at);
        if run.capacity() > 8 * (run.len() + 1) {
            run.shrink_to_fit();
        }
        if run.is_empty() && index > 0 {
            self.later.take_if(|later| {
                later.remove(index - 1);
                later.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    #[test]
    fn it_agrees_with_a_plain_list_and_no_change_moves_more_than_a_run() {
        let (mut runs, mut plain, mut rng) = (Runs::default(), Vec::new(), StdRng::seed_from_u64(1));
        for step in 0..40_000 {
            let item: u32 = rng.random();
            let position = plain.partition_point(|&it| it < item);
            assert_eq!(runs.partition_point(|&it| it < item), position);
            assert!(runs.iter_from(position).take(3).eq(plain[position..].iter().take(3)));
            assert_eq!(runs.iter_mut_from(position).next(), plain.get_mut(position));
            if rng.random_bool(if step < 10_000 { 0.9 } else { 0.2 }) {
                plain.insert(position, item);
                runs.insert(position, item);
            } else if !plain.is_empty() {
                let position = if step % 2 == 0 { 0 } else { position % plain.len() };
                plain.remove(position);
                runs.remove(position);
            }
            assert!(runs.len() == plain.len() && runs.runs().all(|run| run.len() <= RUN_LEN_MAX));
        }
        assert!(runs.later.is_none() && runs.iter_from(0).eq(&plain));
    }
}
