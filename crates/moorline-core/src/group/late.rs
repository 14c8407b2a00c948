//! The groups' part in what an old process sends [late](crate::take_over::Late).

use super::member::NOBODY;
use super::roster::{Effects, Index, Publisher, Roster, SubscriptionAt};
use super::{Group, Subscription};
use crate::connection::Connection;
use crate::endpoint::Leaving;
use crate::endpoint::{Key, Operation};
use crate::{Endpoint, StreamId};
use std::task::{Context, Poll};

impl Endpoint {
    /// No log takes another message, and those who wait for room in one try again.
    pub(crate) fn pass_groups_on(&self) {
        for group in (0..Self::GROUP_PARTS).flat_map(|part| self.groups_in(part)) {
            group.change(|roster, effects| {
                roster.is_saved = true;
                roster.wake_publishers(u64::MAX, effects);
            });
        }
    }

    /// The part of an [`Operation::Left`] with a FIN, or of a close, that any thread can do. Groups are not behind the queue,
    /// so the next publication could otherwise come first.
    pub(crate) fn end_ahead(&self, connection: Key, leaving: Leaving) {
        let Leaving::Member(stream) = leaving else { return self.end_members_ahead(connection) };
        for (group, index) in self.local_seats_of(connection) {
            group.change(|roster, effects| {
                if Group::holder(roster, index) == Some((connection, stream)) {
                    roster.finish_late(index, false, effects);
                }
            });
        }
    }

    /// In a successor that has forgotten a copy of a connection. The next copy has the same key, so the members that the
    /// application has kept of this one must be nobody's.
    pub(crate) fn detach_members(&self, connection: Key) {
        for (group, index) in self.local_seats_of(connection) {
            group.change(|roster, _| {
                if Group::holder(roster, index).is_none_or(|(holder, _)| holder != connection) {
                    return;
                }
                group.forget_seat(connection, index);
                roster.entry(index).connection = NOBODY;
                // Any other subscription ends when it is dropped.
                if roster.entry(index).place == SubscriptionAt::Parked {
                    roster.end_subscription(index);
                }
            });
        }
    }

    /// Applies an [`Operation::Left`]. In a successor the member may have been given back or not, and be owed messages or not.
    pub(crate) fn end_member(&self, connection: &mut Connection, stream: StreamId, fin: bool, is_behind: bool) {
        let (name, is_open) = (Some((connection.key, stream)), !connection.has_begun_to_close());
        let finish = |(group, index): (Group, Index)| {
            group.change(|roster, effects| {
                Group::holder(roster, index) == name
                    && !(is_behind && roster.ends_without_fin(index))
                    && roster.finish_late(index, is_open, effects)
            })
        };
        if fin && self.local_seats_of(connection.key).any(finish) || !is_open || !connection.streams.is_open(stream) {
            return;
        }
        if fin && !is_behind {
            _ = connection.streams.join_group(stream, false).or_else(|_| connection.streams.join_group(stream, true));
            connection.streams.leave_group(stream, true);
        } else {
            connection.reset(stream, connection.config.dropped_code);
        }
    }
}

impl Group {
    /// [`Member::finish`](super::Member::finish) in a local group. It goes by the connection's queue too if the group's
    /// record has been written, and only by that if late publications must come first.
    pub(super) fn finish_member(&self, index: Index) -> (Key, StreamId) {
        let behind = self.0.endpoint.catch_up_with_group(self.name());
        let (is_saved, (connection, stream)) = self.change(|roster, effects| {
            if behind.is_none() {
                roster.end_at_head(index, true, effects);
            }
            (roster.is_saved, self.vacating(roster, index, Roster::drop_handle))
        });
        if is_saved || behind.is_some() {
            self.tell(connection, Operation::Left { stream, fin: true, behind, group: Some(self.clone()) });
        }
        if behind.is_some() {
            self.0.endpoint.end_behind_late(connection, Leaving::Member(stream), behind);
        }
        (connection, stream)
    }

    /// In a successor, before anything is published: gives a member whose finish waits for late publications a place in which
    /// to hear them, if no handler has brought it back.
    pub(crate) fn seat_leaver(&self, connection: Key, stream: StreamId) {
        let seated = self.change_for(Some((connection, stream)), |roster, _, index| {
            index.inspect(|&index| roster.reopen_unclaimed(index));
            index.is_none().then(|| roster.join_unclaimed(connection, stream))
        });
        seated.into_iter().for_each(|index| self.rejoin_unclaimed(connection, stream, index));
    }

    pub(super) fn rejoin_unclaimed(&self, connection: Key, stream: StreamId, index: Index) {
        self.note_seat(connection, index);
        self.tell(connection, Operation::Rejoin(stream, Subscription::new(self.clone(), index)));
    }

    /// Publishes as a task would. The sender does not get it, if that member has passed.
    pub(crate) fn poll_publish_late(
        &self,
        context: &Context<'_>,
        sender: Option<(Key, StreamId)>,
        message: &[u8],
    ) -> Poll<()> {
        let published = self.change_for(sender, |roster, effects, sender| {
            self.append_to(roster, effects, sender, message, Some(Publisher::Task(context.waker(), None)))
        });
        published.map_or(Poll::Pending, Poll::Ready)
    }

    /// The same, however full the group is. Returns whether it had room.
    pub(crate) fn force_late(&self, sender: Option<(Key, StreamId)>, message: &[u8]) -> bool {
        self.change_for(sender, |roster, effects, sender| {
            let has_room = self.append_to(roster, effects, sender, message, None).is_ok();
            if !has_room {
                roster.append(sender, message, effects);
            }
            has_room
        })
    }

    /// Waits in line for `len` bytes that are in the log already.
    pub(crate) fn poll_room(&self, context: &Context<'_>, len: usize) -> Poll<()> {
        let task = Some(Publisher::Task(context.waker(), None));
        self.change(|roster, effects| self.admit(roster, effects, len, task)).map_or(Poll::Pending, Poll::Ready)
    }

    fn change_for<R>(
        &self,
        sender: Option<(Key, StreamId)>,
        change: impl FnOnce(&mut Roster, &mut Effects, Option<Index>) -> R,
    ) -> R {
        let seats = sender.iter().flat_map(|&(connection, _)| self.0.endpoint.seats_of(connection));
        let seats = Vec::from_iter(seats.filter(|(group, _)| group.name() == self.name()).map(|(_, index)| index));
        self.change(|roster, effects| {
            let sender = seats.into_iter().find(|&index| Self::holder(roster, index) == sender);
            change(roster, effects, sender)
        })
    }

    /// The stream of the member that has this place.
    pub(super) fn holder(roster: &Roster, index: Index) -> Option<(Key, StreamId)> {
        roster.entries.get(index as usize).filter(|entry| !entry.is_free()).map(|it| (it.connection, it.stream))
    }
}
