#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| moorline_core::driver::check_sibling_input(bytes));
