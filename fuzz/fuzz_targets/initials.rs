#![no_main]

#[path = "../../crates/moorline-core/tests/sequences/targets/mod.rs"]
#[allow(dead_code, unused_imports)]
mod targets;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    targets::initials(bytes);
});
