//! A link of limited rate with a drop-tail queue in front of it, for the simulator and the load generator.

use crate::{Instant, Micros, SECOND};
use std::collections::VecDeque;

const NS_PER_US: u64 = 1_000;
const NS_PER_S: u128 = 1_000_000_000;

/// One direction of a link. Flows share it by passing their datagrams through the same value.
#[derive(Clone, Debug)]
pub struct Bottleneck {
    /// How long each rate lasts, and its bytes a second. The list repeats from time 0.
    rates: Vec<(Micros, u64)>,
    buffer_bytes: usize,
    /// The size of each datagram that has not yet left, and when it will have, in nanoseconds.
    queue: VecDeque<(usize, u64)>,
    queued_bytes: usize,
}

impl Bottleneck {
    /// A link of one rate, whose queue holds `buffer_bytes` besides the datagram that is being sent.
    ///
    /// # Panics
    /// If the rate is 0.
    pub fn new(bytes_per_s: u64, buffer_bytes: usize) -> Self {
        Self::varying(vec![(3_600 * SECOND, bytes_per_s)], buffer_bytes)
    }

    /// A link whose rate goes through `rates` again and again, from time 0: each is a duration and its bytes a
    /// second. At a rate of 0 the link stands still and keeps its queue, as a cell does in a handover.
    ///
    /// # Panics
    /// If the link would never send anything.
    pub fn varying(rates: Vec<(Micros, u64)>, buffer_bytes: usize) -> Self {
        let mut link = Self { rates: Vec::new(), buffer_bytes, queue: VecDeque::new(), queued_bytes: 0 };
        link.set_rates(rates);
        link
    }

    /// Replaces the rates of [`Self::varying`]. What is already queued leaves when it was told that it would.
    ///
    /// # Panics
    /// If the link would never send anything.
    pub fn set_rates(&mut self, rates: Vec<(Micros, u64)>) {
        assert!(rates.iter().any(|&(span, rate)| span > 0 && rate > 0), "the link never sends");
        self.rates = rates;
    }

    /// Queues a datagram. Returns how long it takes until its last byte has left, or `None` if it is dropped.
    pub fn enter(&mut self, now: Instant, size: usize) -> Option<Micros> {
        let now_ns = now.0 * NS_PER_US;
        while let Some(&(size, _)) = self.queue.front().filter(|&&(_, left_ns)| left_ns <= now_ns) {
            self.queued_bytes -= size;
            self.queue.pop_front();
        }
        if self.queue.front().is_some_and(|&(leaving, _)| self.queued_bytes - leaving + size > self.buffer_bytes) {
            return None;
        }
        let left_ns = self.end_of_sending(self.queue.back().map_or(now_ns, |&(_, left_ns)| left_ns), size);
        self.queue.push_back((size, left_ns));
        self.queued_bytes += size;
        Some((left_ns - now_ns).div_ceil(NS_PER_US))
    }

    /// The bytes that the link could send in the `span` from `start` on.
    pub fn capacity(&self, start: Instant, span: Micros) -> u64 {
        let (mut at_ns, end_ns, mut byte_ns) = (start.0 * NS_PER_US, (start + span).0 * NS_PER_US, 0);
        while at_ns < end_ns {
            let (rate, until_ns) = self.rate_at(at_ns);
            byte_ns += rate * u128::from(until_ns.min(end_ns) - at_ns);
            at_ns = until_ns;
        }
        (byte_ns / NS_PER_S) as u64
    }

    fn end_of_sending(&self, mut at_ns: u64, size: usize) -> u64 {
        let mut byte_ns = size as u128 * NS_PER_S;
        loop {
            let (rate, until_ns) = self.rate_at(at_ns);
            let possible = rate * u128::from(until_ns - at_ns);
            if rate > 0 && possible >= byte_ns {
                return at_ns + byte_ns.div_ceil(rate) as u64;
            }
            (byte_ns, at_ns) = (byte_ns - possible, until_ns);
        }
    }

    /// The rate at a moment, and when it next changes.
    fn rate_at(&self, at_ns: u64) -> (u128, u64) {
        let period_ns: u64 = self.rates.iter().map(|(span, _)| span * NS_PER_US).sum();
        let mut until_ns = at_ns - at_ns % period_ns;
        let current = self.rates.iter().find(|(span, _)| {
            until_ns += span * NS_PER_US;
            until_ns > at_ns
        });
        (current.map_or(0, |&(_, rate)| rate.into()), until_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND as MS;

    #[test]
    fn datagrams_queue_behind_each_other_until_the_buffer_is_full() {
        let mut link = Bottleneck::new(1_000_000, 2_000);
        let delays = [0, 0, 0, 0, MS].map(|at| link.enter(Instant(at), 1_000));
        assert_eq!(delays, [Some(MS), Some(2 * MS), Some(3 * MS), None, Some(3 * MS)]);
    }

    #[test]
    fn a_datagram_leaves_at_each_rate_in_turn_and_waits_out_a_standstill() {
        let mut link = Bottleneck::varying(vec![(MS, 500_000), (10 * MS, 0), (MS, 1_000_000)], 10_000);
        assert_eq!(link.enter(Instant(12 * SECOND), 1_000), Some(11_500));
        assert_eq!(link.capacity(Instant(500), 24 * MS), 3_000);
    }
}
