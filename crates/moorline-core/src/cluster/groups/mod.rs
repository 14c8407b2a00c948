//! Groups that span the cluster (Rule 7). One gateway, the home, orders a group's messages in its `log`. Each gateway
//! with members has a `replica`, which feeds them through an ordinary local group.
//!
//! 1. A group has at most one log, and each of that one's keepers has a `copy` of all that it has given. A gateway begins
//!    a log only where its `inquiry` has shown that there is none, and resumes one only on each `witness`'s word.
//! 2. A member gets a gapless run of one log, or an error. Entries bear their log's epoch and their offset, and a
//!    `seat` takes only the one that it is at.
//! 3. A message is kept where it was published until it has come back in the log, and is sent again after each attach.
//!    The home knows repeats by their senders' numbers. No message is in two logs.
//! 4. Time alone loses no member. Whoever passes a place in a log on keeps it until its next holder has it, and waits
//!    are counted only while the `ring` knows of a fault.
//!
//! So attaching again repairs a move, a new home and a broken link alike. journal/cluster-groups.md has the argument.
//!
//! `ring` says which gateway should be a group's home, and `homes` serves and hands over the logs. A `way` batches the
//! `frame`s of one link, and each partition's `desk` reads and flushes its ways. `members` is what applications' calls
//! come to, and `saved` what passes to another gateway.

mod ask;
mod calls;
mod canvass;
mod copy;
mod departures;
mod desk;
mod frame;
mod homes;
mod inquiry;
mod log;
mod members;
mod newcomers;
mod replica;
mod ring;
mod saved;
mod seat;
mod way;
mod witness;

pub(super) use desk::{Courier, Desk};
pub(crate) use seat::SeatIndex;

use super::{Cluster, Purpose, lock};
use crate::{Charge, Endpoint, MILLISECOND, Metric, Micros};
use desk::Tray;
use homes::Homes;
use replica::Replicas;
use ring::{Ring, Siblings};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Waker;
use way::Way;

const PURPOSE: Purpose = Purpose(17);
/// How often the logs and replicas that wait for anything are visited. Waits are counted in visits, so that a pause of
/// this gateway's ends nothing.
const VISIT_EVERY: Micros = 100 * MILLISECOND;
/// Enough that workers seldom meet.
const SHARDS_PER_PARTITION: usize = 4;

/// A connection's slot, a group's name, and the seat there.
type Seats = BTreeSet<(u32, u64, SeatIndex)>;

/// A gateway's share of the cluster's groups. Locks are taken in the order of the fields, and then a way's.
pub(super) struct Groups {
    /// By the group's name.
    shards: Box<[Mutex<Shard>]>,
    /// By the connection's slot.
    seats: Box<[Mutex<Seats>]>,
    siblings: Mutex<Siblings>,
    /// By partition, as are the ways to this gateway itself.
    trays: Box<[Arc<Tray>]>,
    own_ways: Box<[Arc<Way>]>,
    /// Starts at random, so that no two processes are likely to use one number.
    unique: AtomicU64,
    first_unique: u64,
    /// A shutdown has dropped a message.
    has_dropped: AtomicBool,
}

#[derive(Default)]
struct Shard {
    replicas: Replicas,
    homes: Homes,
    ring: Arc<Ring>,
}

/// What a shard's parts are lent.
#[derive(Clone, Copy)]
struct Scope<'a> {
    cluster: &'a Cluster,
    ring: &'a Ring,
    partition: usize,
}

impl Scope<'_> {
    /// `None` while the link is being dialled.
    fn way_to(&self, gateway: u16) -> Option<Arc<Way>> {
        let groups = self.cluster.groups();
        if gateway == self.cluster.gateway() {
            return Some(groups.own_ways[self.partition].clone());
        }
        lock(&groups.siblings).way_to(self.cluster, gateway)
    }

    /// If another gateway ranks first for the group, this dials it: its status may show that it is no home after all.
    fn is_home(&self, name: u64) -> bool {
        self.ring.home(name).and_then(|home| self.way_to(home)).is_some_and(|way| way.link.is_none())
    }

    /// Whether a log of that group that is here can have a second copy.
    fn can_be_kept(&self, name: u64) -> bool {
        // The release before relays nothing, so a cut between the only two keepers would stop its members too.
        let lacks_relay = self.ring.keepers.len() < self.ring.homes.len().min(3);
        !lacks_relay
            && self.ring.keepers.iter().any(|&it| it != self.cluster.gateway())
            && self.ring.home(name).is_some_and(|home| self.ring.keeps(home))
    }

    /// For an epoch, a ticket, a sender or an attempt.
    fn unique(&self) -> u64 {
        self.cluster.groups().unique.fetch_add(1, Relaxed)
    }
}

