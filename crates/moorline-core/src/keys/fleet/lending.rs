//! The mark on IDs that a connection may take to another gateway (Rule 4).
//!
//! A later process that has no shared address cannot ask whether such an ID is in use, and may have no disk to tell it
//! that it should.

use super::IdContents;

const EPOCH_MARK: u16 = 0xa500;
/// It lasts for 65,536 tries at an ID. Unmarked counters begin too far below to reach it.
const COUNTER_MARK: u32 = 0xc3a5_0000;

/// The epoch that a gateway's IDs bear.
pub(crate) fn id_epoch(epoch: u16, may_be_lent: bool) -> u16 {
    if may_be_lent { EPOCH_MARK | epoch & 0xff } else { epoch }
}

/// Where the counter begins when a connection comes to a gateway. Its tag is new then, and keeps its IDs unique.
pub(crate) fn first_counter(random: u32, may_be_lent: bool) -> u32 {
    if may_be_lent { COUNTER_MARK } else { random >> 1 }
}

impl IdContents {
    pub(crate) fn may_be_lent(&self) -> bool {
        self.epoch & !0xff == EPOCH_MARK && self.counter & !0xffff == COUNTER_MARK
    }
}
