//! Which connection runs when: the run queue and its guard, the timers, and the posts that can wait.

mod posts;
mod table;
mod wheel;

pub(super) use posts::Posts;
pub(crate) use table::Accounting;
pub(super) use table::{ConnectionTable, Position};
