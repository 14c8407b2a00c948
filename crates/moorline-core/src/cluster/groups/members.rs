//! What the calls on a spanning [`Group`] and its members come to, on any thread.

use super::replica::{Cx, Replica};
use super::seat::{Feed, Handle, Seat, SeatIndex};
use crate::cluster::{Cluster, lock};
use crate::connection::{Connection, Key};
use crate::{Full, Group, SendError, StreamId};
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};

/// Several must fit a frame, whose length has 32 bits.
const MESSAGE_LEN_MAX: usize = 1 << 28;

impl Cluster {
    /// `None` once the endpoint has stopped.
    pub(super) fn with_replica<R>(&self, name: u64, work: impl FnOnce(&mut Replica, &mut Cx<'_>) -> R) -> Option<R> {
        self.with_shard_of(name, |replicas, _, scope| replicas.with(scope, name, work))
    }

    fn seats(&self, connection: Key) -> MutexGuard<'_, super::Seats> {
        lock(&self.groups().seats[connection.slot as usize % self.groups().seats.len()])
    }

    pub(super) fn note_seat(&self, connection: Key, name: u64, index: SeatIndex) {
        self.seats(connection).insert((connection.slot, name, index));
    }

    pub(super) fn forget_seat(&self, connection: Key, name: u64, index: SeatIndex) {
        self.seats(connection).remove(&(connection.slot, name, index));
    }

