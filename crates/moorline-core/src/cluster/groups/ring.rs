//! Which gateway should be each group's home, by the view and by what the siblings have said of themselves.

use super::frame::Frame;
use super::inquiry::{Inquiry, Rivals};
use super::way::Way;
use crate::Instant;
use crate::cluster::view::first_for;
use crate::cluster::{Cluster, Link, Peer, Term, View};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a gateway knew at one time. Each shard acts on the latest that it has followed.
#[derive(Default)]
pub(super) struct Ring {
    /// Also rises when a way comes or goes.
    pub version: u64,
    /// Rises with each change of this gateway's term.
    pub stay: u64,
    /// How many ways have gone down.
    pub breaks: u64,
    pub view: Option<Arc<View>>,
    /// The members that serve as homes.
    pub homes: Vec<u16>,
    pub is_leaving: bool,
    cleared: Option<Rivals>,
}

impl Ring {
    pub fn term(&self) -> Option<Term> {
        self.view.as_ref().map(|view| view.own().term)
    }

    pub fn home(&self, name: u64) -> Option<u16> {
        first_for(name, self.homes.iter().copied())
    }

    /// Whether no other gateway has a log of that group, or can get one.
    pub fn is_cleared(&self, name: u64) -> bool {
        self.cleared.as_ref().is_some_and(|rivals| rivals.lose(name))
    }

    pub fn has(&self, gateway: u16) -> bool {
        self.view.as_ref().is_some_and(|view| view.members().binary_search_by_key(&gateway, |it| it.gateway).is_ok())
    }

    /// Whether the way is up, and leads to a member.
    pub fn is_open(&self, way: &Way) -> bool {
        let members = self.view.as_ref().map_or(&[][..], |view| view.members());
        let terms = &members[members.partition_point(|peer| peer.gateway < way.gateway)..];
        !way.is_down() && terms.iter().take_while(|peer| peer.gateway == way.gateway).any(|peer| way.reaches(peer))
    }
}

/// What a process has said. Both parts only rise, so it does not matter which link brings them first.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Status {
    term: Option<u32>,
    is_leaving: bool,
}

#[derive(Default)]
pub(super) struct Siblings {
    ring: Arc<Ring>,
    has_changed: bool,
    breaks: u64,
    /// Oldest first.
    ways: BTreeMap<u16, Vec<Arc<Way>>>,
    /// By number and incarnation.
    statuses: BTreeMap<(u16, u64), Status>,
    own: Status,
    /// The first of this term. Its members count as homes until they say otherwise, and later ones once they say so.
    first_view: Option<Arc<View>>,
    inquiry: Option<Inquiry>,
    cleared: Option<Rivals>,
}

fn process(link: &Link) -> (u16, u64) {
    (link.gateway(), link.0.incarnation)
}

impl Siblings {
    /// Dials if there is none.
    pub fn way_to(&self, cluster: &Cluster, gateway: u16) -> Option<Arc<Way>> {
        let way = self.ways.get(&gateway).and_then(|ways| ways.first()).cloned();
        if way.is_none() {
            _ = cluster.link(gateway);
        }
        way
    }

    pub fn way_of(&self, link: &Link) -> Option<&Arc<Way>> {
        self.ways.get(&link.gateway())?.iter().find(|way| way.link.as_ref() == Some(link))
    }

    pub fn on_link_up(&mut self, way: Arc<Way>) {
        way.send(&self.status());
        self.ways.entry(way.gateway).or_default().push(way);
        self.has_changed = true;
    }

    pub fn on_link_down(&mut self, link: &Link) {
        self.way_of(link).into_iter().for_each(|way| way.set_down());
        self.ways.entry(link.gateway()).or_default().retain(|way| !way.is_down());
        self.ways.retain(|_, ways| !ways.is_empty());
        (self.has_changed, self.breaks) = (true, self.breaks + 1);
    }

    /// So that whoever needs that link dials again.
    pub fn on_dial_failed(&mut self) {
        self.has_changed = true;
    }

    pub fn on_status(&mut self, link: &Link, term: Option<u32>, is_leaving: bool) {
        let last = self.statuses.get(&process(link)).copied();
        let known = last.unwrap_or_default();
        let status = Status { term: term.max(known.term), is_leaving: is_leaving || known.is_leaving };
        self.statuses.insert(process(link), status);
        self.has_changed |= last != Some(status);
    }

    pub fn on_clear(&mut self, link: &Link, round: u64) {
        self.inquiry.iter_mut().for_each(|inquiry| inquiry.on_clear(process(link), round));
    }

