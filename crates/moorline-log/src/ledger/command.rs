//! What a gateway asks of a room. Each command is the payload of one entry of the shard's log.

use super::Lag;
use crate::{Fraction, Source};
use serde::{Deserialize, Serialize};

/// A gateway's own number for one member's stay with it. No phone sees it, and only a seat's latest turn may publish.
pub type Turn = u64;

/// A place in a room's order: all entries up to `index` are before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The random ID of the room's log, which is never 0. A room that was lost or forgotten begins with another.
    pub log: u64,
    /// The room's own count, which grows by one for each entry.
    pub index: u64,
}

/// Where a member asks to hear from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// From where its seat began, which for a new seat is this join.
    Seat,
    /// From a position.
    After(Position),
    /// From the oldest entry that is kept.
    Oldest,
}

/// Takes a seat, or resumes one. It fences the seat's earlier turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join<'a> {
    /// The stay that begins.
    pub turn: Turn,
    /// A room has one seat for each name: a player's, from the login, or a raw member's unique ID.
    #[serde(with = "serde_bytes")]
    pub member: &'a [u8],
    /// Tells a player's devices, and runs of its app, apart. A raw member keeps its own when it moves.
    pub instance: u64,
    /// Grows with each of the instance's joins, so that a late one cannot fence a newer one. Its upper 32 bits tell the calls
    /// of the member's `join` apart, and are 0 if the member does not count them.
    pub attempt: u64,
    /// It has had no welcome. Unless this call has a seat, it asks for one in place of any that the member has.
    pub is_first: bool,
    /// The number that an [`End::Contested`](super::End::Contested) has named, if the member asked again after that. Else 0.
    pub replaces: u64,
    /// Where to hear from.
    pub start: Start,
    /// Whether it may hear entries from before its seat began.
    pub sees_past: bool,
    /// Whether the room hears it come and go, and counts it among those present.
    pub is_announced: bool,
    /// How long it stays present with no turn.
    pub grace_ms: u32,
}

/// Names a seat by its latest [`Join`], where no turn can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stay<'a> {
    /// As in that join.
    #[serde(with = "serde_bytes")]
    pub member: &'a [u8],
    /// The same.
    pub instance: u64,
    /// The same.
    pub attempt: u64,
}

/// The payload of a log entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command<'a> {
    /// A member's message. It may follow its `Join` at once.
    Say {
        /// The member's turn.
        turn: Turn,
        /// Counts the seat's messages, from 1. One that the seat has had already is a harmless repeat.
        number: u64,
        /// A replay skips it once it is older. 0 is for ever.
        lifetime_ms: u32,
        /// The bytes.
        #[serde(with = "serde_bytes")]
        message: &'a [u8],
    },
    /// Stands for a message that the gateway refused, since another gateway might have judged it otherwise.
    Refuse {
        /// The member's turn.
        turn: Turn,
        /// As in `Say`.
        number: u64,
    },
    /// A message from no member. The log takes each of a gateway's entries once, so it needs no number.
    Post(#[serde(with = "serde_bytes")] &'a [u8]),
    /// See [`Join`].
    Join(#[serde(borrow)] Join<'a>),
    /// The turn's stream is gone. The member may resume, and its grace begins.
    Detach(Turn),
    /// Ends the turn's seat.
    Leave(Turn),
    /// Ends that member's seat, wherever it is, and contests each join that was admitted before.
    Kick(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Ends every seat. The room can be joined again.
    Close,
    /// Changes nothing. Its return shows that all before it has been heard.
    Mark,
    /// Detaches every turn of that gateway. The leader sends it.
    Gone(Source),
    /// Ends the graces and the seats that are due. The leader sends it.
    Tick,
    /// The raw member with that [`Join::instance`] is moving. History is kept until it has joined from a position, for at
    /// most a minute, and as far as memory allows.
    Hold(u64),
    /// How far behind this gateway's members are. It must be repeated within a second.
    Lag(Lag),
    /// A join that the application has denied. It ends that call's seat, and a resume is welcomed to learn its messages' fates.
    Deny(#[serde(borrow)] Join<'a>),
    /// Gives a seat that is present to this turn, with no welcome, so that it stays present until its member joins again.
    /// Otherwise the turn is fenced.
    Keep(Turn, #[serde(borrow)] Stay<'a>),
    /// The member has acknowledged its seat's end, which so need not be kept for long.
    Told(#[serde(borrow)] Stay<'a>),
    /// A `Tick` that also forgets the vacant seats that have had this share of their time. The leader sends it while
    /// memory is short.
    Forget(Fraction),
}

impl<'a> Command<'a> {
    /// Appends its bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        super::encode(self, out);
    }

    /// `None` if the bytes are not a command.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// A command that begins a turn, with that turn's number.
    pub fn beginning(self, turn: Turn) -> Self {
        match self {
            Self::Join(join) => Self::Join(Join { turn, ..join }),
            Self::Deny(join) => Self::Deny(Join { turn, ..join }),
            Self::Keep(_, stay) => Self::Keep(turn, stay),
            other => other,
        }
    }

    pub(super) fn message(&self) -> Option<&'a [u8]> {
        match *self {
            Self::Say { message, .. } | Self::Post(message) => Some(message),
            _ => None,
        }
    }
}
