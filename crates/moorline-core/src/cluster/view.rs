//! Who is in, as one gateway sees it.

use super::lease::Lease;
use super::sightings::Sightings;
use super::{Cluster, Event};
use crate::connection::Context;
use crate::{Instant, Metric};
use moorline_log::Id;
use std::sync::Arc;

/// One stay of a gateway in the cluster. A restart, a take-over or a lapse of its leases begins another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term {
    /// Random for each process, so a restart needs no disk and no wall clock.
    pub(super) incarnation: u64,
    pub(super) count: u32,
}

/// A gateway during one of its terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[non_exhaustive]
pub struct Peer {
    /// Its number.
    pub gateway: u16,
    /// Its term.
    pub term: Term,
}

/// In a plan, a process has one term.
impl From<Id> for Peer {
    fn from(Id { number, process }: Id) -> Self {
        Self { gateway: number, term: Term { incarnation: process, count: 0 } }
    }
}

/// What a gateway that is in knows of the cluster.
#[derive(Debug, PartialEq, Eq)]
pub struct View {
    pub(super) own: Peer,
    pub(super) members: Vec<Peer>,
    /// Every process that may have a connection with another's IDs, heard or not.
    pub(super) holders: Vec<Peer>,
    pub(super) lease: Lease,
    /// As they were when this term began.
    pub(super) sightings: Arc<Sightings>,
}

impl View {
    /// This gateway, in its present term.
    pub fn own(&self) -> Peer {
        self.own
    }

    /// Every gateway that is in, by number, this one included. For a second or so it also has those that are about to
    /// be in or have just gone out, so a number may appear with two terms.
    pub fn members(&self) -> &[Peer] {
        &self.members
    }

    /// The members' numbers, in order.
    pub fn gateways(&self) -> impl Iterator<Item = u16> {
        self.members.chunk_by(|one, next| one.gateway == next.gateway).map(|terms| terms[0].gateway)
    }

    pub(crate) fn has(&self, gateway: u16) -> bool {
        self.members.binary_search_by_key(&gateway, |peer| peer.gateway).is_ok()
    }

    pub(crate) fn is_leased_until(&self, then: Instant) -> bool {
        then <= self.lease.until
    }

    /// Whether it is among the holders.
    pub(super) fn has_peer(&self, peer: &Peer) -> bool {
        self.holders.binary_search(peer).is_ok()
    }

    /// The member that ranks first for a group's name. A change of members moves only the groups that it must.
    pub fn home(&self, group: u64) -> u16 {
        first_for(group, self.gateways()).unwrap_or(self.own.gateway)
    }
}

impl Cluster {
    /// Tells the users how the view has changed.
    pub(super) fn announce(&self, cx: &Context, last: Option<&View>, view: Option<&View>) {
        cx.metrics.set(Metric::ClusterMembers, view.map_or(0, |view| view.gateways().count() as u64));
        let same_term = last.filter(|last| view.is_some_and(|view| view.own == last.own));
        if let (Some(last), None) = (last, same_term) {
            cx.metrics.count(Metric::ClusterTermsEnded);
            tracing::info!("this gateway is out of the cluster");
            self.tell(&Event::Out(last.own.term));
        }
        let Some(view) = view else { return };
        if same_term.is_none() {
            tracing::info!(members = view.gateways().count(), "this gateway is in the cluster");
            self.tell(&Event::In(view.own.term));
        }
        let before = same_term.map_or(&[][..], View::members);
        let is_only_here =
            |peer: &&Peer, other: &[Peer]| peer.gateway != view.own.gateway && other.binary_search(peer).is_err();
        for &peer in before.iter().filter(|peer| is_only_here(peer, &view.members)) {
            tracing::info!(gateway = peer.gateway, "a gateway is out of the cluster");
            self.tell(&Event::Left(peer));
        }
        for &peer in view.members.iter().filter(|peer| is_only_here(peer, before)) {
            self.tell(&Event::Joined(peer));
        }
    }
}

pub(super) fn first_for(group: u64, gateways: impl Iterator<Item = u16>) -> Option<u16> {
    gateways.max_by_key(|&gateway| mix(mix(group) ^ u64::from(gateway)))
}

/// SplitMix64's finalizer. It is a permutation, so no two gateways tie. Every release must rank alike.
pub(super) fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
