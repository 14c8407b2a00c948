//! P5: a stream that has bytes and credit gets its turn, however it and its siblings are written.
//!
//! `P5 progress` excuses a stream for as long as its siblings fill the path. This bounds what each of them, and all
//! together, may send meanwhile. A turn is at most the room that there is, and a stream may have one
//! before the wait and one during it.

use super::ledger::Flow;
use super::{Checker, End, Verdict, demand};
use crate::world::SECOND;
use moorline_core::{Instant, StreamId};
use std::collections::BTreeMap;

const WINDOWS_MAX: u64 = 3;
/// What may be accepted beyond the window, as the manual's `bounds.md` has it.
const BEYOND_WINDOW: u64 = 12_000;
/// P5: messages and higher priorities leave the others about an eighth.
const FAIR_SHARE: u64 = 8;

/// What a stream has seen of its siblings since it last sent, or began to wait.
#[derive(Debug, Default)]
pub(super) struct Wait {
    since: Instant,
    window_max: u64,
    /// The streams that waited when it began to, itself included. Later ones have no claim on their eighth.
    ahead: u64,
    passed_by_all: u64,
    passed_by: BTreeMap<StreamId, u64>,
}

/// The largest congestion window of late. Bytes that were accepted under it may still be leaving.
pub(super) struct PeakWindow {
    bytes: u64,
    at: Instant,
    /// The most of them that can be left.
    unsent: u64,
}

impl Default for PeakWindow {
    fn default() -> Self {
        Self { bytes: 12_000, at: Instant::default(), unsent: 0 }
    }
}

impl PeakWindow {
    pub fn note(&mut self, now: Instant, bytes: u64) {
        if bytes >= self.bytes || (now - self.at > 2 * SECOND && self.unsent == 0) {
            *self = Self { bytes, at: now, unsent: bytes + BEYOND_WINDOW };
        }
    }

    pub fn on_sent(&mut self, fresh: u64) {
        self.unsent = self.unsent.saturating_sub(fresh);
    }
}

impl Flow {
    fn waits_for_turn(&self) -> bool {
        !self.is_cancelled() && self.left < self.credit && (self.left < self.accepted || self.is_writer_waiting)
    }
}

impl Checker {
    pub(super) fn on_prioritised(&mut self, sender: End, stream: StreamId, priority: i8) {
        self.flow(sender, stream).priority = priority;
        self.party_mut(sender).flows.values_mut().for_each(|flow| flow.wait = None);
    }

    /// `stream` has sent `fresh` bytes for the first time.
    pub(super) fn judge_turns(&mut self, sender: End, stream: StreamId, fresh: u64) -> Verdict {
        let (now, stalled_until) = (self.now, self.dropped_until(sender));
        let window = self.wire(sender).map_or(0, |wire| wire.window.bytes);
        let credit = self.terms.connection_window(sender.peer());
        let party = self.party_mut(sender);
        if fresh == 0 || !party.is_open() {
            return Ok(());
        }
        let waiting = party.flows.values().filter(|flow| flow.waits_for_turn()).count() as u64;
        let priority = party.flows[&stream].priority;
        let mut is_tested = false;
        for (&id, flow) in &mut party.flows {
            if id == stream || !flow.waits_for_turn() || stalled_until >= now {
                flow.wait = None;
                continue;
            }
            let turns_max = if priority > flow.priority { FAIR_SHARE * waiting } else { 1 };
            let wait = flow.wait.get_or_insert_with(|| Wait { since: now, ahead: waiting, ..Wait::default() });
            let passed = wait.passed_by.entry(stream).or_default();
            (*passed, wait.window_max) = (*passed + fresh, wait.window_max.max(window));
            let (since, passed) = (wait.since, *passed);
            demand!(
                passed <= WINDOWS_MAX * wait.window_max * turns_max + BEYOND_WINDOW,
                "P5 turn",
                "{sender} has sent {passed} bytes of stream {stream} since {since:?}, and none of stream {id}"
            );
            wait.passed_by_all += fresh;
            let (passed, room) = (wait.passed_by_all, wait.window_max.min(credit));
            demand!(
                passed <= (WINDOWS_MAX + FAIR_SHARE * wait.ahead) * room + BEYOND_WINDOW,
                "P5 eighth",
                "{sender} has sent {passed} bytes since {since:?}, and none of stream {id}"
            );
            is_tested = true;
        }
        if is_tested {
            self.reach("judged: a stream that waited while a sibling sent");
        }
        Ok(())
    }
}
