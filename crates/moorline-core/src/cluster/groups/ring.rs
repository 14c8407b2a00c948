//! Which gateway should be each group's home, by the view and by what the siblings have said of themselves.

use super::departures::Departures;
use super::frame::Frame;
use super::inquiry::{Inquiry, Rivals};
use super::newcomers::Newcomers;
use super::way::Way;
use super::witness::{Process, Statement, Testimony, Witness, is_replaced, process_of};
use crate::cluster::view::first_for;
use crate::cluster::{Cluster, Link, Peer, Term, View};
use crate::{Instant, MILLISECOND, Micros};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// As many logs as 64 workers can have on their way. A name stays this long only if nobody asks about its group.
const MISLAID_MAX: usize = 4096;

/// After an outage of all, gateways come back within two beats of each other. The first wait for the rest, or they would
/// begin new logs in place of those that the rest have kept.
const STRAGGLERS_TIME: Micros = 600 * MILLISECOND;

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
    /// Those of them that are not known to run the release before, which keeps no copies.
    pub keepers: Vec<u16>,
    /// Each other member has said that it keeps copies, whether it serves or leaves.
    pub are_all_upgraded: bool,
    pub testimony: Testimony,
    pub departures: Departures,
    pub is_leaving: bool,
    /// Then all serve as homes again, or their last messages would have none.
    pub do_all_leave: bool,
    /// There is a home, and neither this gateway nor any member that it has a way to is out, or cut off from a member.
    /// Whatever it waits for will then come, however late, or a link will end.
    pub is_sound: bool,
    cleared: Option<Rivals>,
}

impl Ring {
    pub fn term(&self) -> Option<Term> {
        self.view.as_ref().map(|view| view.own().term)
    }

    pub fn has_been_in(&self) -> bool {
        self.stay > 0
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

    pub fn takes_copies(&self) -> bool {
        !self.is_leaving || self.do_all_leave
    }

    pub fn keeps(&self, gateway: u16) -> bool {
        self.keepers.binary_search(&gateway).is_ok()
    }

    pub fn runs_last_release(&self, gateway: u16) -> bool {
        self.homes.binary_search(&gateway).is_ok() && !self.keeps(gateway)
    }

    /// For a gateway that is in, and a term that has begun: whether that may not have ended.
    pub fn is_live(&self, peer: Peer) -> bool {
        let members = self.view.as_ref().map_or(&[][..], |view| view.members());
        let is_latest = |at: usize| members.get(at + 1).is_none_or(|next| process_of(next) != process_of(&peer));
        members.binary_search(&peer).is_ok_and(is_latest)
    }

    /// Whether the way is up, and leads to a member.
    pub fn is_open(&self, way: &Way) -> bool {
        self.reached_by(way).next().is_some()
    }

    /// The terms of the way's process that are in the view, oldest first. None if it is down.
    pub fn reached_by(&self, way: &Way) -> impl Iterator<Item = Peer> {
        let members = self.view.as_ref().map_or(&[][..], |view| view.members());
        let terms = &members[members.partition_point(|peer| peer.gateway < way.gateway)..];
        let terms = terms.iter().copied().take_while(|peer| peer.gateway == way.gateway);
        terms.filter(|peer| !way.is_down() && way.reaches(peer))
    }
}

/// What a process has said. Its parts only rise, so it does not matter which link brings them first.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Status {
    term: Option<u32>,
    is_leaving: bool,
    has_finished: bool,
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
    /// Of those that keep copies.
    statements: BTreeMap<(u16, u64), Statement>,
    witness: Witness,
    pub newcomers: Newcomers,
    #[cfg(feature = "test-hooks")]
    pub poses_as_last_release: bool,
    own: Status,
    do_all_leave: bool,
    /// The members whose last link has ended, or whose last dial has failed.
    unreachable: BTreeSet<u16>,
    /// It is in, and no member is unreachable.
    reaches_all: bool,
    /// The first of this term. Its members count as homes until they say otherwise, and later ones once they say so.
    first_view: Option<Arc<View>>,
    /// The last of the term before, and until when an inquiry waits for its gateways.
    stragglers: Option<(Arc<View>, Instant)>,
    /// The processes that it has lost sight of, and whether that was by going out itself, until they are settled, replaced
    /// or back. While it is leaving, one that is back may yet go again before it has asked.
    unsettled: BTreeMap<Process, bool>,
    inquiry: Option<Inquiry>,
    /// The groups whose logs it has sent away with no answer, or was home to when it went out, oldest first.
    mislaid: VecDeque<u64>,
    cleared: Option<Rivals>,
}

