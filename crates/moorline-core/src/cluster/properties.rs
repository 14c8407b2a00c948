//! What must hold for any bytes from a sibling. The `links` fuzz target and a seeded test both call this.

use super::bundle::envelopes_in;
use super::moves::Message;
use super::probe::Probe;

/// Reads `bytes` as a message about moves, as a probe and as a bundle.
///
/// # Panics
///
/// If what is accepted does not survive being written again, or a bundle gives more than it holds.
pub fn check_sibling_input(bytes: &[u8]) {
    if let Some(message) = Message::decode(bytes) {
        let written = message.encode();
        assert!(written.len() <= bytes.len() && written[0] == bytes[0]);
        assert_eq!(Message::decode(&written).map(|again| again.encode()), Some(written));
    }
    if let Some(probe) = Probe::decode(bytes) {
        assert_eq!(Probe::decode(&probe.encode()), Some(probe));
    }
    if let Some(envelopes) = envelopes_in(&mut bytes.to_vec()) {
        assert!(envelopes.map(|envelope| size_of::<u16>() + envelope.len()).sum::<usize>() < bytes.len());
    }
}
