//! loom models of what threads share. They drive real partitions and connections through the public
//! API, so a lost wake-up shows as a deadlock. `.ci/run` has the command.

#![cfg(loom)]

mod groups;
mod queue;
mod scene;
mod writers;
