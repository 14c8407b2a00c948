//! The turns that waiting streams have been given, and have yet to use.
//!
//! A turn is room that all other streams leave free. It is no allowance: its bytes are taken like any others, under the
//! ceilings of that moment. So it neither puts P1's deadline at risk, nor counts as bytes that a close must deliver.
//!
//! The turn of a stream that polls, or has not come in time, is *parked*. It waits for the next poll, and all such turns
//! together keep no more than a part of the window.
//!
//! When more streams stay away than can be parked, turns are *hurried*: their room is soon lent to the next in the line.
//! A writer that then comes in time is *owed* its turn, and has the next one of its priority.

use super::SMALL_WRITE_MAX;
use super::allowance::Ceiling;
use super::priority::POLL_INTERVAL_MAX_MS;
use super::send::Size;
use crate::StreamId;

/// How long room is left free for a stream that does not come for it.
const UNUSED_MS: u32 = 100;
/// The same after each use, since a sender may write in pieces, and while more streams stay away than can be parked.
const IN_USE_MS: u32 = 2;
/// No stream waits for a smaller rest of its turn. One that writes messages would take a whole one for it.
pub(super) const REST_MIN: u64 = SMALL_WRITE_MAX / 2;

#[derive(Clone, Copy, Debug)]
pub(super) struct Grant {
    pub len: u64,
    /// Whose ceiling it reaches.
    pub size: Size,
}

pub(super) struct Turn {
    pub stream: StreamId,
    /// What is left of it.
    pub grant: Grant,
    priority: i32,
    /// How much of it the stream's writer has been told to take.
    pub published: u64,
    /// `None` while the stream is back in the line, because the room has yet to come.
    lapses_ms: Option<u32>,
    pub is_used: bool,
    is_topped_up: bool,
    is_parked: bool,
    /// Its writer is known to come, so it is never hurried.
    is_patient: bool,
}

impl Turn {
    pub fn is_in_line(&self) -> bool {
        self.lapses_ms.is_none()
    }
}

#[derive(Default)]
pub(super) struct Turns {
    all: Vec<Turn>,
    /// Until then no turn waits long for its stream, or each absent one in the line would idle the path in its turn.
    hurried_until_ms: Option<u32>,
    /// Streams in the line that are owed a turn, in the order in which they came for it.
    owed: Vec<StreamId>,
}

/// How long it is until `at_ms`, or less than 0 after it.
pub(super) fn time_until(at_ms: u32, now_ms: u32) -> i32 {
    at_ms.wrapping_sub(now_ms) as i32
}

