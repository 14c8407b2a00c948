//! The wire formats, against the RFCs' examples and on seeded random input.

mod frames;
mod headers;
mod parameters;
#[path = "../properties/mod.rs"]
mod properties;
mod random;

use moorline_core::wire::{ConnectionId, Writer};

/// Hex digits, with spaces between fields.
fn bytes(digits: &str) -> Vec<u8> {
    hex::decode(digits.replace(' ', "")).unwrap()
}

fn id(digits: &str) -> ConnectionId {
    ConnectionId::new(&bytes(digits)).unwrap()
}

/// What `write` puts in a buffer of `room` bytes.
fn written<T>(room: usize, write: impl FnOnce(&mut Writer) -> T) -> (Vec<u8>, T) {
    let mut buffer = vec![0xee; room];
    let mut writer = Writer::new(&mut buffer);
    let result = write(&mut writer);
    (writer.written().to_vec(), result)
}
