//! What a process has used, from /proc.

use procfs::process::Process;
use std::iter::Sum;

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub user_s: f64,
    pub system_s: f64,
    /// Resident bytes, now and at the peak.
    pub rss: u64,
    pub rss_peak: u64,
}

impl Usage {
    /// All zero if the process has ended.
    pub fn of(pid: u32) -> Self {
        let read = || {
            let process = Process::new(pid as i32).ok()?;
            let (stat, status) = (process.stat().ok()?, process.status().ok()?);
            let seconds = |ticks| ticks as f64 / procfs::ticks_per_second() as f64;
            let (rss, rss_peak) = (status.vmrss? << 10, status.vmhwm? << 10);
            Some(Self { user_s: seconds(stat.utime), system_s: seconds(stat.stime), rss, rss_peak })
        };
        read().unwrap_or_default()
    }

    /// The usage of a process that has taken over from this one.
    pub fn followed_by(self, next: Self) -> Self {
        Self { rss: next.rss, rss_peak: self.rss_peak.max(next.rss_peak), ..[self, next].into_iter().sum() }
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |a, b| Self {
            user_s: a.user_s + b.user_s,
            system_s: a.system_s + b.system_s,
            rss: a.rss + b.rss,
            rss_peak: a.rss_peak + b.rss_peak,
        })
    }
}
