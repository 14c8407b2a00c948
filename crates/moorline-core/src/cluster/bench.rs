//! A gateway's judges, and which of them are enough.

use crate::Instant;
use smallvec::SmallVec;
use std::collections::BTreeSet;

/// A gateway's judges are this many of the lowest numbers on its list. It is even, so that majorities still meet when
/// one gateway more or less on a list replaces a judge.
const JUDGES_MAX: usize = 8;
/// Allowing for a list of one would keep a cluster from starting without its lowest number.
const SHORTEST_MIN: u8 = 2;

pub(super) type Judges = SmallVec<[u16; JUDGES_MAX]>;

/// What a gateway says of its judges. The default says nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Summary {
    pub bench: Bench,
    /// The judges of its last list no longer count.
    pub is_only: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Bench {
    /// In order.
    pub judges: Judges,
    /// The judges from before the list gained several lower numbers, while any gateway may still have them.
    pub former: Judges,
    /// No gateway can be in with judges that these [displace](Self::displaces). Until that is known, these let nobody in.
    pub is_founded: bool,
    /// No gateway has fewer judges, and those are the lowest of these. It is 0 while that is not known: the list may have
    /// just gained any numbers, even if this process has never had another.
    pub shortest: u8,
}

impl Bench {
    /// The bench of the list that follows this one's.
    pub fn next(&self, numbers: impl Iterator<Item = u16>) -> Self {
        let listed = BTreeSet::from_iter(numbers);
        let mut next = Self { judges: listed.iter().copied().take(JUDGES_MAX).collect(), ..Self::default() };
        let new = || next.judges.iter().filter(|judge| !self.judges.contains(judge));
        let last_kept = self.judges.iter().rfind(|judge| listed.contains(judge));
        let is_reshuffled = new().count() > 1 && (last_kept.is_none() || new().next() < last_kept);
        next.shortest = if is_reshuffled { 0 } else { self.shortest.min(next.judges.len() as u8) };
        next.is_founded = listed.len() <= JUDGES_MAX || self.is_founded && !(is_reshuffled && next.displaces(self));
        next.former = if is_reshuffled && self.is_founded { &self.judges } else { &self.former }.clone();
        next
    }

    /// Whether lower numbers have taken the seats of so many of the other's judges that all but one of these need not
    /// include any of a majority of those.
    pub fn displaces(&self, other: &Self) -> bool {
        let unseated = |last| other.judges.iter().filter(|&judge| judge > last).count();
        self.judges.get(JUDGES_MAX - 1).is_some_and(|last| unseated(last) >= (other.judges.len() / 2).max(1))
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

    /// Takes over what another gateway knows.
    pub fn learn(&mut self, Summary { bench, is_only }: &Summary) {
        self.is_founded |= bench.is_founded && !self.displaces(bench);
        if *is_only && bench.judges == self.judges {
            self.shortest = self.shortest.max(bench.shortest);
        }
        if self.shortest > 0 {
            self.former.clear();
        } else if bench.is_founded && self.displaces(bench) {
            self.former.clone_from(&bench.judges);
        } else if self.former.is_empty() && bench.judges == self.judges {
            self.former.clone_from(&bench.former);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn agreed(count: u16) -> Bench {
        Bench { shortest: count as u8, ..Bench::default().next(0..count) }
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
    fn a_list_that_gains_any_numbers_displaces_the_old_judges_or_its_quorums_meet_theirs() {
        const LISTED: u16 = 12;
        let has_quorum = |bench: &Bench, set: u64| bench.quorum_until(|judge| Instant(set >> judge & 1)) == Instant(1);
        for old in (0..1u64 << LISTED).filter(|old| old.count_ones() > 1) {
            let mut old = Bench::default().next((0..LISTED).filter(|number| old >> number & 1 == 1));
            (old.is_founded, old.shortest) = (true, old.judges.len() as u8);
            let mut newcomer = Bench::default().next(0..LISTED);
            newcomer.learn(&Summary { bench: old.clone(), is_only: true });
            for new in [old.next(0..LISTED), newcomer].iter().filter(|new| new.is_founded) {
                assert!(quorums(new).iter().all(|&set| !has_quorum(&old, !set)), "{old:?} to {new:?}");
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
