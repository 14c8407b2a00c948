//! Whole clusters in one process, on a virtual network and virtual clocks. [`world::World`] checks the rules of
//! `Control` at every step of every test.

mod addresses;
mod chaos;
mod copies;
mod damage;
mod disks;
mod elections;
mod faults;
mod founding;
mod full_disk;
mod leaving;
pub mod net;
mod numbers;
mod operators;
mod provenance;
mod readiness;
mod recovery;
mod sockets;
mod stored;
pub mod world;

/// Those that `CONTROL_SEEDS` names, as `100..200`, or else the usual ones.
fn seeds(usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("CONTROL_SEEDS") else { return usual };
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}
