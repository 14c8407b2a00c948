//! Whole clusters in one process, on a virtual network and virtual clocks. [`world::World`] checks the rules of
//! `Control` at every step of every test.

mod chaos;
mod copies;
mod damage;
mod disks;
mod faults;
mod founding;
mod leaving;
pub mod net;
mod numbers;
mod operators;
mod readiness;
mod sockets;
mod stored;
pub mod world;
