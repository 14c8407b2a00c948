//! Rules of the RFCs that only a dishonest peer puts to the test, and the bounds on what it can make us hold.

mod admission;
#[path = "../harness/mod.rs"]
mod harness;
mod limits;
mod paths;
mod tls;
