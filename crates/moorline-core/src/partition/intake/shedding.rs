//! Which datagrams to lose when there are too many (P5).
//!
//! A full socket drops a quiet client's few probes as readily as a busy one's many packets, and each loss doubles
//! that client's wait. So an overloaded worker drops some itself, from connections that it has just heard.

use crate::Partition;
use crate::endpoint::Key;
use crate::{MILLISECOND, Metric, Micros, Route};
use rand::Rng;

/// Every connection gets a packet through this often. It is shorter than a probe timeout behind a full socket.
const SPARED_AFTER: Micros = 250 * MILLISECOND;
/// Its ACKs count for only this long, or those of steady ticks would keep its own probes from being spared.
const SPARED_AFTER_ACK: Micros = 10 * MILLISECOND;

impl Partition {
    /// Has up to this many thousandths of the datagrams of talkative connections dropped unopened.
    pub fn set_shedding(&mut self, permille: u16) {
        self.intake.shed_permille = permille;
    }

    #[cold]
    pub(super) fn sheds(&mut self, key: Key, route: Route) -> bool {
        let silences = self.connections.get(key.slot).and_then(|connection| connection.silences_on(self.cx.now, route));
        // The risk falls with the silence, or the data that a spared probe's ACK calls for would always be dropped.
        let silence = silences.map(|(whole, but_for_acks)| but_for_acks.min(whole * (SPARED_AFTER / SPARED_AFTER_ACK)));
        let recency = silence.map_or(0, |silence| SPARED_AFTER.saturating_sub(silence));
        let sheds = self.cx.rng.random_range(0..1000 * SPARED_AFTER) < u64::from(self.intake.shed_permille) * recency;
        self.cx.metrics.add(Metric::DroppedOverload, sheds.into());
        sheds
    }
}
