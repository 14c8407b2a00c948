//! A connection's statistics for other threads. Every turn writes them, so they take no lock and little memory.

use crate::{Stats, Turn};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::*};
use std::time::Duration;

#[derive(Default)]
pub(super) struct LiveStats {
    words: [AtomicU64; 7],
    /// Somebody has asked, so the streams are counted too.
    is_watched: AtomicBool,
}

/// Neither comes near 32 bits: that is 71 minutes, or 4 GiB in flight.
fn pair(high: u64, low: u64) -> u64 {
    high.min(u32::MAX.into()) << 32 | low.min(u32::MAX.into())
}

fn halves(pair: u64) -> [u64; 2] {
    [pair >> 32, (pair as u32).into()]
}

impl LiveStats {
    pub fn prefetch(&self) {
        branches::prefetch_write_data::<_, 0>(&self.words);
        branches::prefetch_write_data::<_, 0>(&self.is_watched);
    }

    pub fn is_watched(&self) -> bool {
        self.is_watched.load(Acquire)
    }

    pub fn watch(&self, turn: &Turn<'_>) {
        self.set(turn.stats());
        self.is_watched.store(true, Release);
    }

    #[inline]
    pub fn update(&self, turn: &Turn<'_>) {
        self.set(if self.is_watched() { turn.stats() } else { turn.path_stats() });
    }

    #[inline]
    fn set(&self, it: Stats) {
        let words = [
            pair(it.rtt.as_micros() as u64, it.rtt_min.as_micros() as u64),
            pair(it.congestion_window, it.bytes_in_flight),
            pair(it.packets_lost, it.open_streams),
            pair(it.key_updates, it.datagram_size << 1 | u64::from(it.ecn_validated)),
            it.packets_sent,
            it.packets_marked_congested,
            it.held_bytes,
        ];
        self.words.iter().zip(words).for_each(|(word, value)| word.store(value, Relaxed));
    }

    pub fn get(&self) -> Stats {
        let [times, window, counts, rest, sent, marked, held] = self.words.each_ref().map(|word| word.load(Relaxed));
        let (mut it, [key_updates, path]) = (Stats::default(), halves(rest));
        [it.rtt, it.rtt_min] = halves(times).map(Duration::from_micros);
        [it.congestion_window, it.bytes_in_flight] = halves(window);
        [it.packets_lost, it.open_streams] = halves(counts);
        (it.key_updates, it.datagram_size, it.ecn_validated) = (key_updates, path >> 1, path & 1 == 1);
        (it.packets_sent, it.packets_marked_congested, it.held_bytes) = (sent, marked, held);
        it
    }
}
