//! Where a group that spans the cluster meets its local roster. Applications' calls go to a [`Spanning`], which feeds
//! the roster in the log's order, through a local [`Member`] that it keeps for each of theirs.

use super::limits::{LOG_LEN_MAX, LOG_LEN_MIN};
use super::roster::{Others, SMALL_GROUP_MAX, SubscriptionAt};
use super::{Group, LastCall, Member, Scope, Subscription};
use crate::connection::{Connection, Context, Event, Key};
use crate::endpoint::{Operation, Spanning};
use crate::source::Source;
use crate::sync::lock;
use crate::{Endpoint, ReadError, SendError, StreamId};

/// What the cluster tells a member's stream.
pub(crate) enum Seating {
    /// The stream is a group's from now on, though nothing feeds it yet.
    Joined {
        by_writer: bool,
    },
    /// It gets these bytes, and then what the roster has.
    Seated(Vec<u8>, Subscription),
    Ended {
        owed: Vec<u8>,
        fin: bool,
    },
    Lost,
    /// A message of its own was lost, which its peer learns from a stop.
    Muted,
    /// The log has all of its own.
    Logged,
}

impl Seating {
    pub fn of(self, stream: StreamId) -> Operation {
        Operation::Seating(stream, Box::new(self))
    }

    pub(crate) fn apply(self, connection: &mut Connection, cx: &mut Context, stream: StreamId) {
        if let Self::Seated(owed, _) | Self::Ended { owed, .. } = &self
            && !owed.is_empty()
            && connection.streams.post_from_group(stream, &Source::Borrowed(owed), connection.room()).is_err()
        {
            connection.streams.forgo_if_stopped(stream);
        }
        match self {
            Self::Joined { by_writer } => _ = connection.streams.join_group(stream, by_writer),
            Self::Seated(_, subscription) => _ = subscription.supply(connection, cx),
            Self::Ended { fin, .. } => connection.streams.leave_group(stream, fin),
            Self::Logged => connection.on_logged(stream),
            Self::Muted => {
                connection.refuse_receipt(cx, stream);
                if connection.streams.stop_reader(stream, connection.config.group_lost_code) {
                    connection.notify(cx, Event::ReadFailed(stream, ReadError::GroupLost));
                }
            }
            Self::Lost => _ = connection.streams.reset(stream, connection.config.group_lost_code, SendError::GroupLost),
        }
    }
}

impl Group {
    /// Whether it is one group with those of its name on the cluster's other gateways.
    pub fn spans_cluster(&self) -> bool {
        self.0.scope == Scope::Cluster
    }

    #[inline]
    pub(crate) fn cluster(&self) -> Option<&dyn Spanning> {
        if self.spans_cluster() { self.0.endpoint.spanning() } else { None }
    }

    pub(crate) fn endpoint(&self) -> &Endpoint {
        &self.0.endpoint
    }

    pub(crate) fn admits_last_call(len: usize) -> bool {
        LastCall::admits(len)
    }

    /// Whether a log of that length is full, with the memory that is left.
    pub(crate) fn is_too_much(&self, len: u64) -> bool {
        len >= LOG_LEN_MIN && len >= self.limits().log_max
    }

    /// What a gateway may have on its way to the room's log. All of it still comes after another has said that it is full,
    /// so it is a small part of what [`Self::deliver_bounded`] allows there.
    pub(crate) fn window(&self) -> usize {
        (self.0.endpoint.config().memory_budget / 64).clamp(LOG_LEN_MIN, 1 << 20) as usize
    }

    /// That of the furthest member here, unless it keeps up.
    pub(crate) fn least_lag(&self) -> Option<u64> {
        let roster = lock(&self.0.roster);
        let mut lags = roster.entries.iter().filter_map(|entry| Some(roster.log.head() - entry.cursor?));
        let least = lags.try_fold(u64::MAX, |least, lag| (lag > LOG_LEN_MIN).then_some(least.min(lag)));
        least.filter(|_| roster.members() > 0)
    }

    /// The other gateways have so many members, of which the furthest has that lag.
    pub(crate) fn note_others(&self, members: u32, lag: u64) {
        self.change(|roster, _| roster.note_others(Others { members, lead: roster.log.head().saturating_sub(lag) }));
    }

    /// The furthest member on another gateway has that lag. Nobody says how many there are, so they count as many.
    pub(crate) fn note_least_lag(&self, lag: u64) {
        self.note_others(SMALL_GROUP_MAX as u32, lag);
    }

