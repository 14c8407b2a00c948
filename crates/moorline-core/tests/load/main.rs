//! The scheduler under load (Rule 7, P5), on a gateway whose work takes virtual time.

#[path = "../harness/mod.rs"]
mod harness;

mod broadcast;
mod crowd;
mod hiding;
mod lateness;
mod memory;
mod neighbours;
mod overload;
mod pieces;
mod places;
mod requests;
mod restart;
mod siblings;
mod stalls;
mod starved_phones;
mod uplink;
