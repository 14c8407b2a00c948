//! A monotonic clock that keeps counting while the machine is suspended.

use moorline_core::Instant;
use moorline_core::driver::Clock;
use std::time::SystemTime;

/// The machine's clocks.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&mut self) -> Instant {
        now()
    }

    fn unix_us(&mut self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
    }
}

/// The time on the clock that all endpoints of this process use. It counts time spent suspended, so
/// a phone that wakes after its idle timeout knows so at once (RFC 9000 10.1).
pub fn now() -> Instant {
    Instant(microseconds())
}

/// A descriptor that becomes readable at a time on that clock. The timeouts of `poll` and `epoll_wait` stand still
/// through a suspend, so with them alone a phone would sleep on after it woke.
#[cfg(any(target_os = "linux", target_os = "android"))]
#[derive(Debug)]
pub struct Timer(std::os::fd::OwnedFd);

#[cfg(any(target_os = "linux", target_os = "android"))]
impl Timer {
    /// One that is not set.
    pub fn new() -> std::io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        Ok(Self(timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?))
    }

    /// Replaces the time. It is not readable until then.
    pub fn set(&self, at: Instant) -> std::io::Result<()> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        // A time of zero clears it.
        let micros = if at == Instant::NEVER { 0 } else { at.0.max(1) };
        let it_value = Timespec { tv_sec: (micros / 1_000_000) as _, tv_nsec: (micros % 1_000_000 * 1_000) as _ };
        timerfd_settime(
            &self.0,
            TimerfdTimerFlags::ABSTIME,
            &Itimerspec { it_interval: Timespec::default(), it_value },
        )?;
        Ok(())
    }

    pub(crate) fn set_after(&self, timeout: Option<std::time::Duration>) -> std::io::Result<()> {
        self.set(timeout.map_or(Instant::NEVER, |timeout| now() + timeout))
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
impl std::os::fd::AsFd for Timer {
    fn as_fd(&self) -> std::os::fd::BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
impl std::os::fd::AsRawFd for Timer {
    fn as_raw_fd(&self) -> std::os::fd::RawFd {
        self.0.as_raw_fd()
    }
}

#[cfg(unix)]
fn microseconds() -> u64 {
    use rustix::time::{ClockId, clock_gettime};
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let time = clock_gettime(ClockId::Boottime);
    // On Apple's systems this one counts sleep, unlike the one behind `std::time::Instant`.
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

#[cfg(not(unix))]
fn microseconds() -> u64 {
    static ORIGIN: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now);
    ORIGIN.elapsed().as_micros() as u64
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    fn uptime_s() -> f64 {
        std::fs::read_to_string("/proc/uptime").unwrap().split(' ').next().unwrap().parse().unwrap()
    }

    /// Under `unshare --time --boottime 600` this tells the two clocks apart, as a suspend does.
    #[test]
    fn the_clock_is_the_one_that_counts_suspend() {
        let (before, now, after) = (uptime_s(), super::now().0 as f64 / 1e6, uptime_s());
        assert!((before..after + 0.02).contains(&now), "{now} is not between {before} and {after}");
    }
}
