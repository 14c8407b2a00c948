//! When the bytes that wait on a room's stream arrived, so that a brief message's lifetime runs meanwhile.

use moorline::{Instant, Micros};
use std::collections::VecDeque;

/// Bytes that follow others by less than this, or so many runs, count as being as old as those.
const RUN_TIME: Micros = 50_000;
const RUNS_MAX: usize = 64;

/// Runs of unread bytes, each with its length, the oldest first.
#[derive(Default)]
pub(super) struct Arrivals(VecDeque<(Instant, usize)>);

impl Arrivals {
    /// The stream has `unread` bytes, of which the new ones came `at` that time.
    pub fn note(&mut self, unread: usize, at: Instant) {
        let (new, runs) = (unread.saturating_sub(self.0.iter().map(|run| run.1).sum()), self.0.len());
        match self.0.back_mut() {
            Some(last) if new == 0 || runs == RUNS_MAX || at < last.0 + RUN_TIME => last.1 += new,
            _ => self.0.push_back((at, new)),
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
