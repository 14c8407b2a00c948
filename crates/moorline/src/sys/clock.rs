//! A monotonic clock that keeps counting while the machine is suspended.

use moorline_core::Instant;

/// The time on the clock that all endpoints of this process use. It counts time spent suspended, so
/// a phone that wakes after its idle timeout knows so at once (RFC 9000 10.1).
pub fn now() -> Instant {
    Instant(microseconds())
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
