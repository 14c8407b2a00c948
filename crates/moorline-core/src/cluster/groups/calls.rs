//! The groups' calls, as [`Spanning`] names them.

use super::SeatIndex;
use crate::cluster::Cluster;
use crate::connection::Key;
use crate::endpoint::Spanning;
use crate::{Full, Group, SendError, StreamId};
use std::task::{Poll, Waker};

impl Spanning for Cluster {
    fn join(&self, group: &Group, connection: Key, stream: StreamId, greeting: Option<&[u8]>) -> SeatIndex {
        self.join(group, connection, stream, greeting)
    }

    fn add_publisher(&self, group: &Group) -> SeatIndex {
        self.add_publisher(group)
    }

    fn publish(
        &self,
        group: &Group,
        seat: Option<SeatIndex>,
        message: &[u8],
        task: Option<&Waker>,
    ) -> Result<(), Full> {
        self.publish(group, seat, message, task)
    }

    fn poll_confirmed(&self, name: u64, seat: SeatIndex, task: &Waker) -> Poll<Result<(), SendError>> {
        self.poll_confirmed(name, seat, task)
    }

    fn finish(&self, name: u64, seat: SeatIndex) -> Option<(Key, StreamId)> {
        self.finish(name, seat)
    }

    fn abandon(&self, name: u64, seat: SeatIndex, code: u64) {
        self.abandon(name, seat, code);
    }

    fn note_partial(&self, name: u64, seat: SeatIndex, len: usize) {
        self.note_partial(name, seat, len);
    }

    fn claim_place(&self, connection: Key, stream: StreamId, name: u64) -> Option<SeatIndex> {
        self.claim_place(connection, stream, name)
    }

    fn has_member(&self, connection: Key) -> bool {
        self.has_member(connection)
    }

    fn end_feeds(&self, connection: Key, can_wait: bool) -> Vec<StreamId> {
        self.end_feeds(connection, can_wait)
    }

    fn has_confirmed_all(&self) -> bool {
        self.has_confirmed_all()
    }

    fn has_handed_over_logs(&self) -> bool {
        self.has_handed_over_logs()
    }

    fn is_needed(&self) -> bool {
        self.is_needed()
    }
}
