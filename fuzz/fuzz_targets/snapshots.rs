#![no_main]

#[path = "../../crates/moorline-core/tests/properties/snapshots.rs"]
mod properties;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| properties::snapshots(bytes));
