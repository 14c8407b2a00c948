//! The phone's rules of `PROTOCOL.md`, with no I/O, threads or clock. A driver passes bytes and times in, and polls.

mod assembler;
mod event;
mod inbox;
mod member;
mod outbox;

pub use assembler::Assembler;
pub use event::{End, Event, Fate, GapCause, PublishError, Ticket};
pub use member::{Member, RoomConfig};
