//! What a member's application is told.

use crate::wire::{Broken, Cause, MESSAGE_MAX};
use bytes::Bytes;
use moorline_core::ConnectionError;
use thiserror::Error;

/// Names one of a member's own messages. They count up from 0.
pub type Ticket = u64;

/// What became of a member's own message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Fate {
    /// The room's log has it, once. That is in the memory of each of the log's copies, and not on a disk.
    Confirmed,
    /// The server said no, and nobody hears it.
    Refused,
    /// Nobody hears it: its lifetime passed, or the room ended, before the log had it.
    Expired,
    /// Others may or may not have heard it, and nobody can say any more: the log or the seat was lost, or a gap hides
    /// which of several messages were refused. It is not sent again.
    Unknown,
}

/// Why entries were missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum GapCause {
    /// The room no longer keeps them.
    HistoryGone,
    /// The room has begun again, since its log was lost, or forgotten when all had long left.
    LogLost,
    /// The member was leaving with its inbox full, and the application took no event for 3 s.
    Unread,
}

/// Something that has happened in a room, or to its member.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Event {
    /// The member is in the room. This comes once, ahead of anything that it hears.
    Entered {
        /// Who is present at the place where it begins to hear.
        players: Vec<Bytes>,
    },
    /// Another member's message. All members hear them in one order.
    Message {
        /// The sender's name, or nothing if the room does not name senders.
        from: Bytes,
        /// As the server has passed or rewritten it.
        message: Bytes,
    },
    /// This player has come.
    Joined(Bytes),
    /// This player has gone. A player who only changes gateway does not.
    Left(Bytes),
    /// Each of the member's own messages gets one. A confirmation comes at the message's place in the room's order, unless
    /// that place is in a gap.
    Fate {
        /// What publishing it returned.
        ticket: Ticket,
        /// What became of it.
        fate: Fate,
        /// As it was published.
        message: Bytes,
    },
    /// Another member's brief message was skipped, since its lifetime had passed.
    Stale,
    /// The gateway is silent or gone. Go on publishing: messages wait, and nothing is missed unless a gap says so.
    Away,
    /// The member is in touch again.
    Back,
    /// Entries were missed here. Fetch the room's state from your server.
    Gap {
        /// Why.
        cause: GapCause,
        /// Who is present now. It is empty after [`GapCause::Unread`], and if the member has been kicked or has left meanwhile.
        players: Vec<Bytes>,
    },
    /// The last event, after every fate.
    Ended(End),
}

/// Why a room, a request or a whole session has ended. A reason is the server's text, and is escaped when shown.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum End {
    /// The application asked to leave, and the room's log has taken that, or the member had never entered.
    #[error("the player has left the room")]
    Left,
    /// The application closed the session first.
    #[error("the session was closed")]
    Closed,
    /// The server's application turned this room or request down.
    #[error("the server said no{}", because(.0))]
    Denied(String),
    /// The server's application turned the login down.
    #[error("the server refused the login{}", because(.0))]
    LoginDenied(String),
    /// The same player has joined from another session.
    #[error("the player has joined the room from elsewhere")]
    Replaced,
    /// The server's application removed the player, or closed the room.
    #[error("the server removed the player from the room{}", because(.0))]
    Kicked(String),
    /// It would pass a limit of the server's or the session's.
    #[error("a limit was reached{}", because(.0))]
    Full(String),
    /// The session has another member in this room, which is not leaving.
    #[error("the session is in this room already")]
    AlreadyJoined,
    /// The gateway does not speak this client's version of the protocol.
    #[error("the server does not speak this version of the rooms protocol")]
    Version,
    /// The gateway broke the protocol, or does not speak it.
    #[error(transparent)]
    Broken(#[from] Broken),
    /// No gateway is dialled any more, since the last connection or dial ended so.
    #[error("no more gateways are dialled: {0}")]
    Disconnected(ConnectionError),
}

fn because(reason: &str) -> String {
    if reason.is_empty() { String::new() } else { format!(": {reason:?}") }
}

impl End {
    /// What an END frame says.
    pub fn of(cause: Cause, reason: &[u8]) -> Self {
        let reason = String::from_utf8_lossy(reason).into_owned();
        match cause {
            Cause::Left => Self::Left,
            Cause::Denied => Self::Denied(reason),
            Cause::Replaced => Self::Replaced,
            Cause::Kicked => Self::Kicked(reason),
            Cause::Full => Self::Full(reason),
            Cause::Version => Self::Version,
        }
    }
}

/// A message was not taken. It has no ticket, and gets no fate.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum PublishError {
    /// It is longer than [`MESSAGE_MAX`].
    #[error("a message is at most {MESSAGE_MAX} bytes")]
    TooLong,
    /// Too many messages await their fate, or fates await the application. See [`RoomConfig`](super::RoomConfig).
    #[error("too many messages await their fate, or their fates have not been read")]
    Full,
    /// The member is leaving, or the room has ended.
    #[error("the room is over: {0}")]
    Ended(End),
}
