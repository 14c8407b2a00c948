//! What becomes of a datagram before a connection has it.
//!
//! `routing` finds whose it is. An incoming connection's goes on to `admission`, and one for a dead connection to `resets`.

mod admission;
mod resets;
mod routing;
mod unknown_secrets;
mod waiting;

use crate::Instant;
use std::collections::VecDeque;

pub(super) struct Intake {
    waiting: waiting::Waiting,
    /// Oldest first.
    begun: VecDeque<admission::Begun>,
    reset_limiter: resets::ResetLimiter,
    /// Until when clients that were reset from hints are expected back.
    rush_until: Instant,
    unknown_secrets: unknown_secrets::UnknownSecrets,
}

impl Intake {
    pub fn new(salt: u64) -> Self {
        Self {
            waiting: waiting::Waiting::default(),
            begun: VecDeque::new(),
            reset_limiter: resets::ResetLimiter::new(salt),
            rush_until: Instant::default(),
            unknown_secrets: Default::default(),
        }
    }
}
