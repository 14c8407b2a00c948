//! What the line knows of one stream.

use super::super::SMALL_WRITE_MAX;
use super::super::quota::FRAME_HEADER_LEN;
use super::super::send::{SendHalf, Size};
use crate::StreamId;
use std::cmp::Reverse;

/// A byte of bulk data costs this much, and one of a message costs 1. So a tick may have the shares of 32 downloads.
pub(super) const BULK_COST: u64 = 32;
/// Small posts cannot be slowed, so their backlog stays cheap for this many bytes. A tick that was late once needs no more.
const CHEAP_POSTS: u64 = 256 << 10;

/// The [ceiling](super::Ceiling) under which a stream is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Level {
    Top,
    Margin,
    Bulk,
}

/// The waiting stream with the lowest goes next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub level: Level,
    pub priority: Reverse<i32>,
    /// The tag that it would have after a whole quantum.
    pub end: u64,
    pub id: StreamId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum State {
    #[default]
    Idle,
    /// Tickets are drawn in order, so the lowest has waited longest.
    Waiting { level: Level, size: Size, end: u64, ticket: u64 },
    /// Its quantum's room is held until then, unless it was late the last time.
    Called { level: Level, until_ms: u32 },
    /// It has been called and has not come. It keeps its quantum, but no room.
    Absent,
}

#[derive(Clone, Copy, Default)]
pub(super) struct QueuedStream {
    pub state: State,
    pub priority: i32,
    /// The cost of what it has taken.
    pub tag: u64,
    /// What it has taken since it last had nothing to send, and how much of that may be cheap.
    pub run: u64,
    pub cheap: u64,
    /// What is left of its quantum.
    pub quantum: u64,
    pub owed: u64,
    /// When it was last called, and how much longer than usual its calls last.
    pub called_ms: u32,
    pub patience_ms: u32,
    /// Since it was last called.
    pub has_taken: bool,
    /// It missed its last call.
    pub is_late: bool,
    /// It came for its quantum and found no room, and has yet to be owed a piece for that.
    pub is_cheated: bool,
    /// It has met contention since the last roll call.
    pub is_recent: bool,
}

impl QueuedStream {
    pub fn new(priority: i32) -> Self {
        Self { priority, ..Self::default() }
    }

    /// Of its next byte.
    pub fn cost(&self) -> u64 {
        if self.run < self.cheap { 1 } else { BULK_COST }
    }

    /// Its rank and ticket, if it waits.
    pub fn rank(&self, id: StreamId) -> Option<(Rank, u64)> {
        let State::Waiting { level, end, ticket, .. } = self.state else { return None };
        // Debts are paid by age alone. Those to a higher priority could take all of a small window.
        let (level, priority, end) = if self.owed > 0 { (Level::Top, 0, ticket) } else { (level, self.priority, end) };
        Some((Rank { level, priority: Reverse(priority), end, id }, ticket))
    }

    pub fn waiting_size(&self) -> Option<Size> {
        if let State::Waiting { size, .. } = self.state { Some(size) } else { None }
    }

    pub fn wants_room(&self) -> bool {
        self.state != State::Idle
    }

    pub fn is_called(&self) -> bool {
        matches!(self.state, State::Called { .. })
    }

    /// The room that it needs for what it is owed.
    pub fn debt(&self) -> u64 {
        if self.owed > 0 { self.owed + FRAME_HEADER_LEN } else { 0 }
    }

    pub fn held(&self) -> u64 {
        if self.is_called() && !self.is_late { self.quantum } else { 0 }
    }

    /// Charges it for the `len` bytes that `send` has just accepted.
    pub fn charge(&mut self, len: u64, send: &SendHalf) {
        if self.state == State::Idle && send.unsent() == len {
            (self.run, self.cheap) = (0, SMALL_WRITE_MAX);
        }
        let cheap = len.min(self.cheap.saturating_sub(self.run));
        self.tag += cheap + (len - cheap) * BULK_COST;
        self.run += len;
        // One that comes late, and gets only what it is owed, has not had its quantum.
        self.has_taken |= len > if self.state == State::Absent { self.owed } else { 0 };
        self.quantum = self.quantum.saturating_sub(len);
        self.owed = self.owed.saturating_sub(len);
    }

    /// Sets the price of what `send` waits with.
    pub fn price(&mut self, send: &SendHalf) {
        self.cheap = match send.piece_size() {
            Size::Bulk => 0,
            Size::Message if send.backlog() > 0 => CHEAP_POSTS,
            Size::Message => SMALL_WRITE_MAX,
        };
    }
}
