//! Raw groups on the ledger. A stock phone keeps nothing, so its seat has the cursor, and its messages are `Post`s that
//! no fence can refuse.

use super::seat::{Feed, Handle, Kind, Raw, Seat};
use super::{Shards, Stripe};
use crate::connection::{Key, Logging};
use crate::endpoint::{Operation, SeatIndex, Spanning};
use crate::{Full, Group, SendError, StreamId};
use moorline_log::RoomId;
use moorline_log::ledger::{Command, Join, Start};
use std::task::{Poll, Waker};

const MESSAGE_LEN_MAX: usize = 1 << 28;
/// The room is kept for so long after a member that may have moved has left this gateway.
const MOVE_GRACE_MS: u32 = 50_000;

/// A message in the log begins with its author, which is 0 for one that is no member.
pub(super) fn split_author(entry: &[u8]) -> (u64, &[u8]) {
    entry.split_first_chunk().map_or((0, &[]), |(author, message)| (u64::from_le_bytes(*author), message))
}

impl Stripe {
    /// A seat that is fed joins from `start`.
    pub(super) fn add_raw(&mut self, group: &Group, mut seat: Seat, start: Start) -> SeatIndex {
        let (member, instance) = (self.rooms.unique().to_le_bytes(), seat.as_raw().author);
        let join = seat.is_fed().then_some(Join {
            turn: 0,
            member: &member,
            instance,
            attempt: 0,
            is_first: true,
            start,
            replaces: 0,
            sees_past: true,
            is_announced: false,
            grace_ms: MOVE_GRACE_MS,
        });
        self.add(group, None, seat, join.map(Command::Join))
    }

    /// A closing connection ignores the reset, and waits for what the stream is owed.
    pub(super) fn abandon(&mut self, index: SeatIndex, code: u64) {
        let (seat, room) = self.rooms.seat_and_room(index);
        let directory = room.group.endpoint().directory();
        let is_open = seat.stream.is_some_and(|(connection, _)| directory.is_open(connection));
        self.end_member(index, false, is_open);
        let (seat, room) = self.rooms.seat_and_room(index);
        seat.handle = Handle::Gone;
        seat.tell(&room.group, |stream| Operation::ResetStream(stream, code));
        seat.member().into_iter().for_each(crate::Member::disown);
        self.rooms.free_if_unused(index);
    }
}

impl Shards {
    fn with_group<R>(&self, name: u64, work: impl FnOnce(&mut Stripe) -> R) -> Option<R> {
        self.with_room(RoomId::Group(name), work)
    }

    /// Visits the connection's seats in raw groups.
    pub(super) fn for_members_of(&self, connection: Key, mut work: impl FnMut(&mut Stripe, SeatIndex, StreamId)) {
        self.for_seats_of(connection, |stripe, index, stream| {
            if matches!(stripe.seat(index).room, RoomId::Group(_)) {
                work(stripe, index, stream);
            }
        });
    }

    pub(super) fn any_member_of(&self, connection: Key, is_so: impl Fn(&mut Stripe, SeatIndex) -> bool) -> bool {
        let mut has_one = false;
        self.for_members_of(connection, |stripe, index, _| has_one |= is_so(stripe, index));
        has_one
    }
}

impl Spanning for Shards {
    fn join(&self, group: &Group, connection: Key, stream: StreamId, greeting: Option<&[u8]>) -> SeatIndex {
        let added = self.with_group(group.name(), |stripe| {
            let raw = Raw { author: stripe.rooms.unique(), ..Raw::default() };
            stripe.add_raw(group, Seat::raw(Some((connection, stream)), greeting, raw), Start::Seat)
        });
        added.unwrap_or_default()
    }

    fn add_publisher(&self, group: &Group) -> SeatIndex {
        let seat = Seat::raw(None, None, Raw::default());
        self.with_group(group.name(), |stripe| stripe.add_raw(group, seat, Start::Seat)).unwrap_or_default()
    }

