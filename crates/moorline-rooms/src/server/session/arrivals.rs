//! How long the bytes that wait on a room's stream have surely been there, so that a brief message's lifetime runs meanwhile.

use moorline::{Instant, Micros};
use std::collections::VecDeque;

/// Bytes that come within one such span, or after so many runs, count as being as young as the last of them.
const RUN_TIME: Micros = 50_000;
const RUNS_MAX: usize = 64;

/// Runs of unread bytes, each with its length, the oldest first.
#[derive(Default)]
pub(super) struct Arrivals(VecDeque<(Instant, usize)>);

impl Arrivals {
    /// The stream has `unread` bytes `now`.
    pub fn note(&mut self, unread: usize, now: Instant) {
        let (new, runs) = (unread.saturating_sub(self.0.iter().map(|run| run.1).sum()), self.0.len());
        match self.0.back_mut() {
            _ if new == 0 => {}
            Some(last) if runs == RUNS_MAX || now.0 / RUN_TIME == last.0.0 / RUN_TIME => *last = (now, last.1 + new),
            _ => self.0.push_back((now, new)),
        }
    }

    /// Of the first unread byte.
    pub fn oldest(&self) -> Option<Instant> {
        self.0.front().map(|run| run.0)
    }

    pub fn take(&mut self, mut len: usize) {
        while let Some(run) = self.0.pop_front_if(|run| run.1 <= len) {
            len -= run.1;
        }
        self.0.front_mut().into_iter().for_each(|run| run.1 -= len);
    }
}
