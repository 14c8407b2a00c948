//! Which connection runs when.
//!
//! `table` holds the connections and their guard. `flow` keeps each one's account, `scheduler` queues them by it,
//! `ceiling` bounds the allowances, `deferred` holds the datagrams of those that must wait, and `wheel` their timers.
//! `activity` says how many more the worker can take.

mod activity;
mod ceiling;
mod deferred;
mod flow;
mod scheduler;
mod speed;
mod table;
mod wheel;

pub(crate) use flow::Class;
pub(super) use table::{ConnectionTable, Lead, Position, Standing};
