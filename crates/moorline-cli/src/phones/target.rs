//! One gateway as the phones know it: its address, its outages and how many it serves.

use super::clock::{Micros, NEVER};
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

/// A gateway that is away for longer may reset its own members.
const HARMLESS_PAUSE_MAX: Micros = 2_500_000;

pub struct Target {
    pub address: SocketAddr,
    pub history: Mutex<History>,
    /// When it last restarted, or 0. Every packet asks, so this is outside the lock.
    pub restarted: AtomicU64,
    /// The least that our clock has read ahead of a tick's timestamp.
    clock_gap: AtomicI64,
}

#[derive(Default)]
pub struct History {
    /// From each kill to its restart, which is `NEVER` until it happens.
    pub kills: Vec<Range<Micros>>,
    pub pauses: Vec<Range<Micros>>,
    /// Phones that the present process serves.
    pub in_service: usize,
}

impl History {
    pub fn kill(&mut self, now: Micros) {
        self.kills.push(now..NEVER);
        self.in_service = 0;
    }

    pub fn restart(&mut self, now: Micros) {
        if let Some(kill) = self.kills.last_mut() {
            kill.end = now;
        }
    }

    /// When the process that answered a handshake at this moment was killed.
    pub fn killed_since(&self, answered: Micros) -> Option<Micros> {
        self.kills.iter().find(|kill| answered < kill.end).map(|kill| kill.start)
    }

    /// Whether the gateway has been down or paused at any time since then.
    pub fn was_out_since(&self, since: Micros) -> bool {
        self.outages_since(since) > 0
    }

    /// How many kills and pauses have lasted past that moment.
    pub fn outages_since(&self, since: Micros) -> usize {
        self.kills.iter().chain(&self.pauses).filter(|outage| since < outage.end).count()
    }

    pub fn was_paused_long_since(&self, since: Micros) -> bool {
        self.pauses.iter().any(|pause| since < pause.end && pause.end - pause.start > HARMLESS_PAUSE_MAX)
    }
}

impl Target {
    pub fn new(address: SocketAddr) -> Self {
        Self { address, history: Mutex::default(), restarted: AtomicU64::new(0), clock_gap: AtomicI64::new(i64::MAX) }
    }

    /// How much longer a tick took than the quickest so far: all that is known of a gateway whose
    /// clock is not ours.
    pub fn delay_over_quickest(&self, stamp: Micros, arrived: Micros) -> Micros {
        let gap = arrived as i64 - stamp as i64;
        if gap < self.clock_gap.load(Relaxed) {
            self.clock_gap.fetch_min(gap, Relaxed);
        }
        gap.abs_diff(self.clock_gap.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_pause_excuses_no_lost_room() {
        let mut history = History::default();
        history.pauses.push(0..2_000_000);
        assert!(!history.was_paused_long_since(0));
        history.pauses.push(3_000_000..6_000_000);
        assert!(history.was_paused_long_since(0));
    }
}
