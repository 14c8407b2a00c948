//! One member's or publisher's place in a room at this gateway, and how the room's entries reach its stream.

use super::rooms::{Listener, Loss};
use crate::connection::Key;
use crate::endpoint::Operation;
use crate::group::Seating;
use crate::{Group, Member, StreamId};
use moorline_log::RoomId;
use std::task::Waker;

/// A seat with so much unconfirmed must wait.
const UNCONFIRMED_MAX: usize = 64 << 10;
/// What a command counts for beside its message, so that short ones are bounded too.
const COMMAND_COST: usize = 16;

pub(super) type OnDone = Box<dyn FnOnce(bool) + Send>;

/// What a seat has submitted.
pub(super) enum Kind {
    Join,
    /// A player's message of that length.
    Say(usize),
    /// Any other message of that length, or a game server's order.
    Post(usize, Option<OnDone>),
    /// The `Leave` or `Detach` that ends its turn.
    End,
}

impl Kind {
    pub fn cost(&self) -> usize {
        match *self {
            Self::Say(len) | Self::Post(len, _) => len + COMMAND_COST,
            Self::Join | Self::End => 0,
        }
    }
}

/// How entries reach the member.
pub(super) enum Feed {
    /// Its join has had no answer. The stream begins with these bytes.
    Awaited(Vec<u8>),
    /// Through this member of the room's local group.
    Shared(Member),
    /// Through its listener.
    Listener,
    None,
}

/// Whether the application holds it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Handle {
    Held,
    /// It was held on another gateway, and the restored handler has yet to ask for it.
    Unclaimed,
    Gone,
}

/// Its turn in the ledger, whose number is the seat's index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    /// It only publishes.
    None,
    Open,
    /// Its end has been submitted, and the feed ends there.
    Ending {
        fin: bool,
    },
    /// The stream has yet to take the last bytes, and the FIN.
    Finished,
}

pub(super) enum Role {
    /// A raw group's member or publisher.
    Raw(Raw),
    Player(Player),
}

#[derive(Default)]
pub(super) struct Raw {
    /// Begins each of its messages, so that the replay after a move can skip them.
    pub author: u64,
    /// The bytes that its handler has left on the stream as the start of a message.
    pub partial_len: usize,
    /// It has published past its limit, in a handler's last call.
    pub has_overrun: bool,
    /// Its connection may be on another gateway, so the room is kept for it.
    pub was_saved: bool,
    /// Its last gateway had messages of its own unconfirmed when it was saved.
    pub came_unconfirmed: bool,
    /// A message was given up, and its publisher has not been told.
    pub has_lost_message: bool,
    /// Its peer has finished the stream, and the ACK of that may wait for the log.
    pub owes_receipt: bool,
}

pub(super) struct Player {
    /// `None` after its last call.
    pub listener: Option<Box<dyn Listener>>,
    /// The numbers of its last message, of the last whose fate is known, and of the last whose fate must not wait.
    pub said: u64,
    pub decided: u64,
    pub asked: u64,
}

/// Who is to hear that a seat has room, or nothing unconfirmed.
#[derive(Default)]
pub(super) struct Waiters {
    pub tasks: Vec<Waker>,
    pub has_unread_stream: bool,
    /// Of the latest message that was refused.
    pub len: usize,
    pub is_in_line: bool,
    pub confirming: Option<Waker>,
}

pub(super) struct Seat {
    pub room: RoomId,
    pub stream: Option<(Key, StreamId)>,
    pub role: Role,
    pub feed: Feed,
    pub turn: Turn,
    pub handle: Handle,
    /// Its commands that have had no answer, and their cost.
    pub pending: u32,
    pub unconfirmed: usize,
    pub waiters: Option<Box<Waiters>>,
    /// It was woken, and has yet to use its turn.
    pub is_let_in: bool,
}

impl Seat {
    pub fn raw(stream: Option<(Key, StreamId)>, greeting: Option<&[u8]>, raw: Raw) -> Self {
        Self::new(stream, Role::Raw(raw), greeting.map_or(Feed::None, |greeting| Feed::Awaited(greeting.to_vec())))
    }

    pub fn player(stream: Option<(Key, StreamId)>, listener: Box<dyn Listener>) -> Self {
        let player = Player { listener: Some(listener), said: 0, decided: 0, asked: 0 };
        Self::new(stream, Role::Player(player), Feed::Awaited(Vec::new()))
    }

    pub fn keeper() -> Self {
        Self::new(None, Role::Player(Player { listener: None, said: 0, decided: 0, asked: 0 }), Feed::None)
    }

    fn new(stream: Option<(Key, StreamId)>, role: Role, feed: Feed) -> Self {
        let (room, turn, handle) = (RoomId::Group(0), Turn::None, Handle::Held);
        Self { room, stream, role, feed, turn, handle, pending: 0, unconfirmed: 0, waiters: None, is_let_in: false }
    }

