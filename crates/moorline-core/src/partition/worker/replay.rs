//! Sending a predecessor's resets, at a pace that the handshakes they cause can be served at.

use crate::driver::BATCH;
use crate::partition::tuning::{HANDSHAKE, HEAVY_ROUND, OVERDUE, PATIENCE, REFUSE_AFTER, RETRY_AFTER};
use crate::wire::LOCAL_ID_LEN;
use crate::{Instant, Outbox, Partition, Route};

/// Every reset is sent twice, in case one is lost.
const PASSES: u32 = 2;

/// One worker's share of a predecessor's restart hints.
pub struct Replay {
    hints: Vec<(Route, [u8; LOCAL_ID_LEN])>,
    next: usize,
    passes: u32,
    due: Instant,
    on_done: Option<Box<dyn FnOnce() + Send>>,
}

impl Replay {
    /// Each hint is a client's route and the ID that it sends to. `on_done` is called after the last reset.
    pub fn new(hints: Vec<(Route, [u8; LOCAL_ID_LEN])>, on_done: impl FnOnce() + Send + 'static) -> Self {
        Self { hints, next: 0, passes: 0, due: Instant(0), on_done: Some(Box::new(on_done)) }
    }

    /// How many hints it has.
    pub fn hints(&self) -> usize {
        self.hints.len()
    }

    pub(super) fn deadline(&self) -> Instant {
        self.due
    }

    pub(super) fn is_done(&self) -> bool {
        self.on_done.is_none()
    }

    /// How many resets to send now.
    fn burst(&self, now: Instant, partition: &Partition) -> usize {
        // Many more clients are on their way by the time that some wait, since they put off their next dial. Nearly all
        // of a later pass is wasted, so it waits for the rush to end.
        let wait_max = if self.passes == 0 { RETRY_AFTER } else { PATIENCE };
        let elapsed = now - self.due + PATIENCE;
        let spare = elapsed * 1000_u64.saturating_sub(partition.load().busy_permille.into()) / 1000;
        let served = match partition.expected_wait() {
            wait if wait >= wait_max => 0,
            // The first go at once, or the worker would idle until their clients dial.
            _ if self.passes == 0 && (self.next as u64) < REFUSE_AFTER / HANDSHAKE => return BATCH,
            // Many hints are for clients that are already back.
            _ => spare * 5 / 2 / HANDSHAKE,
        };
        BATCH.min(served.max(elapsed / PATIENCE) as usize)
    }

    pub(super) fn send_due(&mut self, now: Instant, partition: &mut Partition, outbox: &mut Outbox) {
        if now < self.due {
            return;
        }
        if !self.hints.is_empty() && partition.holds_resets() {
            self.due = now + OVERDUE;
            return;
        }
        let burst = self.burst(now, partition);
        let end = self.hints.len().min(self.next + burst);
        for (route, id) in &self.hints[self.next..end] {
            partition.reset_from_hint(*route, id, outbox);
        }
        (self.next, self.due) = (end, now + PATIENCE);
        if end == self.hints.len() {
            (self.next, self.passes, self.due) = (0, self.passes + 1, now + HEAVY_ROUND);
        }
        if self.passes == PASSES || self.hints.is_empty() {
            self.on_done.take().into_iter().for_each(|on_done| on_done());
        }
    }
}
