//! A limit on how fast one connection or one stay in a room does something.

use moorline::Instant;

const NANOSECONDS: u64 = 1_000_000_000;

#[derive(Default)]
pub(super) struct Rate {
    /// When all that it has done would have been due, in nanoseconds.
    paid_at: u64,
}

impl Rate {
    /// Nothing has been paid for before `now`.
    pub fn since(now: Instant) -> Self {
        Self { paid_at: now.0 * 1000 }
    }

    /// It was last used `idle_ms` before it began, and may then have used all of its second's worth.
    pub fn inherit(&mut self, idle_ms: u32) {
        self.paid_at += NANOSECONDS.saturating_sub(u64::from(idle_ms) * 1_000_000);
    }

    /// Whether it would stay within a second's worth, or has the whole of that to spend.
    pub fn affords(&self, now: Instant, per_second: u32, amount: u64) -> bool {
        let ahead = self.paid_at.saturating_sub(now.0 * 1000);
        ahead == 0 || ahead + amount * NANOSECONDS / u64::from(per_second.max(1)) <= NANOSECONDS
    }

    /// Whether it is less than `burst` ahead of the rate.
    pub fn allows(&self, now: Instant, per_second: u32, burst: u64) -> bool {
        let ahead = self.paid_at.saturating_sub(now.0 * 1000);
        ahead.saturating_mul(per_second.max(1).into()) < burst.max(1).saturating_mul(NANOSECONDS)
    }

    pub fn charge(&mut self, now: Instant, per_second: u32, amount: u64) {
        self.paid_at = self.paid_at.max(now.0 * 1000) + amount * NANOSECONDS / u64::from(per_second.max(1));
    }
}
