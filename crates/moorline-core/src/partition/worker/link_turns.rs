//! How a cluster's links share a full socket with the worker's own connections (P5).
//!
//! Links go first in a round, so they could take all the room that is ever freed. After they have sent, the others
//! have the socket for as long again as it then stayed full, unless they need less.

use super::BLOCKED_MAX;
use crate::Instant;

#[derive(Clone, Copy)]
pub(super) enum LinkTurns {
    Given { at: Instant },
    Blocked { since: Instant },
    Yielded { until: Instant },
}

impl LinkTurns {
    /// Called once in each round. Returns whether the links may send in it.
    pub fn are_due(&mut self, now: Instant, is_socket_full: bool, are_others_behind: bool) -> bool {
        *self = match *self {
            Self::Given { at } if is_socket_full => Self::Blocked { since: at },
            same if is_socket_full => same,
            Self::Blocked { since } if are_others_behind => {
                Self::Yielded { until: now + (now - since).min(BLOCKED_MAX) }
            }
            Self::Yielded { until } if are_others_behind && now < until => *self,
            _ => Self::Given { at: now },
        };
        !self.are_withheld()
    }

    pub fn are_withheld(self) -> bool {
        !matches!(self, Self::Given { .. })
    }
}
