//! Sessions and rooms that resume. A phone keeps each message until its room's log confirms it, and hears by position, so
//! any gateway can carry on where another stopped.
//!
//! A phone starts from [`Session::new`]. A server starts from `Rooms::new`, and a game server's own process from
//! `RoomControl::new`. Both need the default feature `server`.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod client;
pub mod phone;
#[cfg(any(test, feature = "fuzzing"))]
#[doc(hidden)]
pub mod properties;
#[cfg(feature = "server")]
mod server;
pub mod wire;

pub use client::{Login, Request, RequestError, Room, Session, SessionBuilder, SessionConfig, Tokens, Undelivered};
#[cfg(feature = "server")]
pub use moorline_log::ledger::HistoryLimits;
pub use phone::{End, Event, Fate, GapCause, PublishError, RoomConfig, Ticket};
#[cfg(feature = "server")]
pub use server::{
    Game, Limits, LoggedIn, Refusal, Reply, RequestId, RoomControl, RoomHandler, Rooms, ServerError, Terms, Verdict,
    player_of,
};
pub use wire::{Position, Start};

#[doc = include_str!("../SESSIONS.md")]
pub mod sessions {}

/// Runs the README's program.
#[cfg(all(doctest, feature = "server"))]
#[doc = include_str!(concat!("../", env!("CARGO_PKG_README")))]
struct Readme;
