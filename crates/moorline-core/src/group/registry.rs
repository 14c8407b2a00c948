//! An endpoint's groups, by name and by their members' connections. A group lasts for as long as anything refers to it.

use super::roster::{Index, Roster, SubscriptionAt};
use super::{Group, Shared};
use crate::connection::Connection;
use crate::endpoint::{Key, lock};
use crate::{ConnectionRef, Endpoint, StreamId};
use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, Weak};

/// Enough that workers seldom meet, and that no shard's growth is felt as a pause.
const SHARDS: usize = 256;
const SEAT_SHARDS: usize = 64;

/// Each has its own names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Scope {
    Local,
    Cluster,
    /// It feeds this gateway's streams in a room of players.
    Players,
}

type Name = (u64, Scope);

type Shard = Mutex<HashMap<Name, Weak<Shared>>>;

/// A connection's slot, a group's name and scope, and the place in that group.
type Seat = (u32, u64, Scope, Index);
type Seats = Mutex<BTreeSet<Seat>>;

pub(crate) struct Registry {
    groups: Box<[Shard]>,
    /// One for each subscription. A parked one is not with its connection, and a close must find it.
    seats: Box<[Seats]>,
}

impl Default for Registry {
    fn default() -> Self {
        Self {
            groups: (0..SHARDS).map(|_| Shard::default()).collect(),
            seats: (0..SEAT_SHARDS).map(|_| Seats::default()).collect(),
        }
    }
}

impl Registry {
    fn shard(&self, name: u64) -> &Shard {
        // Fibonacci hashing, since peers may choose the names and vary only their high bits.
        &self.groups[(name.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SHARDS.ilog2())) as usize]
    }

    fn seats(&self, connection: Key) -> &Seats {
        &self.seats[connection.slot as usize % SEAT_SHARDS]
    }
}

impl Group {
    fn seat_key(&self, connection: Key, index: Index) -> Seat {
        (connection.slot, self.0.name, self.0.scope, index)
    }

    pub(super) fn note_seat(&self, connection: Key, index: Index) {
        lock(self.0.endpoint.groups().seats(connection)).insert(self.seat_key(connection, index));
    }

    /// Call it before the place is free for another member.
    pub(super) fn forget_seat(&self, connection: Key, index: Index) {
        lock(self.0.endpoint.groups().seats(connection)).remove(&self.seat_key(connection, index));
    }
}

impl Endpoint {
    /// The group with this name, which is made if there is none. It lasts while it has a handle or a member.
    ///
    /// In a cluster it is one group on all the gateways, and differs from [a local one](Self::local_group) in these ways:
    /// - A member gets every message from some point on, in the one order, or its stream is reset with
    ///   [`SendError::GroupLost`](crate::SendError::GroupLost). If a message of its own is lost, its stream is stopped too.
    /// - Joining takes a round trip to its log, so it needs [`Turn::join_with`](crate::Turn::join_with), whose greeting
    ///   tells the peer when it is done.
    /// - A message is accepted before it is safe. The FIN that follows [`Member::finish`](crate::Member::finish)
    ///   confirms a member's messages, and [`Publisher::confirmed`](crate::Publisher::confirmed) a game server's.
    /// - Messages, joins, FINs and closes keep the order of their calls on each gateway. Another gateway's message is sure
    ///   to come first only once it is confirmed, so a member's close takes a round trip to the log.
    /// - A publisher with 64 KiB unconfirmed gets [`Full`](crate::Full). A message over 256 MiB panics.
    /// - A member does not keep its connection from [moving to another gateway](crate::Turn::move_to_gateway).
    pub fn group(&self, name: u64) -> Group {
        self.group_in(if self.spanning().is_some() { Scope::Cluster } else { Scope::Local }, name)
    }

    /// The group with this name on this endpoint alone. Outside a cluster that is what [`Self::group`] gives.
    pub fn local_group(&self, name: u64) -> Group {
        self.group_in(Scope::Local, name)
    }

    #[doc(hidden)]
    pub fn cluster_group(&self, name: u64) -> Group {
        self.group(name)
    }

    pub(crate) fn group_in(&self, scope: Scope, name: u64) -> Group {
        let mut shard = lock(self.groups().shard(name));
        let entry = shard.entry((name, scope)).or_default();
        Group(entry.upgrade().unwrap_or_else(|| {
            let mut roster = Roster::default();
            roster.is_saved = self.late().is_some();
            let (roster, bound) = (crate::sync::Mutex::new(roster), self.config().transport.backlog_max);
            let (endpoint, companions) = (self.clone(), Default::default());
            let group = Arc::new(Shared { roster, endpoint, name, bound, scope, companions });
            *entry = Arc::downgrade(&group);
            group
        }))
    }

    /// The places of the connection's members. Any of them may have been given up by the time it is used.
    pub(super) fn seats_of(&self, connection: Key) -> impl Iterator<Item = (Group, Index)> {
        let all = (connection.slot, 0, Scope::Local, 0)..=(connection.slot, u64::MAX, Scope::Players, Index::MAX);
        let seats = Vec::from_iter(lock(self.groups().seats(connection)).range(all).copied());
        seats.into_iter().map(|(_, name, scope, index)| (self.group_in(scope, name), index))
    }

    pub(crate) fn local_seats_of(&self, connection: Key) -> impl Iterator<Item = (Group, Index)> {
        self.seats_of(connection).filter(|(group, _)| group.0.scope == Scope::Local)
    }

    /// Tells the stream if its member has finished, which it would otherwise learn only at its next send.
    pub(crate) fn note_if_finished(&self, connection: &mut Connection, stream: StreamId) {
        let has_finished = |(group, index): (Group, Index)| {
            group.change(|roster, _| {
                let entry = roster.entries.get(index as usize).filter(|entry| entry.place != SubscriptionAt::Ended);
                entry.is_some_and(|entry| (entry.connection, entry.stream) == (connection.key, stream))
                    && roster.ends_with_fin(index)
            })
        };
        if self.seats_of(connection.key).any(has_finished) {
            connection.streams.begin_leaving_group(stream);
        }
    }

    /// One of [`Self::GROUP_PARTS`] parts of the groups, for the auditor.
    pub(crate) fn groups_in(&self, part: usize) -> Vec<Group> {
        lock(&self.groups().groups[part]).values().filter_map(Weak::upgrade).map(Group).collect()
    }

    pub(crate) const GROUP_PARTS: usize = SHARDS;
}

impl ConnectionRef {
    /// The group with this name at the connection's endpoint. See [`Endpoint::group`].
    pub fn group(&self, name: u64) -> Group {
        self.endpoint.group(name)
    }

    /// See [`Endpoint::local_group`].
    pub fn local_group(&self, name: u64) -> Group {
        self.endpoint.local_group(name)
    }

    #[doc(hidden)]
    pub fn cluster_group(&self, name: u64) -> Group {
        self.group(name)
    }
}

impl Group {
    /// Whether a join takes effect at its call, and so needs no greeting.
    #[doc(hidden)]
    pub fn check_joins_at_once(&self) -> Result<(), crate::SendError> {
        if self.spans_cluster() { Err(crate::SendError::NoGreeting) } else { Ok(()) }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        // Another group may have taken the name already.
        let mut shard = lock(self.endpoint.groups().shard(self.name));
        let name = (self.name, self.scope);
        if shard.get(&name).is_some_and(|group| group.strong_count() == 0) {
            shard.remove(&name);
        }
    }
}
