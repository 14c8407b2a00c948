//! Sessions and rooms that resume. A phone keeps each message until its room's log confirms it, and hears by position, so
//! any gateway can carry on where another stopped.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

pub mod wire;

pub use wire::{Position, Start};