/// Bytes that count against the budget, in steps, since all cores share its counter.
struct Held {
    charge: Charge,
    bytes: usize,
}

impl Held {
    const STEP: usize = 1 << 10;

    fn new(endpoint: &Endpoint) -> Self {
        Self { charge: endpoint.charge(0), bytes: 0 }
    }

    fn set(&mut self, bytes: usize) {
        let bytes = bytes / Self::STEP * Self::STEP;
        if std::mem::replace(&mut self.bytes, bytes) != bytes {
            self.charge.resize(bytes);
        }
    }
}

impl Groups {
    pub fn new(gateway: u16, link_endpoint: &Endpoint, random: u64) -> Self {
        let trays = Box::from_iter((0..link_endpoint.partitions()).map(|it| Arc::new(Tray::new(link_endpoint, it))));
        let shards = 0..trays.len() * SHARDS_PER_PARTITION;
        Self {
            shards: shards.clone().map(|_| Mutex::default()).collect(),
            seats: shards.map(|_| Mutex::default()).collect(),
            siblings: Mutex::default(),
            own_ways: trays.iter().map(|tray| Way::new(gateway, None, tray.clone())).collect(),
            trays,
            unique: AtomicU64::new(random),
            first_unique: random,
            has_dropped: AtomicBool::new(false),
        }
    }
}

impl Cluster {
    fn groups(&self) -> &Groups {
        &self.0.groups
    }

