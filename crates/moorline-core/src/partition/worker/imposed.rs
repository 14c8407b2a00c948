//! What a scripted test imposes on a worker, since work takes no time there.

use crate::{Instant, Metric, Micros, Outbox, Partition};

/// For tests. The default imposes nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Imposed {
    /// The least time between two handshakes, whatever time there is to spare.
    pub handshake_interval: Micros,
    /// The load is what the test gives the partition, not what the worker measures.
    pub load: bool,
    pub(super) next_handshake: Instant,
}

impl Imposed {
    /// [`Partition::start_handshake`], if the interval allows.
    pub(super) fn start_handshake(&mut self, now: Instant, partition: &mut Partition, out: &mut Outbox) -> bool {
        let before = partition.metrics().get(Metric::Connections);
        let has_started = now >= self.next_handshake && partition.start_handshake(now, out);
        if partition.metrics().get(Metric::Connections) > before {
            self.next_handshake = now + self.handshake_interval;
        }
        has_started
    }
}
