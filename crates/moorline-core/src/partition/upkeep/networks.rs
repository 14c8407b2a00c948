//! Whose memory keeps newcomers out.
//!
//! A few networks can fill the budget with connections that each look honest. So the largest count for no more than five
//! eighths of it against a newcomer from elsewhere. Their own newcomers are refused by the whole, as everybody's would be.

use crate::Partition;
use crate::memory::Network;
use crate::memory::budget::Mark;
use crate::sync::lock;
use std::cmp::Reverse;
use std::net::IpAddr;

/// A network is large once it holds this part of the budget.
const LARGE_ONE_IN: u64 = 64;
/// If more are large, the load is everybody's. So many that are not large fill what is left to the others.
const LARGEST: usize = 8;

/// All partitions' together.
#[derive(Default)]
pub(super) struct LargeNetworks {
    networks: Vec<Network>,
    /// What the largest hold beyond five eighths of the budget.
    surplus: u64,
}

impl LargeNetworks {
    /// The bytes that do not count against a newcomer from there.
    pub fn surplus_for(&self, address: IpAddr) -> u64 {
        if self.networks.contains(&Network::of(address)) { 0 } else { self.surplus }
    }
}

/// The networks whose parts add up to more than `least`, largest first.
fn sums_over(least: u64, mut parts: Vec<(Network, u64)>) -> Vec<(Network, u64)> {
    parts.sort_unstable();
    let sums = parts.chunk_by(|a, b| a.0 == b.0).map(|parts| (parts[0].0, parts.iter().map(|it| it.1).sum()));
    let mut sums: Vec<_> = sums.filter(|&(_, bytes)| bytes > least).collect();
    sums.sort_by_key(|&(_, bytes)| Reverse(bytes));
    sums
}

impl Partition {
    /// Tells the other partitions which networks hold much here.
    pub(super) fn measure_networks(&self, slots: &[u32]) {
        let (usage, connections) = (self.cx.usage(), slots.iter().filter_map(|&slot| self.connections.get(slot)));
        let scale = usage.distinct() as f64 / usage.held.get().max(1) as f64;
        let parts = connections.map(|it| (Network::of(it.route().remote.ip()), (it.held() as f64 * scale) as u64));
        let least = self.cx.config.memory_budget / LARGE_ONE_IN / self.cx.partitions as u64;
        *lock(&usage.networks) = sums_over(least, parts.collect());
    }

    pub(super) fn find_large_networks(&self) -> LargeNetworks {
        let (budget, mut parts) = (self.cx.config.memory_budget, Vec::new());
        for usage in (0..self.cx.partitions).map(|index| self.endpoint.usage(index)) {
            // A partition that has freed its memory may have gone to sleep without another measurement.
            parts.extend(lock(&usage.networks).iter().map(|&(network, bytes)| (network, bytes.min(usage.distinct()))));
        }
        let large = sums_over(budget / LARGE_ONE_IN, parts);
        let held: u64 = large.iter().take(LARGEST).map(|&(_, bytes)| bytes).sum();
        let surplus = held.saturating_sub(Mark::EvictStopped.of(budget));
        LargeNetworks { networks: large.into_iter().map(|(network, _)| network).collect(), surplus }
    }
}
