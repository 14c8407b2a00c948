//! A process that starts asks which of its number's IDs are alive elsewhere. So does a `search`.

use super::names::remembered_for;
use super::{Channel, Message, Name, PURPOSE, channel_of};
use crate::cluster::{Cluster, Event, Link, View};
use crate::{Instant, Micros, SECOND};
use moorline_log::Id;
use std::collections::BTreeSet;

/// It is over once every holder of one view has answered. Whoever enters later gets a name only from one of them. A
/// member that leaves without an answer may have passed a connection to one that had answered, so that begins a new round.
#[derive(Default)]
pub(super) struct Inquiry {
    began: Option<Instant>,
    /// When every lease has run out that a member had in its first plan.
    leases_end: Option<Instant>,
    /// Added to its rounds on the links, so that no answer to an earlier inquiry counts.
    base: u64,
    /// 0 until this gateway is in.
    round: u64,
    /// Those that owe an answer, and the link on which each was asked.
    owing: Vec<(Id, Option<Link>)>,
    /// The gateways that events have concerned. Only they are looked at, since a large cluster's inquiries last for seconds.
    unreviewed: BTreeSet<u16>,
    /// The names that a search looks for, less those that a sibling has.
    pub unfound: BTreeSet<Name>,
}

impl Inquiry {
    pub fn for_names(number: u32, unfound: BTreeSet<Name>) -> Self {
        Self { base: u64::from(number) << 32, unfound, ..Self::default() }
    }

    /// Returns whether it is over.
    pub fn go_on(
        &mut self,
        cluster: &Cluster,
        view: Option<&View>,
        channels: &mut [Channel],
        now: Instant,
        lifetime: Micros,
    ) -> bool {
        let began = *self.began.get_or_insert(now);
        cluster.want_view_since(began);
        // An older one may lack a gateway that has one of the names.
        let view = view.filter(|view| began <= view.leases.asked);
        let mut unreviewed = if view.is_some() { std::mem::take(&mut self.unreviewed) } else { BTreeSet::new() };
        let is_unreviewed = |peer: &Id| unreviewed.contains(&peer.number);
        let has_lost_one =
            |view: &View| self.owing.iter().any(|(peer, _)| is_unreviewed(peer) && !view.has_holder(*peer));
        if let Some(view) = view.filter(|view| self.round == 0 || has_lost_one(view)) {
            let others = view.holders.iter().filter(|peer| peer.number != cluster.gateway());
            (self.owing, self.round) = (others.map(|&peer| (peer, None)).collect(), self.round + 1);
            unreviewed.extend(view.holders.iter().map(|peer| peer.number));
        }
        self.owing.retain_mut(|(peer, asked)| {
            if !unreviewed.contains(&peer.number) {
                return true;
            }
            let link = cluster.link_to(*peer).ok();
            let Some(channel) = link.as_ref().and_then(|link| channel_of(channels, link)) else {
                return link.is_none_or(|link| link.0.served.contains(&PURPOSE));
            };
            if std::mem::replace(asked, link.clone()) != link {
                channel.tell(&Message::Ask(self.base + self.round, self.unfound.iter().copied().collect()));
            }
            true
        });
        // An earlier process may have given its names a longer life, but nobody adopts one that outlasts its lease.
        let longest_lease = || cluster.plan()?.members.values().map(|it| Micros::from(it.lease_s) * SECOND).max();
        self.leases_end = self.leases_end.or_else(|| Some(now + longest_lease()?));
        let has_outlived_names = now - began >= remembered_for(lifetime) && self.leases_end.is_none_or(|it| it <= now);
        self.round > 0 && self.owing.is_empty() || has_outlived_names
    }

    pub fn on_event(&mut self, event: &Event) {
        match event {
            Event::LinkUp(link) | Event::LinkDown(link) => _ = self.unreviewed.insert(link.gateway()),
            Event::DialFailed(gateway) => _ = self.unreviewed.insert(*gateway),
            Event::Plan => self.unreviewed.extend(self.owing.iter().map(|(peer, _)| peer.number)),
            Event::Writable(_) => {}
        }
    }

    pub fn on_told(&mut self, link: &Link, round: u64, in_use: &[Name]) {
        in_use.iter().for_each(|name| _ = self.unfound.remove(name));
        self.owing.retain(|(peer, _)| round != self.base + self.round || link.peer() != *peer);
    }
}
