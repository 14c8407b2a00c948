//! Applies and removes the two layers of a packet's protection (RFC 9001 5.3, 5.4).

use super::cipher::{HeaderKey, PacketCipher, SAMPLE_LEN};
use super::suite::Suite;
use crate::wire::{TAG_LEN, expand_packet_number};
use std::ops::Range;

pub(super) const KEY_PHASE_BIT: u8 = 0x04;
const NUMBER_LEN_MAX: usize = 4;

/// A packet that was decrypted in place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    /// The full packet number.
    pub number: u64,
    /// Where its frames are.
    pub payload: Range<usize>,
    /// The sender set the header's reserved bits, which is a protocol violation.
    pub reserved_bits_set: bool,
    /// The peer started a key update with this packet.
    pub keys_updated: bool,
}

fn is_long(first_byte: u8) -> bool {
    first_byte & 0x80 != 0
}

fn number_len(first_byte: u8) -> usize {
    usize::from(first_byte & 0x03) + 1
}

/// The masks of the first byte and of a four-byte packet number. None if there is too little to sample.
fn masks(suite: Suite, header: &HeaderKey, packet: &[u8], number_offset: usize) -> Option<(u8, u32)> {
    let sample = packet.get(number_offset + NUMBER_LEN_MAX..)?.first_chunk::<SAMPLE_LEN>()?;
    let [first, number @ ..] = header.mask(suite, sample);
    Some((first & if is_long(packet[0]) { 0x0f } else { 0x1f }, u32::from_be_bytes(number)))
}

/// Masks or unmasks the packet number, and returns the result. It touches four bytes whatever the
/// length, so that its time does not tell the length (RFC 9001 9.5).
fn mask_number(packet: &mut [u8], number_offset: usize, len: usize, mask: u32) -> u32 {
    let field = packet[number_offset..].first_chunk_mut::<NUMBER_LEN_MAX>().expect("the sample lies beyond it");
    let unused_bits = 8 * (NUMBER_LEN_MAX - len);
    let masked = u32::from_be_bytes(*field) ^ (mask & (u32::MAX << unused_bits));
    *field = masked.to_be_bytes();
    masked >> unused_bits
}

pub(super) fn seal(
    suite: Suite,
    header: &HeaderKey,
    cipher: &PacketCipher,
    number: u64,
    packet: &mut [u8],
    number_offset: usize,
) {
    let len = number_len(packet[0]);
    let (clear, body) = packet.split_at_mut(number_offset + len);
    cipher.seal(number, clear, body);
    let (first_mask, number_mask) =
        masks(suite, header, packet, number_offset).expect("the packet was padded for the sample");
    packet[0] ^= first_mask;
    mask_number(packet, number_offset, len, number_mask);
}

/// A packet whose header is readable, but not yet known to be authentic.
pub(super) struct Unmasked<'a> {
    packet: &'a mut [u8],
    header_len: usize,
    pub(super) number: u64,
}

impl<'a> Unmasked<'a> {
    pub(super) fn new(
        suite: Suite,
        header: &HeaderKey,
        packet: &'a mut [u8],
        number_offset: usize,
        expected: u64,
    ) -> Option<Self> {
        let (first_mask, number_mask) = masks(suite, header, packet, number_offset)?;
        packet[0] ^= first_mask;
        let len = number_len(packet[0]);
        let number = expand_packet_number(mask_number(packet, number_offset, len, number_mask).into(), len, expected);
        Some(Self { packet, header_len: number_offset + len, number })
    }

    pub(super) fn key_phase(&self) -> bool {
        self.packet[0] & KEY_PHASE_BIT != 0
    }

    pub(super) fn open(self, cipher: &PacketCipher) -> Option<Opened> {
        let payload = self.header_len..self.packet.len() - TAG_LEN;
        let (header, body) = self.packet.split_at_mut(self.header_len);
        let reserved_bits_set = header[0] & if is_long(header[0]) { 0x0c } else { 0x18 } != 0;
        let opened = Opened { number: self.number, payload, reserved_bits_set, keys_updated: false };
        cipher.open(self.number, header, body).then_some(opened)
    }
}
