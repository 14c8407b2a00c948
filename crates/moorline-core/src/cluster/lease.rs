//! The promise that the cluster will ask this process before it resets an ID. Only moves need it.
//!
//! A plan that was current after `asked` had this process `Up`. So it turns `Silent` after that, and `Lapsed` a whole
//! `lease_s` later. journal/numbers-and-leases.md has the argument.

use super::moves::name_lifetime;
use crate::{Instant, Micros, SECOND};
use moorline_log::{Member, State};
use std::time::Duration;

/// For how long after its last renewal a gateway still takes connections.
const SLACK: Micros = 30 * SECOND;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Lease {
    /// The view is no older than this.
    pub asked: Instant,
    /// No plan has this process `Lapsed` before then.
    pub until: Instant,
}

impl Lease {
    /// The ninth that is added here is taken off again in [`Self::renew`], for clocks whose rates differ.
    pub fn seconds_for(idle_timeout: Duration) -> u32 {
        u32::try_from(((name_lifetime(idle_timeout) + SLACK) / 8 * 9).div_ceil(SECOND)).unwrap_or(u32::MAX)
    }

    /// `own` is from a plan that was current after `asked`.
    pub fn renew(&mut self, own: &Member, asked: Instant) {
        self.asked = self.asked.max(asked);
        if own.state == State::Up {
            self.until = self.until.max(asked + Micros::from(own.lease_s) * SECOND / 9 * 8);
        }
    }
}
