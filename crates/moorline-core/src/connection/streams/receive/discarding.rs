//! Data that no application will read: it came after a stop, or after this end's close.
//!
//! Its sender must not count it as delivered (P1). So until that sender has acknowledged a STOP_SENDING, the packet with
//! the highest byte or the FIN goes unacknowledged. All below it is acknowledged and earns credit, or a peer that has to
//! write before it reads on would never take what this end is still delivering.

use super::{Arrival, Rare, Reader, ReceiveHalf};
use crate::TransportError;

/// For this long and four round trips, a stop that waits keeps a packet unacknowledged. The peer takes that for
/// congestion, which holds up its other streams, so from then on the dropped reader counts as one that reads and ignores.
const WITHHOLDS_FOR_MS: u32 = 200;

/// How far STOP_SENDING has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::connection::streams) enum Stop {
    /// Or a predecessor asked, which is then taken for `Dropped`.
    Unasked,
    /// It waits while the stream's finished sending half is on its way, since a peer may answer it by giving that up.
    Dropped,
    Urgent,
    /// The peer has acknowledged it, reset the stream, or sent all of it.
    Needless,
}

/// What decides the fate of new data, beside the receiving half itself.
#[derive(Clone, Copy)]
pub(in crate::connection::streams) struct Situation {
    pub is_closing: bool,
    /// The stream's sending half is finished, and has yet to be acknowledged.
    pub is_finishing: bool,
    pub now_ms: u32,
    pub two_round_trips_ms: u32,
}

impl ReceiveHalf {
    /// Discards what is unread, and asks the peer to stop unless it already has.
    pub fn stop(&mut self, code: u64, kind: Stop, now_ms: u32) {
        if self.is_reading() {
            let is_needless = self.stop == Stop::Needless || self.unread().1;
            (self.stop, self.owes_stop) = (if is_needless { Stop::Needless } else { kind }, true);
            self.rare = (!is_needless).then(|| Box::new(Rare { stop_code: code, ..Rare::default() }));
            self.progressed_at = now_ms;
        }
        (self.reader, self.withheld) = (Reader::Gone, 0);
    }

    /// The close will tell the peer, and nothing is kept from now on.
    pub fn on_closing(&mut self) {
        self.owes_stop &= self.stop == Stop::Urgent;
        self.credit_discarded();
    }

    /// Whether the reader has gone, and the peer may not know.
    #[inline]
    pub(super) fn is_unannounced(&self) -> bool {
        match self.stop {
            Stop::Unasked => !self.is_reading() && !self.size_is_final,
            Stop::Dropped | Stop::Urgent => true,
            Stop::Needless => false,
        }
    }

    pub fn holds_stop(&self, is_finishing: bool) -> bool {
        is_finishing && self.stop != Stop::Urgent && self.is_unannounced()
    }

    pub fn release_stop(&mut self) {
        self.stop = Stop::Urgent;
    }

    /// Whether a packet with the stream's highest byte must go unacknowledged.
    #[inline]
    pub fn withholds_ack(&self, situation: Situation) -> bool {
        let Situation { is_closing, is_finishing, now_ms, two_round_trips_ms } = situation;
        if self.is_reading() {
            return is_closing;
        }
        let is_old = now_ms.wrapping_sub(self.progressed_at) >= WITHHOLDS_FOR_MS + 2 * two_round_trips_ms;
        self.is_unannounced() && (is_closing || !(is_old && self.holds_stop(is_finishing)))
    }

    /// Takes a STREAM frame of `len` bytes while [`Self::withholds_ack`].
    #[cold]
    pub(super) fn discard(
        &mut self,
        (len, end, fin): (usize, u64, bool),
        situation: Situation,
    ) -> Result<Arrival<'static>, TransportError> {
        let (is_higher, is_new_fin) = (end > self.highest, fin && !self.size_is_final);
        let is_repeat = len == 0 || end <= self.consumed + self.unread().0.len() as u64;
        // A reader that has had all of the bytes often leaves just ahead of their FIN.
        let has_no_use_for_fin = !situation.is_closing && end == self.consumed;
        if is_repeat && (!is_new_fin || has_no_use_for_fin) {
            return self.extend_to(end, fin).map(|()| Arrival::Kept);
        }
        self.extend_to(end, false)?;
        if self.stop == Stop::Unasked && !situation.is_closing {
            // The snapshot does not say whether the predecessor's stop was acknowledged.
            (self.stop, self.owes_stop) = (Stop::Dropped, true);
        }
        let is_first = is_higher && !std::mem::replace(&mut self.has_discarded, true);
        if is_first && !self.is_reading() {
            self.progressed_at = situation.now_ms;
        }
        let is_silent = self.holds_stop(situation.is_finishing || situation.is_closing) || self.is_reading();
        if is_silent {
            self.credit_discarded();
        }
        if self.has_discarded && end < self.highest {
            return Ok(Arrival::Kept);
        }
        Ok(Arrival::Withheld { is_higher, needs_notice: is_silent && (is_first || !is_higher) })
    }

    pub fn credit_discarded(&mut self) {
        if self.gives_credit() && (self.limit - self.highest) * 2 < self.window.into() {
            (self.limit, self.owes_limit) = (self.highest + u64::from(self.window), true);
        }
    }

    #[inline]
    pub(super) fn gives_credit(&self) -> bool {
        !self.size_is_final && (self.is_reading() || matches!(self.stop, Stop::Unasked | Stop::Dropped))
    }
}