    /// Gives the stream `owed`, and then all that is delivered from now on.
    pub(crate) fn seat(&self, connection: Key, stream: StreamId, owed: Vec<u8>, ends_later: bool) -> Member {
        let (member, subscription) = Member::join(self, connection, stream);
        if ends_later {
            member.end_later();
        }
        self.tell(connection, Operation::Seating(stream, Box::new(Seating::Seated(owed, subscription))));
        member
    }

    /// Returns the log's length. Other gateways' publishers may stop too late, so a member that keeps far more than a full
    /// log is reset at once.
    pub(crate) fn deliver_bounded(&self, sender: Option<&Member>, message: &[u8]) -> u64 {
        self.change(|roster, effects| {
            if roster.log.len() > self.bound() && roster.is_small() {
                super::slow_members::suspect_those_without_credit(roster, self.bound(), effects);
            }
            let share = (self.0.endpoint.config().memory_budget / 4).max(2 * self.bound());
            let lag_max =
                if roster.log.len() > share && self.limits().has_room { share.max(3 * LOG_LEN_MAX) } else { share };
            if roster.log.len() > lag_max {
                let head = roster.log.head();
                for index in 0..roster.entries.len() as u32 {
                    if roster.entry(index).cursor.is_some_and(|cursor| head - cursor > lag_max / 2) {
                        roster.cut_off(index, effects);
                    }
                }
            }
            roster.append(sender.map(|it| it.index), message, effects);
            self.watch_if_backed_up(roster, effects);
            roster.log.len()
        })
    }

    /// Whether its members here have yet to take a full log.
    pub(crate) fn is_backed_up(&self) -> bool {
        self.change(|roster, effects| {
            let is_full = self.is_too_much(roster.log.len()) && !roster.takes_unearned();
            if is_full {
                roster.watch(effects);
            }
            is_full
        })
    }
}

/// For the local member that stands for a member of the cluster's group.
impl Member {
    /// It has more to come, so a close waits for [`Self::end_now`] or [`Self::forget`].
    pub(crate) fn end_later(&self) {
        self.group().change(|roster, _| roster.set_awaits_end(self.index, true));
    }

    /// The wait for that end is then no loss, even if its stream has been stopped.
    pub(crate) fn doubt_debt(&self) {
        self.group().change(|roster, _| roster.doubt_debt(self.index));
    }

    pub(crate) fn end_now(&self) {
        self.group().change(|roster, effects| {
            roster.set_awaits_end(self.index, false);
            roster.end_at_head(self.index, true, effects);
        });
    }

    /// Gives this member alone `bytes`, after all that has been delivered. If they `may_wait`, they go with its next send.
    pub(crate) fn insert(&self, bytes: &[u8], may_wait: bool) {
        self.group().change(|roster, effects| {
            roster.insert(self.index, bytes);
            if !may_wait {
                roster.flush(self.index, effects);
            }
        });
    }

    /// What has been inserted waits no longer.
    pub(crate) fn flush(&self) {
        self.insert(&[], false);
    }

    /// It no longer counts as a member.
    pub(crate) fn disown(&self) {
        self.group().change(|roster, _| roster.disown(self.index));
    }

    /// Leaves with no word to the stream.
    pub(crate) fn forget(mut self) {
        self.abandon(|_, _| None);
    }

    pub(crate) fn has_ended(&self) -> bool {
        lock(&self.group().0.roster).entry(self.index).place == SubscriptionAt::Ended
    }

    /// What its stream has yet to take. `None` if that gets no more.
    pub(crate) fn owed(&self) -> Option<Vec<u8>> {
        lock(&self.group().0.roster).bytes_owed(self.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::driver::EndpointSetup;
    use crate::shards::Shards;
    use crate::{Instant, Outbox};

    #[test]
    fn a_member_that_is_cut_off_does_not_move_before_its_stream_is_reset() {
        let (endpoint, mut partitions) = Endpoint::new(EndpointSetup::new(2)).unwrap();
        let shards = endpoint.shards_or(|seed| Shards::new(&endpoint, None, seed));
        endpoint.set_spanning(shards.clone());
        // Its partition never runs, so its stream hears of nothing.
        let (key, group) = (endpoint.directory().register(1, 1).unwrap(), endpoint.cluster_group(7));
        shards.join(&group, key, StreamId(0), Some(&[]));
        (0..3).for_each(|step| _ = partitions[0].run(Instant(step), &mut Outbox::default()));
        assert!(shards.save_places(key).is_some());
        // What a review on another thread has done by the time that it releases the lock.
        lock(&group.0.roster).cut_off(0, &mut Default::default());
        assert!(shards.save_places(key).is_none());
    }
}
