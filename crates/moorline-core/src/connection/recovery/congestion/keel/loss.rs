//! The loss window: CUBIC, told only of losses beyond those that the path also causes while it is calm.
//!
//! A run of adjacent lost packets counts as one loss.

use super::delay::Delays;
use crate::connection::recovery::congestion::cubic::Curve;
use crate::connection::recovery::congestion::{Acked, History, Lost};

/// The highest rate of loss that may count as the radio's. Twice the rate that was seen is borne.
const RADIO_RATE_MAX: f32 = 0.05;
/// The radio's rate is averaged over this many losses, or this many packets if those come first.
const RADIO_LOSSES: f32 = 30.0;
const RADIO_PACKETS: f32 = 4000.0;
/// A window this near to the one that was last cut may be what causes the losses.
const NEAR_LAST_CUT: f32 = 0.85;
/// The losses beyond the radio's that may still be chance. More evidence of a lossy radio allows more.
const SLACK_MIN: f32 = 3.0;
const SLACK_MAX: f32 = 10.0;
/// A buffer of a few packets overflows with no visible queue. So whatever the radio, the rate of loss over the last
/// 200 packets may be only 2% for each packet of the window, and an eighth at most.
const RECENT_PACKETS: f32 = 200.0;
const RECENT_RATE_PER_PACKET: f32 = 0.02;
const RECENT_RATE_MAX: f32 = 0.125;
/// The losses while calm that show a lossy radio: one, or two if the buffer is tiny. Cuts halve the count.
const EVIDENCE: f32 = 0.5;
const EVIDENCE_IN_TINY_BUFFER: f32 = 1.5;

/// What the path loses while it is calm.
#[derive(Debug)]
struct Radio {
    packets: f32,
    losses: f32,
}

impl Radio {
    fn rate(&self) -> f32 {
        self.losses / (self.packets + 1.0)
    }

    fn on_acked(&mut self, packets: f32) {
        let kept = (1.0 - packets * (self.rate() / RADIO_LOSSES).max(1.0 / RADIO_PACKETS)).max(0.0);
        (self.packets, self.losses) = (self.packets * kept + packets, self.losses * kept);
    }
}

#[derive(Debug)]
pub(super) struct LossWindow {
    /// `None` before the first cut.
    curve: Option<Curve>,
    before_cut: Option<Curve>,
    /// The window that was last cut.
    cut_from: f32,
    /// That cut was only for want of evidence about the radio.
    is_guess: bool,
    /// A cut has been for more losses than any radio explains.
    has_overflowed: bool,
    /// Loss has been heavy with no queue to be seen, so a calm path proves little.
    is_buffer_tiny: bool,
    radio: Radio,
    /// Losses beyond what the radio explains, and those of them that were counted as the radio's.
    excess: f32,
    calm_excess: f32,
    recent_losses: f32,
}

/// What a loss did.
#[derive(PartialEq)]
pub(super) enum Verdict {
    Borne,
    Cut,
    /// It showed that the radio is lossy, and so undid the cut of this window.
    Undone(f32),
}

impl LossWindow {
    pub fn new(history: &History<'_>) -> Self {
        Self {
            curve: None,
            before_cut: None,
            cut_from: f32::INFINITY,
            is_guess: false,
            has_overflowed: false,
            is_buffer_tiny: false,
            radio: Radio { packets: history.packets.into(), losses: history.losses.into() },
            excess: 0.0,
            calm_excess: 0.0,
            recent_losses: 0.0,
        }
    }

    /// Infinite before the first cut.
    pub fn window(&self) -> f32 {
        self.curve.map_or(f32::INFINITY, |curve| curve.window())
    }

    /// Whether a loss now could not be ours. `window` is the smaller of Keel's two.
    pub fn is_calm(&self, window: f32, delays: &Delays) -> bool {
        delays.is_drained() && window < NEAR_LAST_CUT * self.cut_from
    }

    pub fn on_acked(&mut self, ack: &Acked, window: f32, delays: &Delays, is_full: bool) {
        let packets = ack.packets as f32;
        if self.is_calm(window, delays) {
            self.radio.on_acked(packets);
        }
        self.recent_losses *= (1.0 - packets / RECENT_PACKETS).max(0.0);
        self.excess = (self.excess - 2.0 * self.radio.rate().min(RADIO_RATE_MAX) * packets).max(0.0);
        self.calm_excess = self.calm_excess.min(self.excess);
        if let Some(curve) = &mut self.curve {
            curve.on_acked(ack, is_full && curve.window() < 2.0 * window);
        }
    }

    pub fn on_lost(&mut self, lost: &Lost, window: f32, delays: &Delays) -> Verdict {
        let (losses, is_mark) = (lost.runs as f32, lost.runs == 0);
        self.recent_losses += losses;
        if self.curve.is_some_and(|curve| curve.is_from_before_recovery(lost.sent)) {
            return Verdict::Borne;
        }
        let slack = (SLACK_MIN + 2.0 * (self.radio.losses - self.calm_excess)).clamp(SLACK_MIN, SLACK_MAX);
        let is_calm = self.is_calm(window, delays) && !lost.ends_burst;
        self.excess += losses;
        if is_calm {
            (self.radio.losses, self.calm_excess) = (self.radio.losses + losses, self.calm_excess + losses);
        }
        let rate_max = RECENT_RATE_MAX.min(RECENT_RATE_PER_PACKET * window / f32::from(lost.datagram_size));
        let (is_excessive, is_heavy) = (self.excess > slack, self.recent_losses >= rate_max * RECENT_PACKETS);
        self.has_overflowed |= is_excessive || is_heavy;
        self.is_buffer_tiny |= is_heavy && !delays.shows_queue();
        let is_lossy = self.radio.losses >= if self.is_buffer_tiny { EVIDENCE_IN_TINY_BUFFER } else { EVIDENCE };
        if is_lossy && !(is_mark || is_excessive || is_heavy) {
            if !(is_calm && self.is_guess) {
                return Verdict::Borne;
            }
            let cut_from = self.cut_from;
            self.before_cut = None;
            self.undo();
            return Verdict::Undone(cut_from);
        }
        self.is_guess = !(is_mark || self.has_overflowed);
        // The evidence counts for half from now on. Halving only the losses made each cut bring on the next.
        let losses = self.radio.losses - if is_excessive { self.calm_excess } else { 0.0 };
        self.radio = Radio { packets: self.radio.packets / 2.0, losses: losses.max(0.0) / 2.0 };
        (self.before_cut, self.cut_from, self.excess, self.calm_excess) = (self.curve, window, 0.0, 0.0);
        self.curve.get_or_insert_default().cut_from(window, lost);
        Verdict::Cut
    }

    fn undo(&mut self) {
        (self.curve, self.cut_from, self.is_guess) = (self.before_cut, f32::INFINITY, false);
    }

    pub fn on_spurious_loss(&mut self, undoes: bool) {
        (self.excess, self.radio.losses) = ((self.excess - 1.0).max(0.0), (self.radio.losses - 1.0).max(0.0));
        if undoes {
            self.undo();
        }
    }

    pub fn on_persistent_congestion(&mut self) {
        self.is_guess = false;
    }
}