fn process(link: &Link) -> (u16, u64) {
    (link.gateway(), link.0.incarnation)
}

fn is_linked(ways: &BTreeMap<u16, Vec<Arc<Way>>>, it: Process) -> bool {
    ways.get(&it.0).into_iter().flatten().flat_map(|way| &way.link).any(|link| process(link) == it)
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

    /// `None` to the release before.
    pub fn way_if_upgraded(&self, link: &Link) -> Option<Arc<Way>> {
        self.way_of(link).filter(|_| self.statements.contains_key(&process(link))).cloned()
    }

    pub fn on_link_up(&mut self, way: Arc<Way>) {
        let gateway = way.gateway;
        self.unreachable.remove(&gateway);
        self.review_unreachable(self.ring.view.clone().as_deref());
        self.testify(&way);
        self.ways.entry(gateway).or_default().push(way);
        self.probe_ways_to(gateway);
        self.has_changed = true;
    }

    /// An idle link may have ended at the other end only, and a log that is sent on it would be lost.
    pub fn probe_ways_to(&self, gateway: u16) {
        self.ways.get(&gateway).into_iter().flatten().for_each(|way| self.send_status(way));
    }

    pub fn on_link_down(&mut self, link: &Link) {
        self.way_of(link).into_iter().for_each(|way| way.set_down());
        self.ways.entry(link.gateway()).or_default().retain(|way| !way.is_down());
        self.ways.retain(|_, ways| !ways.is_empty());
        self.ways.get(&link.gateway()).into_iter().flatten().for_each(|way| way.send(&Frame::LinkEnded {}));
        self.breaks += 1;
        self.on_dial_failed(link.gateway());
    }

    pub fn on_dial_failed(&mut self, gateway: u16) {
        self.unreachable.extend((!self.ways.contains_key(&gateway)).then_some(gateway));
        self.has_changed = true;
    }

    pub fn on_status(&mut self, way: &Arc<Way>, term: Option<u32>, is_leaving: bool, is_cut_off: bool) {
        let Some(link) = &way.link else { return };
        self.has_changed |= way.is_cut_off.swap(is_cut_off, Relaxed) != is_cut_off;
        let last = self.statuses.get(&process(link)).copied();
        let known = last.unwrap_or_default();
        let status = Status { term: term.max(known.term), is_leaving: is_leaving || known.is_leaving, ..known };
        self.statuses.insert(process(link), status);
        self.has_changed |= last != Some(status);
        // A first term follows no lapse.
        if status.term > known.term.max(Some(0)) {
            self.ways.get(&way.gateway).into_iter().flatten().for_each(|way| self.testify(way));
        }
    }

    fn testify(&self, way: &Arc<Way>) {
        #[cfg(feature = "test-hooks")]
        if self.poses_as_last_release {
            return;
        }
        let Some(process) = way.link.as_ref().map(process) else { return };
        let term = self.statuses.get(&process).and_then(|status| status.term);
        way.send(&Frame::Keeps { statement: self.witness.of(process, term) });
    }

    pub fn on_statement(&mut self, link: &Link, statement: Statement) {
        let known = self.statements.entry(process(link)).or_default();
        if statement.term > known.term {
            (*known, self.has_changed) = (statement, true);
        }
    }

    /// It is about to answer an inquiry that has asked those gateways.
    pub fn note_inquiry(&mut self, has_asked: impl Fn(u16) -> bool) {
        self.witness.note_inquiry(self.ring.view.as_deref(), has_asked);
    }

    pub fn is_leaving(&self, way: &Way) -> bool {
        way.link.as_ref().and_then(|link| self.statuses.get(&process(link))).is_some_and(|status| status.is_leaving)
    }

    pub fn finish(&self) {
        self.ways.values().flatten().for_each(|way| way.send(&Frame::Finished {}));
    }

    pub fn on_finished(&mut self, link: &Link) {
        self.statuses.entry(process(link)).and_modify(|status| status.has_finished = true);
    }

    pub fn on_settled(&mut self, link: &Link, stay: u64) {
        if stay == self.ring.stay {
            self.unsettled.remove(&process(link));
        }
    }

    pub fn note_list(&mut self, is_listed: impl Fn(u16) -> bool) {
        self.newcomers.note_list(&is_listed);
        let newcomers = &self.newcomers;
        self.unsettled
            .retain(|&(gateway, _), _| is_listed(gateway) || newcomers.never_listed().any(|it| it == gateway));
    }

    /// The present stay, and the gateways whose messages may wait for the copies that have lapsed here, each with whether this
    /// one has gone out from beside it.
    pub fn may_be_in_doubt(&self) -> (u64, Vec<(u16, bool)>) {
        let has_no_use = |&it: &Process| self.statuses.get(&it).is_some_and(|&status| self.will_not_ask(it, status));
        (
            self.ring.stay,
            self.unsettled.iter().filter(|(it, _)| !has_no_use(it)).map(|(it, &was_out)| (it.0, was_out)).collect(),
        )
    }

    /// One that was leaving and has no link is taken to have exited, or the last gateways of a cluster never could. The
    /// release before asks nothing.
    fn will_not_ask(&self, it: Process, status: Status) -> bool {
        status.has_finished || status.is_leaving && !is_linked(&self.ways, it) || !self.statements.contains_key(&it)
    }

    /// For a gateway that leaves and knows of none that stays: the members that it has yet to hear.
    fn may_all_be_leaving(&self) -> impl Iterator<Item = u16> {
        let view = self.ring.view.as_ref().filter(|_| self.own.is_leaving);
        let stays = |view, peer| self.status_of(view, peer).is_some_and(|status| !status.is_leaving);
        let view = view.filter(|view| !view.members().iter().any(|peer| stays(view, peer)));
        view.into_iter().flat_map(move |view| {
            view.members().iter().filter(move |peer| self.status_of(view, peer).is_none()).map(|peer| peer.gateway)
        })
    }

    pub fn is_needed(&self) -> bool {
        if self.may_all_be_leaving().next().is_some() {
            return true;
        }
        let Some(view) = self.ring.view.as_ref().filter(|_| self.ring.do_all_leave) else { return false };
        view.members().iter().filter_map(|peer| self.statuses.get(&process_of(peer))).any(|status| !status.has_finished)
    }

    pub fn on_clear(&mut self, link: &Link, round: u64, has_mislaid: bool) {
        self.inquiry.iter_mut().for_each(|inquiry| inquiry.on_clear(process(link), round, has_mislaid));
    }

    pub fn note_mislaid(&mut self, name: u64) {
        self.mislaid.drain(..self.mislaid.len().saturating_sub(MISLAID_MAX));
        self.mislaid.push_back(name);
    }

    /// Whether it has mislaid a log that the asker wins among those rivals.
    pub fn has_mislaid(&self, rivals: &Rivals) -> bool {
        self.mislaid.iter().any(|&name| rivals.lose(name))
    }

    /// That asker tells everybody not to trust this gateway.
    pub fn forget_mislaid(&mut self, rivals: &Rivals) {
        self.mislaid.retain(|&name| !rivals.lose(name));
    }

    fn send_status(&self, way: &Arc<Way>) {
        way.has_told_of_cut.store(!self.reaches_all, Relaxed);
        way.send(&Frame::Status {
            term: self.own.term,
            is_leaving: self.own.is_leaving,
            is_cut_off: !self.reaches_all,
        });
    }

    fn announce(&mut self, own: Status) {
        if std::mem::replace(&mut self.own, own) != own {
            self.ways.values().flatten().for_each(|way| self.send_status(way));
            self.has_changed = true;
        }
    }

    /// Only the probes tell of a cut. Otherwise each lost machine would cost a packet each way on every link of the cluster.
    fn review_unreachable(&mut self, view: Option<&View>) {
        self.unreachable.retain(|&gateway| view.is_some_and(|view| view.has(gateway)));
        self.reaches_all = view.is_some() && self.unreachable.is_empty();
        let misled = self.ways.values().flatten().filter(|way| self.reaches_all && way.has_told_of_cut.load(Relaxed));
        misled.for_each(|way| self.send_status(way));
    }

    pub fn leave(&mut self) {
        self.announce(Status { is_leaving: true, ..self.own });
    }

    /// A link finds out that it is cut only if it has something to send, and a group may only listen. A way is in use
    /// while a log or a replica holds it, its sibling is no home, or it last told of a cut. Only a dial shows that one
    /// has healed.
    ///
    /// Returns whether it needs another call.
    pub fn probe(&self, cluster: &Cluster) -> bool {
        self.unreachable.iter().for_each(|&gateway| _ = cluster.link(gateway));
        let is_in_use = |way: &&Arc<Way>| {
            Arc::strong_count(way) > 1
                || way.has_told_of_cut.load(Relaxed)
                || self.ring.homes.binary_search(&way.gateway).is_err()
        };
        for way in self.ways.values().flatten().filter(is_in_use) {
            self.send_status(way);
            way.ping(self.ring.departures.latest());
        }
        let absent = self.unsettled.keys().map(|&(gateway, _)| gateway).filter(|&gateway| !self.ring.has(gateway));
        for gateway in absent.filter(|_| self.own.is_leaving) {
            self.way_to(cluster, gateway)
                .into_iter()
                .for_each(|way| way.send(&Frame::Parting { stay: self.ring.stay }));
        }
        !(self.ways.is_empty() && self.unreachable.is_empty() && self.unsettled.is_empty())
    }

    fn status_of(&self, view: &View, peer: &Peer) -> Option<Status> {
        if peer.gateway == view.own().gateway {
            return Some(self.own);
        }
        self.statuses.get(&(peer.gateway, peer.term.incarnation)).copied()
    }

    fn serves(&self, view: &View, peer: &Peer) -> bool {
        match self.status_of(view, peer) {
            Some(status) => self.may_serve(view, peer) && status.term == Some(peer.term.count),
            None => self.first_view.as_ref().is_some_and(|first| first.members().binary_search(peer).is_ok()),
        }
    }

    /// One that is entering is among them, since it may take a log before this gateway hears that it serves.
    fn rivals(&self, view: &View) -> impl Iterator<Item = u16> {
        view.members().iter().filter(|peer| self.may_serve(view, peer)).map(|peer| peer.gateway)
    }

    fn leaves(&self, view: &View, peer: &Peer) -> bool {
        self.status_of(view, peer).is_some_and(|status| status.is_leaving)
    }

    /// The release before never serves again.
    fn may_serve(&self, view: &View, peer: &Peer) -> bool {
        let can_return = || *peer == view.own() || self.statements.contains_key(&process_of(peer));
        !self.leaves(view, peer) || self.do_all_leave && can_return()
    }

    /// Finds out whether another gateway has a log of that group, unless an inquiry is under way.
    pub fn inquire_about(&mut self, cluster: &Cluster, name: u64) {
        let Some(view) =
            self.ring.view.as_ref().filter(|_| self.inquiry.is_none() && (!self.own.is_leaving || self.do_all_leave))
        else {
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

    pub fn last_ring(&self) -> Arc<Ring> {
        self.ring.clone()
    }

    /// The ring at `now`, which must have been read after the frames that it is for had arrived.
    pub fn ring(&mut self, cluster: &Cluster, now: Instant) -> Arc<Ring> {
        let (view, mut stay) = (cluster.view(now), self.ring.stay);
        self.has_changed |= view.as_ref().map(Arc::as_ptr) != self.ring.view.as_ref().map(Arc::as_ptr);
        let term = view.as_ref().map(|view| view.own().term);
        if term != self.ring.term() {
            let left = self.ring.view.iter().flat_map(|last| last.members());
            self.unsettled
                .extend(left.filter(|peer| peer.gateway != cluster.gateway()).map(|it| (process_of(it), true)));
            let last = self.ring.view.clone().or(self.stragglers.take().map(|(last, _)| last));
            self.stragglers = last.map(|last| (last, now + STRAGGLERS_TIME));
            (self.first_view, self.inquiry, self.cleared, stay) = (view.clone(), None, None, stay + 1);
            self.announce(Status { term: term.map(|term| term.count).or(self.own.term), ..self.own });
        }
        let all_leave = |view: &Arc<View>| view.members().iter().all(|peer| self.leaves(view, peer));
        let do_all_leave = self.own.is_leaving && view.as_ref().is_some_and(all_leave);
        if do_all_leave != self.do_all_leave {
            // Others have had its groups' logs since it last asked, or will have.
            (self.do_all_leave, self.inquiry, self.cleared, self.has_changed) = (do_all_leave, None, None, true);
        }
        if let Some((view, mut inquiry)) = view.as_ref().zip(self.inquiry.take()) {
            inquiry.rivals.extend(self.rivals(view));
            let has_mislaid = self.has_mislaid(&inquiry.rivals);
            self.has_changed |= inquiry.review(view, has_mislaid, self.ring.version + 1);
            self.stragglers.take_if(|(last, until)| now >= *until || last.gateways().all(|it| view.has(it)));
            if self.stragglers.is_none() && inquiry.go_on(view, |gateway| self.way_to(cluster, gateway)) {
                self.forget_mislaid(&inquiry.rivals);
                self.witness.note_inquiry(Some(view), |gateway| view.has(gateway));
                (self.cleared, self.has_changed) = (Some(inquiry.rivals), true);
            } else {
                self.inquiry = Some(inquiry);
            }
        }
        if self.has_changed {
            self.review_unreachable(view.as_deref());
            self.has_changed = false;
            self.replace_ring(view, stay);
            // All must hear that it leaves. Its exit may put them out, and they would take that for a cut.
            let members = self.ring.view.iter().filter(|_| self.own.is_leaving).flat_map(|view| view.gateways());
            let untried = members.filter(|gateway| !self.unreachable.contains(gateway));
            untried.for_each(|gateway| _ = self.way_to(cluster, gateway));
            cluster.groups().trays.iter().for_each(|tray| tray.note_news());
        }
        self.ring.clone()
    }

    fn replace_ring(&mut self, view: Option<Arc<View>>, stay: u64) {
        let (mut homes, mut keepers, mut testimony) = (Vec::new(), Vec::new(), Testimony::default());
        if let Some(view) = &view {
            homes.extend(view.members().iter().filter(|peer| self.serves(view, peer)).map(|peer| peer.gateway));
            let is_present = |it| view.members().iter().any(|peer| (peer.gateway, peer.term.incarnation) == it);
            let is_known = |it| is_linked(&self.ways, it) || is_present(it);
            let last = self.ring.view.iter().flat_map(|last| last.members()).map(process_of);
            last.filter(|&it| !is_present(it)).for_each(|it| _ = self.unsettled.entry(it).or_default());
            for (it, status) in Vec::from_iter(self.statuses.extract_if(.., |&it, _| !is_known(it))) {
                if self.will_not_ask(it, status) {
                    self.unsettled.remove(&it);
                }
                if status.is_leaving {
                    self.newcomers.note_exit(it);
                }
            }
            self.unsettled.retain(|&it, _| !is_replaced(it, view) && (self.own.is_leaving || !is_present(it)));
            self.statements.retain(|&it, _| is_known(it));
            if self.ring.view.as_ref() != Some(view) {
                self.witness.follow(view);
                self.newcomers.follow(view);
            }
            let (own, term) = (process_of(&view.own()), view.own().term.count);
            let statements = self.statements.iter().map(|(&process, &statement)| (process, statement));
            testimony = Testimony::new(term, statements.chain([(own, self.witness.of(own, Some(term)))]));
            let keeps = |it| self.statements.contains_key(&it) || !self.statuses.contains_key(&it);
            let keeping = view.members().iter().filter(|peer| self.serves(view, peer) && keeps(process_of(peer)));
            keepers.extend(keeping.map(|peer| peer.gateway));
        }
        let are_all_upgraded = view.as_ref().is_some_and(|view| {
            let mut others = view.members().iter().filter(|peer| process_of(peer) != process_of(&view.own()));
            others.all(|peer| self.statements.contains_key(&process_of(peer)))
        });
        self.cleared.iter_mut().for_each(|rivals| rivals.extend(homes.iter().copied()));
        let (version, breaks, is_leaving) = (self.ring.version + 1, self.breaks, self.own.is_leaving);
        let is_member = |way: &&Arc<Way>| view.as_ref().is_some_and(|view| view.has(way.gateway));
        let hears_of_fault = self.ways.values().flatten().filter(is_member).any(|way| way.is_cut_off.load(Relaxed));
        let (is_sound, cleared) = (self.reaches_all && !hears_of_fault && !homes.is_empty(), self.cleared.clone());
        let mut departures = self.ring.departures.clone();
        if (&view, stay) != (&self.ring.view, self.ring.stay) {
            departures.follow(self.ring.view.as_deref().filter(|_| stay == self.ring.stay), view.as_deref());
        }
        self.ring = Arc::new(Ring {
            version,
            stay,
            breaks,
            view,
            homes,
            keepers,
            are_all_upgraded,
            testimony,
            departures,
            is_leaving,
            do_all_leave: self.do_all_leave,
            is_sound,
            cleared,
        });
    }
}
