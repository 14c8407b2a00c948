//! The flight that a change of path gave up. Most of it has usually arrived, and its ACK is yet to come.

use crate::Instant;
use crate::connection::recovery::{Recovery, Rtt, SentFrame, SentFrames, SentPacket};
use crate::wire::Ack;

/// Oldest first, with only their STREAM frames.
#[derive(Debug, Default)]
pub(super) struct LeftBehind(Vec<SentPacket>);

impl Recovery {
    fn left_behind(&mut self) -> Option<&mut Vec<SentPacket>> {
        Some(&mut self.congestion.bulk.as_mut()?.left_behind.0)
    }

    /// A thin flight is repaired at once, and needs no record. Until an ACK has passed one flight, the next mostly
    /// repeats it, and keeping only the first bounds the memory.
    pub fn note_left_behind(&mut self, packets: &[SentPacket]) {
        let stream_data = |packet: &SentPacket| {
            let is_data = |frame: &SentFrame| matches!(frame, SentFrame::Stream { .. });
            let frames: SentFrames = packet.frames.iter().copied().filter(is_data).collect();
            (!frames.is_empty()).then_some(SentPacket { frames, ..*packet })
        };
        if let Some(kept) = self.left_behind().filter(|kept| kept.is_empty()) {
            *kept = packets.iter().filter_map(stream_data).collect();
        }
    }

    #[inline(always)]
    pub fn has_left_behind(&self) -> bool {
        self.congestion.bulk.as_ref().is_some_and(|bulk| !bulk.left_behind.0.is_empty())
    }

    /// Takes those that `ack` covers, oldest first. Those that it has passed are forgotten.
    #[cold]
    pub fn take_left_behind(&mut self, ack: &Ack<'_>) -> Vec<SentPacket> {
        let Some(kept) = self.left_behind() else { return Vec::new() };
        let later = kept.split_off(kept.partition_point(|packet| packet.number <= ack.largest));
        let mut ranges = ack.ranges().peekable();
        let mut acked = Vec::from_iter(std::mem::replace(kept, later).into_iter().rev().filter(|packet| {
            while ranges.next_if(|range| range.start > packet.number).is_some() {}
            ranges.peek().is_some_and(|range| packet.number < range.end)
        }));
        acked.reverse();
        acked
    }

    /// All else that was known of the old path is forgotten.
    pub fn carry_over_to_new_path(&mut self, now: Instant, rtt: Rtt) {
        let kept = self.left_behind().map(std::mem::take).unwrap_or_default();
        self.on_new_path(rtt);
        if !kept.is_empty() {
            self.congestion.bulk(now, &self.rtt).left_behind = LeftBehind(kept);
        }
    }
}
