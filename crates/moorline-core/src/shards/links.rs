//! The nodes' bytes on the links. A message begins with the number of the stripe that it is for, or with one of the three
//! codes below.
//!
//! Two processes have one link at a time. Its events and bytes go through every stripe's inbox in their order, so a node's
//! streams begin afresh exactly where the link does.

use super::exit::Status;
use super::{STRIPES, Shards, Stripe};
use crate::cluster::{Cluster, ClusterUser, Event, Expulsion, Link, Purpose};
use crate::endpoint::lock;
use crate::{Charge, Endpoint, Instant, Micros};
use moorline_log::{Id, Plan, State};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

const PURPOSE: Purpose = Purpose(18);
const PING: u8 = 0xf0;
const PONG: u8 = 0xf1;
/// The sender's [`Status`] follows.
const STATUS: u8 = 0xf2;
/// The most that goes in one of the link's messages, so that the stripes take turns at a full link.
const PIECE_LEN: usize = 16 << 10;
/// A gateway with players that has heard no sibling for so many ticks asks a few.
const ASK_TICKS: u32 = 5;
const ASKED_AT_ONCE: usize = 3;
/// After so many it is cut off.
const CUT_OFF_TICKS: u32 = 15;
/// One that has not heard most voters for so many may be cut off with others. It cannot know whether any side has a majority,
/// so it sends phones to look for one only while they could still resume within a room's 10 s of history.
const MINORITY_TICKS: std::ops::Range<u32> = 10..70;

pub(super) enum Input {
    /// A predecessor's node, and what it copied ahead of that.
    Saved(Vec<u8>, Box<moorline_log::ledger::Histories>),
    Plan(Arc<Plan>),
    Link(Id, Option<Link>),
    /// So many of the inbox's next bytes.
    Bytes(Id, usize),
}

/// What waits for a stripe's next turn.
#[derive(Default)]
pub(super) struct Inbox {
    pub inputs: Vec<Input>,
    bytes: Vec<u8>,
}

pub(super) struct Peer {
    pub link: Link,
    pub status: Status,
}

#[derive(Default)]
pub(super) struct Links {
    peers: RwLock<BTreeMap<Id, Peer>>,
    /// Ticks since any sibling was heard.
    quiet: AtomicU32,
    /// Ticks since most voters were.
    outvoted: AtomicU32,
    /// The longest round trip of a link, at the last tick.
    rtt_max: AtomicU64,
    /// For what they held then.
    charge: Mutex<Option<Charge>>,
}

impl Links {
    pub fn peers(&self) -> RwLockReadGuard<'_, BTreeMap<Id, Peer>> {
        self.peers.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn peers_mut(&self) -> RwLockWriteGuard<'_, BTreeMap<Id, Peer>> {
        self.peers.write().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn clear(&self) {
        self.peers_mut().clear();
        lock(&self.charge).take();
    }

    /// What slow links add to a command's way round, which has four hops.
    pub fn slack(&self) -> Micros {
        3 * self.rtt_max.load(Relaxed)
    }
}

/// Passes what the links bring to the stripes.
pub(crate) struct Courier(pub Shards);

impl ClusterUser for Courier {
    fn purpose(&self) -> Purpose {
        PURPOSE
    }

    fn on_event(&self, cluster: &Cluster, event: &Event) {
        let shards = &self.0;
        match event {
            Event::LinkUp(link) => {
                let mut peers = shards.0.links.peers_mut();
                peers.insert(link.peer(), Peer { link: link.clone(), status: Status::Staying });
                shards.tell_all(|| Input::Link(link.peer(), Some(link.clone())));
                shards.0.exit.tell_again();
            }
            Event::LinkDown(link) => {
                let mut peers = shards.0.links.peers_mut();
                if peers.get(&link.peer()).is_some_and(|peer| peer.link == *link) {
                    peers.remove(&link.peer());
                    shards.tell_all(|| Input::Link(link.peer(), None));
                }
            }
            Event::Plan => cluster.plan().into_iter().for_each(|plan| shards.tell_all(|| Input::Plan(plan.clone()))),
            Event::Writable(_) => shards.mark_all(),
            _ => {}
        }
    }

    fn on_message(&self, _: &Cluster, link: &Link, message: &[u8]) -> bool {
        let (shards, links) = (&self.0, &self.0.0.links);
        if links.quiet.load(Relaxed) > 0 {
            links.quiet.store(0, Relaxed);
        }
        match *message {
            [index, ref bytes @ ..] if usize::from(index) < STRIPES => {
                let peers = links.peers();
                if peers.get(&link.peer()).is_some_and(|peer| peer.link == *link) {
                    let mut inbox = lock(&shards.0.slots[usize::from(index)].inbox);
                    inbox.inputs.push(Input::Bytes(link.peer(), bytes.len()));
                    inbox.bytes.extend_from_slice(bytes);
                    drop(inbox);
                    shards.mark(index.into());
                }
            }
            [PING] => _ = link.send(PURPOSE, &[PONG]),
            [STATUS, status] => {
                links.peers_mut().entry(link.peer()).and_modify(|peer| peer.status = Status::from(status));
            }
            _ => {}
        }
        true
    }
}

