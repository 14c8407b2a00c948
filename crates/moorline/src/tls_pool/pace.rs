//! Keeps a server's pool to its share of the CPUs, since strangers decide how much work it has (Rule 5).
//!
//! Jobs start as far apart as their CPU time requires. So few of them compute at once, while any number can wait in a hook.

use crate::sync::lock;
use crate::sys::thread_cpu_time;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// How much of an idle time can be made up for. It covers a timer's lateness.
const SLACK: Duration = Duration::from_millis(1);
/// What a job is expected to take at first, and at most: about a signature with a long RSA key.
const ESTIMATE_MAX: Duration = Duration::from_millis(5);
/// A job that takes less did no cryptography, and says nothing about the next.
const SAMPLE_MIN: Duration = Duration::from_micros(40);

/// In the time that the pool's whole share would take.
struct Account {
    next_start: Instant,
    estimate: Duration,
    /// How much of the share has ever passed with no job to start.
    unused: Duration,
    /// What the jobs that are running can still pay with, of that.
    credit: Duration,
    running: usize,
}

struct Reservation {
    time: Duration,
    unused_before: Duration,
}

impl Account {
    fn new(now: Instant) -> Self {
        Self { next_start: now, estimate: ESTIMATE_MAX, unused: Duration::ZERO, credit: Duration::ZERO, running: 0 }
    }

    fn catch_up(&mut self, now: Instant) {
        let idle = now.saturating_duration_since(self.next_start).saturating_sub(SLACK);
        self.next_start += idle;
        self.unused += idle;
        self.credit = if self.running == 0 { Duration::ZERO } else { self.credit + idle };
    }

    fn reserve(&mut self, now: Instant, time: Duration) -> Reservation {
        self.catch_up(now);
        self.next_start += time;
        self.running += 1;
        Reservation { time, unused_before: self.unused }
    }

    /// A job pays first with what others left of the share while it ran.
    fn settle(&mut self, now: Instant, reserved: Reservation, used: Duration) {
        self.catch_up(now);
        let paid = used.saturating_sub(reserved.time).min(self.unused - reserved.unused_before).min(self.credit);
        self.credit -= paid;
        self.running -= 1;
        self.next_start = self.next_start + (used - paid) - reserved.time;
    }
}

pub(super) struct Pace {
    cpus: f64,
    /// Only its holder watches the clock.
    turn: Mutex<()>,
    account: Mutex<Account>,
    settled: Condvar,
}

impl Pace {
    pub fn new(cpus: f64) -> Self {
        let account = Mutex::new(Account::new(Instant::now()));
        Self { cpus, turn: Mutex::new(()), account, settled: Condvar::new() }
    }

    pub fn run(&self, job: impl FnOnce()) {
        let (reserved, before) = (self.await_start(), thread_cpu_time());
        job();
        let used = thread_cpu_time() - before;
        let mut account = lock(&self.account);
        account.settle(Instant::now(), reserved, used.div_f64(self.cpus));
        if used >= SAMPLE_MIN {
            // Too high an estimate is paid back, but too low a one lets many jobs compute at once.
            account.estimate = used.max((7 * account.estimate + used) / 8).min(ESTIMATE_MAX);
        }
        self.settled.notify_one();
    }

    fn await_start(&self) -> Reservation {
        let _turn = lock(&self.turn);
        let mut account = lock(&self.account);
        while let Some(wait) = account.next_start.checked_duration_since(Instant::now()) {
            account = self.settled.wait_timeout(account, wait).unwrap_or_else(PoisonError::into_inner).0;
        }
        let time = account.estimate.div_f64(self.cpus);
        account.reserve(Instant::now(), time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the next job waits once `jobs` that ran side by side for 2 s have each used a second of the share.
    fn wait_after(jobs: usize) -> Duration {
        let (began, second) = (Instant::now(), Duration::from_secs(1));
        let mut account = Account::new(began);
        let reserved: Vec<_> = (0..jobs).map(|_| account.reserve(began, ESTIMATE_MAX)).collect();
        // Short ones go by meanwhile, each a little over its estimate.
        for start in (10..20).map(|index| began + index * 10 * ESTIMATE_MAX) {
            let short = account.reserve(start, SLACK);
            account.settle(start + ESTIMATE_MAX, short, 2 * SLACK);
        }
        reserved.into_iter().for_each(|reserved| account.settle(began + 2 * second, reserved, second));
        account.next_start.saturating_duration_since(began + 2 * second)
    }

    #[test]
    fn a_long_job_that_kept_within_the_share_holds_up_nobody_afterwards() {
        assert_eq!(wait_after(1), Duration::ZERO);
    }

    #[test]
    fn long_jobs_side_by_side_owe_what_they_took_beyond_the_share() {
        assert_eq!(wait_after(5), Duration::from_secs(3) + 10 * 2 * SLACK);
    }
}
