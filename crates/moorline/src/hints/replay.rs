//! Sending a predecessor's resets, at a pace that the handshakes they cause can be served at.

use super::record::Hint;
use moorline_core::{Instant, Micros, Outbox, Partition};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

/// A worker sends this many resets in each interval: about as many as it can do handshakes.
const BURST: usize = 16;
const INTERVAL: Micros = 2_000;
/// Only a trickle while handshakes wait, since a phone that is refused backs off for seconds.
const TRICKLE: usize = 1;
const WAITING_MAX: usize = 32;
/// Every reset is sent twice, in case one is lost.
const PASSES: u32 = 2;
const BETWEEN_PASSES: Micros = 500_000;

/// One worker's share of the hints.
pub(crate) struct Replay {
    hints: Vec<Hint>,
    next: usize,
    passes: u32,
    due: Instant,
    /// The files that they came from, which the last worker to finish deletes.
    files: Option<Arc<Vec<PathBuf>>>,
}

impl Replay {
    pub(super) fn share(hints: &[Hint], files: Vec<PathBuf>, workers: usize) -> Vec<Self> {
        let files = Arc::new(files);
        let share = |worker| Self {
            hints: hints.iter().copied().skip(worker).step_by(workers).collect(),
            next: 0,
            passes: 0,
            due: Instant(0),
            files: Some(files.clone()),
        };
        (0..workers).map(share).collect()
    }

    pub(super) fn len(&self) -> usize {
        self.hints.len()
    }

    pub fn deadline(&self) -> Instant {
        self.due
    }

    pub fn is_done(&self) -> bool {
        self.files.is_none()
    }

    pub fn send_due(&mut self, now: Instant, partition: &mut Partition, outbox: &mut Outbox) {
        if now < self.due {
            return;
        }
        let burst = if partition.handshakes_waiting() < WAITING_MAX { BURST } else { TRICKLE };
        let end = self.len().min(self.next + burst);
        for hint in &self.hints[self.next..end] {
            partition.reset_from_hint(hint.route, &hint.id, outbox);
        }
        (self.next, self.due) = (end, now + INTERVAL);
        if end == self.len() {
            (self.next, self.passes, self.due) = (0, self.passes + 1, now + BETWEEN_PASSES);
        }
        if self.passes == PASSES || self.hints.is_empty() {
            for path in self.files.take().and_then(Arc::into_inner).unwrap_or_default() {
                fs::remove_file(path).ok();
            }
        }
    }
}
