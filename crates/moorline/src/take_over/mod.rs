//! Rule 9: a server's port and connections pass to another process. The core has each worker's steps. Here they are put
//! in order, by one thread in each process: `predecessor` in the old one and `successor` in the new. `messages` has
//! what the two say, and `workers` how each reaches its own.

mod bequest;
mod import;
mod messages;
mod pauser;
mod pieces;
mod predecessor;
mod settling;
mod successor;
mod trust;
mod workers;

pub(crate) use bequest::{Bequest, Estate};
pub(crate) use successor::succeed;

use std::time::{Duration, Instant};

/// How long the other process or a worker may take to answer, outside a freeze.
const PATIENCE: Duration = Duration::from_secs(10);

fn patiently() -> Instant {
    Instant::now() + PATIENCE
}
