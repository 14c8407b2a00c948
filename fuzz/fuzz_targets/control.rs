#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| moorline_control::properties::check(bytes));
