//! The groups' part in what an old process sends [late](crate::take_over::Late).

use super::Group;
use super::roster::{Index, Publisher, Roster};
use crate::endpoint::Key;
use crate::{Endpoint, StreamId};
use std::task::{Context, Poll};

impl Endpoint {
    /// No log takes another message, and those who wait for room in one try again.
    pub(in crate::endpoint) fn pass_groups_on(&self) {
        for group in (0..Self::GROUP_PARTS).flat_map(|part| self.groups_in(part)) {
            group.change(|roster, effects| {
                roster.is_saved = true;
                roster.wake_publishers(u64::MAX, effects);
            });
        }
    }
}

impl Group {
    /// Publishes as a task would. The sender does not get it, if that member has passed.
    pub(in crate::endpoint) fn poll_publish_late(
        &self,
        context: &Context<'_>,
        sender: Option<(Key, StreamId)>,
        message: &[u8],
    ) -> Poll<()> {
        let seats = sender.iter().flat_map(|&(connection, _)| self.0.endpoint.seats_of(connection));
        let seats = Vec::from_iter(seats.filter(|(group, _)| group.name() == self.name()).map(|(_, index)| index));
        let published = self.change(|roster, effects| {
            let sender = seats.into_iter().find(|&index| Self::holder(roster, index) == sender);
            self.append_to(roster, effects, sender, message, Some(Publisher::Task(context.waker(), None)))
        });
        published.map_or(Poll::Pending, Poll::Ready)
    }

    /// The stream of the member that has this place.
    pub(super) fn holder(roster: &Roster, index: Index) -> Option<(Key, StreamId)> {
        roster.entries.get(index as usize).filter(|entry| !entry.is_free()).map(|it| (it.connection, it.stream))
    }
}
