//! The end of every drain and evacuation.

use crate::Endpoint;
use crate::succession::Succession;
use std::thread;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(5);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

/// Blocks until the caller `is_done` and the process may exit, or until the endpoint is shut down. From the `deadline` on
/// it logs what is owed, since a supervisor's kill may be near.
pub(crate) fn await_exit(endpoint: &Endpoint, succession: &Succession, deadline: Duration, is_done: impl Fn() -> bool) {
    let (began, mut complain_at) = (Instant::now(), deadline);
    while !(is_done() && endpoint.may_exit() && !succession.is_departing()) {
        let is_shut_down = endpoint.is_shut_down();
        if is_shut_down || began.elapsed() >= complain_at {
            complain_at = began.elapsed() + COMPLAIN_EVERY;
            match endpoint.owed() {
                owed if owed.is_nothing() => {}
                owed if is_shut_down => tracing::error!("the server was shut down, and still has {owed}"),
                owed => tracing::warn!("the deadline has passed, but an exit would lose {owed}"),
            }
        }
        if is_shut_down {
            return;
        }
        thread::sleep(LOOK_EVERY);
    }
}
