//! A stream's place in a group, as the application holds it.

use super::roster::{Index, Publisher, Roster};
use super::{Group, Subscription};
use crate::endpoint::{Key, Operation, lock};
use crate::{Full, SendError, StreamId};
use std::collections::BTreeMap;
use std::fmt;
use std::task::{Context, Poll};

/// No connection has that slot.
pub(super) const NOBODY: Key = Key { slot: u32::MAX, tag: 0 };

/// A stream that gets a [`Group`]'s messages, from [`Turn::join`](crate::Turn::join) or
/// [`StreamWriter::join`](crate::StreamWriter::join). Any thread may use it.
///
/// Only [`Self::finish`] ends the stream cleanly. Dropping the member resets the stream, with
/// [`dropped_code`](crate::TransportConfig::dropped_code).
pub struct Member {
    group: Group,
    pub(super) index: Index,
    /// The index is that of a seat in the cluster, and not in the roster.
    has_seat: bool,
    has_left: bool,
    has_companion: bool,
}

/// Kept by the group, so that a member without one is no larger.
#[derive(Default)]
pub(super) struct Companions(BTreeMap<Index, Box<dyn Send + Sync>>);

impl Member {
    /// It gets every message that is published from now on, once the subscription has reached its connection.
    pub(crate) fn join(group: &Group, connection: Key, stream: StreamId) -> (Self, Subscription) {
        let index = group.change(|roster, _| roster.join(connection, stream));
        group.note_seat(connection, index);
        (
            Self { group: group.clone(), index, has_seat: false, has_left: false, has_companion: false },
            Subscription::new(group.clone(), index),
        )
    }

    pub(crate) fn with_seat(group: &Group, index: Index) -> Self {
        Self { group: group.clone(), index, has_seat: true, has_left: false, has_companion: false }
    }

    /// For a successor, in place of one whose stream has ended. It gets nothing, and can still publish.
    #[doc(hidden)]
    pub fn detached(group: &Group, stream: StreamId) -> Self {
        match group.cluster() {
            Some(cluster) => Self::with_seat(group, cluster.join(group, NOBODY, stream, None)),
            None => Self::join(group, NOBODY, stream).0,
        }
    }

    /// [`Turn::join_to_publish`](crate::Turn::join_to_publish) from any thread.
    #[doc(hidden)]
    pub fn to_publish(group: &Group, connection: &crate::ConnectionRef, stream: StreamId) -> Self {
        match group.cluster() {
            // Its seat must move with the connection.
            Some(cluster) => Self::with_seat(group, cluster.join(group, connection.key, stream, None)),
            None => Self::detached(group, stream),
        }
    }

    /// Has `companion` dropped when the member is finished, reset or dropped.
    #[doc(hidden)]
    pub fn accompanied_by(mut self, companion: impl Send + Sync + 'static) -> Self {
        lock(&self.group.0.companions).get_or_insert_default().0.insert(self.index, Box::new(companion));
        self.has_companion = true;
        self
    }

    /// Call it while the index is still this member's, and drop the result outside the group's locks.
    fn take_companion(&self) -> Option<Box<dyn Send + Sync>> {
        self.has_companion.then(|| lock(&self.group.0.companions).as_mut()?.0.remove(&self.index))?
    }

    /// Its group.
    pub fn group(&self) -> &Group {
        &self.group
    }

    /// Gives a whole message to every other member. After [`Full`], nothing was published, and the unread bytes of
    /// this member's stream are offered again when there is room, or when its connection ends, and then the group takes
    /// them however full it is. So a relay just leaves the message unread.
    pub fn publish(&self, message: &[u8]) -> Result<(), Full> {
        self.group.append(Some(self.index), message, Some(Publisher::Member(self.index)))
    }

    /// Says, in `on_data`, that the `len` bytes which it leaves on this member's stream are only the start of a message, and
    /// will never be published without the rest. Any other unread bytes there keep the connection on its gateway, whatever
    /// [`moves_unread`](crate::Handler::moves_unread) says. A call with 0 costs nothing.
    #[inline]
    pub fn await_rest(&self, len: usize) {
        if len > 0
            && let Some(cluster) = self.group.cluster()
        {
            cluster.note_partial(self.group.name(), self.index, len);
        }
    }

    /// Like [`Self::publish`], and waits as [`Group::publish_or_wait`] does. Cancel-safe.
    pub async fn publish_or_wait(&self, message: &[u8]) -> Result<(), SendError> {
        std::future::poll_fn(|context| self.poll_publish_or_wait(context, message)).await
    }

    /// [`Self::publish_or_wait`] for hand-written futures. `Pending` has published nothing.
    pub fn poll_publish_or_wait(&self, context: &mut Context<'_>, message: &[u8]) -> Poll<Result<(), SendError>> {
        self.group.poll_append(Some(self.index), context, message)
    }

    /// Leaves the group. The stream's FIN follows every message that has been published so far.
    ///
    /// It follows a connection that has passed to a successor, unless it is called in the drop of a handler that has passed.
    pub fn finish(self) {
        self.leave();
    }

    pub(crate) fn leave(mut self) -> Option<(Key, StreamId)> {
        self.has_left = true;
        let _companion = self.take_companion();
        if let Some(cluster) = self.group.cluster() {
            return cluster.finish(self.group.name(), self.index);
        }
        Some(self.group.finish_member(self.index))
    }

    /// Leaves the group at once, and resets the stream with `code`. A close that was asked for earlier still delivers
    /// what had been published.
    pub fn reset(mut self, code: u64) {
        if self.has_seat {
            return self.abandon_seat(code);
        }
        self.abandon(|stream, _| Some(Operation::ResetStream(stream, code)));
    }

    fn abandon_seat(&mut self, code: u64) {
        self.has_left = true;
        let _companion = self.take_companion();
        self.group.cluster().into_iter().for_each(|cluster| cluster.abandon(self.group.name(), self.index, code));
    }

    /// The cursor stays until the stream is reset, since only the connection knows whether a close came first.
    pub(super) fn abandon(&mut self, operation: impl FnOnce(StreamId, bool) -> Option<Operation>) {
        self.has_left = true;
        let _companion = self.take_companion();
        let (connection, stream, has_finished) = self.group.change(|roster, _| {
            let has_finished = roster.ends_with_fin(self.index);
            let entry = roster.entry(self.index);
            (entry.connection, entry.stream, has_finished)
        });
        operation(stream, has_finished).into_iter().for_each(|operation| self.group.tell(connection, operation));
        self.group.change(|roster, effects| {
            roster.abandon(self.index, effects);
            self.group.vacating(roster, self.index, Roster::drop_handle);
        });
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        if !self.has_left && self.has_seat {
            self.abandon_seat(self.group.endpoint().config().transport.dropped_code);
        } else if !self.has_left {
            // A member that is restored may have finished in the predecessor.
            self.abandon(|stream, has_finished| (!has_finished).then_some(Operation::Dropped(stream)));
        }
    }
}

impl fmt::Debug for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Member").field(&self.group.name()).field(&self.index).finish()
    }
}
