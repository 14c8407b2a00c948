//! Gaps in what has arrived that a reordered packet may yet fill.
//!
//! A sender takes a reported gap for a loss, and most stacks never undo that cut. So on a path that has reordered
//! bulk, ACKs stop short of a gap for as long as others took to fill. That departs from the advice of RFC 9000 13.2.1
//! to report it at once, but never passes the ACK delay.

use super::numbers::Numbers;
use super::received::MAX_ACK_DELAY;
use crate::{Instant, MILLISECOND, Micros, SECOND};
use std::collections::VecDeque;
use std::ops::Range;

/// The longest wait, however long an ACK delay the peer has asked for. Bytes that it has accepted may be waiting for
/// that ACK and then for its pacer, with 50 ms for both (P1).
const PATIENCE_MAX: Micros = 30 * MILLISECOND;
/// A gap that is this old was a loss.
const GAP_KEPT: Micros = 8 * MAX_ACK_DELAY;
/// More gaps than this at once are congestion, and all are reported.
const OPEN_MAX: usize = 16;
/// Gaps are reported at once when no full packet has come for this long, since a message's repair must not wait.
const BULK_RECENT: Micros = SECOND;

#[derive(Debug)]
pub(super) struct Gap {
    /// The first of them is still missing.
    pub numbers: Range<u64>,
    opened: Instant,
    pub report_time: Instant,
    /// When the packet before it came.
    pub edge_time: Instant,
}

#[derive(Debug)]
pub(super) struct Gaps {
    patience: Micros,
    bulk_at: Instant,
    /// Oldest first.
    open: VecDeque<Gap>,
}

impl Gaps {
    pub fn new(now: Instant) -> Self {
        Self { patience: MAX_ACK_DELAY, bulk_at: now, open: VecDeque::new() }
    }

    pub fn on_bulk(&mut self, now: Instant) {
        self.bulk_at = now;
    }

    pub fn is_unused(&self, now: Instant) -> bool {
        now - self.bulk_at > 5 * BULK_RECENT
    }

    /// The first gap that should not be reported yet.
    pub fn withheld(&self, now: Instant) -> Option<&Gap> {
        self.open.iter().find(|gap| gap.report_time > now)
    }

    /// A late packet has come, and is in `received` already.
    pub fn on_late(&mut self, now: Instant, number: u64, received: &Numbers) {
        let Some(at) = self.open.iter().position(|gap| gap.numbers.contains(&number)) else { return };
        let gap = &mut self.open[at];
        self.patience = self.patience.max((now - gap.opened) * 5 / 4).min(PATIENCE_MAX);
        if number == gap.numbers.start {
            let filled_until = received
                .descending_from(u64::MAX)
                .take_while(|range| range.end > number)
                .last()
                .map_or(number, |range| range.end);
            (gap.numbers.start, gap.edge_time) = (filled_until, now);
        }
        if gap.numbers.is_empty() {
            self.open.remove(at);
        }
    }

    /// A packet has passed `numbers`. Its ACK may wait for `delay_max`.
    pub fn on_gap(&mut self, now: Instant, numbers: Range<u64>, edge_time: Instant, delay_max: Micros) {
        while self.open.pop_front_if(|gap| now - gap.opened > GAP_KEPT).is_some() {
            self.patience -= self.patience / 8;
        }
        if self.open.len() >= OPEN_MAX {
            self.report_all();
        } else if now - self.bulk_at < BULK_RECENT {
            self.open.push_back(Gap {
                numbers,
                opened: now,
                report_time: now + self.patience.min(delay_max),
                edge_time,
            });
        }
    }

    pub fn report_all(&mut self) {
        self.open.clear();
    }
}
