//! A limit on how fast the application is given what the peer sends.
//!
//! Credit cannot be taken back, so the limit is kept where a short turn's is: bytes beyond it wait in their streams,
//! where they hold the peer's credit and its count of streams.

use super::{Connection, Context};
use crate::cpu::usual::rare;
use crate::snapshot::saved;
use crate::{Instant, MILLISECOND, Metric, Micros, SECOND};

/// What a stream's end or a datagram counts as besides its bytes, or empty ones would be free.
pub(super) const ITEM_BYTES: u64 = 100;
/// A second's worth covers the least piece of a stream, and its end.
const RATE_MIN: u32 = 200;
/// Bytes that wait are offered no more often than this.
const INTERVAL: Micros = 10 * MILLISECOND;

/// A token bucket that holds a second's worth, and can owe as much, or all that was offered ahead of a move.
#[derive(Clone, Copy)]
pub(crate) struct ReceiveRate {
    bytes_per_second: u32,
    /// When all that has been offered is paid for, so that the bucket is full.
    full_at: Instant,
    /// Millionths of a byte that have yet to add up to a microsecond.
    remainder: u32,
}

saved!(ReceiveRate => ReceiveRate { bytes_per_second, full_at } afresh { remainder: 0 }
    if |it| it.bytes_per_second >= RATE_MIN);

impl ReceiveRate {
    fn bytes_left(&self, now: Instant) -> u64 {
        (SECOND.saturating_sub(self.full_at - now) * u64::from(self.bytes_per_second)).div_ceil(SECOND)
    }

    pub fn is_overdrawn(&self, now: Instant) -> bool {
        self.full_at > now + 2 * SECOND
    }

    fn spend(&mut self, now: Instant, bytes: u64, is_lifted: bool) {
        let (owed, rate) = (bytes * SECOND + u64::from(self.remainder), u64::from(self.bytes_per_second));
        let latest = if is_lifted { Instant::NEVER } else { self.full_at.max(now + 2 * SECOND) };
        self.full_at = (self.full_at.max(now) + owed / rate).min(latest);
        self.remainder = (owed % rate) as u32;
    }
}

impl Connection {
    pub fn set_receive_rate(&mut self, cx: &Context, bytes_per_second: Option<u32>) {
        let full_at = self.cold.receive_rate.as_ref().map_or(cx.now, |rate| rate.full_at);
        let new = |rate: u32| ReceiveRate { bytes_per_second: rate.max(RATE_MIN), full_at, remainder: 0 };
        self.cold.receive_rate = bytes_per_second.map(|rate| Box::new(new(rate)));
        self.streams.offers_pieces = self.wants_pieces(cx);
    }

    /// A close must not pass what is not yet offered.
    #[inline(always)]
    pub(super) fn wants_pieces(&self, cx: &Context) -> bool {
        (rare!(cx.is_turn_short) || (self.cold.is_pending() && self.cold.receive_rate.is_some()))
            && self.cold.lifecycle.is_undisturbed()
    }

    fn rate_in_force(&self) -> Option<&ReceiveRate> {
        (self.streams.offers_pieces && self.cold.lifecycle.is_undisturbed())
            .then(|| self.cold.receive_rate.as_deref())?
    }

    /// How many new bytes the application may be shown now, if there is a limit.
    #[inline]
    pub(super) fn bytes_allowed(&self, now: Instant) -> Option<u64> {
        Some(self.rate_in_force()?.bytes_left(now))
    }

    /// When the application is next to hear of its streams.
    #[inline(always)]
    pub(super) fn events_due(&self) -> Instant {
        if !self.streams.has_events() {
            return Instant::NEVER;
        }
        Instant(self.rate_in_force().map_or(0, |rate| rate.full_at.0.saturating_sub(SECOND - INTERVAL)))
    }

    #[inline]
    pub(super) fn count_offered(&mut self, now: Instant, bytes: u64) {
        if self.cold.is_pending() {
            self.cold.receive_rate.iter_mut().for_each(|rate| rate.spend(now, bytes, !self.streams.offers_pieces));
        }
    }

    /// A datagram cannot wait, so it is dropped. Half of the bucket is left for the streams, which must keep moving.
    pub(super) fn admit_datagram(&mut self, cx: &Context, len: usize) -> bool {
        if self.cold.receive_rate.as_ref().is_some_and(|rate| rate.full_at - cx.now > SECOND / 2) {
            cx.metrics.count(Metric::UnreliableUnread);
            return false;
        }
        self.count_offered(cx.now, len as u64 + ITEM_BYTES);
        true
    }
}
