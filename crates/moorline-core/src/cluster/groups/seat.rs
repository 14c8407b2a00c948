//! One publisher's place in a replica, and its stream's if it is a member.

use super::departures::Count;
use super::frame::{Entry, Mark, fields};
use super::replica::Serial;
use super::way::Way;
use crate::connection::Key;
use crate::endpoint::Operation;
use crate::group::Seating;
use crate::{Group, Member, StreamId};
use bytes::BytesMut;
use std::collections::VecDeque;
use std::sync::Arc;

/// A seat's place in its replica.
pub(crate) type SeatIndex = u32;

/// Which entry a seat takes next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Position {
    /// It is in no log yet, and has sent nothing.
    New,
    /// It has come from another gateway, whose replica was at that offset.
    At(u64),
    /// The replica's next.
    Head,
}

/// How entries reach the stream.
pub(super) enum Feed {
    /// They gather here until it is at the head.
    Owed(Vec<u8>),
    /// Through this member of the replica's local group.
    Shared(Member),
    None,
}

/// Where the feed ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Open,
    /// At the seat's own empty entry, with a FIN. That follows this message of another seat's.
    Fin(Option<Serial>),
    /// Behind that entry.
    After(Serial),
    AtHead,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Handle {
    Held,
    /// It was held on another gateway, and the restored handler has yet to ask for it.
    Unclaimed,
    Gone,
}

fields! {
    /// The first of a seat's unconfirmed entries, which a log may have.
    #[derive(Clone, Copy, Default)]
    struct Sent {
        /// In bytes.
        len: u64,
        /// They went to this mark's log, and none is before it.
        from: Mark,
        /// The seat has since missed a part of that log, where they may be.
        has_skipped: bool,
    }
}

impl Sent {
    pub fn is_outside(&self, epoch: u64) -> bool {
        self.len > 0 && self.from.epoch != epoch
    }

    /// The seat has had every entry before `at`, unless it has skipped already.
    pub fn skip_from(&mut self, at: Mark) {
        if !std::mem::replace(&mut self.has_skipped, true) && self.from.epoch == at.epoch {
            self.from.offset = self.from.offset.max(at.offset);
        }
    }

    pub fn may_be_before(&self, mark: Mark) -> bool {
        self.len > 0 && self.has_skipped && self.from.epoch == mark.epoch && self.from.offset < mark.offset
    }
}

pub(super) struct Seat {
    /// `None` for a publisher that is no member.
    pub stream: Option<(Key, StreamId)>,
    /// Every gateway gives it another, since a handle that stays behind in a move can still publish.
    pub sender: u64,
    pub number: u64,
    /// Its entries that have not come back.
    pub unconfirmed: BytesMut,
    /// Their numbers in the replica's queue.
    pub serials: VecDeque<Serial>,
    pub sent: Sent,
    /// When it last sent any, their home was known to have served after so many departures.
    pub served_at: Count,
    /// In bytes.
    pub sent_since_attach: usize,
    /// Its entries are in no queue, until it has heard what became of those that it sent.
    pub is_aside: bool,
    /// Its ticket there and the way to its last gateway, while it may not overtake that one's messages.
    pub source: Option<(u64, Arc<Way>)>,
    /// It was woken, and has yet to use its turn.
    pub is_let_in: bool,
    /// Its member has moved, with a copy of those entries.
    pub is_left_behind: bool,
    /// That copy has yet to be sent, so these must not be dropped for it.
    pub may_stay: bool,
    /// Since then their log has ended without them, which only their one holder may act on.
    pub were_never_ordered: bool,
    /// It had no room for the latest of them.
    pub has_overrun: bool,
    /// The bytes that its stream's handler has left as the start of a message.
    pub partial_len: usize,
    pub position: Position,
    pub feed: Feed,
    /// The feed begins behind that message, which was published here before it joined.
    pub begins_after: Option<Serial>,
    /// Nor does it begin while its replica reads the past.
    pub awaits_present: bool,
    pub end: End,
    pub handle: Handle,
    /// A message was given up, and its publisher has not been told.
    pub has_lost_message: bool,
}

impl Seat {
    pub fn new(sender: u64, stream: Option<(Key, StreamId)>, feed: Feed) -> Self {
        Self {
            stream,
            sender,
            number: 0,
            unconfirmed: BytesMut::new(),
            serials: VecDeque::new(),
            sent: Sent::default(),
            served_at: 0,
            sent_since_attach: 0,
            is_aside: false,
            source: None,
            is_let_in: false,
            is_left_behind: false,
            may_stay: false,
            were_never_ordered: false,
            has_overrun: false,
            partial_len: 0,
            position: Position::New,
            feed,
            begins_after: None,
            awaits_present: false,
            end: End::Open,
            handle: Handle::Held,
            has_lost_message: false,
        }
    }

