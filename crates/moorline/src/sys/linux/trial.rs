//! Takes turns among ways to make a call, and prints what each costs for a datagram.

use std::time::{Duration, Instant};

const CALLS_PER_TURN: usize = 8;

pub(super) struct Trial {
    ways: &'static [&'static str],
    calls: usize,
    totals: Vec<(Duration, usize)>,
    since: Instant,
}

impl Trial {
    pub fn new(ways: &'static [&'static str]) -> Self {
        Self { ways, calls: 0, totals: vec![Default::default(); ways.len()], since: Instant::now() }
    }

    pub fn way(&self) -> &'static str {
        self.ways[self.calls / CALLS_PER_TURN % self.ways.len()]
    }

    pub fn note(&mut self, start: Instant, datagrams: usize) {
        let (took, total) = (start.elapsed(), &mut self.totals[self.calls / CALLS_PER_TURN % self.ways.len()]);
        // The first call of a turn is cold, and a very slow one was interrupted.
        if !self.calls.is_multiple_of(CALLS_PER_TURN) && took < Duration::from_micros(50 + 10 * datagrams as u64) {
            *total = (total.0 + took, total.1 + datagrams);
        }
        self.calls += 1;
        if self.since.elapsed() > Duration::from_secs(5) {
            let cost = |(way, (time, count)): (_, &(Duration, usize))| {
                format!("{way} {}", time.as_nanos() as usize / count.max(&1))
            };
            eprintln!("TRIAL {}", self.ways.iter().zip(&self.totals).map(cost).collect::<Vec<_>>().join(", "));
            *self = Self::new(self.ways);
        }
    }
}
