//! Which judges are in force, and which of them are enough. journal/one-cluster.md has the argument.

use super::view::mix;
use crate::Instant;
use smallvec::{SmallVec, smallvec};
use std::net::{IpAddr, SocketAddr};

/// A list's judges are this many of its lowest numbers.
pub(super) const JUDGES_MAX: usize = 8;
/// That of a first start, and of the judges that 0.2.0 tells of.
pub(super) const FIRST_GENERATION: u64 = 1;

/// In order.
pub(super) type Judges = SmallVec<[u16; JUDGES_MAX]>;

/// A digest of a gateway's address. A judge's replacement at another one is another judge, since the first may still run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Location(pub u32);

pub(super) type Locations = SmallVec<[Location; JUDGES_MAX]>;

impl Location {
    /// 0.2.0 tells of none.
    pub const ANY: Self = Self(0);

    pub fn of(address: SocketAddr) -> Self {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped().to_bits(),
            IpAddr::V6(ip) => ip.to_bits(),
        };
        Self((mix(mix(mix((ip >> 64) as u64) ^ ip as u64) ^ u64::from(address.port())) as u32).max(1))
    }

    pub fn is_among(self, locations: &[Self]) -> bool {
        self == Self::ANY || locations.iter().any(|&it| it == self || it == Self::ANY)
    }
}

/// The judges of a list that every gateway on it has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Bench {
    /// Higher than that of any bench that it follows.
    pub generation: u64,
    pub judges: Judges,
    /// One for each.
    pub locations: Locations,
}

impl Bench {
    pub fn located_judges(&self) -> impl Iterator<Item = (u16, Location)> {
        self.judges.iter().copied().zip(self.locations.iter().copied())
    }

    pub fn has_judges_of(&self, other: &Self) -> bool {
        (&self.judges, &self.locations) == (&other.judges, &other.locations)
    }

    /// The same, or 0.2.0's word of those judges.
    pub fn may_have_judges_of(&self, other: &Self) -> bool {
        self.has_judges_of(other) || self.judges == other.judges && self.locations.contains(&Location::ANY)
    }

    /// The time that more than half of its judges reach.
    pub fn majority_until(&self, until: impl Fn(u16, Location) -> Instant) -> Instant {
        let mut times = SmallVec::<[_; JUDGES_MAX]>::from_iter(self.located_judges().map(|it| until(it.0, it.1)));
        times.sort_unstable_by(|one, other| other.cmp(one));
        times.get(self.judges.len() / 2).copied().unwrap_or_default()
    }
}

/// The benches that a gateway needs a majority of, oldest first. There are several while the list changes.
///
/// A process starts with a bench of no judges, which has no majority. It stands for a cluster that may already run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct InForce(SmallVec<[Bench; 2]>);

impl Default for InForce {
    fn default() -> Self {
        Self(smallvec![Bench::default()])
    }
}

impl FromIterator<Bench> for InForce {
    fn from_iter<I: IntoIterator<Item = Bench>>(benches: I) -> Self {
        let mut benches = SmallVec::<[Bench; 2]>::from_iter(benches);
        // One with locations stands for 0.2.0's word of it too.
        benches.sort_unstable_by(|one, other| other.cmp(one));
        benches.dedup_by(|it, kept| it.generation == kept.generation && it.may_have_judges_of(kept));
        benches.reverse();
        if benches.is_empty() { Self::default() } else { Self(benches) }
    }
}

impl InForce {
    pub fn benches(&self) -> &[Bench] {
        &self.0
    }

    /// Some may come twice.
    pub fn judges(&self) -> impl Iterator<Item = u16> {
        self.0.iter().flat_map(|bench| &bench.judges).copied()
    }

    pub fn is_known(&self) -> bool {
        !self.0[0].judges.is_empty()
    }

    pub fn is_changing(&self) -> bool {
        self.0.len() > 1
    }

    pub fn is_only(&self, listed: &Bench) -> bool {
        self.0.iter().all(|bench| bench.has_judges_of(listed))
    }

    /// The bench of those judges, if the next step is to retire those before it.
    pub fn newest_with(&self, listed: &Bench) -> Option<&Bench> {
        let bench = self.0.iter().rfind(|bench| bench.has_judges_of(listed))?;
        (!self.is_known() || self.0.iter().all(|it| it == bench || it.generation < bench.generation)).then_some(bench)
    }

    /// `None` at a first start. Lists may differ then, and none follows another.
    pub fn generation(&self) -> Option<u64> {
        self.0.last().filter(|_| self.is_known()).map(|it| it.generation)
    }

    pub fn with(&self, bench: Bench) -> Self {
        self.0.iter().cloned().chain([bench]).collect()
    }

    pub fn retiring_before(&self, bench: &Bench) -> Self {
        self.0.iter().filter(|it| it.generation >= bench.generation).cloned().collect()
    }

    /// Every bench that either has, and that neither has retired. News may so come in any order.
    pub fn merged(&self, other: &Self) -> Self {
        let oldest = self.0[0].generation.max(other.0[0].generation);
        self.0.iter().chain(&other.0).filter(|bench| bench.generation >= oldest).cloned().collect()
    }

    /// The time that a majority of every bench reaches.
    pub fn quorum_until(&self, until: impl Fn(u16, Location) -> Instant) -> Instant {
        self.0.iter().map(|bench| bench.majority_until(&until)).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_force(generations: &[u16]) -> InForce {
        generations
            .iter()
            .map(|&it| Bench {
                generation: it.into(),
                judges: (it..it + 3).collect(),
                locations: smallvec![Location::ANY; 3],
            })
            .collect()
    }

    #[test]
    fn late_news_of_a_change_neither_revives_a_retired_bench_nor_drops_a_later_one() {
        for (one, other, merged) in [(&[1, 2, 3][..], &[2][..], &[2, 3][..]), (&[], &[1], &[1]), (&[1], &[3], &[3])] {
            assert_eq!(in_force(one).merged(&in_force(other)), in_force(merged));
            assert_eq!(in_force(other).merged(&in_force(one)), in_force(merged));
        }
    }

    #[test]
    fn a_quorum_is_a_majority_of_every_bench_and_a_new_process_has_none() {
        for set in 0..64u64 {
            let has_quorum = |of| in_force(of).quorum_until(|judge, _| Instant(set >> judge & 1)) == Instant(1);
            assert_eq!(has_quorum(&[1, 3]), (set & 0b1110).count_ones() > 1 && (set & 0b11_1000).count_ones() > 1);
            assert!(!has_quorum(&[]));
        }
    }
}
