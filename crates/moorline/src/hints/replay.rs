//! Sending a predecessor's resets, at a pace that the handshakes they cause can be served at.

use super::record::Hint;
use moorline_core::{Instant, Metric, Micros, Outbox, Partition};
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, thread};

/// A reset is sent for each this much of a worker's spare time. A handshake takes more, but many hints are for
/// clients that are already back.
const RESET_GAP: Micros = 80;
/// Only a trickle once newcomers wait this long. Many more are on their way by then, since clients put off
/// their next dial, and one that is refused backs off for seconds.
const WAIT_MAX: Micros = 100_000;
const TRICKLE_GAP: Micros = 2_000;
/// For the same reason the first ones go at once, or the worker would idle until their clients dial.
const HEAD_START: usize = 1_500;
const INTERVAL: Micros = 2_000;
const BURST_MAX: usize = 64;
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

    /// How many resets to send now.
    fn burst(&self, now: Instant, partition: &Partition) -> usize {
        // Nearly all of a later pass is wasted, so it waits for the rush to end.
        let wait_max = if self.passes == 0 { WAIT_MAX } else { INTERVAL };
        let elapsed = now - self.due + INTERVAL;
        let spare_permille = 1000_u64.saturating_sub(partition.metrics().get(Metric::LoadPermille));
        let spare = elapsed * spare_permille / 1000;
        let served = match partition.expected_wait() {
            wait if wait >= wait_max => 0,
            _ if self.passes == 0 && self.next < HEAD_START => return BURST_MAX,
            _ => spare / RESET_GAP,
        };
        BURST_MAX.min(served.max(elapsed / TRICKLE_GAP) as usize)
    }

    pub fn send_due(&mut self, now: Instant, partition: &mut Partition, outbox: &mut Outbox) {
        if now < self.due {
            return;
        }
        let burst = self.burst(now, partition);
        let end = self.len().min(self.next + burst);
        for hint in &self.hints[self.next..end] {
            partition.reset_from_hint(hint.route, &hint.id, outbox);
        }
        (self.next, self.due) = (end, now + INTERVAL);
        if end == self.len() {
            (self.next, self.passes, self.due) = (0, self.passes + 1, now + BETWEEN_PASSES);
        }
        if self.passes == PASSES || self.hints.is_empty() {
            self.files.take().and_then(Arc::into_inner).into_iter().for_each(delete);
        }
    }
}

/// On a thread of its own, since a worker must never wait for a disk. Files that stay are only replayed once more.
fn delete(paths: Vec<PathBuf>) {
    let delete_all = || paths.into_iter().for_each(|path| _ = fs::remove_file(path));
    thread::Builder::new().name("old-hints".into()).spawn(delete_all).ok();
}
