//! Moorline's deterministic simulator.
//!
//! - [`world`] runs real endpoints and their event loops on a virtual clock, CPU and network.
//! - [`script`] sets a scene in a world, for tests that read as a story.
//! - [`grid`] sends bulk and ticks through a shared bottleneck, to judge congestion control.
//! - [`run_seed`] fills a world with random applications (`app`) and faults (`run`), and has a checker (`check`)
//!   judge what they saw against the five promises.
//! - [`run_crowd`] overloads one gateway with hundreds of phones, and judges their delays.
//! - [`run_room`] plays one group whose members publish, stall and move, and judges each of them.
//! - [`run_knot`] makes a connection's last calls in any order, to a peer that reads only on its own terms.
//! - [`run_cluster`] puts a [`cluster`] of gateways through faults, and judges who is in and their links.
//! - [`run_moves`] moves phones between a cluster's gateways, and judges their bytes, packet numbers and resets.
//! - [`run_groups`] plays rooms that span a cluster, and judges what each member hears.
//! - [`run_ferry`] carries phones over ordered links to a cluster's ferries, and judges the promises and their addresses.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod addresses;
mod app;
mod check;
mod choice;
pub mod cluster;
mod crowd;
mod ferry;
pub mod grid;
mod knots;
mod panics;
mod room;
mod run;
pub mod script;
pub mod world;

pub use check::{SENDS_ACCEPTED, SENDS_JUDGED, Violation};
pub use cluster::groups::run_groups;
pub use cluster::moves::run_moves;
pub use cluster::run_cluster;
pub use crowd::run_crowd;
pub use ferry::{run_ferry, run_ferry_closes};
pub use knots::run_knot;
pub use room::run_room;
pub use run::{Report, run_seed};

/// For the mode that the program holds itself.
#[doc(hidden)]
pub mod kit {
    pub use crate::check::Verdict;
    pub use crate::choice::{Weighted, pick};
    pub use crate::run::panics::watch;
}
