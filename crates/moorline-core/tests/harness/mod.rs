//! Scripted tests run in the simulator's world.
//!
//! A test binary takes this in with `#[path = "../harness/mod.rs"] mod harness;`.

pub use moorline_sim::script::*;
