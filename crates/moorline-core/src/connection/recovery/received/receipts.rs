//! The FINs whose ACKs wait for a room's log. `connection/receipts.rs` has the rules.

use super::{ReceivedPackets, Until};
use crate::{Instant, StreamId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    AwaitsReader,
    AwaitsLog,
    /// A stop goes ahead of each ACK, until it is acknowledged.
    Refused,
    /// Its reader does not read. It is remembered, or each copy of the FIN would begin the wait again.
    Waived,
}

/// It does not pass to another gateway, since a move waits until the log has the member's messages.
#[derive(Debug)]
pub(crate) struct Receipt {
    pub stream: StreamId,
    pub since: Instant,
    pub stage: Stage,
}

impl Receipt {
    pub fn is_owed(&self) -> bool {
        self.stage != Stage::Waived
    }
}

impl ReceivedPackets {
    #[inline(always)]
    fn receipts(&self) -> &[Receipt] {
        self.rare().map_or(&[], |rare| &rare.receipts)
    }

    #[inline(always)]
    pub fn has_receipts(&self) -> bool {
        !self.receipts().is_empty()
    }

    pub fn owes_receipt(&self) -> bool {
        self.receipts().iter().any(Receipt::is_owed)
    }

    pub fn receipt(&self, stream: StreamId) -> Option<&Receipt> {
        self.receipts().iter().find(|it| it.stream == stream)
    }

    pub fn streams_with_receipts(&self) -> Vec<StreamId> {
        self.receipts().iter().map(|it| it.stream).collect()
    }

    pub fn streams_with_refusals(&self) -> Vec<StreamId> {
        self.receipts().iter().filter(|it| it.stage == Stage::Refused).map(|it| it.stream).collect()
    }

    pub fn add_receipt(&mut self, receipt: Receipt) {
        self.rare.get_or_insert_default().receipts.push(receipt);
    }

    pub fn change_receipt(&mut self, stream: StreamId, change: impl FnMut(&mut Receipt)) {
        let receipts = self.rare.iter_mut().flat_map(|rare| &mut rare.receipts);
        receipts.filter(|it| it.stream == stream).for_each(change);
    }

    pub fn remove_receipt(&mut self, stream: StreamId) {
        self.rare.iter_mut().for_each(|rare| rare.receipts.retain(|it| it.stream != stream));
    }

    /// [`Self::withhold_briefly`] with no stop, for a receipt that is `expected` by then.
    pub fn withhold_unwarned(&mut self, stream: StreamId, expected: Instant) {
        self.withhold(stream, Until::StopIsAcked);
        self.rare.get_or_insert_default().withheld.at_hand_hidden_until = expected;
    }

    /// [`Self::warn`] between packets.
    pub fn warn_now(&mut self, now: Instant, stream: StreamId) {
        self.warn(stream);
        self.rare.get_or_insert_default().withheld.at_hand_warned.clear();
        self.hasten(now);
    }
}