    fn status(&self) -> Frame<'static> {
        Frame::Status { term: self.own.term, is_leaving: self.own.is_leaving }
    }

    fn announce(&mut self, own: Status) {
        if std::mem::replace(&mut self.own, own) != own {
            self.ways.values().flatten().for_each(|way| way.send(&self.status()));
            self.has_changed = true;
        }
    }

    pub fn leave(&mut self) {
        self.announce(Status { is_leaving: true, ..self.own });
    }

    /// A link finds out that it is cut only if it has something to send, and a group may only listen. A way is in use
    /// while a log or a replica holds it. Returns whether there are any ways.
    pub fn probe_ways_in_use(&self) -> bool {
        let in_use = self.ways.values().flatten().filter(|way| Arc::strong_count(way) > 1);
        in_use.for_each(|way| way.send(&self.status()));
        !self.ways.is_empty()
    }

    fn status_of(&self, view: &View, peer: &Peer) -> Option<Status> {
        if peer.gateway == view.own().gateway {
            return Some(self.own);
        }
        self.statuses.get(&(peer.gateway, peer.term.incarnation)).copied()
    }

    fn serves(&self, view: &View, peer: &Peer) -> bool {
        match self.status_of(view, peer) {
            Some(status) => !status.is_leaving && status.term == Some(peer.term.count),
            None => self.first_view.as_ref().is_some_and(|first| first.members().binary_search(peer).is_ok()),
        }
    }

    /// One that is entering is among them, since it may take a log before this gateway hears that it serves.
    fn rivals(&self, view: &View) -> impl Iterator<Item = u16> {
        let may_serve = |peer: &&Peer| !self.status_of(view, peer).is_some_and(|status| status.is_leaving);
        view.members().iter().filter(may_serve).map(|peer| peer.gateway)
    }

    /// Finds out whether another gateway has a log of that group, unless an inquiry is under way.
    pub fn inquire_about(&mut self, cluster: &Cluster, name: u64) {
        let Some(view) = self.ring.view.as_ref().filter(|_| self.inquiry.is_none() && !self.own.is_leaving) else {
            return;
        };
        let rivals = Rivals::new(view.own().gateway, self.rivals(view));
        match rivals.winner(name) {
            Some(rival) => _ = self.way_to(cluster, rival),
            None if self.ring.is_cleared(name) => {}
            None => {
                self.inquiry = Some(Inquiry::new(self.ring.version, rivals));
                cluster.groups().trays[0].note_news();
            }
        }
    }

    /// The ring at `now`, which must have been read after the frames that it is for had arrived.
    pub fn ring(&mut self, cluster: &Cluster, now: Instant) -> Arc<Ring> {
        let (view, mut stay) = (cluster.view(now), self.ring.stay);
        self.has_changed |= view.as_ref().map(Arc::as_ptr) != self.ring.view.as_ref().map(Arc::as_ptr);
        let term = view.as_ref().map(|view| view.own().term);
        if term != self.ring.term() {
            (self.first_view, self.inquiry, self.cleared, stay) = (view.clone(), None, None, stay + 1);
            self.announce(Status { term: term.map(|term| term.count).or(self.own.term), ..self.own });
        }
        if let Some((view, mut inquiry)) = view.as_ref().zip(self.inquiry.take()) {
            inquiry.rivals.extend(self.rivals(view));
            if inquiry.go_on(view, |gateway| self.way_to(cluster, gateway)) {
                (self.cleared, self.has_changed) = (Some(inquiry.rivals), true);
            } else {
                self.inquiry = Some(inquiry);
            }
        }
        if std::mem::take(&mut self.has_changed) {
            self.replace_ring(view, stay);
            cluster.groups().trays.iter().for_each(|tray| tray.note_news());
        }
        self.ring.clone()
    }

    fn replace_ring(&mut self, view: Option<Arc<View>>, stay: u64) {
        let mut homes = Vec::new();
        if let Some(view) = &view {
            homes.extend(view.members().iter().filter(|peer| self.serves(view, peer)).map(|peer| peer.gateway));
            let is_present = |it| view.members().iter().any(|peer| (peer.gateway, peer.term.incarnation) == it);
            self.statuses.retain(|&it, _| {
                let mut links = self.ways.get(&it.0).into_iter().flatten().flat_map(|way| &way.link);
                links.any(|link| process(link) == it) || is_present(it)
            });
        }
        self.cleared.iter_mut().for_each(|rivals| rivals.extend(homes.iter().copied()));
        let (version, breaks, is_leaving) = (self.ring.version + 1, self.breaks, self.own.is_leaving);
        self.ring = Arc::new(Ring { version, stay, breaks, view, homes, is_leaving, cleared: self.cleared.clone() });
    }
}