    fn with_shard_of<R>(&self, name: u64, work: impl FnOnce(&mut Replicas, &mut Homes, Scope<'_>) -> R) -> R {
        self.with_shard(self.shard_of(name), None, work)
    }

    fn shard_of(&self, name: u64) -> usize {
        // Fibonacci hashing, since peers may choose the names.
        (((name.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * self.groups().shards.len() as u64) >> 32) as usize
    }

    /// The only way to change a shard. It first follows `ring`, if that is newer than its own.
    fn with_shard<R>(
        &self,
        index: usize,
        ring: Option<&Arc<Ring>>,
        work: impl FnOnce(&mut Replicas, &mut Homes, Scope<'_>) -> R,
    ) -> R {
        let (groups, mut shard) = (self.groups(), lock(&self.groups().shards[index]));
        let Shard { replicas, homes, ring: followed } = &mut *shard;
        let was_due = replicas.is_due() || homes.is_due();
        let last = ring.filter(|it| it.version > followed.version).map(|it| std::mem::replace(followed, it.clone()));
        let scope = Scope { cluster: self, ring: followed, partition: index / SHARDS_PER_PARTITION };
        if let Some(last) = last {
            homes.follow(scope, &last);
            replicas.follow(scope, &last);
        }
        let result = work(replicas, homes, scope);
        if !was_due && (replicas.is_due() || homes.is_due()) {
            groups.trays[scope.partition].ask_for_visit();
        }
        let wakers = replicas.take_wakers();
        drop(shard);
        wakers.into_iter().for_each(Waker::wake);
        result
    }

    fn all_shards(&self, is_so: impl Fn(&Shard) -> bool) -> bool {
        self.groups().shards.iter().all(|shard| is_so(&lock(shard)))
    }

    /// Has this gateway hand its groups' logs to the others, and be home to none from now on. Its members go on.
    pub fn hand_over_logs(&self) {
        if let Some(shards) = self.shards() {
            self.report_leaving();
            return shards.begin_leaving();
        }
        lock(&self.groups().siblings).leave();
        self.groups().trays.iter().for_each(|tray| tray.note_news());
    }

    /// Whether [`Self::hand_over_logs`] is done, or no gateway is left to take the logs. A gateway that has been out keeps
    /// them while a sibling that stays may need to hear what became of its messages.
    pub fn has_handed_over_logs(&self) -> bool {
        if let Some(shards) = self.shards() {
            return shards.has_handed_over_logs();
        }
        let (stay, unsettled) = lock(&self.groups().siblings).may_be_in_doubt();
        self.all_shards(|Shard { ring, homes, .. }| {
            let is_needed_in = |view: &Arc<_>| !homes.is_empty() || homes.ended.is_needed_in(view);
            let may_ask = |&(gateway, was_out): &(u16, bool)| {
                !ring.has(gateway)
                    && (was_out && (!homes.is_empty() || homes.ended.has_undecided()) || homes.ended.awaits(gateway))
            };
            ring.is_leaving
                && ring.stay == stay
                && (ring.do_all_leave || !ring.view.as_ref().is_some_and(is_needed_in))
                && !unsettled.iter().any(may_ask)
        })
    }

    /// Whether no member here, or on its way from here, has sent a message that has had no answer.
    fn has_no_doubt(&self) -> bool {
        self.moves().is_none_or(|moves| moves.ledger().unanswered() == 0)
            && self.all_shards(|shard| !shard.replicas.have_doubt())
    }

    /// Whether that gateway may come back, however long it has been out.
    pub(crate) fn may_return(&self, endpoint: &Endpoint, gateway: u16) -> bool {
        let is_listed = endpoint.settings().siblings.contains_key(&gateway);
        is_listed || self.newcomers().contains(&gateway)
    }

    fn newcomers(&self) -> Vec<u16> {
        lock(&self.groups().siblings).newcomers.never_listed().collect()
    }

    /// Whether all gateways are leaving, and one that may yet publish needs this one's logs, or its vote.
    pub(crate) fn is_needed(&self) -> bool {
        lock(&self.groups().siblings).is_needed()
    }

    /// Whether no message that was published here awaits its home, even one of a connection that has ended or moved,
    /// and every member that has moved has its place at the home through its new gateway. It stays false once a shutdown
    /// has dropped a message.
    pub fn has_confirmed_all(&self) -> bool {
        if let Some(shards) = self.shards() {
            return shards.has_confirmed_all();
        }
        self.all_shards(|shard| shard.replicas.unconfirmed() == 0 && !shard.replicas.keep_places())
            && !self.groups().has_dropped.load(Relaxed)
    }

    /// Like 0.2.0, it will not say that it keeps copies, nor tell replicas of each other's members.
    #[cfg(feature = "test-hooks")]
    pub fn pose_as_last_release(&self) {
        lock(&self.groups().siblings).poses_as_last_release = true;
    }

    /// The groups of whose logs it has a copy.
    #[cfg(feature = "test-hooks")]
    pub fn logs_kept(&self) -> BTreeSet<u64> {
        if let Some(shards) = self.shards() {
            return shards.rooms_held();
        }
        self.groups().shards.iter().flat_map(|shard| lock(shard).homes.names()).collect()
    }

    /// The groups whose logs this gateway would add to at `now`, with those logs' epochs.
    #[cfg(feature = "test-hooks")]
    pub fn logs_served(&self, now: crate::Instant) -> BTreeSet<(u64, u64)> {
        let (term, mut logs) = (self.view(now).map(|view| view.own().term), BTreeSet::new());
        for shard in self.groups().shards.iter().map(lock).filter(|shard| shard.ring.term() == term) {
            logs.extend(shard.homes.served());
        }
        logs
    }
}

impl Shard {
    fn figures(&self) -> [(Metric, u64); 8] {
        let Self { replicas, homes, .. } = self;
        [
            (Metric::ClusterLogs, homes.len() as u64),
            (Metric::ClusterGroups, replicas.all.len() as u64),
            (Metric::ClusterUnconfirmedBytes, replicas.unconfirmed() as u64),
            (Metric::ClusterMessagesOrdered, homes.ordered),
            (Metric::ClusterLogsHandedOver, homes.handed_over),
            (Metric::ClusterLogsLost, homes.lost),
            (Metric::ClusterMembersLost, replicas.outcomes.members_lost),
            (Metric::ClusterMessagesLost, replicas.outcomes.messages_lost),
        ]
    }
}
