//! What a layer needs to serve rooms of players: seats in a room's ledger, from any thread, with or without a cluster.
//!
//! The layer has the wire format, and `moorline-rooms` is that layer. These calls may change in any release.

use super::seat::{Kind, Seat as Inner};
use super::{Shards, Stripe};
use crate::endpoint::SeatIndex;
use crate::group::Scope;
use crate::{Endpoint, Full, Group, SendError, StreamId, Turn};
use moorline_log::RoomId;
use moorline_log::ledger::{Command, End, Entry, HistoryLimits, Join, Position, Stay, Welcome};
use std::fmt;
use std::task::Waker;

pub use moorline_log::ledger;

/// Writes a room's entries as its streams carry them. It runs under a lock, so it must not call into the endpoint.
pub trait Format: Send + Sync {
    /// Appends the frame that all streams share.
    fn write(&self, entry: &Entry<'_>, out: &mut Vec<u8>);

    /// Appends what the entry's author gets in its place. Returns whether that may wait for the stream's next frame, or for
    /// [`Seat::ask`].
    fn write_own(&self, entry: &Entry<'_>, out: &mut Vec<u8>) -> bool;
}

/// Hears what becomes of one seat. It runs on a worker and under a lock, so it must not call into the endpoint.
///
/// What it appends to `out` goes to the seat's stream, at that place among the room's entries.
pub trait Listener: Send {
    /// The join has been answered. Unless the welcome has an `end`, the seat hears every later entry.
    fn on_welcome(&mut self, welcome: &Welcome<'_>, out: &mut Vec<u8>);

    /// Only a seat with no stream gets this. An entry that `is_own` decides the seat's oldest undecided message.
    fn on_entry(&mut self, _position: Position, _entry: &Entry<'_>, _is_own: bool) {}

    /// The last call. The stream's FIN follows `out`. It is never [`End::Fenced`], which is a loss.
    fn on_ended(&mut self, end: End, out: &mut Vec<u8>);

    /// The last call, if the seat can no longer be served here. The stream is reset with [`SendError::GroupLost`]. A new
    /// join says what became of its messages.
    fn on_lost(&mut self, _cause: Loss) {}
}

/// Why a seat can no longer be served here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Loss {
    /// This gateway [hears no sibling](Endpoint::is_cut_off), or has just lost most voters and a copy of the room.
    #[error("this gateway is cut off from its cluster")]
    CutOff,
    /// The room's log has not answered for seconds, or none of its copies is heard.
    #[error("the room's log does not answer")]
    Stalled,
    /// The seat was fenced, this gateway has missed entries, or the log is lost. It may join again here at once.
    #[error("the room's log is lost, or this gateway has missed a part of it")]
    Broken,
    /// The endpoint has shut down, or handed over.
    #[error("the endpoint has stopped")]
    Stopped,
}

/// A room of players. Clones are the same room, and any thread may use them.
#[derive(Clone)]
pub struct Room {
    group: Group,
    format: &'static dyn Format,
}

/// One stay of a member in a [`Room`]. Dropping it resets its stream, and begins the member's grace.
///
/// It does not pass to another gateway or process. End the stream there, so that the member joins again, and
/// [keep its seat](Room::keep_seat) meanwhile.
pub struct Seat {
    /// These two spare each message a look at the room's group, which is seldom in the cache.
    shards: Shards,
    name: u64,
    index: SeatIndex,
    /// The code with which a drop resets the stream.
    code: u64,
}

impl Endpoint {
    /// The room of players with this name, in the whole cluster if there is one. All calls must give the same `format`.
    pub fn room(&self, name: u64, format: &'static dyn Format) -> Room {
        self.start_shards();
        Room { group: self.group_in(Scope::Players, name), format }
    }

    /// Whether this gateway has heard no sibling for 1.5 s, although its plan has some. It is known only once
    /// [`Self::room`] has been called.
    pub fn is_cut_off(&self) -> bool {
        self.shards().is_some_and(Shards::is_cut_off)
    }

    /// Sets how much history this gateway's copies of rooms keep. After a take-over, call it within 10 s: until then the rooms
    /// keep all that they came with.
    pub fn limit_history(&self, limits: HistoryLimits) {
        self.start_shards().for_each_stripe(|stripe| {
            stripe.limits.set(limits);
            stripe.node.set_settings(limits);
        });
    }
}

impl Turn<'_> {
    /// See [`Endpoint::room`].
    pub fn room(&self, name: u64, format: &'static dyn Format) -> Room {
        self.cx.endpoint().room(name, format)
    }

    /// Whether the rooms' logs end with this endpoint.
    pub fn has_lone_logs(&self) -> bool {
        self.cx.endpoint().cluster().is_none()
    }

    /// Hands the stream's sending half to a new seat, and submits `join` with that seat's turn.
    pub fn take_seat(
        &mut self,
        stream: StreamId,
        room: &Room,
        join: Join<'_>,
        listener: Box<dyn Listener>,
    ) -> Result<Seat, SendError> {
        self.take_seat_by(stream, room, Command::Join(join), listener)
    }

    /// The same with any command that [begins a turn](Command::beginning).
    pub fn take_seat_by(
        &mut self,
        stream: StreamId,
        room: &Room,
        join: Command<'_>,
        listener: Box<dyn Listener>,
    ) -> Result<Seat, SendError> {
        self.hand_to_seat(stream, &room.group)?;
        Ok(room.seat(Inner::player(Some((self.connection.key, stream)), listener), join))
    }
}

fn shards(group: &Group) -> &Shards {
    group.endpoint().shards().expect("making the room started them")
}

fn with<R>(group: &Group, work: impl FnOnce(&mut Stripe) -> R) -> Option<R> {
    shards(group).with_room(RoomId::Players(group.name()), work)
}

impl Room {
    /// The application's number for it.
    pub fn name(&self) -> u64 {
        self.group.name()
    }

    /// A seat with no stream, as a game server has. Its `listener` hears the entries.
    pub fn take_seat(&self, join: Join<'_>, listener: Box<dyn Listener>) -> Seat {
        self.seat(Inner::player(None, listener), Command::Join(join))
    }

    /// Keeps the member of that stay present, until this is dropped or the member joins again. It hears nothing.
    pub fn keep_seat(&self, stay: Stay<'_>) -> Seat {
        self.seat(Inner::keeper(), Command::Keep(0, stay))
    }

    fn seat(&self, seat: Inner, join: Command<'_>) -> Seat {
        let mut seat = Some(seat);
        let add = |stripe: &mut Stripe| {
            // Such a join would be applied at the heal, and its replay charged to the member.
            let is_cut_off = shards(&self.group).is_cut_off();
            let index = stripe.add(&self.group, Some(self.format), seat.take()?, (!is_cut_off).then_some(join));
            if is_cut_off {
                stripe.rooms.lose(index, Loss::CutOff);
            }
            Some(index)
        };
        let index = with(&self.group, add).flatten().unwrap_or_default();
        seat.into_iter().for_each(|mut refused| _ = refused.lose(&self.group, Loss::Stopped));
        Seat {
            shards: shards(&self.group).clone(),
            name: self.name(),
            index,
            code: self.group.endpoint().config().transport.dropped_code,
        }
    }

    /// Submits a `Post`, a `Kick`, a `Close` or a `Mark`. After [`Full`] the `task` is woken once there is room.
    ///
    /// `on_done` learns whether it is known to be in the log. It may call into the endpoint. After a shutdown it is called at once.
    pub fn submit(
        &self,
        command: Command<'_>,
        task: Option<&Waker>,
        on_done: impl FnOnce(bool) + Send + 'static,
    ) -> Result<(), Full> {
        let (len, mut on_done) = (if let Command::Post(message) = command { message.len() } else { 0 }, Some(on_done));
        let submitted = with(&self.group, |stripe| {
            let index = stripe.own_seat(&self.group, Some(self.format));
            if len > 0 {
                stripe.admit(index, len, task)?;
            }
            let on_done = on_done.take().map(|it| Box::new(it) as _);
            stripe.submit(index, Kind::Post(len, on_done), |out| command.encode(out));
            Ok(())
        });
        on_done.filter(|_| submitted.is_none()).into_iter().for_each(|on_done| on_done(false));
        submitted.unwrap_or(Ok(()))
    }
}

impl Seat {
    fn with<R>(&self, work: impl FnOnce(&mut Stripe) -> R) -> Option<R> {
        self.shards.with_room(RoomId::Players(self.name), work)
    }

    /// Submits the seat's next message. A replay skips it after `lifetime_ms`, unless that is 0. Call it only once the
    /// seat has had its welcome, or for a first join. A seat that has had its last call takes anything, and drops it.
    ///
    /// After [`Full`], nothing was submitted. The `task` is woken once there is room. With none, the unread bytes of the seat's
    /// stream are offered again.
    pub fn say(&self, message: &[u8], lifetime_ms: u32, task: Option<&Waker>) -> Result<(), Full> {
        self.submit(message.len(), task, |turn, number| Command::Say { turn, number, lifetime_ms, message })
    }

    /// The same for a message that this gateway has refused, which takes its number all the same.
    pub fn refuse(&self, task: Option<&Waker>) -> Result<(), Full> {
        self.submit(0, task, |turn, number| Command::Refuse { turn, number })
    }

    fn submit<'a>(
        &self,
        len: usize,
        task: Option<&Waker>,
        command: impl FnOnce(u64, u64) -> Command<'a>,
    ) -> Result<(), Full> {
        let submit = |stripe: &mut Stripe| {
            stripe.prefetch(RoomId::Players(self.name), self.index);
            if stripe.seat(self.index).may_say() {
                stripe.admit(self.index, len, task)?;
                let command = command(self.index.into(), stripe.seat(self.index).next_number());
                stripe.submit(self.index, Kind::Say(len), |out| command.encode(out));
            }
            Ok(())
        };
        self.with(submit).unwrap_or(Ok(()))
    }

    /// Has the unread bytes of its stream offered again within 100 ms, for a layer that limits the member's rate.
    pub fn postpone_reading(&self) {
        self.with(|stripe| stripe.rooms.postponed.insert(self.index));
    }

    /// Has the fates of its messages so far sent as soon as they are known.
    pub fn ask(&self) {
        self.with(|stripe| stripe.seat(self.index).ask());
    }

    /// Gives the seat up, behind its messages. [`Listener::on_ended`] follows, unless it is dropped first.
    pub fn leave(&self) {
        self.with(|stripe| stripe.end_turn(self.index, Command::Leave, true));
    }

    /// Ends the stay behind its messages, and keeps the member's seat. The stream's FIN follows their fates, or else the
    /// welcome and its replay.
    pub fn finish(&self) {
        self.with(|stripe| stripe.end_turn(self.index, Command::Detach, true));
    }

    /// The member has heard that it was kicked or closed out, so the room need not remember that for long.
    pub fn confirm_end(&self, stay: Stay<'_>) {
        self.with(|stripe| stripe.rooms.submit_unawaited(RoomId::Players(self.name), Command::Told(stay)));
    }

    /// Drops it, and resets its stream with `code`, unless it has ended.
    pub fn reset(mut self, code: u64) {
        self.code = code;
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.with(|stripe| stripe.drop_player(self.index, self.code));
    }
}

impl fmt::Debug for Room {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Room").field(&self.name()).finish()
    }
}

impl fmt::Debug for Seat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Seat").field(&self.name).field(&self.index).finish()
    }
}
