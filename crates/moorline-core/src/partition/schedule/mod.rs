//! Which connection runs when: the run queue and its guard, the timers, and the posts that can wait.

mod posts;
mod residents;
mod wheel;

pub(super) use posts::Posts;
pub(crate) use residents::Bookkeeping;
pub(super) use residents::Residents;
