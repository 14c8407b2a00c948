//! A connection's statistics for other threads. Every turn writes them, so they take no lock and one cache line.

use crate::{Instant, Route, Stats};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

#[derive(Default)]
pub(super) struct LiveStats([AtomicU64; 8]);

/// Neither comes near 32 bits: that is 71 minutes, or 4 GiB in flight.
fn pair(high: u64, low: u64) -> u64 {
    high.min(u32::MAX.into()) << 32 | low.min(u32::MAX.into())
}

fn halves(pair: u64) -> [u64; 2] {
    [pair >> 32, (pair as u32).into()]
}

impl LiveStats {
    #[inline]
    pub fn set(&self, now: Instant, it: Stats) {
        let losses = u16::from_be_bytes([it.outgoing_loss_percent, it.incoming_loss_percent]);
        let words = [
            pair(it.rtt.as_micros() as u64, it.rtt_min.as_micros() as u64),
            pair(it.congestion_window, it.bytes_in_flight),
            pair(it.packets_lost, it.open_streams),
            pair(it.key_updates, it.datagram_size << 1 | u64::from(it.ecn_validated)),
            it.packets_sent,
            pair(it.packets_marked_congested, it.jitter.as_micros() as u64),
            it.held_bytes << 16 | u64::from(losses),
            now.0 - it.since_heard.as_micros() as u64,
        ];
        self.0.iter().zip(words).for_each(|(word, value)| word.store(value, Relaxed));
    }

    pub fn get(&self, now: Instant, route: Route) -> Stats {
        let [times, window, counts, rest, sent, marks, held, heard] = self.0.each_ref().map(|word| word.load(Relaxed));
        let (mut it, [key_updates, path]) = (Stats::default(), halves(rest));
        [it.rtt, it.rtt_min] = halves(times).map(Duration::from_micros);
        [it.congestion_window, it.bytes_in_flight] = halves(window);
        [it.packets_lost, it.open_streams] = halves(counts);
        (it.key_updates, it.datagram_size, it.ecn_validated) = (key_updates, path >> 1, path & 1 == 1);
        let [marked, jitter] = halves(marks);
        (it.packets_sent, it.packets_marked_congested, it.held_bytes) = (sent, marked, held >> 16);
        [it.outgoing_loss_percent, it.incoming_loss_percent] = (held as u16).to_be_bytes();
        [it.jitter, it.since_heard] = [jitter, now - Instant(heard)].map(Duration::from_micros);
        it.route = route;
        it
    }
}
