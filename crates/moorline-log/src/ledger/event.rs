//! What a gateway hears of a room. Each command gives one *item* to each gateway that it concerns.

use super::{Command, Position, Replay, Turn};
use serde::{Deserialize, Serialize};

/// Why a turn has ended. None of its later messages enters the room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// By its own `Leave`.
    Left,
    /// By a `Kick`.
    Kicked,
    /// By a `Close`.
    Closed,
    /// Another instance of the member has the seat.
    Replaced,
    /// The seat goes on without this turn: a later join has it, or may have it.
    Fenced,
    /// A first join has found a kick, or its seat in another instance's hands. It may have been admitted before that, and
    /// have waited at a gateway. So it gets the seat only if its member is still there to ask again, with this number.
    Contested(u64),
    /// The list of those present has no room for its name.
    Full,
}

/// What takes a position in a room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// A message.
    Message(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A member's message that its gateway refused.
    Refused,
    /// A brief message that had outlived its lifetime. Only a replay has these.
    Stale,
    /// That member has become present.
    Joined(#[serde(with = "serde_bytes")] &'a [u8]),
    /// That member is no longer present. With no name, it only takes a position.
    Left(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// The answer to a `Join`. The turn hears `replay`, and then every [`Event::Entry`] of the room until its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome<'a> {
    /// The join's.
    pub turn: Turn,
    /// No other seat of the room's log has this number. It is 0 if the join has found only an `end`.
    pub seat: u64,
    /// This join made the seat.
    pub is_new: bool,
    /// How many of the seat's messages the room has. No earlier turn can add to that.
    pub count: u64,
    /// The number of the last that was refused, or 0.
    pub last_refused: u64,
    /// The time since the member's last message, under any seat, or `u32::MAX` if this copy knows of none.
    pub idle_ms: u32,
    /// Where `replay` begins.
    pub start: Position,
    /// The room could not begin where it was asked to, so `replay` has none of the seat's messages, and is mostly empty.
    pub has_gap: bool,
    /// Who was present at `start`. It is empty unless the join is a first one or has a gap, and if the history no longer
    /// reaches back to the end of an ended seat.
    #[serde(borrow)]
    pub present: Vec<&'a serde_bytes::Bytes>,
    /// The entries from `start` to this join.
    #[serde(borrow)]
    pub replay: Replay<'a>,
    /// The seat had ended. The replay stops there, and the turn hears nothing more.
    pub end: Option<End>,
}

/// One thing that a gateway hears, in the room's order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event<'a> {
    /// For each turn in the room that has had its welcome, and not its end.
    Entry {
        /// The room's count, with this entry.
        index: u64,
        /// Set if a turn on this gateway said it. This is then the message's fate.
        author: Option<Turn>,
        /// What it is.
        #[serde(borrow)]
        entry: Entry<'a>,
    },
    /// See [`Welcome`].
    Welcome(#[serde(borrow)] Welcome<'a>),
    /// The turn hears no more. It also answers any command of a turn that has no seat, so it can come again.
    Ended(Turn, End),
    /// The room had this turn's message already, from an earlier turn.
    Repeat(Turn),
    /// Another gateway can keep no more for its members, so this one's publishers must wait. Until that ends, it is in the
    /// answer to each of this gateway's commands.
    Full,
    /// Another gateway's members are behind, so this one should report its `Lag`.
    LagAsked,
    /// Answers a `Lag`: the furthest member on any other gateway is at most so many bytes behind.
    LeastLag(u64),
}

/// The events of one feed item. `Post`, `Kick`, `Close`, `Detach`, `Mark` and `Hold` need no answer but the item itself.
#[derive(Clone, Debug)]
pub struct Events<'a> {
    own_message: Option<&'a [u8]>,
    unread: &'a [u8],
}

impl<'a> Events<'a> {
    /// `own` is the command, if this gateway sent it, since the item then leaves its message out.
    pub fn read(item: &'a [u8], own: Option<&'a [u8]>) -> Self {
        Self { own_message: own.and_then(Command::decode).and_then(|command| command.message()), unread: item }
    }
}

impl<'a> Iterator for Events<'a> {
    type Item = Event<'a>;

    fn next(&mut self) -> Option<Event<'a>> {
        let (mut event, unread) = postcard::take_from_bytes(self.unread).ok()?;
        self.unread = unread;
        if let (Event::Entry { entry: Entry::Message(message), .. }, Some(own)) = (&mut event, self.own_message) {
            *message = own;
        }
        Some(event)
    }
}
