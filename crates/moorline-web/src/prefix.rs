//! The first bytes of a stream that the peer has opened, which say what it is for.

use moorline_core::Direction;

// RFC 9114 6.2, RFC 9204 4.2, and the draft.
pub const CONTROL: u16 = 0x00;
const QPACK_ENCODER: u16 = 0x02;
const QPACK_DECODER: u16 = 0x03;
const SESSIONS: [u16; 2] = [0x41, 0x54];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Session,
    Control,
    Qpack,
    /// A further request, another session's stream, or an extension's.
    Other,
}

/// Reads a type, and for a session's stream its ID, a byte at a time. So no part of a prefix is ever left among the
/// application's unread bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Prefix {
    /// The varint so far. It saturates, since no value that matters is that large.
    pub value: u16,
    /// The bytes that it still lacks.
    pub left: u8,
    pub has_type: bool,
}

impl Prefix {
    /// Takes the prefix from the front of `data`, or all of `data` if it needs more.
    pub fn read(&mut self, direction: Direction, data: &mut &[u8]) -> Option<Purpose> {
        while let Some(&byte) = data.split_off_first() {
            (self.value, self.left) = match self.left {
                0 => (u16::from(byte & 0x3f), (1 << (byte >> 6)) - 1),
                left => (self.value.saturating_mul(256).saturating_add(byte.into()), left - 1),
            };
            match (self.value, direction) {
                _ if self.left > 0 => {}
                (0, _) if self.has_type => return Some(Purpose::Session),
                _ if self.has_type => return Some(Purpose::Other),
                (kind, _) if kind == SESSIONS[direction as usize] => self.has_type = true,
                (CONTROL, Direction::Unidirectional) => return Some(Purpose::Control),
                (QPACK_ENCODER | QPACK_DECODER, Direction::Unidirectional) => return Some(Purpose::Qpack),
                _ => return Some(Purpose::Other),
            }
        }
        None
    }
}
