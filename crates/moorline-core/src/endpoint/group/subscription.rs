//! The right to move one member's cursor, and the sends that it makes in the member's turn.
//!
//! Each member has exactly one subscription. It is parked in the roster, queued for the connection, or held by a
//! blocked stream, and each of those ends in a turn. So no wake-up can be lost, and a connection that moves takes its
//! memberships along without telling any group.

use super::Group;
use super::log::{Piece, TailCopy};
use super::roster::{Found, Index, Place};
use crate::StreamId;
use crate::connection::{Connection, Context, Source, Supplier};

/// What a large group's member is given in one visit: about one segmented send, so that a sweep soon comes round.
const VISIT_LEN_MAX: usize = 32 << 10;

/// Dropping it ends the member's share of the log.
pub(crate) struct Subscription {
    /// `None` once the roster has it back.
    group: Option<Group>,
    index: Index,
}

/// What a subscription does next.
enum Next {
    Send(Piece),
    Block,
    Park,
    End { fin: bool },
}

impl Subscription {
    /// The roster has just marked the seat as active.
    pub(super) fn new(group: Group, index: Index) -> Self {
        Self { group: Some(group), index }
    }

    /// Whether the member has left, and is still owed its last messages or its FIN.
    pub fn is_ending(&self) -> bool {
        self.group.as_ref().is_some_and(|group| group.change(|roster, _| roster.is_ending(self.index)))
    }

    /// Sends what is new for as long as the stream accepts it.
    pub fn supply(self, connection: &mut Connection, cx: &Context) {
        self.supply_up_to(VISIT_LEN_MAX, connection, cx);
    }

    /// `len_max` binds only in a large group.
    fn supply_up_to(mut self, len_max: usize, connection: &mut Connection, cx: &Context) {
        let Some(group) = self.group.as_ref().filter(|_| !connection.has_ended()) else { return };
        let (index, partition, is_closing) = (self.index, cx.partition as u16, !connection.is_open());
        let (mut total, mut taken, mut is_blocked) = (0, 0, false);
        let mut copy = TailCopy::new();
        loop {
            let (stream, is_ending, next) = group.change(|roster, effects| {
                roster.advance(index, taken);
                if is_closing {
                    roster.end_at_head(index, false, effects);
                }
                let (stream, is_ending) = (roster.seat(index).stream, roster.is_ending(index));
                let next = match roster.read(index, &mut copy) {
                    Found::End { fin } => Next::End { fin },
                    Found::Bytes(_) if is_blocked => Next::Block,
                    Found::Bytes(piece) if total < len_max || roster.is_small() => Next::Send(piece),
                    Found::Bytes(_) | Found::Nothing => Next::Park,
                };
                match next {
                    Next::Block => roster.block(index, partition, connection.streams.has_credit(stream)),
                    Next::Park => roster.park(index, partition, effects),
                    Next::Send(_) | Next::End { .. } => roster.seat(index).place = Place::Active,
                }
                (stream, is_ending, next)
            });
            if is_ending {
                connection.streams.begin_leaving_group(stream);
            }
            match next {
                Next::Send(piece) => match send(connection, stream, &piece, &copy) {
                    Some((len, is_all)) => (total, taken, is_blocked) = (total + len, len, !is_all),
                    None => return,
                },
                Next::Block => return connection.streams.block_supplier(stream, Box::new(self)),
                Next::Park => return self.group = None,
                Next::End { fin } => return connection.streams.leave_group(stream, fin),
            }
        }
    }
}

/// How much the stream took, and whether that was all. `None` if the stream has failed.
fn send(connection: &mut Connection, stream: StreamId, piece: &Piece, copy: &[u8]) -> Option<(usize, bool)> {
    let source = match piece {
        Piece::Shared(bytes) => Source::Shared(bytes),
        Piece::Copied => Source::Borrowed(copy),
    };
    let taken = connection.streams.send_from_group(stream, &source, connection.room()).ok()?;
    Some((taken, taken == source.as_slice().len()))
}

impl Supplier for Subscription {
    /// A large group's member waits for the sweep, or each of them would be a flow of its own. But where other
    /// streams compete, they would have taken the room by then.
    fn on_room(self: Box<Self>, connection: &mut Connection, cx: &Context) {
        let len_max = if connection.streams.has_waiting() { VISIT_LEN_MAX } else { 0 };
        self.supply_up_to(len_max, connection, cx);
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        if let Some(group) = &self.group {
            group.change(|roster, _| roster.end_subscription(self.index));
        }
    }
}
