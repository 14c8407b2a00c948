//! Data that no application will read: it came after a stop, or after this end's close.
//!
//! Its sender must not count it as delivered (P1). So either its packet is not acknowledged, or every ACK follows a frame
//! that says so. The second is the rule, since the first is a loss to the peer's congestion control.

use super::{Arrival, Reader, ReceiveHalf};
use crate::TransportError;
use crate::connection::recovery::Warning;
use crate::connection::streams::Caveat;
use crate::snapshot::saved;

/// For this long and four round trips, a stop that waits leaves the FIN of a peer that knows no caveats unacknowledged.
/// Then the stop goes, since the peer may be waiting for that ACK before it reads.
const WITHHOLDS_FIN_MS: u32 = 1000;
/// A stop waits no longer for a peer that sends this many frames after it has given no credit for this long.
const UNREAD_FRAMES_MAX: u8 = 64;
pub(in crate::connection::streams) const UNREAD_MS: u32 = 2000;

/// How far STOP_SENDING has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::connection::streams) enum Stop {
    /// Or a predecessor of an earlier release asked, which is then taken for `Dropped`.
    Unasked,
    /// It waits while the stream's finished sending half is on its way, since a peer may answer it by giving that up.
    Dropped,
    Urgent,
    /// The peer has acknowledged it, reset the stream, or sent all of it.
    Needless,
    /// It waits no longer, and has [`Caveat::Early`].
    Early,
}

impl Stop {
    fn is_released(self) -> bool {
        matches!(self, Self::Urgent | Self::Early)
    }

    pub(super) fn caveat(self) -> Option<Caveat> {
        match self {
            Self::Early => Some(Caveat::Early),
            _ => None,
        }
    }
}

/// What decides the fate of new data, beside the receiving half itself.
#[derive(Clone, Copy)]
pub(in crate::connection::streams) struct Situation {
    pub is_closing: bool,
    pub peer_heeds_warnings: bool,
    /// The stream's sending half is finished, and has yet to be acknowledged.
    pub is_finishing: bool,
    /// How long that half has sent nothing, while the peer has acknowledged all that it did send.
    pub unread_for_ms: u32,
    pub now_ms: u32,
    pub two_round_trips_ms: u32,
}

impl ReceiveHalf {
    /// Discards what is unread, and asks the peer to stop unless it already has.
    pub fn stop(&mut self, code: u64, kind: Stop, now_ms: u32) {
        if self.is_reading() {
            let is_needless = self.stop == Stop::Needless || self.unread().1;
            (self.rare, self.progressed_at, self.probation) = (None, now_ms, 0);
            match is_needless {
                true => self.stop = Stop::Needless,
                false => self
                    .owe_stop(code, if kind == Stop::Urgent || self.stop == Stop::Unasked { kind } else { self.stop }),
            }
        }
        (self.reader, self.withheld) = (Reader::Gone, 0);
    }

    /// Unlike [`Self::stop`], it keeps what is unread.
    pub fn owe_stop(&mut self, code: u64, kind: Stop) {
        (self.stop, self.owes_stop, self.rare.get_or_insert_default().stop_code) = (kind, true, code);
    }

    /// The close will tell the peer, and nothing is kept from now on.
    pub fn on_closing(&mut self) {
        self.owes_stop &= self.stop.is_released();
        self.credit_discarded();
    }

    /// Whether the reader has gone, and the peer may not know.
    #[inline]
    pub fn is_unannounced(&self) -> bool {
        match self.stop {
            Stop::Unasked => !self.is_reading() && !self.size_is_final,
            Stop::Dropped | Stop::Urgent | Stop::Early => true,
            Stop::Needless => false,
        }
    }

    pub fn holds_stop(&self, is_finishing: bool) -> bool {
        is_finishing && !self.stop.is_released() && self.is_unannounced()
    }

    pub fn release_stop(&mut self) {
        if self.stop != Stop::Early {
            self.stop = Stop::Urgent;
        }
    }

    /// Whether new data is thrown away.
    #[inline]
    pub(super) fn discards(&self, is_closing: bool) -> bool {
        if self.is_reading() { is_closing } else { self.is_unannounced() }
    }

    /// What tells the peer that its data is discarded, unless it knows. While no stop may go, that is a notice.
    pub fn warning(&self, situation: Situation) -> Option<Warning> {
        let Situation { is_closing, is_finishing, .. } = situation;
        (self.stop != Stop::Needless && self.discards(is_closing)).then(|| {
            match matches!(self.stop, Stop::Unasked | Stop::Dropped) && (is_closing || is_finishing) {
                true => Warning::Notice,
                false => Warning::Stop {
                    caveat: self.stop.caveat().map(Caveat::frame),
                    code: self.rare.as_ref().map_or(0, |rare| rare.stop_code),
                },
            }
        })
    }

    /// Takes a STREAM frame of `len` bytes while it [`Self::discards`].
    #[cold]
    pub(super) fn discard(
        &mut self,
        (len, end, fin): (usize, u64, bool),
        situation: Situation,
    ) -> Result<Arrival<'static>, TransportError> {
        let Situation { is_closing, peer_heeds_warnings, is_finishing, unread_for_ms, now_ms, two_round_trips_ms } =
            situation;
        if self.stop == Stop::Unasked && !self.is_reading() {
            // An earlier release's snapshot does not say whether its stop was acknowledged.
            (self.stop, self.owes_stop) = (Stop::Dropped, !is_closing);
        }
        let is_readable = end <= self.consumed + self.unread().0.len() as u64;
        let is_new_fin = fin && !self.size_is_final;
        // A closing reader must not be given the end of a stream that came after its close.
        self.extend_to(end, fin && !self.is_reading())?;
        // A reader that has had all of the bytes often leaves just ahead of their FIN.
        let is_harmless = if fin {
            is_readable && !(is_closing && (is_new_fin || !self.is_reading()))
        } else {
            is_readable || len == 0
        };
        if is_harmless || self.stop == Stop::Needless {
            return Ok(Arrival::Kept);
        }
        if is_new_fin && !self.is_reading() {
            self.progressed_at = now_ms;
        }
        // No notice keeps a sender from counting its stream as delivered once all of it is acknowledged.
        let may_complete = fin || self.size_is_final;
        if !is_closing && self.holds_stop(is_finishing) {
            let waited_ms = now_ms.wrapping_sub(self.progressed_at);
            self.probation =
                if unread_for_ms.min(waited_ms) >= UNREAD_MS { self.probation.saturating_add(1) } else { 0 };
            let has_fin_waited = self.size_is_final && waited_ms >= WITHHOLDS_FIN_MS + 2 * two_round_trips_ms;
            if may_complete && peer_heeds_warnings {
                self.stop = Stop::Early;
            } else if self.probation >= UNREAD_FRAMES_MAX || has_fin_waited {
                self.release_stop();
            }
        }
        if self.stop.is_released() || !(is_closing || is_finishing) {
            // It leaves with the next ACK, and a later finish or close must not put a notice in its place.
            self.release_stop();
            return Ok(if may_complete && !peer_heeds_warnings { Arrival::Stopped } else { Arrival::Discarded });
        }
        self.credit_discarded();
        Ok(if is_closing || may_complete { Arrival::Refused { may_complete } } else { Arrival::Discarded })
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

saved!(enum Stop { 0 => Unasked, 1 => Dropped, 2 => Urgent, 3 => Needless, 4 => Early });
