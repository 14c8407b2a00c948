#![no_main]

#[path = "../../crates/moorline-log/tests/damaged_links/mod.rs"]
mod damaged_links;

// Each edit is a distance from the last one's place, a length, and that many bytes.
libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut edits, mut place, mut rest) = (Vec::new(), 0, bytes);
    while let Some((&[high, low, len], tail)) = rest.split_first_chunk() {
        let replacement;
        (replacement, rest) = tail.split_at(tail.len().min(len.into()));
        place += usize::from(u16::from_be_bytes([high & 0x0f, low]));
        edits.push((place, replacement));
        place += 1;
    }
    damaged_links::play(&edits);
});
