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

struct Account {
    next_start: Instant,
    estimate: Duration,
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
        let account = Mutex::new(Account { next_start: Instant::now(), estimate: ESTIMATE_MAX });
        Self { cpus, turn: Mutex::new(()), account, settled: Condvar::new() }
    }

    pub fn run(&self, job: impl FnOnce()) {
        let (reserved, before) = (self.await_start(), thread_cpu_time());
        job();
        let used = thread_cpu_time() - before;
        let mut account = lock(&self.account);
        account.next_start = account.next_start + used.div_f64(self.cpus) - reserved;
        if used >= SAMPLE_MIN {
            // Too high an estimate is paid back, but too low a one lets many jobs compute at once.
            account.estimate = used.max((7 * account.estimate + used) / 8).min(ESTIMATE_MAX);
        }
        self.settled.notify_one();
    }

    /// Returns by how much it has put the next start off.
    fn await_start(&self) -> Duration {
        let _turn = lock(&self.turn);
        let mut account = lock(&self.account);
        while let Some(wait) = account.next_start.checked_duration_since(Instant::now()) {
            account = self.settled.wait_timeout(account, wait).unwrap_or_else(PoisonError::into_inner).0;
        }
        let (idle, reserved) =
            (account.next_start.elapsed().saturating_sub(SLACK), account.estimate.div_f64(self.cpus));
        account.next_start += idle + reserved;
        reserved
    }
}
