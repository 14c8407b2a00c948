//! Sessions and rooms that resume. A phone keeps each message until its room's log confirms it, and hears by position, so
//! any gateway can carry on where another stopped.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod client;
pub mod phone;
#[cfg(any(test, feature = "fuzzing"))]
#[doc(hidden)]
pub mod properties;
pub mod wire;

pub use client::{Login, Request, RequestError, Room, Session, SessionBuilder, SessionConfig, Tokens, Undelivered};
pub use phone::{End, Event, Fate, GapCause, PublishError, RoomConfig, Ticket};
pub use wire::{Position, Start};