    pub fn as_raw(&mut self) -> &mut Raw {
        match &mut self.role {
            Role::Raw(raw) => raw,
            Role::Player(_) => unreachable!("a player's seat is in no raw group"),
        }
    }

    pub fn as_player(&mut self) -> Option<&mut Player> {
        match &mut self.role {
            Role::Player(player) => Some(player),
            Role::Raw(_) => None,
        }
    }

    pub fn listener(&mut self) -> Option<&mut Box<dyn Listener>> {
        self.as_player()?.listener.as_mut()
    }

    pub fn member(&self) -> Option<&Member> {
        match &self.feed {
            Feed::Shared(member) => Some(member),
            Feed::Awaited(_) | Feed::Listener | Feed::None => None,
        }
    }

    pub fn is_fed(&self) -> bool {
        !matches!(self.feed, Feed::None)
    }

    pub fn is_within_share(&self) -> bool {
        self.unconfirmed < UNCONFIRMED_MAX
    }

    /// Only then may another seat have its index, and so its turn's number.
    pub fn is_unused(&self) -> bool {
        self.handle == Handle::Gone && self.turn == Turn::None && self.pending == 0
    }

    /// Whether an exit would lose that. A phone keeps its own, but a game server would end with the process.
    pub fn is_last_holder(&self, kind: &Kind) -> bool {
        matches!(kind, Kind::Post(..)) || matches!(kind, Kind::Say(_)) && self.stream.is_none()
    }

    pub fn may_say(&self) -> bool {
        self.turn == Turn::Open
    }

    pub fn next_number(&mut self) -> u64 {
        self.as_player().map_or(0, |player| {
            player.said += 1;
            player.said
        })
    }

    pub fn ask(&mut self) {
        self.as_player().into_iter().for_each(|player| player.asked = player.said);
        self.member().into_iter().for_each(Member::flush);
    }

    pub fn tell(&self, group: &Group, operation: impl FnOnce(StreamId) -> Operation) {
        if let Some((connection, stream)) = self.stream {
            group.tell(connection, operation(stream));
        }
    }

    /// From now on it hears the room, after what it awaited and `first`.
    pub fn begin_feed(&mut self, group: &Group, first: &[u8]) {
        let Feed::Awaited(owed) = &mut self.feed else { return };
        owed.extend_from_slice(first);
        self.feed = match self.stream {
            // Its FIN must come with the welcome, or the phone would send its messages again in between.
            Some(_) if matches!((&self.role, self.turn), (Role::Player(_), Turn::Ending { fin: true })) => return,
            Some((connection, stream)) => {
                let ends_later = matches!((&self.role, self.turn), (Role::Raw(_), Turn::Ending { .. }));
                Feed::Shared(group.seat(connection, stream, std::mem::take(owed), ends_later))
            }
            None => Feed::Listener,
        };
    }

    /// The stream ends after the entries so far and `last`. Returns whether it has yet to take them.
    pub fn end_feed(&mut self, group: &Group, last: &[u8], fin: bool) -> bool {
        match std::mem::replace(&mut self.feed, Feed::None) {
            Feed::Awaited(mut owed) => {
                owed.extend_from_slice(last);
                self.tell(group, |stream| Seating::Ended { owed, fin }.of(stream));
            }
            Feed::Shared(member) if fin => {
                member.insert(last, false);
                member.end_now();
                self.feed = Feed::Shared(member);
            }
            Feed::Shared(member) => member.forget(),
            Feed::Listener | Feed::None => {}
        }
        self.is_fed()
    }

    /// Ends the feed with no word to the stream.
    pub fn forget_feed(&mut self) {
        if let Feed::Shared(member) = std::mem::replace(&mut self.feed, Feed::None) {
            member.forget();
        }
    }

    /// Resets the stream, unless it has had its whole run. Returns whether it did.
    pub fn lose(&mut self, group: &Group, cause: Loss) -> bool {
        let is_lost = self.is_fed() && self.turn != Turn::Finished;
        if is_lost {
            self.listener().into_iter().for_each(|listener| listener.on_lost(cause));
            self.tell(group, |stream| Seating::Lost.of(stream));
            self.forget_feed();
        }
        is_lost
    }

    /// A raw member's peer learns of it from a stop. A publisher with no stream asks instead.
    pub fn lose_message(&mut self, group: &Group) {
        self.as_raw().has_lost_message = true;
        self.tell(group, |stream| Seating::Muted.of(stream));
    }

    /// One of its messages is in the log.
    pub fn note_logged(&self, group: &Group) {
        if self.unconfirmed == 0 && matches!(self.role, Role::Raw(Raw { owes_receipt: true, .. })) {
            self.tell(group, |stream| Seating::Logged.of(stream));
        }
    }
}
