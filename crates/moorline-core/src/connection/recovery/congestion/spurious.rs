//! Packets that were declared lost, in case they were only reordered (RFC 9438 4.9).

use crate::Instant;
use crate::connection::recovery::SentPacket;
use crate::wire::Ack;
use std::collections::VecDeque;

/// A cut for more losses than this is never undone.
const KEPT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct DeclaredLosses {
    /// Numbers and times of sending, oldest first.
    packets: VecDeque<(u64, Instant)>,
    /// The first packet of the last cut, and how many since then are still missing, while the cut can be undone.
    cut: Option<(u64, u32)>,
}

impl DeclaredLosses {
    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    pub fn record<'a>(&mut self, packets: impl Iterator<Item = &'a SentPacket>, begins_cut: bool) {
        let mut packets = packets.peekable();
        if begins_cut {
            self.cut = packets.peek().map(|first| (first.number, 0));
        }
        for packet in packets {
            if self.packets.len() == KEPT {
                self.packets.pop_front();
            }
            self.packets.push_back((packet.number, packet.time));
            self.cut = self.cut.map(|(first, missing)| (first, missing.saturating_add(1)));
        }
    }

    pub fn forbid_undo(&mut self) {
        self.cut = None;
    }

    /// Tells `arrived` when each packet that `ack` covers was sent, and whether it was the last cut's last.
    pub fn on_ack(&mut self, ack: &Ack<'_>, horizon: Instant, mut arrived: impl FnMut(Instant, bool)) {
        self.packets.retain(|&(number, sent)| {
            let has_arrived = ack.ranges().find(|range| range.start <= number).is_some_and(|range| number < range.end);
            if has_arrived {
                self.cut = self.cut.map(|(first, missing)| (first, missing - u32::from(number >= first)));
                arrived(sent, self.cut.take_if(|(_, missing)| *missing == 0).is_some());
            }
            !has_arrived && sent >= horizon
        });
    }
}
