//! How a ferry asks its gateway whether newcomers should be sent there.
//!
//! Every release answers the question with Version Negotiation. A gateway that leaves lists one more reserved version,
//! which clients ignore (RFC 9000 6.3).

use crate::Endpoint;
use crate::wire::{self, DATAGRAM_SIZE_MIN, Header, Writer};

const LEAVING: [u8; 4] = [0x1a, 0xea, 0x7a, 0xea];
/// Version 1, and a random reserved one.
const USUAL_VERSIONS: usize = 2;

/// The datagram that asks.
pub fn readiness_question() -> [u8; DATAGRAM_SIZE_MIN] {
    wire::reachability_probe(b"is-ready", &[])
}

/// Whether the gateway that has sent this is ready. `None` if it is no answer.
pub fn readiness_in(datagram: &[u8]) -> Option<bool> {
    let Header::VersionNegotiation { versions, .. } = Header::parse(datagram)? else { return None };
    Some(versions.chunks(LEAVING.len()).skip(USUAL_VERSIONS).all(|version| version != LEAVING))
}

/// Ends a Version Negotiation packet.
pub(crate) fn write_readiness(writer: &mut Writer, endpoint: &Endpoint) {
    if endpoint.drain_code().is_some() || endpoint.evacuation().is_some() {
        writer.bytes(&LEAVING);
    }
}