    pub(super) fn for_seats_of(
        &self,
        connection: Key,
        mut work: impl FnMut(&mut Replica, &mut Cx<'_>, SeatIndex, StreamId),
    ) {
        let all = (connection.slot, 0, 0)..=(connection.slot, u64::MAX, SeatIndex::MAX);
        let seats = Vec::from_iter(self.seats(connection).range(all).copied());
        for (_, name, index) in seats {
            self.with_replica(name, |replica, cx| {
                let stream = replica.seats.get(index as usize).and_then(|seat| seat.stream);
                stream.filter(|it| it.0 == connection).into_iter().for_each(|it| work(replica, cx, index, it.1));
            });
        }
    }

    /// A stream that is to be fed begins with a `greeting`, which may be empty.
    pub(crate) fn join(&self, group: &Group, connection: Key, stream: StreamId, greeting: Option<&[u8]>) -> SeatIndex {
        let feed = greeting.map_or(Feed::None, |greeting| Feed::Owed(greeting.to_vec()));
        self.add_seat(group, Some((connection, stream)), feed)
    }

    pub(crate) fn add_publisher(&self, group: &Group) -> SeatIndex {
        self.add_seat(group, None, Feed::None)
    }

    fn add_seat(&self, group: &Group, stream: Option<(Key, StreamId)>, feed: Feed) -> SeatIndex {
        self.with_shard_of(group.name(), |replicas, _, scope| {
            let seat = Seat::new(scope.unique(), stream, feed);
            replicas.open(group);
            replicas.with(scope, group.name(), |replica, cx| replica.add(cx, seat, None, None)).unwrap_or_default()
        })
    }

    /// Without a `seat` it is the group's own message. After [`Full`] the `task` is woken, or else the seat's stream is
    /// read again.
    pub(crate) fn publish(
        &self,
        group: &Group,
        seat: Option<SeatIndex>,
        message: &[u8],
        task: Option<&Waker>,
    ) -> Result<(), Full> {
        assert!(message.len() <= MESSAGE_LEN_MAX, "a message to a cluster's group must not be over 256 MiB");
        // A task can be told only by `confirmed`, and must not wait for ever.
        let after_shutdown = || {
            self.groups().has_dropped.store(true, Relaxed);
            if task.is_some() { Ok(()) } else { Err(Full) }
        };
        if group.endpoint().is_shut_down() {
            return after_shutdown();
        }
        self.with_shard_of(group.name(), |replicas, _, scope| {
            if seat.is_none() {
                replicas.open(group);
            }
            let published = replicas.with(scope, group.name(), |replica, cx| {
                let index = seat.unwrap_or_else(|| replica.publisher(cx));
                let has_room = replica.has_room(index);
                if !(has_room || Group::admits_last_call(message.len())) {
                    replica.await_room(index, message.len(), task);
                    return Err(Full);
                }
                replica.seat(index).has_overrun = !has_room;
                replica.publish(index, message);
                Ok(())
            });
            published.unwrap_or_else(after_shutdown)
        })
    }

    pub(crate) fn poll_confirmed(&self, name: u64, index: SeatIndex, task: &Waker) -> Poll<Result<(), SendError>> {
        let outcome = self.with_replica(name, |replica, cx| replica.poll_confirmed(cx, index, task));
        outcome.unwrap_or(Poll::Ready(Err(SendError::GroupLost)))
    }

    pub(crate) fn finish(&self, name: u64, index: SeatIndex) -> Option<(Key, StreamId)> {
        self.with_replica(name, |replica, cx| {
            let stream = replica.seat(index).stream;
            replica.end_with_fin(cx, index);
            stream
        })?
    }

    /// What the member has published is still delivered.
    pub(crate) fn abandon(&self, name: u64, index: SeatIndex, code: u64) {
        self.with_replica(name, |replica, cx| replica.abandon(cx, index, code));
    }

    /// Whether the application holds a member of the connection.
    pub(crate) fn has_member(&self, connection: Key) -> bool {
        let mut has_one = false;
        self.for_seats_of(connection, |replica, _, index, _| has_one |= replica.seat(index).handle == Handle::Held);
        has_one
    }

    /// Whether a member of the connection must wait to publish.
    pub(crate) fn holds_up(&self, connection: Key) -> bool {
        let mut waits = false;
        self.for_seats_of(connection, |replica, _, index, _| waits |= !replica.has_room(index));
        waits
    }

    /// Whether a member of the connection has published past its limit, and has had no room since.
    pub(crate) fn has_overrun(&self, connection: Key) -> bool {
        if let Some(shards) = self.shards() {
            return shards.has_overrun(connection);
        }
        let mut has = false;
        self.for_seats_of(connection, |it, _, index, _| has |= it.seat(index).has_overrun && !it.has_room(index));
        has
    }

    pub(crate) fn note_partial(&self, name: u64, index: SeatIndex, len: usize) {
        self.with_replica(name, |replica, _| replica.seat(index).partial_len = len);
    }

    /// Its handler is about to say again what it leaves.
    pub(crate) fn forget_partials(&self, connection: Key) {
        if let Some(shards) = self.shards() {
            return shards.forget_partials(connection);
        }
        self.for_seats_of(connection, |replica, _, index, _| replica.seat(index).partial_len = 0);
    }

    /// Whether a member of the connection may publish bytes that are unread, with no more to come.
    pub(crate) fn has_unread_message(&self, connection: &Connection) -> bool {
        if let Some(shards) = self.shards() {
            return shards.has_unread_message(connection);
        }
        let mut has = false;
        self.for_seats_of(connection.key, |replica, _, index, stream| {
            let (seat, unread) = (replica.seat(index), connection.streams.unread(stream).0.len());
            has |= seat.handle != Handle::Gone && unread > seat.partial_len;
        });
        has
    }

    /// The connection begins to close, so its members get what has been published so far, and no more. Returns the streams
    /// that are owed something, and that no local group feeds yet.
    pub(crate) fn end_feeds(&self, connection: Key, can_wait: bool) -> Vec<StreamId> {
        let mut streams = Vec::new();
        self.for_seats_of(connection, |replica, _, index, stream| {
            replica.end_behind_queue(index, can_wait);
            streams.extend(matches!(replica.seat(index).feed, Feed::Owed(_)).then_some(stream));
        });
        streams
    }
}