/// Otherwise that process is the stray one, and must not end a cluster that has been upgraded.
fn came_first(cluster: &Cluster, peer: Id) -> bool {
    let since = |plan: &Plan, id| plan.member(id).map(|member| member.since);
    cluster.plan().is_some_and(|plan| since(&plan, peer).is_some_and(|it| Some(it) <= since(&plan, cluster.id())))
}

/// Dials that process if it has no link.
pub(super) fn ping(cluster: &Cluster, id: Id) {
    _ = cluster.link_to(id).and_then(|link| link.send(PURPOSE, &[PING]));
}

pub(super) fn tell_status(link: &Link, status: Status) -> bool {
    link.send(PURPOSE, &[STATUS, status as u8]).is_ok()
}

impl Shards {
    fn tell_all(&self, input: impl Fn() -> Input) {
        self.0.slots.iter().for_each(|slot| lock(&slot.inbox).inputs.push(input()));
        self.mark_all();
    }

    /// Returns whether it had a plan.
    pub(super) fn read_inbox(&self, index: usize, stripe: &mut Stripe, now: Instant) -> bool {
        let (mut inbox, mut has_plan) = (lock(&self.0.slots[index].inbox), false);
        let Inbox { inputs, bytes } = &mut *inbox;
        let mut unread = &bytes[..];
        for input in inputs.drain(..) {
            match input {
                Input::Saved(saved, histories) => self.restore(index, stripe, &saved, *histories),
                Input::Plan(plan) => {
                    stripe.rooms.keep_shards(plan.rows.len() as u16);
                    stripe.node.adopt(&plan, now.0);
                    stripe.note_lineages(&plan);
                    has_plan = true;
                }
                Input::Link(peer, link) => {
                    if stripe.links.remove(&peer).is_some() {
                        stripe.node.link_reset(peer);
                    }
                    stripe.links.extend(link.map(|link| (peer, link)));
                }
                Input::Bytes(peer, len) => stripe.node.receive(peer, unread.split_off(..len).unwrap_or_default()),
            }
        }
        bytes.clear();
        bytes.shrink_to(4 * PIECE_LEN);
        has_plan
    }

    /// What has no link or no room stays with the node, which then adds little to it.
    pub(super) fn send(&self, cluster: &Cluster, index: usize, stripe: &mut Stripe) {
        let Stripe { node, links, rooms, .. } = stripe;
        for (peer, error) in rooms.bad_links.drain(..) {
            links.get(&peer).into_iter().for_each(Link::abort);
            if error.is_earlier_release() && came_first(cluster, peer) {
                self.0.endpoint.upgrade().into_iter().for_each(|it| cluster.expel(&it, Expulsion::EarlierRelease));
            }
        }
        node.drain(|peer, bytes| {
            let Some(link) = links.get(&peer) else {
                _ = cluster.link_to(peer);
                return 0;
            };
            let is_sent = |piece: &&[u8]| link.send_parts(PURPOSE, &[&[index as u8], piece]).is_ok();
            bytes.chunks(PIECE_LEN).take_while(is_sent).map(<[u8]>::len).sum()
        });
    }

    pub(super) fn is_cut_off(&self) -> bool {
        self.0.links.quiet.load(Relaxed) >= CUT_OFF_TICKS + (self.0.links.slack() / super::stripe::TICK) as u32
    }

    pub(super) fn is_new_minority(&self) -> bool {
        MINORITY_TICKS.contains(&self.0.links.outvoted.load(Relaxed))
    }

    pub(super) fn measure_links(&self, endpoint: &Endpoint) {
        let held = self.0.links.peers().values().map(|peer| peer.link.bytes_held()).sum();
        *lock(&self.0.links.charge) = (held > 0).then(|| endpoint.charge(held));
        if held > 0 {
            // An idle gateway would have no later tick in which to take the charge back.
            self.mark(0);
        }
        let rtt_max = self.0.links.peers().values().map(|peer| peer.link.rtt()).max();
        self.0.links.rtt_max.store(rtt_max.unwrap_or(0), Relaxed);
    }

    /// At each tick.
    pub(super) fn tend_links(&self, cluster: &Cluster, now: Instant) {
        let Some(plan) = cluster.plan().filter(|_| self.0.has_players.load(Relaxed)) else { return };
        let outvoted = &self.0.links.outvoted;
        outvoted.store(if cluster.hears_most_voters() { 0 } else { outvoted.load(Relaxed).saturating_add(1) }, Relaxed);
        let is_sibling = |it: &&moorline_log::Member| it.state == State::Up && it.id != cluster.id();
        let siblings = Vec::from_iter(plan.members.values().filter(is_sibling).map(|member| member.id));
        if siblings.is_empty() {
            return self.0.links.quiet.store(0, Relaxed);
        }
        let quiet = self.0.links.quiet.load(Relaxed).saturating_add(1);
        self.0.links.quiet.store(quiet, Relaxed);
        if quiet >= ASK_TICKS {
            let first = (now.0 / super::stripe::TICK) as usize * ASKED_AT_ONCE % siblings.len();
            let asked = siblings.iter().cycle().skip(first).take(ASKED_AT_ONCE.min(siblings.len()));
            asked.for_each(|&id| ping(cluster, id));
        }
    }
}
