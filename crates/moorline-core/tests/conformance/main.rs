//! Rules of the RFCs that only a dishonest peer puts to the test, and the bounds on what it can make us hold.

mod address_validation;
mod admission;
mod closing;
mod connection_ids;
#[path = "../harness/mod.rs"]
mod harness;
mod in_flight;
mod late_migrations;
mod limits;
mod linkability;
mod path_validation;
mod paths;
mod scarce_ids;
mod timers;
mod tls;
