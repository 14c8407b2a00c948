//! Sending a predecessor's resets, at a pace that the handshakes they cause can be served at.

use crate::wire::LOCAL_ID_LEN;
use crate::{Instant, Metric, Micros, Outbox, Partition, Route};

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

    pub(super) fn send_due(&mut self, now: Instant, partition: &mut Partition, outbox: &mut Outbox) {
        if now < self.due {
            return;
        }
        let burst = self.burst(now, partition);
        let end = self.hints.len().min(self.next + burst);
        for (route, id) in &self.hints[self.next..end] {
            partition.reset_from_hint(*route, id, outbox);
        }
        (self.next, self.due) = (end, now + INTERVAL);
        if end == self.hints.len() {
            (self.next, self.passes, self.due) = (0, self.passes + 1, now + BETWEEN_PASSES);
        }
        if self.passes == PASSES || self.hints.is_empty() {
            self.on_done.take().into_iter().for_each(|on_done| on_done());
        }
    }
}
