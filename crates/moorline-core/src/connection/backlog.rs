//! While memory is short, bytes that the application cannot be offered yet stay with their sender (P5).
//!
//! Their packet is not acknowledged, which to the peer is a loss. Nothing waits for an application or for other
//! connections: a refusal ends with our own next turns, or with the repair of a gap, which is taken once its turn has come.
//! `journal/places-and-backlogs.md` has the argument.

use super::receive::has_frame;
use super::{Connection, Context};
use crate::memory::budget::FLOOR;
use crate::wire::Frame;
use crate::{Instant, Metric, Micros, StreamId};

/// So much may always wait. With its buffers' spare room that stays within the floor.
const BACKLOG_FREE: u64 = FLOOR / 2;

/// What becomes of the packet at hand.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Verdict {
    #[default]
    Unasked,
    Taken,
    Refused,
}

impl Connection {
    /// Whether a STREAM frame is left out. Its packet's other frames are applied, since they may end the backlog.
    pub(super) fn refuses_backlog(&mut self, cx: &mut Context, stream: StreamId, offset: u64, len: usize) -> bool {
        let is_late = self.accounting.admit_max.is_some();
        if self.streams.held() < BACKLOG_FREE || !self.is_open() {
            self.space.received.end_trickle();
            return false;
        }
        if !self.streams.adds_to_backlog(stream, offset, len, is_late) {
            return false;
        }
        if cx.verdict == Verdict::Unasked {
            let backlog = if cx.is_backlog_full() { self.streams.received_backlog(is_late) } else { 0 };
            if backlog < BACKLOG_FREE {
                self.space.received.end_trickle();
            }
            let is_taken =
                backlog < BACKLOG_FREE || self.space.received.trickles_in(cx.now, backlog, self.recovery.pto());
            cx.verdict = if is_taken { Verdict::Taken } else { Verdict::Refused };
        }
        cx.verdict == Verdict::Refused
    }

    /// Whether its gaps may be those that a refusal has left.
    pub fn was_held_back_within(&self, span: Micros, now: Instant) -> bool {
        self.space.received.held_back_at().is_some_and(|at| now - at < span)
    }

    /// Follows a packet that had a verdict. Returns whether it was refused.
    #[cold]
    pub(super) fn end_verdict(&mut self, cx: &mut Context, number: u64, frames: &[u8]) -> bool {
        let is_refused = std::mem::take(&mut cx.verdict) == Verdict::Refused;
        if is_refused {
            cx.metrics.count(Metric::DroppedOverload);
            self.tap.iter_mut().for_each(|tap| tap.on_refused(number));
            // A peer that only leaves gaps is refused too, and must not be excused by that.
            if self.streams.unoffered() > 0 {
                self.space.received.note_held_back(cx.now);
            }
            // A copy of the packet can be applied again, unless that would repeat a datagram (P3).
            if has_frame(frames, |frame| matches!(frame, Frame::Datagram(_))) {
                self.space.received.forget_through(number);
            }
        }
        is_refused
    }
}
