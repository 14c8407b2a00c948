//! A handshake's datagram, which may hold a packet of each level (RFC 9000 12.2 and 14.1).

use super::RESETTABLE_SIZE;
use super::packet::Draft;
use crate::connection::next::Plan;
use crate::connection::{Connection, Context, LEVELS};
use crate::wire::{ConnectionId, DATAGRAM_SIZE_MIN, Level};
use crate::{Ecn, Side};
use smallvec::SmallVec;

/// Room for the longest long header but its token, a tag, and a few frames.
const COALESCED_SIZE_MIN: usize = 128;

impl Connection {
    /// Returns the datagram's size.
    #[inline(never)]
    pub(super) fn build_coalesced(
        &mut self,
        cx: &mut Context,
        plan: Plan,
        id: &ConnectionId,
        datagram: &mut [u8],
    ) -> usize {
        let mut drafts = SmallVec::<[Draft; LEVELS.len()]>::new();
        for level in LEVELS {
            let start = drafts.last().map_or(0, Draft::end);
            // Wherever a close hides the application's code, one that has it follows.
            let has_code = level == Level::OneRtt && matches!(plan, Plan::Close) && self.keys.is_some();
            if start + COALESCED_SIZE_MIN <= datagram.len() && (has_code || self.space(level).is_some()) {
                drafts.extend(
                    self.draft(level, id, datagram, start, |this, sink| this.write_frames(cx, level, plan, sink)),
                );
            }
        }
        let is_client = self.side == Side::Client;
        let padded = drafts.first().is_some_and(|it| it.level == Level::Initial && (is_client || it.is_ack_eliciting));
        let drops_initial = is_client && drafts.iter().any(|draft| draft.level == Level::Handshake);
        let Some(last) = drafts.last_mut() else { return 0 };
        let size_min = if padded { DATAGRAM_SIZE_MIN } else { RESETTABLE_SIZE };
        match last.level {
            _ if last.is_ack_eliciting || self.has_ended() => last.pad_to(size_min, datagram),
            Level::OneRtt if !padded => last.stretch_to(size_min, datagram),
            // Nothing can follow a short header's packet.
            Level::OneRtt => last.ping_and_pad_to(size_min, datagram),
            // The receiver discards what is no packet (RFC 9000 14.1).
            _ => datagram[last.end().min(size_min)..size_min].fill(0),
        }
        let unsent = self.streams.unsent();
        let ends = drafts.into_iter().map(|draft| self.seal(cx, draft, datagram, (None, Ecn::NotEct), unsent));
        let size = ends.fold(size_min, usize::max);
        if let Some(handshake) = &mut self.cold.handshake {
            handshake.last_sent = cx.now;
        }
        // RFC 9001 4.9.1. A close must stay readable at every level.
        if drops_initial && !self.has_ended() {
            self.drop_level(Level::Initial);
        }
        size
    }
}
