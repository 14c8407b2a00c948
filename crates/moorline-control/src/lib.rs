//! A cluster's one Raft group, which says who is in and who holds each shard. Applications use it through `moorline`.
//!
//! Every gateway runs a [`ControlThread`], and is a *watcher*: it beats to all voters, and the leader sends it each new
//! plan. One, three or five gateways are also *voters*, and keep Raft's log on their disks. The leader admits
//! processes, chooses the voters and runs the planner of `moorline-log`.
//!
//! | module | job |
//! |---|---|
//! | `thread`, `mailbox` | The thread, and what passes between it and the workers |
//! | `node` | One gateway's life in one cluster, and what it answers |
//! | `watcher`, `search`, `address` | Beating and following the plan. Finding the cluster, and being found |
//! | `provenance`, `vetting` | Whether this disk may vote |
//! | `leader`, `admission`, `voters`, `repairs`, `stand_down`, `sightings` | What the leader decides, and what a voter has heard |
//! | `state`, `raft`, `disk` | The replicated state, openraft's traits and the file |
//! | `peers`, `book`, `message`, `transport` | Who may speak, where each disk is, and how messages travel |
//! | [`operator`], `orders`, `recovery` | The two ends of `init`, `status`, `remove` and `recover` |

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod address;
mod admission;
mod book;
mod disk;
mod leader;
mod mailbox;
mod message;
mod node;
pub mod operator;
mod orders;
mod peers;
#[cfg(any(test, feature = "fuzzing"))]
#[doc(hidden)]
pub mod properties;
mod provenance;
mod raft;
mod recovery;
mod repairs;
mod search;
mod sightings;
mod stand_down;
mod state;
#[cfg(test)]
mod tests;
mod thread;
mod transport;
mod vetting;
mod voters;
mod watcher;

pub use mailbox::{Monitor, Standing};
pub use thread::{ControlThread, Settings};

use std::sync::{Mutex, MutexGuard, PoisonError};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector takes any value")
}