    fn publish(
        &self,
        group: &Group,
        seat: Option<SeatIndex>,
        message: &[u8],
        task: Option<&Waker>,
    ) -> Result<(), Full> {
        assert!(message.len() <= MESSAGE_LEN_MAX, "a message to a cluster's group must not be over 256 MiB");
        let publish = |stripe: &mut Stripe| {
            let index = seat.unwrap_or_else(|| stripe.own_seat(group, None));
            stripe.prefetch(RoomId::Group(group.name()), index);
            let has_overrun = stripe.admit(index, message.len(), task)?;
            let raw = stripe.seat(index).as_raw();
            raw.has_overrun = has_overrun;
            let mut entry = smallvec::SmallVec::<[u8; 256]>::from_slice(&raw.author.to_le_bytes());
            entry.extend_from_slice(message);
            stripe.submit(index, Kind::Post(message.len(), None), |out| Command::Post(&entry).encode(out));
            Ok(())
        };
        let published = if group.endpoint().is_shut_down() { None } else { self.with_group(group.name(), publish) };
        published.unwrap_or_else(|| {
            self.note_dropped();
            Err(Full)
        })
    }

    fn poll_confirmed(&self, name: u64, index: SeatIndex, task: &Waker) -> Poll<Result<(), SendError>> {
        let outcome = self.with_group(name, |stripe| {
            let (seat, room) = stripe.rooms.seat_and_room(index);
            if room.group.endpoint().is_shut_down() {
                return Poll::Ready(Err(SendError::GroupLost));
            }
            if seat.unconfirmed > 0 {
                let last = seat.waiters.get_or_insert_default().confirming.replace(task.clone());
                stripe.rooms.deferred.wakers.extend(last.filter(|last| !last.will_wake(task)));
                return Poll::Pending;
            }
            let has_lost = std::mem::take(&mut seat.as_raw().has_lost_message);
            Poll::Ready(if has_lost { Err(SendError::GroupLost) } else { Ok(()) })
        });
        outcome.unwrap_or(Poll::Ready(Err(SendError::GroupLost)))
    }

    fn finish(&self, name: u64, index: SeatIndex) -> Option<(Key, StreamId)> {
        self.with_group(name, |stripe| {
            let stream = stripe.seat(index).stream;
            stripe.seat(index).handle = Handle::Gone;
            stripe.end_member(index, true, true);
            stripe.rooms.free_if_unused(index);
            stream
        })?
    }

    fn abandon(&self, name: u64, index: SeatIndex, code: u64) {
        self.with_group(name, |stripe| stripe.abandon(index, code));
    }

    fn note_partial(&self, name: u64, index: SeatIndex, len: usize) {
        self.with_group(name, |stripe| stripe.seat(index).as_raw().partial_len = len);
    }

    fn claim_place(&self, connection: Key, stream: StreamId, name: u64) -> Option<SeatIndex> {
        let mut claimed = None;
        self.for_members_of(connection, |stripe, index, own| {
            let seat = stripe.seat(index);
            if (seat.room.name(), own, seat.handle, claimed) == (name, stream, Handle::Unclaimed, None) {
                (seat.handle, claimed) = (Handle::Held, Some(index));
            }
        });
        claimed
    }

    fn has_member(&self, connection: Key) -> bool {
        self.any_member_of(connection, |stripe, index| stripe.seat(index).handle == Handle::Held)
    }

    fn logging_of(&self, connection: Key, stream: StreamId) -> Option<Logging> {
        let mut worst = None;
        self.for_members_of(connection, |stripe, index, own| {
            if own != stream {
                return;
            }
            let (has_room, seat) = (stripe.has_room(index), stripe.seat(index));
            let (is_confirmed, raw) = (seat.unconfirmed == 0, seat.as_raw());
            raw.owes_receipt = true;
            worst = worst.max(Some(match (raw.has_lost_message, is_confirmed, has_room) {
                (true, ..) => Logging::Failed,
                (_, false, _) => Logging::UnderWay,
                (.., false) => Logging::Blocked,
                _ => Logging::Done,
            }));
        });
        worst
    }

    fn end_feeds(&self, connection: Key, can_wait: bool) -> Vec<StreamId> {
        let mut streams = Vec::new();
        self.for_members_of(connection, |stripe, index, stream| {
            stripe.end_member(index, false, can_wait);
            streams.extend(matches!(stripe.seat(index).feed, Feed::Awaited(_)).then_some(stream));
        });
        streams
    }

    fn has_confirmed_all(&self) -> bool {
        self.has_confirmed_all()
    }

    fn has_handed_over_logs(&self) -> bool {
        self.has_handed_over_logs()
    }
}
