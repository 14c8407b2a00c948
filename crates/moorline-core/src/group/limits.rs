//! How far behind a member may be, and how long a log may grow, with the memory that the endpoint has left.

use super::log::SEGMENT_LEN;
use crate::Endpoint;
use crate::memory::budget::{FLOOR, Mark};

/// What a group's log may hold before publishers must wait: seconds of the busiest chat.
pub(super) const LOG_LEN_MAX: u64 = if cfg!(loom) { 0 } else { 16 << 20 };
/// A shorter log is never full. A segment is freed whole, so the slowest member is then at least a segment behind.
pub(crate) const LOG_LEN_MIN: u64 = 2 * SEGMENT_LEN as u64;

/// A connection can be in hundreds of groups, and must not keep newcomers out with a little in each.
const BOUND_WHILE_REFUSING: u64 = 1 << 10;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// The endpoint's `backlog_max`.
    pub bound: u64,
    /// The same for a member that has stopped reading.
    pub bound_if_stopped: u64,
    pub log_max: u64,
    /// The endpoint is past [`Mark::EvictStopped`].
    pub evicts_stopped: bool,
    pub refuses_newcomers: bool,
    /// The endpoint is short of [`Mark::LogsStop`].
    pub has_room: bool,
}

impl Limits {
    /// The budget cannot evict a log, so groups follow its marks themselves.
    pub fn now(endpoint: &Endpoint, bound: u64) -> Self {
        // Publishers then wait for no member that is within its bound.
        let least = 2 * bound + LOG_LEN_MIN;
        let is_under_pressure = endpoint.is_under_pressure();
        let is_past = |mark: Mark| is_under_pressure && endpoint.held() > mark.of(endpoint.config().memory_budget);
        let evicts_stopped = is_past(Mark::EvictStopped);
        let refuses_newcomers = is_under_pressure && endpoint.is_short_of_memory();
        let (bound_if_stopped, log_max) = match () {
            _ if !is_under_pressure => (bound, least.max(LOG_LEN_MAX)),
            _ if refuses_newcomers => (bound.min(BOUND_WHILE_REFUSING), LOG_LEN_MIN),
            _ if evicts_stopped => (bound.min(FLOOR), least),
            _ => (bound, least),
        };
        Self { bound, bound_if_stopped, log_max, evicts_stopped, refuses_newcomers, has_room: !is_past(Mark::LogsStop) }
    }
}
