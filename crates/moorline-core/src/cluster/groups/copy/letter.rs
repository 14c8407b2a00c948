//! What the keepers of one log say to each other.

use crate::cluster::groups::Scope;
use crate::cluster::groups::frame::{Field, Frame, SavedLog, SavedReader, fields, kinds};
use crate::cluster::groups::log::Reach;
use crate::cluster::groups::way::Way;
use crate::cluster::{Peer, Term};
use std::sync::Arc;

fields! {
    /// One copy of a log, on one gateway and in one of its terms.
    #[derive(Clone, Copy, PartialEq, Eq)]
    struct Keeper {
        gateway: u16,
        incarnation: u64,
        term: u32,
        /// Its gateway takes a copy for it once, so a late letter brings no dropped copy back.
        ticket: u64,
    }
}

impl Keeper {
    /// `None` while this gateway is out.
    pub fn new(scope: Scope<'_>) -> Option<Self> {
        let Term { incarnation, count } = scope.ring.term()?;
        Some(Self { gateway: scope.cluster.gateway(), incarnation, term: count, ticket: scope.unique() })
    }

    pub fn peer(&self) -> Peer {
        Peer { gateway: self.gateway, term: Term { incarnation: self.incarnation, count: self.term } }
    }
}

fields! {
    /// Orders all that a log's homes have said of its keepers.
    #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
    struct Stamp {
        /// Rises with each new home. Two that begin at once differ in their numbers.
        reign: u64,
        home: u16,
        version: u64,
    }
}

fields! {
    #[derive(Clone, Default)]
    struct Roster {
        stamp: Stamp,
        /// Whoever may have a sure copy, the home too.
        keepers: Vec<Keeper>,
        /// The ticket of one that gets no copy until all the others have heard of it.
        named: Option<u64>,
        /// That of one which is asked to become the home.
        heir: Option<u64>,
    }
}

impl Roster {
    pub fn find(&self, ticket: u64) -> Option<Keeper> {
        self.keepers.iter().copied().find(|keeper| keeper.ticket == ticket)
    }
}

fields! {
    /// How far a home has let go of its log.
    #[derive(Clone, Copy, Default, PartialEq, Eq)]
    struct Tail {
        start: u64,
        acked: u64,
        forgotten: u64,
    }
}

kinds! {
    Word:
    /// Asks for a ticket, so it is addressed to none.
    0 Invite {},
    1 Ticket { keeper: Option<Keeper> },
    /// Replaces the receiver's copy. The next two follow on the same way.
    2 Copy { roster: Roster, log: SavedLog<'a>, reach: Reach },
    3 Relist { roster: Roster, readers: Vec<SavedReader>, reach: Reach },
    4 Append { tail: Tail, entries: &'a [u8] },
    /// Answers those three.
    5 Kept { stamp: Stamp, head: u64 },
    /// Asks that process to drop its copy.
    6 Retire { incarnation: u64, stamp: Stamp },
    /// Asks that process whether it still has its copy. It has a stamp if the sender's has lapsed.
    7 Holding { incarnation: u64, lapsed: Option<Stamp> },
    /// The sender has no sure copy that lists the receiver's, and will have none.
    8 Gone {},
    /// The sender's ticket has had no copy that ranks above the receiver's, and will have none.
    9 Unused {},
    /// `Gone`, in answer to a lapsed copy. One that answers an earlier letter does not show that the log has gone on.
    10 Outlived {},
}

fields! {
    /// Between two tickets.
    struct Letter<'a> {
        from: u64,
        to: u64,
        word: Word<'a>,
    }
}

impl Letter<'_> {
    pub fn send(self, name: u64, way: &Arc<Way>) {
        way.send(&Frame::Keeping { name, letter: self });
    }
}