/// Whether a writer that comes this long after its wake-up would miss only a hurried turn.
pub(super) fn is_late_but_in_time(delay_ms: u32) -> bool {
    (IN_USE_MS..UNUSED_MS).contains(&delay_ms)
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_unused(&self) -> bool {
        self.is_empty() && self.hurried_until_ms.is_none() && self.owed.is_empty()
    }

    pub fn has(&self, stream: StreamId) -> bool {
        self.all.iter().any(|turn| turn.stream == stream)
    }

    /// Whether the stream has a turn that has not been parked, and so cut.
    pub fn keeps(&self, stream: StreamId) -> bool {
        self.all.iter().any(|turn| turn.stream == stream && !turn.is_parked)
    }

    pub fn left_of(&self, stream: StreamId) -> u64 {
        self.all.iter().find(|turn| turn.stream == stream).map_or(0, |turn| turn.grant.len)
    }

    pub fn owe(&mut self, stream: StreamId) {
        self.owed.push(stream);
    }

    pub fn owed(&self) -> &[StreamId] {
        &self.owed
    }

    pub fn parked(&self) -> u64 {
        self.all.iter().filter(|turn| turn.is_parked).map(|turn| turn.grant.len).sum()
    }

    /// Each turn, and the room that it keeps. The window may have shrunk since turns were parked.
    fn keeping(&self, parked_max: u64) -> impl Iterator<Item = (&Turn, Grant)> {
        self.all.iter().scan(parked_max, |left, turn| {
            let len = if turn.is_parked { turn.grant.len.min(*left) } else { turn.grant.len };
            *left -= if turn.is_parked { len } else { 0 };
            Some((turn, Grant { len, ..turn.grant }))
        })
    }

    /// The room that bulk data leaves free, and the part of that which messages do too.
    pub fn held(&self, parked_max: u64) -> (u64, u64) {
        self.keeping(parked_max).fold((0, 0), |(all, from_messages), (_, Grant { len, size })| {
            (all + len, from_messages + if size == Size::Message { len } else { 0 })
        })
    }

    /// Each turn, and the part of it that there is room for once the connection has `taken` so much. The oldest
    /// come first. Otherwise a stream that is quick could rob one that is slow, turn after turn.
    pub fn with_room(&self, ceiling: Ceiling, taken: u64) -> impl Iterator<Item = (&Turn, Grant)> {
        let before_turns = Ceiling { held: 0, held_from_messages: 0, ..ceiling };
        self.keeping(ceiling.parked_max).scan(before_turns, move |ceiling, (turn, Grant { len, size })| {
            let free = ceiling.for_write(size, turn.priority).saturating_sub(taken);
            ceiling.held += len;
            ceiling.held_from_messages += if size == Size::Message { len } else { 0 };
            Some((turn, Grant { len: turn.grant.len.min(free), size }))
        })
    }

    pub fn give(&mut self, stream: StreamId, priority: i32, grant: Grant, is_parked: bool) {
        self.end(stream);
        self.all.push(Turn {
            stream,
            grant,
            priority,
            published: 0,
            lapses_ms: None,
            is_used: false,
            is_topped_up: false,
            is_parked,
            is_patient: false,
        });
    }

    /// Adds to a backlog's turn, or gives it one for bulk data.
    pub fn add(&mut self, stream: StreamId, priority: i32, len: u64) {
        match self.all.iter_mut().find(|turn| turn.stream == stream) {
            Some(turn) => turn.grant = Grant { len: turn.grant.len + len, size: Size::Bulk },
            None => {
                self.give(stream, priority, Grant { len, size: Size::Bulk }, false);
                // A top-up would come out of everybody's room.
                self.top_up(stream, Grant { len, size: Size::Bulk });
            }
        }
    }

    /// If a writer has come for its turn and found nothing, messages have taken the room, and could each time. So they
    /// now leave a message's worth, or a whole parked turn above the `lowest` priority.
    pub fn on_refused(&mut self, stream: StreamId, polls: bool, lowest: i32) {
        // Many that seldom come would leave the messages nothing.
        let may_park = polls && !self.all.iter().any(|turn| turn.is_parked && turn.grant.size == Size::Message);
        let Some(turn) = self.all.iter_mut().find(|turn| turn.stream == stream) else { return };
        if !turn.is_in_line() && !turn.is_used && turn.grant.size == Size::Bulk && (may_park || !turn.is_parked) {
            let most = if turn.is_parked && turn.priority > lowest { u64::MAX } else { SMALL_WRITE_MAX };
            turn.grant = Grant { len: turn.grant.len.min(most), size: Size::Message };
        }
    }

    pub fn be_patient(&mut self, stream: StreamId) {
        self.all.iter_mut().filter(|turn| turn.stream == stream).for_each(|turn| turn.is_patient = true);
    }

    /// Only once, or a turn could go on for ever.
    pub fn may_top_up(&self, stream: StreamId) -> bool {
        self.all.iter().any(|turn| turn.stream == stream && !turn.is_topped_up && !turn.is_parked)
    }

    pub fn top_up(&mut self, stream: StreamId, grant: Grant) {
        let turns = self.all.iter_mut().filter(|turn| turn.stream == stream);
        turns.for_each(|turn| (turn.grant, turn.is_topped_up) = (grant, true));
    }

    pub fn on_published(&mut self, stream: StreamId, len: u64) {
        self.all.iter_mut().filter(|turn| turn.stream == stream).for_each(|turn| turn.published = len);
    }

    /// Follows every change to a sending half. Returns the turn that the stream had, if any. One that is used up stays
    /// for a moment, to show whether its stream comes straight back for more.
    pub fn on_change(&mut self, stream: StreamId, accepted: u64, is_in_line: bool, now_ms: u32) -> Option<Grant> {
        if !is_in_line {
            self.owed.retain(|&owed| owed != stream);
        }
        let at = self.all.iter().position(|turn| turn.stream == stream)?;
        let turn = &mut self.all[at];
        let before = turn.grant;
        turn.grant.len = before.len.saturating_sub(accepted);
        turn.is_used |= accepted > 0;
        turn.lapses_ms = match turn.lapses_ms {
            _ if is_in_line => None,
            _ if accepted > 0 || (turn.grant.len == 0 && turn.lapses_ms.is_none()) => {
                Some(now_ms.wrapping_add(IN_USE_MS))
            }
            None => {
                turn.is_used = false;
                let unused_ms = if self.hurried_until_ms.is_some() && !turn.is_patient { IN_USE_MS } else { UNUSED_MS };
                Some(now_ms.wrapping_add(if turn.is_parked { POLL_INTERVAL_MAX_MS } else { unused_ms }))
            }
            unchanged => unchanged,
        };
        if is_in_line && turn.grant.len <= if turn.is_used { REST_MIN } else { 0 } {
            self.all.remove(at);
        }
        Some(before)
    }

    pub fn end(&mut self, stream: StreamId) {
        self.all.retain(|turn| turn.stream != stream);
        self.owed.retain(|&owed| owed != stream);
    }

    pub fn lapses(&self) -> impl Iterator<Item = u32> {
        self.all.iter().filter_map(|turn| turn.lapses_ms).chain(self.hurried_until_ms)
    }

    /// Those that were not used are parked instead, while there is room for that.
    pub fn take_lapsed(&mut self, now_ms: u32, parked_max: u64) -> Vec<Turn> {
        let has_lapsed = |turn: &mut Turn| turn.lapses_ms.is_some_and(|at| time_until(at, now_ms) <= 0);
        let mut left = parked_max.saturating_sub(self.parked());
        let is_hurried = self.hurried_until_ms.is_some();
        self.hurried_until_ms.take_if(|until| time_until(*until, now_ms) <= 0);
        for turn in &mut self.all {
            if !has_lapsed(turn) || turn.is_used || turn.is_parked {
                continue;
            }
            if turn.grant.len > left && !is_hurried {
                self.hurried_until_ms = Some(now_ms.wrapping_add(POLL_INTERVAL_MAX_MS));
            }
            if left.min(turn.grant.len) > 0 {
                turn.grant.len = turn.grant.len.min(left);
                (turn.is_parked, turn.lapses_ms) = (true, Some(now_ms.wrapping_add(POLL_INTERVAL_MAX_MS - UNUSED_MS)));
                left -= turn.grant.len;
            }
        }
        self.all.extract_if(.., has_lapsed).collect()
    }
}
