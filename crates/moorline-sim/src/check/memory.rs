//! P5: whom a lack of memory, or a full backlog, may cost a stream.

use super::{Checker, End, Verdict, demand};
use crate::world::HostId;
use moorline_core::{Side, StreamId};

/// A quarter of what a connection may hold and be spared, since buffers take more than their bytes.
const LITTLE: u64 = 4 << 10;
const STREAM_OVERHEAD: u64 = 128;
/// What a connection's queue takes before it refuses posts, while the queues hold half of the budget.
const POSTED_UNDER_PRESSURE: u64 = 256 << 10;

impl Checker {
    /// Follows a post of `length` bytes, whether it was taken or refused.
    pub(super) fn on_posted(&mut self, sender: End, stream: StreamId, length: u64) {
        let backlog_max = self.terms.of(sender).backlog_max.into();
        let flow = self.flow(sender, stream);
        // No single post is too large. A group's member is judged later, by all that it has yet to take.
        let waiting = flow.accepted.saturating_sub(flow.left) + flow.joined_at.map_or(0, |_| length);
        flow.may_have_overflowed |= waiting > backlog_max;
        flow.posted_until = flow.accepted + length;
    }

    pub(super) fn may_overflow(&mut self, sender: End, stream: StreamId) -> bool {
        let flow = self.flow(sender, stream);
        let (may_have_overflowed, has_posted) = (flow.may_have_overflowed, flow.posted_until > 0);
        // What a send has accepted is given up only for a reader that has stopped.
        let has_reader_lagged = self.party(sender).has_reader_lagged;
        let has_stopped = has_reader_lagged || self.works_since(sender) >= self.pair(sender).dialed_at;
        may_have_overflowed || self.may_evict(sender) && (has_posted || has_stopped)
    }

    /// Whether this end's host may take memory from it.
    pub(super) fn may_evict(&self, end: End) -> bool {
        let flows = self.pair(end).ends.iter().flat_map(|party| party.flows.values());
        let ever_held: u64 = flows.map(|flow| flow.accepted.max(flow.posted_until) + STREAM_OVERHEAD).sum();
        self.terms.is_memory_tight && end.side == Side::Server && ever_held > LITTLE
    }

    /// What other threads have posted to a paused host waits in its queues, and must count against its budget.
    pub fn judge_queues(&self, host: HostId, held: u64, budget: u64) -> Verdict {
        let hosted = self.ends().filter(|&end| self.host_of(end) == Some(host) && self.party(end).is_open());
        let taken_max = if held >= budget / 2 { POSTED_UNDER_PRESSURE } else { u64::MAX };
        let queued: u64 = hosted.map(|end| self.party(end).posted_in_pause.saturating_sub(LITTLE).min(taken_max)).sum();
        demand!(held >= queued / 2, "P5 memory", "{host:?} counts {held} bytes, with {queued} in its queues");
        Ok(())
    }
}