    /// Of the entry that it takes next, in a replica with that head.
    pub fn mark(&self, head: Mark) -> Option<Mark> {
        match self.position {
            Position::New => None,
            Position::At(offset) => Some(Mark { offset, ..head }),
            Position::Head => Some(head),
        }
    }

    /// Its member has not moved after all.
    pub fn stay(&mut self) {
        (self.is_left_behind, self.may_stay) = (false, false);
        if std::mem::take(&mut self.were_never_ordered) {
            self.sent.len = 0;
        }
    }

    pub fn has_unsent(&self) -> bool {
        self.sent.len < self.unconfirmed.len() as u64
    }

    /// Its next entries, which go to the log of `head`.
    pub fn take_to_send(&mut self, head: Mark, len: usize) -> &[u8] {
        if self.sent.len == 0 {
            self.sent = Sent { from: head, ..Sent::default() };
        }
        self.sent_since_attach += len;
        (self.sent.len, self.were_never_ordered) = (self.sent.len.max(self.sent_since_attach as u64), false);
        &self.unconfirmed[self.sent_since_attach - len..self.sent_since_attach]
    }

    /// A publisher with no stream asks instead.
    pub fn tell_of_loss(&mut self, group: &Group) {
        if self.stream.is_some() && std::mem::take(&mut self.has_lost_message) && self.handle != Handle::Gone {
            self.tell(group, |stream| Seating::Muted.of(stream));
        }
    }

    /// Its stream is stopped only with nothing unread, so it is told again after each message.
    pub fn tell_of_doubt(&self, group: &Group) {
        if self.handle != Handle::Gone {
            self.tell(group, |stream| Seating::InDoubt.of(stream));
        }
    }

    pub fn is_fed(&self) -> bool {
        !matches!(self.feed, Feed::None)
    }

    pub fn is_abandoned(&self) -> bool {
        self.handle == Handle::Gone && !matches!(self.end, End::Fin(_))
    }

    pub fn is_unused(&self) -> bool {
        self.handle == Handle::Gone && !self.is_fed() && self.unconfirmed.is_empty()
    }

    pub fn oldest(&self) -> Option<Entry<'_>> {
        Entry::all_in(&self.unconfirmed).next()
    }

    pub fn awaits(&self, sender: u64, number: u64) -> bool {
        self.oldest().is_some_and(|entry| (entry.sender, entry.number) == (sender, number))
    }

    pub fn tell(&self, group: &Group, operation: impl FnOnce(StreamId) -> Operation) {
        if let Some((connection, stream)) = self.stream {
            group.tell(connection, operation(stream));
        }
    }

    /// From now on the local group feeds it, after what it is owed, unless its feed has yet to begin.
    pub fn reach_head(&mut self, group: &Group) {
        self.position = Position::Head;
        if let (Feed::Owed(owed), Some((connection, stream)), None) = (&mut self.feed, self.stream, self.begins_after)
            && !self.awaits_present
        {
            self.feed = Feed::Shared(group.seat(connection, stream, std::mem::take(owed), self.end != End::Open));
        }
        if self.end == End::AtHead {
            self.end_feed(group, false);
        }
    }

    /// The head may be a whole backlog away.
    pub fn pass_on_owed(&mut self, group: &Group) {
        if let Feed::Owed(owed) = &mut self.feed
            && !owed.is_empty()
        {
            let owed = std::mem::take(owed);
            self.tell(group, |stream| Seating::Behind(owed).of(stream));
        }
    }

    pub fn end_later(&mut self, end: End) {
        self.end = end;
        if let Feed::Shared(member) = &self.feed {
            member.end_later();
        }
    }

    /// Its stream's FIN follows the entries so far.
    pub fn finish(&mut self, group: &Group) {
        match &self.feed {
            Feed::Shared(member) => member.end_now(),
            Feed::Owed(_) | Feed::None => self.end_feed(group, true),
        }
    }

    pub fn abandon(&mut self, group: &Group, code: u64) {
        self.handle = Handle::Gone;
        self.tell(group, |stream| Operation::ResetStream(stream, code));
        match (self.end, &self.feed) {
            (End::Open, _) => self.end_feed(group, false),
            (_, Feed::Shared(member)) => member.disown(),
            (_, Feed::Owed(_) | Feed::None) => {}
        }
    }

    pub fn lose_feed(&mut self, group: &Group) {
        self.tell(group, |stream| Seating::Lost.of(stream));
        self.forget_feed();
    }

    fn end_feed(&mut self, group: &Group, fin: bool) {
        self.forget_feed().into_iter().for_each(|owed| self.tell(group, |it| Seating::Ended { owed, fin }.of(it)));
    }

    /// Returns what has gathered.
    pub fn forget_feed(&mut self) -> Option<Vec<u8>> {
        match std::mem::replace(&mut self.feed, Feed::None) {
            Feed::Owed(owed) => return Some(owed),
            Feed::Shared(member) => member.forget(),
            Feed::None => {}
        }
        None
    }
}
