//! What a node tells its gateway.

use crate::{Id, LinkError, RoomId};

/// A command that this gateway submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Own<'a> {
    /// As it was given to [`Node::submit`](crate::Node::submit).
    pub token: u64,
    /// Its bytes.
    pub command: &'a [u8],
}

/// Each submitted command comes back exactly once, in an `Item` or as `Unanswered`, in the order of its shard's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// What a committed command made the room tell this gateway. Items come once each and in the log's order, whoever
    /// leads.
    Item {
        /// The room.
        room: RoomId,
        /// See [`Effects`](crate::Effects).
        bytes: &'a [u8],
        /// Set if the command was this gateway's.
        own: Option<Own<'a>>,
    },
    /// This gateway fell so far behind that some of its items were dropped. The log is the same, and its rooms still
    /// count this gateway's members, who can join again from their positions.
    Gap {
        /// See [`Node::shard_of`](crate::Node::shard_of).
        shard: u16,
    },
    /// The log is closed or all of its copies have ended, and its rooms with it. What is submitted from now on goes to a new log.
    Lost {
        /// See [`Node::shard_of`](crate::Node::shard_of).
        shard: u16,
    },
    /// A command whose item will never come. These follow a `Gap` or a `Lost` at once.
    Unanswered {
        /// The room.
        room: RoomId,
        /// The command.
        own: Own<'a>,
        /// Whether it has been applied, as it has after a `Gap`. After a `Lost` nobody knows, unless the log was closed
        /// or the command was never sent.
        is_logged: Option<bool>,
    },
    /// The cluster hears no copy of the shard, or hears one again. Meanwhile its rooms wait, and nothing is lost.
    Stranded {
        /// See [`Node::shard_of`](crate::Node::shard_of).
        shard: u16,
        /// Whether the wait begins or ends.
        is_stranded: bool,
    },
    /// The link to that peer must be reset. Nothing more is read from it until then.
    BadLink {
        /// The peer.
        peer: Id,
        /// Why.
        error: LinkError,
    },
}
