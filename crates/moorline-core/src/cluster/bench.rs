//! A gateway's judges, and which of them are enough.

use crate::Instant;

/// A gateway's judges are this many of the lowest numbers on its list. It is even, so that majorities still meet when
/// one gateway more or less on a list replaces a judge.
const JUDGES_MAX: usize = 8;
/// Allowing for a list of one would keep a cluster from starting without its lowest number.
const SHORTEST_MIN: u8 = 2;

/// What a judge says of its own judges. The default says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Summary {
    pub digest: u32,
    pub shortest: u8,
}

#[derive(Clone, Default)]
pub(super) struct Bench {
    /// In order.
    pub judges: Vec<u16>,
    /// No gateway has fewer judges, and those are the lowest of these. It is 0 while that is not known: the list may have
    /// just gained any numbers, even if this process has never had another.
    shortest: u8,
}

impl Bench {
    /// The bench of the list that follows this one's.
    pub fn next(&self, numbers: impl Iterator<Item = u16>) -> Self {
        let mut judges = Vec::from_iter(numbers);
        judges.sort_unstable();
        judges.truncate(JUDGES_MAX);
        let new = || judges.iter().filter(|judge| !self.judges.contains(judge));
        let last_kept = judges.iter().rfind(|judge| self.judges.contains(judge));
        let is_reshuffled = new().count() > 1 && (last_kept.is_none() || new().next() < last_kept);
        Self { shortest: if is_reshuffled { 0 } else { self.shortest.min(judges.len() as u8) }, judges }
    }

    /// The time that enough judges reach: more than half of all, and at least half of each shorter bench that may be in
    /// use, or all but one if any may be. So they include one of any majority that another gateway has.
    pub fn quorum_until(&self, until: impl Fn(u16) -> Instant) -> Instant {
        let reached_by = |count: usize, of_lowest: usize| {
            let mut times = [Instant::default(); JUDGES_MAX];
            times.iter_mut().zip(&self.judges[..of_lowest]).for_each(|(time, &judge)| *time = until(judge));
            times.sort_unstable_by(|one, other| other.cmp(one));
            times[count - 1]
        };
        let all = self.judges.len();
        let shorter = (self.shortest.max(SHORTEST_MIN).into()..all).map(|len| reached_by(len.div_ceil(2), len));
        let all_but_one = if self.shortest == 0 { all.saturating_sub(1) } else { 0 };
        shorter.fold(reached_by(all_but_one.max(all / 2 + 1), all), Instant::min)
    }

    pub fn summary(&self) -> Summary {
        let digest =
            self.judges.iter().fold(0u32, |it, &judge| it.wrapping_mul(65_599).wrapping_add(u32::from(judge) + 1));
        Summary { digest, shortest: self.shortest }
    }

    /// Every gateway of a shorter bench is one of these judges. So none is in use once all of them have this one, and
    /// any judge that has seen that may say so.
    pub fn learn(&mut self, said_by: impl Fn(u16) -> Summary) {
        let digest = self.summary().digest;
        let alike = || self.judges.iter().map(|&judge| said_by(judge)).filter(|said| said.digest == digest);
        let seen = if alike().count() == self.judges.len() { self.judges.len() as u8 } else { 0 };
        self.shortest = alike().map(|said| said.shortest).fold(self.shortest.max(seen), u8::max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn agreed(count: u16) -> Bench {
        let mut bench = Bench::default().next(0..count);
        let summary = bench.summary();
        bench.learn(|_| summary);
        bench
    }

    /// Each as a set of bits.
    fn quorums(bench: &Bench) -> Vec<u64> {
        Vec::from_iter((0..256).filter(|set| bench.quorum_until(|judge| Instant(set >> judge & 1)) == Instant(1)))
    }

    #[test]
    fn every_quorum_of_a_list_that_has_grown_meets_every_quorum_of_the_old_one() {
        for (old, new) in (2..9).flat_map(|old| (old..10).map(move |new| (old, new))) {
            for grown in [agreed(old).next(0..new), Bench::default().next(0..new)] {
                let (ours, theirs) = (quorums(&grown), quorums(&agreed(old)));
                assert!(ours.iter().all(|one| theirs.iter().all(|other| one & other != 0)), "{old} to {new}");
            }
        }
    }

    #[test]
    fn a_cluster_can_start_without_any_one_judge_and_needs_only_a_majority_once_all_have_agreed() {
        for count in 3..9 {
            let (all, at_start) = ((1 << count) - 1, quorums(&Bench::default().next(0..count)));
            assert!((0..count).all(|down| at_start.contains(&(all ^ 1 << down))));
            let majorities = (0..256u64).filter(|set| 2 * (set & all).count_ones() > count.into());
            assert_eq!(quorums(&agreed(count)), Vec::from_iter(majorities));
        }
    }
}
