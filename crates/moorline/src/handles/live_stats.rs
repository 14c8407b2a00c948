//! A connection's statistics for other threads. They take no lock, since every turn may write them.

use crate::{Instant, Micros, Stats, Turn};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::*};
use std::time::Duration;

/// A server's are cold, and writing them in each turn took 3% of its time.
const UNWATCHED_INTERVAL: Micros = 1_000_000;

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
    pub fn is_watched(&self) -> bool {
        self.is_watched.load(Acquire)
    }

    pub fn watch(&self, turn: &mut Turn<'_>) {
        // The bridge then looks again at when an update is due, and sets the timer for whatever else it waits for.
        turn.set_timer(Some(turn.now()));
        self.keep_current(turn);
    }

    pub fn keep_current(&self, turn: &Turn<'_>) {
        self.set(turn.stats());
        self.is_watched.store(true, Release);
    }

    /// Returns when the next update is due.
    pub fn update(&self, turn: &Turn<'_>) -> Instant {
        let is_watched = self.is_watched();
        self.set(if is_watched { turn.stats() } else { turn.path_stats() });
        turn.now() + if is_watched { 0 } else { UNWATCHED_INTERVAL }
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
