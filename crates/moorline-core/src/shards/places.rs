//! Raw members' places, which pass with their connection to another gateway.
//!
//! No message passes. The connection's record waits behind a [`Barrier`] until all that this gateway had accepted is
//! confirmed. So nothing that the member does next can pass any of that, in any group, and a place is only a position.

use super::seat::{Feed, Handle, Raw, Seat, Turn};
use super::{STRIPES, Shards, Stripe};
use crate::connection::{Connection, Key};
use crate::group::Seating;
use crate::wire::Reader;
use crate::{Endpoint, Instant, MILLISECOND, Micros, StreamId};
use bytes::BufMut;
use moorline_log::RoomId;
use moorline_log::ledger::{Position, Start};

const HAS_HANDLE: u8 = 1;
/// It hears on from its position.
const IS_FED: u8 = 2;
/// Its stream ends after what it is owed.
const IS_FINISHED: u8 = 4;
const HAS_UNCONFIRMED: u8 = 8;
const HAS_OVERRUN: u8 = 16;

/// How long a record may wait, beside what slow links add. A message takes a few milliseconds, or a few tens if a packet is lost.
const PATIENCE: Micros = 100 * MILLISECOND;

/// By stripe, the first token that was not given out yet.
#[derive(Clone)]
pub(crate) struct Barrier {
    tokens: [u64; STRIPES],
    /// The connection is served here again, if it has not been passed by then.
    pub until: Instant,
}

struct SavedCursor<'a> {
    name: u64,
    stream: u64,
    flags: u8,
    author: u64,
    position: Position,
    /// What its stream has yet to take of the entries before that.
    owed: &'a [u8],
}

impl<'a> SavedCursor<'a> {
    fn put(&self, out: &mut Vec<u8>) {
        let Self { name, stream, flags, author, position: Position { log, index }, owed } = *self;
        [name, stream, author, log, index, owed.len() as u64].into_iter().for_each(|number| out.put_u64(number));
        out.put_u8(flags);
        out.put_slice(owed);
    }

    fn take(from: &mut Reader<'a>) -> Option<Self> {
        let (name, stream, author) = (from.u64()?, from.u64()?, from.u64()?);
        let (position, len, flags) = (Position { log: from.u64()?, index: from.u64()? }, from.u64()?, from.u8()?);
        Some(Self { name, stream, flags, author, position, owed: from.bytes(len.try_into().ok()?)? })
    }
}

impl Shards {
    /// `None` while an earlier one has not been passed in time. Each try would stop a connection for as long.
    pub(crate) fn barrier(&self, now: Instant) -> Option<Barrier> {
        let (mut tokens, patience) = ([0; STRIPES], PATIENCE + self.0.links.slack());
        for (index, token) in tokens.iter_mut().enumerate() {
            let is_prompt = |stripe: &mut Stripe| stripe.rooms.oldest_wait(now) < patience && !stripe.was_paused(now);
            *token = self.with(index, |stripe| is_prompt(stripe).then_some(stripe.rooms.next_token)).flatten()?;
        }
        Some(Barrier { tokens, until: now + patience })
    }

    /// What slow links add to a wait for the cluster.
    pub(crate) fn slack(&self) -> Micros {
        self.0.links.slack()
    }

    pub(crate) fn has_passed(&self, barrier: &Barrier) -> bool {
        (0..STRIPES).all(|index| self.with(index, |it| it.rooms.oldest_token() >= barrier.tokens[index]) == Some(true))
    }

