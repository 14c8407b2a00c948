//! The networks that hold much of the budget, so that a few of them cannot keep all others out.

use std::collections::BTreeMap;
use std::net::IpAddr;

/// Against other networks' newcomers, one network counts for at most this part of the budget.
const SHARE_ONE_IN: u64 = 8;

/// An IPv4 /24 or an IPv6 /48, which one subscriber can have all of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Prefix {
    V4(u32),
    V6(u64),
}

impl Prefix {
    fn of(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V4(address) => Self::V4(address.to_bits() >> 8),
            IpAddr::V6(address) => Self::V6((address.to_bits() >> 80) as u64),
        }
    }
}

/// One partition's, each with what it holds beyond its share.
#[derive(Default)]
pub(crate) struct LargeNetworks(Vec<(Prefix, u64)>);

impl LargeNetworks {
    /// `budget` is the partition's part.
    pub fn among(holdings: impl Iterator<Item = (IpAddr, u64)>, budget: u64) -> Self {
        let mut sums = BTreeMap::<_, u64>::new();
        holdings.for_each(|(address, bytes)| *sums.entry(Prefix::of(address)).or_default() += bytes);
        let surplus = |(prefix, bytes): (_, u64)| Some((prefix, bytes.checked_sub(budget / SHARE_ONE_IN)?));
        Self(sums.into_iter().filter_map(surplus).collect())
    }

    /// The bytes that do not count against a newcomer. Its own network counts whole.
    pub fn surplus_for(&self, newcomer: IpAddr) -> u64 {
        let own = Prefix::of(newcomer);
        self.0.iter().filter(|&&(prefix, _)| prefix != own).map(|&(_, bytes)| bytes).sum()
    }
}
