//! Chapters on how the calls work together. The manual in `docs/` comes first.

#[doc = include_str!("bounds.md")]
pub mod bounds {}

#[doc = include_str!("drains.md")]
pub mod drains {}

#[doc = include_str!("from_quinn.md")]
pub mod from_quinn {}

#[doc = include_str!("groups.md")]
pub mod groups {}

#[doc = include_str!("moves.md")]
pub mod moves {}

#[doc = include_str!("streams.md")]
pub mod streams {}
