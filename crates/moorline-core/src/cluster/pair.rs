//! A bench of two judges has no majority while one restarts. So a judge that shuts down gives the other its *proxy*, with
//! which that one is in by its own lease. journal/a-cluster-of-two.md has the argument.
//!
//! Everybody else still needs both leases, so only two holders at once could be two clusters. A process that has given
//! its proxy uses none. So each of two holders would have started before the other's predecessor ended.

use super::beat::{Beat, Summary};
use super::bench::{Bench, InForce};
use crate::Instant;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default, PartialEq, Eq)]
enum Proxy {
    #[default]
    None,
    /// For good.
    Given,
    /// From that process of the bench's other judge.
    Held { bench: Bench, incarnation: u64 },
}

#[derive(Default)]
pub(super) struct Pair {
    own: u16,
    proxy: Proxy,
    /// Each gateway's process, and since when no other has been heard.
    processes: BTreeMap<u16, (u64, Instant)>,
    /// Those that have told this process that they hold no proxy. They can no longer get its predecessor's.
    empty_handed: BTreeSet<u16>,
}

impl Pair {
    pub fn new(own: u16) -> Self {
        Self { own, ..Self::default() }
    }

    fn partner_on(&self, bench: &Bench) -> Option<u16> {
        match bench.judges[..] {
            [own, other] | [other, own] if own == self.own => Some(other),
            _ => None,
        }
    }

    /// Call it for every beat and answer, stale ones too.
    pub fn note_process(&mut self, now: Instant, gateway: u16, incarnation: u64) {
        if self.processes.get(&gateway).is_none_or(|&(known, _)| known != incarnation) {
            self.processes.insert(gateway, (incarnation, now));
        }
    }

    /// Takes what a gateway has said after it had heard this process.
    pub fn on_summary(&mut self, gateway: u16, said: &Summary) {
        self.empty_handed.extend((!said.holds_proxy).then_some(gateway));
    }

    /// Takes a beat that is no replay.
    pub fn on_beat(&mut self, Beat { entry, stamp, summary: said, .. }: &Beat, in_force: &InForce) {
        let (gateway, incarnation) = (entry.peer.gateway, entry.peer.term.incarnation);
        if said.gives_proxy
            && self.proxy != Proxy::Given
            && self.processes.get(&gateway).is_some_and(|&(_, since)| since < stamp.at)
            && let Some(bench) = in_force.benches().iter().find(|it| self.partner_on(it) == Some(gateway))
        {
            self.proxy = Proxy::Held { bench: bench.clone(), incarnation };
        }
    }

    /// A proxy ends with the first lease from its giver's successor.
    pub fn on_lease(&mut self, judge: u16, process: u64) {
        if let Proxy::Held { bench, incarnation } = &self.proxy
            && self.partner_on(bench) == Some(judge)
            && *incarnation != process
        {
            self.proxy = Proxy::None;
        }
    }

    /// No sooner, or a leaver whose partner dies could not go on alone to confirm its messages.
    pub fn retire(&mut self) {
        self.proxy = Proxy::Given;
    }

    pub fn gives_proxy(&self) -> bool {
        self.proxy == Proxy::Given
    }

    pub fn holds_proxy(&self) -> bool {
        matches!(self.proxy, Proxy::Held { .. })
    }

    /// Those of a bench's judges that this gateway needs a majority of.
    pub fn voters<'a>(&'a self, of: &'a Bench) -> &'a [u16] {
        match &self.proxy {
            Proxy::Held { bench, .. } if bench == of => std::slice::from_ref(&self.own),
            _ => &of.judges,
        }
    }

    /// Whether a partner may be in without this judge, by its proxy or a predecessor's.
    pub fn may_be_bypassed(&self, in_force: &InForce) -> bool {
        let mut partners = in_force.benches().iter().filter_map(|bench| self.partner_on(bench));
        partners.any(|partner| self.gives_proxy() || !self.empty_handed.contains(&partner))
    }
}
