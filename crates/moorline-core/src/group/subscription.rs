//! The right to move one member's cursor, and the sends that it makes in the member's turn.
//!
//! Each member has exactly one subscription. It is parked in the roster, queued for the connection, or held by a
//! blocked stream, and each of those ends in a turn. So no wake-up can be lost, and a connection that moves takes its
//! memberships along without telling any group.

use super::Group;
use super::roster::{Entry, Found, Index, Roster, SubscriptionAt};
use crate::Endpoint;
use crate::connection::{Connection, Context, Key};
use crate::source::Source;

/// What a large group's member is given in one visit: about one segmented send, so that a sweep soon comes round.
pub(super) const VISIT_LEN_MAX: usize = 32 << 10;

/// Dropping it ends the member's share of the log.
pub(crate) struct Subscription {
    /// `None` once the roster has it back.
    group: Option<Group>,
    index: Index,
}

/// What a subscription does next.
enum Next {
    Send,
    Block,
    Park,
    End {
        fin: bool,
    },
    Overflow,
    /// The stream has failed.
    Fail,
}

impl Subscription {
    /// The roster has just marked the entry as active.
    pub(super) fn new(group: Group, index: Index) -> Self {
        Self { group: Some(group), index }
    }

    /// Whether the member has left, and is still owed its last messages or its FIN.
    pub fn is_ending(&self) -> bool {
        self.group.as_ref().is_some_and(|group| group.change(|roster, _| roster.is_owed_its_end(self.index)))
    }

    /// Sends what is new for as long as the stream accepts it. Returns about how many messages that was, and the
    /// group's size.
    pub fn supply(self, connection: &mut Connection, cx: &Context) -> (u32, u32) {
        let mut supplied = (0, 0);
        self.supply_up_to(VISIT_LEN_MAX, connection, cx, &mut supplied);
        supplied
    }

    /// `len_max` binds only in a large group. The lock is held for one piece at a time, so a short message takes it once.
    fn supply_up_to(mut self, len_max: usize, connection: &mut Connection, cx: &Context, supplied: &mut (u32, u32)) {
        let Some(group) = self.group.as_ref().filter(|_| !connection.has_ended()) else { return };
        let (index, partition, is_closing) = (self.index, cx.partition as u16, !connection.is_open());
        let mut total = 0;
        loop {
            let room = connection.room();
            let (stream, next) = group.change(|roster, effects| {
                if is_closing {
                    roster.end_at_head(index, false, effects);
                }
                let (stream, is_small) = (roster.entry(index).stream, roster.is_small());
                note_debt(roster, index, connection);
                roster.entry(index).place = SubscriptionAt::Active;
                let (may_send, mut is_blocked) = (|total| total < len_max || is_small, false);
                if let Some(insert) = roster.due_insert(index) {
                    let Ok(taken) = connection.streams.send_from_group(stream, &Source::Borrowed(insert), room) else {
                        return (stream, Next::Fail);
                    };
                    is_blocked = taken < insert.len();
                    roster.advance_insert(index, taken);
                } else if may_send(total)
                    && let Found::Bytes(run) = roster.read(index)
                {
                    roster.log.share_tail(run.clone());
                    let piece = roster.log.read(run.start, run.end);
                    let source = piece.source();
                    let Ok(taken) = connection.streams.send_from_group(stream, &source, room) else {
                        return (stream, Next::Fail);
                    };
                    (total, is_blocked) = (total + taken, taken < source.as_slice().len());
                    roster.advance(index, taken);
                    *supplied = (roster.messages_in(total), roster.log.cursors());
                }
                let next = match roster.read(index) {
                    Found::End { fin } => Next::End { fin },
                    Found::Cut => Next::Overflow,
                    Found::Bytes(_) | Found::Insert if is_blocked => Next::Block,
                    Found::Insert => Next::Send,
                    Found::Bytes(_) if may_send(total) => Next::Send,
                    Found::Bytes(_) | Found::Nothing => Next::Park,
                };
                match next {
                    Next::Block => {
                        let has_credit = connection.streams.has_credit(stream);
                        connection.streams.draws_on_reserve |= has_credit && roster.entry(index).strikes > 0;
                        roster.block(index, partition, has_credit)
                    }
                    Next::Park => roster.park(index, partition, effects),
                    Next::Send | Next::End { .. } | Next::Overflow | Next::Fail => {}
                }
                (stream, next)
            });
            match next {
                Next::Send => {}
                Next::Block => return connection.streams.block_supplier(stream, Box::new(self)),
                Next::Park => return self.group = None,
                Next::End { fin } => return connection.streams.leave_group(stream, fin),
                Next::Overflow => return connection.overflow(cx, stream),
                Next::Fail => return connection.streams.forgo_if_stopped(stream),
            }
        }
    }
}

/// Tells the stream of a member that has left that more is to come, so that a close waits for that or reports its loss.
#[inline(always)]
fn note_debt(roster: &Roster, index: Index, connection: &mut Connection) {
    if roster.is_owed_its_end(index) {
        let stream = roster.entries[index as usize].stream;
        connection.streams.begin_leaving_group(stream);
        if !roster.may_be_owed_nothing(index) {
            connection.streams.forgo_if_stopped(stream);
        }
    }
}

impl Endpoint {
    /// Whether the application holds a member of this connection, whatever has become of its stream.
    pub(crate) fn has_member(&self, connection: Key) -> bool {
        self.local_seats_of(connection).any(|(group, index)| {
            let is_held = |entry: &Entry| entry.connection == connection && entry.has_handle;
            group.change(|roster, _| roster.entries.get(index as usize).is_some_and(is_held))
        })
    }

    /// A connection begins to close. Each of its members is owed what has been published so far, and no more.
    pub(crate) fn end_memberships(&self, connection: &mut Connection) {
        self.end_members(connection.key, |roster, index| note_debt(roster, index, connection));
    }

    /// The part of that which any thread can do.
    pub(crate) fn end_members_ahead(&self, connection: Key) {
        self.spanning().into_iter().for_each(|cluster| _ = cluster.end_feeds(connection, true));
        self.end_members(connection, |_, _| {});
    }

    fn end_members(&self, connection: Key, mut on_ended: impl FnMut(&Roster, Index)) {
        for (group, index) in self.seats_of(connection) {
            group.change(|roster, effects| {
                let entry = roster.entries.get(index as usize);
                if entry.is_some_and(|entry| entry.connection == connection && entry.place != SubscriptionAt::Ended) {
                    roster.end_at_head(index, false, effects);
                    on_ended(roster, index);
                }
            });
        }
    }
}

impl Subscription {
    /// A large group's member waits for the sweep, or each of them would be a flow of its own. But where other
    /// streams compete, they would have taken the room by then.
    pub fn on_room(self, connection: &mut Connection, cx: &Context) {
        let len_max = if connection.streams.has_waiting() { VISIT_LEN_MAX } else { 0 };
        self.supply_up_to(len_max, connection, cx, &mut (0, 0));
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        if let Some(group) = &self.group {
            group.change(|roster, _| group.vacating(roster, self.index, Roster::end_subscription));
        }
    }
}
