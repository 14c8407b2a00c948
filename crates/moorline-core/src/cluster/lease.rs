//! The promise that the cluster will ask a process before it resets an ID.
//!
//! A plan that was current after `asked` had that process `Up`. So it turns `Silent` after that, and `Lapsed` a whole
//! `lease_s` later. journal/numbers-and-leases.md has the argument.

use super::moves::name_lifetime;
use crate::{Instant, Micros, SECOND};
use moorline_log::{Id, Plan, State};
use std::collections::BTreeMap;
use std::time::Duration;

/// For how long after its last renewal a gateway still sends and takes connections.
const SLACK: Micros = 30 * SECOND;

/// Every member's lease, by this process's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Leases {
    /// The view is no older than this.
    pub asked: Instant,
    /// No plan has a process `Lapsed` before then. With the `asked` that showed it.
    until: BTreeMap<Id, (Instant, Instant)>,
}

impl Leases {
    /// A name's lifetime, as long again for a clock that stops, and a ninth for clocks whose rates differ.
    pub fn seconds_for(idle_timeout: Duration) -> u32 {
        u32::try_from(((2 * name_lifetime(idle_timeout) + SLACK) / 8 * 9).div_ceil(SECOND)).unwrap_or(u32::MAX)
    }

    /// The `plan` was current after `asked`. This clock may stop for `stop_max` unseen: no phone outlives a longer stop.
    pub fn renew(&mut self, plan: &Plan, asked: Instant, stop_max: Micros) {
        if self.asked <= asked {
            self.asked = asked;
            self.until.retain(|&id, _| plan.member(id).is_some());
            for member in plan.members.values().filter(|it| it.state == State::Up) {
                let lasts = Micros::from(member.lease_s) * SECOND / 9 * 8;
                self.until.insert(member.id, (asked + lasts.saturating_sub(stop_max), asked));
            }
        }
    }

    pub fn until(&self, id: Id) -> Instant {
        self.until.get(&id).map_or(Instant::default(), |&(until, _)| until)
    }

    /// When the renewal was asked for that last showed that process `Up`.
    pub fn since(&self, id: Id) -> Option<Instant> {
        self.until.get(&id).map(|&(_, asked)| asked)
    }
}
