//! All that groups and the endpoint ask of a cluster.

use super::{Key, Turn};
use crate::group::Seating;
use crate::{Full, Group, SendError, StreamId};
use std::task::{Poll, Waker};

pub(crate) type SeatIndex = u32;

/// Orders the messages of the groups that span the cluster. A *seat* is its place for one member or publisher, and is
/// known by the group's name and an index. Any thread may call it.
pub(crate) trait Spanning: Send + Sync {
    /// A stream that is to be fed begins with a `greeting`, which may be empty.
    fn join(&self, group: &Group, connection: Key, stream: StreamId, greeting: Option<&[u8]>) -> SeatIndex;

    fn add_publisher(&self, group: &Group) -> SeatIndex;

    /// Without a `seat` it is the group's own message. After [`Full`] the `task` is woken, or else the seat's stream is
    /// read again.
    fn publish(&self, group: &Group, seat: Option<SeatIndex>, message: &[u8], task: Option<&Waker>)
    -> Result<(), Full>;

    fn poll_confirmed(&self, name: u64, seat: SeatIndex, task: &Waker) -> Poll<Result<(), SendError>>;

    /// The stream's FIN follows the seat's messages. Returns whose stream it is.
    fn finish(&self, name: u64, seat: SeatIndex) -> Option<(Key, StreamId)>;

    /// Resets the stream. What the member has published is still delivered.
    fn abandon(&self, name: u64, seat: SeatIndex, code: u64);

    /// See [`Member::await_rest`](crate::Member::await_rest).
    fn note_partial(&self, name: u64, seat: SeatIndex, len: usize);

    /// The seat that came with the stream from another gateway.
    fn claim_place(&self, connection: Key, stream: StreamId, name: u64) -> Option<SeatIndex>;

    /// Whether the application holds a member of the connection.
    fn has_member(&self, connection: Key) -> bool;

    /// `None` unless the stream has a seat. Its connection is then told of each confirmation or loss.
    fn logging_of(&self, connection: Key, stream: StreamId) -> Option<crate::connection::Logging>;

    /// The connection begins to close, so its members get what has been published so far, and no more. If it `can_wait`,
    /// that includes what other gateways have had confirmed. Returns the streams that are owed something, and that no
    /// local group feeds yet.
    fn end_feeds(&self, connection: Key, can_wait: bool) -> Vec<StreamId>;

    /// Whether an exit would lose no message that was published here.
    fn has_confirmed_all(&self) -> bool;

    /// Whether no log depends on this gateway any more, once it has begun to leave.
    fn has_handed_over_logs(&self) -> bool;
}

impl Turn<'_> {
    /// Gives the stream's sending half to a seat, behind the posts that wait.
    pub(crate) fn hand_to_seat(&mut self, stream: StreamId, group: &Group) -> Result<(), SendError> {
        self.connection.check_open()?;
        group.check_belongs_to(self.cx.endpoint())?;
        if self.connection.apply_posts(self.cx, stream)? {
            self.connection.put_off(self.cx, Seating::Joined { by_writer: false }.of(stream));
        } else {
            self.connection.streams.join_group(stream, false)?;
        }
        self.cx.has_joined = true;
        Ok(())
    }
}
