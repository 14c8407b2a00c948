//! Moments and spans, both as microseconds on the library's clock.

pub type Micros = u64;

pub const MS: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
pub const NEVER: Micros = Micros::MAX;

pub fn now() -> Micros {
    moorline::now().0
}

/// Capped at some 30 years, so that a wait for a rate near zero can still be added to a moment.
pub fn from_secs(seconds: f64) -> Micros {
    (seconds.min(1e9) * 1e6) as Micros
}

pub fn to_secs(span: Micros) -> f64 {
    span as f64 / 1e6
}
