//! How much of a worker's time new TLS work gets (Rule 5): all that is spare, and a floor when none is.

use crate::{Instant, Micros};

/// The longest that established traffic waits for new TLS work, give or take one handshake.
const SLICE: Micros = 500;
/// The same while a predecessor's clients return. Both kinds of work are cheaper in longer runs.
const RUSH_SLICE: Micros = 1_500;
/// With no time to spare, new handshakes get one part for this many of established traffic.
const FLOOR_RATIO: Micros = 9;
/// A handshake costs half as much straight after another, so a worker this busy lets a few gather, for at most this long.
const BUSY_PERMILLE: u32 = 850;
const GATHERED: usize = 5;
const GATHERING_MAX: Micros = 25_000;
/// While posts wait this long, new handshakes give way, so that they take the delay of a short overload and messages
/// do not. Only a few do, and for less than the wait that draws a Retry: a burst needs all its time to be served.
const LATE_POST: Micros = 4_000;
const GIVING_WAY_MAX: Micros = 75_000;
const BURST: usize = 32;

/// Whether so many newcomers, which have waited so long, should go on waiting for posts.
pub(super) fn gives_way(waiting: usize, newcomer_wait: Micros, post_wait: Micros) -> bool {
    post_wait >= LATE_POST && waiting < BURST && newcomer_wait < GIVING_WAY_MAX
}

#[derive(Default)]
pub(super) struct HandshakeBudget {
    /// Time that new handshakes have earned, or overdrawn, while there was none to spare.
    credit: i64,
    pub busy_permille: u32,
    /// When the queue was last empty.
    emptied: Instant,
    is_serving: bool,
}

impl HandshakeBudget {
    /// Whether those that wait should be served now. Once they are, it goes on until none is left.
    pub fn is_due(&mut self, now: Instant, waiting: usize) -> bool {
        if waiting == 0 {
            (self.emptied, self.is_serving) = (now, false);
        } else if self.busy_permille < BUSY_PERMILLE || waiting >= GATHERED || now - self.emptied >= GATHERING_MAX {
            self.is_serving = true;
        }
        self.is_serving
    }

    /// The worker has nothing else to do, and cannot sleep while newcomers wait.
    pub fn stop_gathering(&mut self) {
        self.is_serving = true;
    }

    /// Begins a slice, after established traffic has been served for `worked`.
    pub fn grant(&mut self, time_to_spare: bool, worked: Micros, is_rush: bool) {
        let slice = if is_rush { RUSH_SLICE } else { SLICE } as i64;
        self.credit = if time_to_spare { slice } else { slice.min(self.credit + (worked / FLOOR_RATIO) as i64) };
    }

    pub fn is_left(&self) -> bool {
        self.credit > 0
    }

    pub fn spend(&mut self, took: Micros) {
        self.credit -= took as i64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_worker_gathers_handshakes_and_only_a_few_for_a_short_time() {
        let mut budget = HandshakeBudget { busy_permille: BUSY_PERMILLE - 1, ..HandshakeBudget::default() };
        assert!(budget.is_due(Instant(0), 1));
        budget.busy_permille = BUSY_PERMILLE;
        let mut dues = |steps: [(Micros, usize); 4]| steps.map(|(now, waiting)| budget.is_due(Instant(now), waiting));
        assert_eq!(dues([(0, 0), (1, GATHERED - 1), (2, GATHERED), (3, 1)]), [false, false, true, true]);
        assert_eq!(dues([(4, 0), (5, 1), (3 + GATHERING_MAX, 1), (4 + GATHERING_MAX, 1)]), [false, false, false, true]);
    }

    #[test]
    fn a_lull_ends_the_gathering_of_those_that_wait_and_of_no_others() {
        let mut budget = HandshakeBudget { busy_permille: BUSY_PERMILLE, ..HandshakeBudget::default() };
        budget.stop_gathering();
        assert_eq!([1, 0, 1].map(|waiting| budget.is_due(Instant(0), waiting)), [true, false, false]);
    }

    #[test]
    fn newcomers_give_way_only_to_late_posts_and_never_for_long() {
        let waits = [(0, LATE_POST - 1), (GIVING_WAY_MAX - 1, LATE_POST), (GIVING_WAY_MAX, Micros::MAX)];
        assert_eq!(waits.map(|(newcomer, post)| gives_way(1, newcomer, post)), [false, true, false]);
    }

    #[test]
    fn a_burst_of_newcomers_never_gives_way() {
        assert_eq!([BURST - 1, BURST].map(|waiting| gives_way(waiting, 0, Micros::MAX)), [true, false]);
    }
}