    /// They stay good for as long as the connection has no turn. `None` with a member whose join or end has had no answer, whose
    /// feed is far behind, or that is cut off while its stream has yet to hear of it.
    pub(crate) fn save_places(&self, connection: Key) -> Option<Vec<u8>> {
        let (mut saved, mut may_move) = (Vec::new(), true);
        self.for_members_of(connection, |stripe, index, stream| {
            let (seat, room) = stripe.rooms.seat_and_room(index);
            let is_abandoned = seat.handle == Handle::Gone && seat.turn == Turn::Ending { fin: false };
            let owed = match (&seat.feed, seat.turn) {
                _ if is_abandoned => None,
                (Feed::Shared(member), Turn::Open | Turn::Finished) => {
                    let owed = member.owed();
                    may_move &= owed.is_some() || member.has_ended();
                    owed
                }
                (Feed::None, _) => None,
                _ => return may_move = false,
            };
            let (is_finished, has_handle) = (seat.turn == Turn::Finished, seat.handle != Handle::Gone);
            let (has_unconfirmed, is_fed) = (seat.unconfirmed > 0, owed.is_some());
            let raw = seat.as_raw();
            let flags = [
                (HAS_HANDLE, has_handle),
                (if is_finished { IS_FINISHED } else { IS_FED }, is_fed),
                (HAS_UNCONFIRMED, has_unconfirmed),
                (HAS_OVERRUN, raw.has_overrun),
            ];
            raw.was_saved = true;
            if has_handle || is_fed {
                let (name, author, position) = (room.group.name(), raw.author, room.position);
                let flags = flags.into_iter().filter(|flag| flag.1).map(|flag| flag.0).sum();
                SavedCursor { name, stream: stream.0, flags, author, position, owed: &owed.unwrap_or_default() }
                    .put(&mut saved);
            }
            may_move &= is_finished || !is_fed || stripe.hold_history(index);
        });
        may_move.then_some(saved)
    }

    /// Call it before the handler is restored, and [`Self::settle_places`] after. `None` if they cannot be read.
    pub(crate) fn restore_places(&self, endpoint: &Endpoint, connection: Key, saved: &[u8]) -> Option<()> {
        let from = &mut Reader::new(saved);
        while !from.is_empty() {
            let SavedCursor { name, stream, flags, author, position, owed } = SavedCursor::take(from)?;
            let (group, stream, has) = (endpoint.cluster_group(name), StreamId(stream), |flag| flags & flag != 0);
            if has(IS_FINISHED) {
                group.tell(connection, Seating::Joined { by_writer: false }.of(stream));
                group.tell(connection, Seating::Ended { owed: owed.to_vec(), fin: true }.of(stream));
                continue;
            }
            let raw =
                Raw { author, came_unconfirmed: has(HAS_UNCONFIRMED), has_overrun: has(HAS_OVERRUN), ..Raw::default() };
            let mut seat = Seat::raw(Some((connection, stream)), has(IS_FED).then_some(owed), raw);
            seat.handle = Handle::Unclaimed;
            self.with_room(RoomId::Group(name), |stripe| stripe.add_raw(&group, seat, Start::After(position)))?;
        }
        Some(())
    }

    /// A member that the handler has not asked for counts as dropped.
    pub(crate) fn settle_places(&self, connection: &Connection) {
        self.for_members_of(connection.key, |stripe, index, _| {
            if stripe.seat(index).handle == Handle::Unclaimed {
                stripe.abandon(index, connection.config.dropped_code);
            }
        });
    }

    /// Whether a member of the connection has published past its limit, and has had no room since.
    pub(crate) fn has_overrun(&self, connection: Key) -> bool {
        self.any_member_of(connection, |stripe, index| {
            stripe.seat(index).as_raw().has_overrun && !stripe.has_room(index)
        })
    }

    /// Its handler is about to say again what it leaves.
    pub(crate) fn forget_partials(&self, connection: Key) {
        self.for_members_of(connection, |stripe, index, _| stripe.seat(index).as_raw().partial_len = 0);
    }

    /// Whether a member of the connection may publish bytes that are unread, with no more to come.
    pub(crate) fn has_unread_message(&self, connection: &Connection) -> bool {
        let mut has = false;
        self.for_members_of(connection.key, |stripe, index, stream| {
            let (seat, unread) = (stripe.seat(index), connection.streams.unread(stream).0.len());
            has |= seat.handle != Handle::Gone && unread > seat.as_raw().partial_len;
        });
        has
    }
}
